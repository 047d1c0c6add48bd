package org.nauset.cli;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.UsageException;
import org.nauset.protocol.key.KeySource;
import org.nauset.protocol.key.KeyUri;

/** Parses options that name a key. The parser's own converters would quote a URI, and with it a PIN that is there by mistake. */
public final class KeyOptions {
    private KeyOptions() {}

    public static KeyUri parseUri(String optionName, String text) {
        try {
            return KeyUri.parse(text, Path.of(""));
        } catch (IllegalArgumentException exception) {
            throw new UsageException(optionName + " " + exception.getMessage());
        }
    }

    public static @Nullable KeyUri parseOptionalUri(String optionName, @Nullable String text) {
        return text == null ? null : parseUri(optionName, text);
    }

    public static KeySource parseFileOrUri(String optionName, String text) {
        return text.startsWith(KeyUri.SCHEME_PREFIX)
                ? new KeySource.HsmKey(parseUri(optionName, text))
                : new KeySource.FileKey(Path.of(text));
    }
}
