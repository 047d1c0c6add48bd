package org.nauset.protocol.key;

import com.google.common.base.Splitter;
import com.google.common.escape.Escaper;
import com.google.common.net.PercentEscaper;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.ConfigFile;

/**
 * A PKCS#11 URI (RFC 7512) of one key. It holds no secret.
 *
 * @param label the attribute {@code object}; at least one of it and id is present
 */
public record KeyUri(
        Token token, @Nullable String label, @Nullable Bytes id) {
    public static final String SCHEME_PREFIX = "pkcs11:";

    private static final List<String> PATH_NAMES =
            List.of("token", "manufacturer", "model", "serial", "slot-id", "object", "id", "type");
    private static final List<String> QUERY_NAMES = List.of("module-path", "pin-source");
    private static final Escaper ESCAPER = new PercentEscaper("-._~/", false);

    /** @param attributes those of token, manufacturer, model, serial and slot-id that select it */
    public record Token(Map<String, String> attributes, Path moduleFile, Path pinFile) {
        public Token {
            attributes = Map.copyOf(attributes);
        }

        @Override
        public String toString() {
            return SCHEME_PREFIX + String.join(";", formatAttributes());
        }

        private List<String> formatAttributes() {
            return new TreeMap<>(attributes)
                    .entrySet().stream()
                            .map(entry -> entry.getKey() + "=" + ESCAPER.escape(entry.getValue()))
                            .toList();
        }
    }

    /**
     * @param baseDirectory where relative paths start
     * @throws IllegalArgumentException with a message that quotes no value, because one may be a PIN
     */
    public static KeyUri parse(String text, Path baseDirectory) {
        if (!text.startsWith(SCHEME_PREFIX)) {
            throw new IllegalArgumentException(
                    "is no PKCS#11 URI; expected pkcs11:token=T;object=O?module-path=FILE&pin-source=FILE");
        }
        List<String> parts = Splitter.on('?').limit(2).splitToList(text.substring(SCHEME_PREFIX.length()));
        Map<String, byte[]> values = new TreeMap<>();
        parseAttributes(parts.get(0), ';', PATH_NAMES, values);
        parseAttributes(parts.size() > 1 ? parts.get(1) : "", '&', QUERY_NAMES, values);
        byte[] id = values.remove("id");
        Map<String, String> attributes = new TreeMap<>();
        values.forEach((name, value) -> attributes.put(name, new String(value, StandardCharsets.UTF_8)));
        String label = attributes.remove("object");
        String type = attributes.remove("type");
        String modulePath = attributes.remove("module-path");
        String pinSource = attributes.remove("pin-source");
        if (label == null && id == null) {
            throw new IllegalArgumentException("selects no key; expected the attribute object or id");
        } else if (type != null && !type.equals("private")) {
            throw new IllegalArgumentException("has another type; expected type=private or none");
        } else if (modulePath == null || pinSource == null) {
            throw new IllegalArgumentException(
                    "needs the HSM's library and the file of the PIN; expected ?module-path=FILE&pin-source=FILE");
        }
        Path directory = baseDirectory.toAbsolutePath();
        return new KeyUri(
                new Token(
                        attributes,
                        directory.resolve(modulePath),
                        directory.resolve(pinSource.replaceFirst("^file:(//)?", ""))),
                label,
                id == null ? null : Bytes.wrap(id));
    }

    /** Returns the setting key of file, or null if it is absent. */
    public static @Nullable KeyUri read(ConfigFile file, String key) {
        try {
            return file.hasKey(key)
                    ? parse(file.getString(key), file.getFile().toAbsolutePath().resolveSibling(""))
                    : null;
        } catch (IllegalArgumentException exception) {
            throw file.createError(key, String.valueOf(exception.getMessage()));
        }
    }

    /** Another key of the same token. */
    public KeyUri withLabel(String otherLabel) {
        return new KeyUri(token, otherLabel, null);
    }

    /** The URI without its paths, for messages. */
    public String formatName() {
        List<String> attributes = new ArrayList<>(token.formatAttributes());
        if (label != null) {
            attributes.add("object=" + ESCAPER.escape(label));
        }
        if (id != null) {
            attributes.add("id=" + HexFormat.of().withPrefix("%").formatHex(id.toByteArray()));
        }
        return SCHEME_PREFIX + String.join(";", attributes);
    }

    /** The text for {@link #parse}, with absolute paths. */
    @Override
    public String toString() {
        return formatName() + "?module-path="
                + ESCAPER.escape(token.moduleFile().toString()) + "&pin-source="
                + ESCAPER.escape(token.pinFile().toString());
    }

    private static void parseAttributes(String text, char separator, List<String> names, Map<String, byte[]> values) {
        for (String attribute : Splitter.on(separator).omitEmptyStrings().split(text)) {
            List<String> pair = Splitter.on('=').limit(2).splitToList(attribute);
            String name = pair.get(0);
            if (attribute.contains("pin-value=")) {
                throw new IllegalArgumentException("has pin-value; expected the PIN in the file that pin-source names");
            } else if (pair.size() < 2 || !names.contains(name)) {
                throw new IllegalArgumentException(
                        "has the unsupported attribute \"%s\"; expected %s, separated by \"%s\", %s the \"?\""
                                .formatted(
                                        pair.size() < 2 ? "" : name,
                                        names,
                                        separator,
                                        separator == ';' ? "before" : "after"));
            } else if (pair.get(1).isEmpty() || values.put(name, decodeValue(name, pair.get(1))) != null) {
                throw new IllegalArgumentException("has an empty or repeated attribute " + name);
            }
        }
    }

    /** ISO 8859-1 maps each byte to one character, so a binary id survives the decoder. */
    private static byte[] decodeValue(String name, String value) {
        String bytes = new String(value.getBytes(StandardCharsets.UTF_8), StandardCharsets.ISO_8859_1);
        try {
            return URLDecoder.decode(bytes.replace("+", "%2B"), StandardCharsets.ISO_8859_1)
                    .getBytes(StandardCharsets.ISO_8859_1);
        } catch (IllegalArgumentException exception) {
            throw new IllegalArgumentException("has invalid percent-encoding in the attribute " + name, exception);
        }
    }
}
