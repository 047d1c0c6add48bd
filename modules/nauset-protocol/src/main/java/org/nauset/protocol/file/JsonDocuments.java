package org.nauset.protocol.file;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.UTF8JsonGenerator;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;

/**
 * Strict JSON for records: snake_case names, lower-case enums and {@link Bytes} in hexadecimal. An unknown, missing,
 * repeated or null field is an error.
 */
public final class JsonDocuments {
    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .addModule(new SimpleModule()
                    .addSerializer(Enum.class, new LowerCaseSerializer())
                    .setDeserializerModifier(new LowerCaseEnums())
                    .addSerializer(Bytes.class, new HexSerializer())
                    .addSerializer(byte[].class, new Base64Serializer())
                    .addDeserializer(Bytes.class, new HexDeserializer()))
            .defaultSetterInfo(JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL))
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
            .build();

    private JsonDocuments() {}

    /** @throws IllegalArgumentException with one line that names the field, if {@code json} is not a {@code type} */
    public static <T> T parseDocument(String json, Class<T> type) {
        return parseDocument(json, type, Map.of());
    }

    /** @param defaults by name, the values of the top-level fields that the documents of earlier releases lack */
    public static <T> T parseDocument(String json, Class<T> type, Map<String, ?> defaults) {
        try {
            T document = defaults.isEmpty()
                    ? MAPPER.readValue(json, type)
                    : MAPPER.treeToValue(parseTree(json, defaults), type);
            if (document == null) {
                throw new IllegalArgumentException("the JSON value is null; expected an object");
            }
            return document;
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException(describeFailure(e), e);
        }
    }

    private static JsonNode parseTree(String json, Map<String, ?> defaults) throws JsonProcessingException {
        JsonNode tree = MAPPER.readValue(json, JsonNode.class);
        if (tree instanceof ObjectNode fields) {
            defaults.forEach((name, value) -> fields.putIfAbsent(name, MAPPER.valueToTree(value)));
        }
        return tree;
    }

    /** Returns the fields of a JSON object in their order, as a mutable map. Fails like {@link #parseDocument}. */
    @SuppressWarnings("unchecked") // JSON names are strings.
    public static Map<String, Object> parseFields(String json) {
        return parseDocument(json, LinkedHashMap.class);
    }

    /** @throws ConfigException if {@code file} is not a {@code type}, or {@code converter} rejects its content */
    public static <T, R> R readFile(Path file, int maxSizeBytes, Class<T> type, Function<T, R> converter) {
        return readFile(file, maxSizeBytes, type, Map.of(), converter);
    }

    /** @param defaults as in {@link #parseDocument(String, Class, Map)} */
    public static <T, R> R readFile(
            Path file, int maxSizeBytes, Class<T> type, Map<String, ?> defaults, Function<T, R> converter) {
        String json = TextFiles.readText(file, maxSizeBytes);
        try {
            return converter.apply(parseDocument(json, type, defaults));
        } catch (IllegalArgumentException | MalformedException e) {
            throw new ConfigException(file, String.valueOf(e.getMessage()), e);
        }
    }

    /**
     * Protects a key or another unrelated file from a mistyped output path.
     *
     * @throws ConfigException unless {@code file} is missing, empty or a {@code type}
     */
    static void checkReplaceable(Path file, int maxSizeBytes, Class<?> type) {
        if (!Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
            return;
        }
        if (!Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) {
            throw new ConfigException(file, "already exists, and is no regular file; expected another path");
        }
        try {
            String text = TextFiles.readText(file, maxSizeBytes);
            if (!text.isEmpty()) {
                parseDocument(text, type);
            }
        } catch (IllegalArgumentException | ConfigException e) {
            // The parser's message would quote the content, which may be a secret.
            throw new ConfigException(
                    file, "already exists, and is no readable earlier output of this kind; expected another path", e);
        }
    }

    /** Durably and atomically creates or replaces {@code file}. */
    public static void writeFile(Path file, Object document) {
        TextFiles.writeText(file, formatDocument(document, true) + "\n");
    }

    /** Returns {@code document} on one line, or indented on several, without a final newline. */
    public static String formatDocument(Object document, boolean isIndented) {
        try {
            return (isIndented ? MAPPER.writerWithDefaultPrettyPrinter() : MAPPER.writer())
                    .writeValueAsString(document);
        } catch (JsonProcessingException e) {
            throw createFormatError(document, e);
        }
    }

    /** Returns {@code document} on one line in UTF-8, without a final newline. A byte array becomes Base64. */
    public static byte[] encodeDocument(Object document) {
        try {
            return MAPPER.writeValueAsBytes(document);
        } catch (JsonProcessingException e) {
            throw createFormatError(document, e);
        }
    }

    private static IllegalStateException createFormatError(Object document, JsonProcessingException cause) {
        return new IllegalStateException("cannot format " + document.getClass() + " as JSON", cause);
    }

    private static String describeFailure(JsonProcessingException failure) {
        String reason = describeReason(failure);
        if (failure instanceof JsonMappingException mappingFailure
                && !mappingFailure.getPath().isEmpty()) {
            StringBuilder path = new StringBuilder();
            for (JsonMappingException.Reference element : mappingFailure.getPath()) {
                path.append(
                        element.getFieldName() == null ? "[" + element.getIndex() + "]" : "." + element.getFieldName());
            }
            return failure instanceof UnrecognizedPropertyException
                    ? "unknown field " + path
                    : "invalid field " + path + ": " + reason;
        }
        // The caller numbers the documents of a file with one per line.
        int lineNumber =
                failure.getLocation() == null ? 1 : failure.getLocation().getLineNr();
        return "invalid JSON: " + reason + (lineNumber > 1 ? " (at line " + lineNumber + ")" : "");
    }

    /** Jackson's messages for these cases name its own classes and settings. */
    private static String describeReason(JsonProcessingException failure) {
        if (failure.getCause() instanceof RuntimeException cause) {
            return String.valueOf(cause.getMessage());
        }
        String message = failure.getOriginalMessage();
        if (message.startsWith("Unexpected end-of-input")) {
            return "the text ends inside a value";
        } else if (message.startsWith("Missing creator property")) {
            return "it is missing, so the document is incomplete or of another kind";
        } else if (failure instanceof MismatchedInputException mismatch
                && (mismatch.getTargetType() == int.class || mismatch.getTargetType() == long.class)) {
            return "expected an integer";
        }
        return message;
    }

    /** Jackson's WRITE_ENUMS_TO_LOWERCASE uses the default locale, in which "I" need not become "i". */
    private static final class LowerCaseSerializer extends JsonSerializer<Object> {
        @Override
        public void serialize(Object value, JsonGenerator generator, SerializerProvider provider) throws IOException {
            generator.writeString(((Enum<?>) value).name().toLowerCase(Locale.ROOT));
        }
    }

    /** Jackson's own lookup of an enum trims the text, and can only ignore the case altogether. */
    private static final class LowerCaseEnums extends BeanDeserializerModifier {
        private static final long serialVersionUID = 1L;

        @Override
        public JsonDeserializer<?> modifyEnumDeserializer(
                DeserializationConfig config,
                JavaType type,
                BeanDescription description,
                JsonDeserializer<?> original) {
            return new LowerCaseDeserializer(type.getRawClass().getEnumConstants());
        }
    }

    private static final class LowerCaseDeserializer extends JsonDeserializer<Object> {
        private final Map<String, Object> constantsByName = new LinkedHashMap<>();

        LowerCaseDeserializer(Object[] constants) {
            for (Object constant : constants) {
                constantsByName.put(((Enum<?>) constant).name().toLowerCase(Locale.ROOT), constant);
            }
        }

        @Override
        public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            String text = context.readValue(parser, String.class);
            Object constant = constantsByName.get(text);
            if (constant == null) {
                // A program that compares the text must never read another value than the one that was verified.
                String dottedText = text.replace('\u0131', 'i');
                throw new IllegalArgumentException(
                        constantsByName.containsKey(dottedText)
                                ? "it has a dotless i, which release 0.1.0 wrote in a Turkish locale; replace it by \""
                                        + dottedText + "\""
                                : "expected one of " + constantsByName.keySet());
            }
            return constant;
        }
    }

    private static final class HexSerializer extends JsonSerializer<Bytes> {
        @Override
        public void serialize(Bytes value, JsonGenerator generator, SerializerProvider provider) throws IOException {
            writeAsciiString(generator, value.toHex().getBytes(StandardCharsets.ISO_8859_1));
        }
    }

    /** The JDK's encoder uses vector instructions, and Jackson's does not. */
    private static final class Base64Serializer extends JsonSerializer<byte[]> {
        @Override
        public void serialize(byte[] value, JsonGenerator generator, SerializerProvider provider) throws IOException {
            writeAsciiString(generator, Base64.getEncoder().encode(value));
        }
    }

    /** @param text needs no escaping, so it is copied unchecked */
    private static void writeAsciiString(JsonGenerator generator, byte[] text) throws IOException {
        if (generator instanceof UTF8JsonGenerator) {
            generator.writeRawUTF8String(text, 0, text.length);
        } else {
            generator.writeString(new String(text, StandardCharsets.ISO_8859_1));
        }
    }

    private static final class HexDeserializer extends JsonDeserializer<Bytes> {
        @Override
        public Bytes deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            return Bytes.parseHex(context.readValue(parser, String.class));
        }
    }
}
