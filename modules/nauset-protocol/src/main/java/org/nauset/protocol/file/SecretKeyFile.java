package org.nauset.protocol.file;

import java.nio.file.Path;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/** A 32-byte Ed25519 seed or BLS scalar, as one line: {@code nauset-secret-key-v1} and 64 hexadecimal digits. */
public final class SecretKeyFile {
    private static final String FORMAT_TAG = "nauset-secret-key-v1";
    private static final Pattern FORMAT = Pattern.compile(FORMAT_TAG + "\\s+(\\p{XDigit}{64})");
    private static final int KEY_SIZE_BYTES = 32;
    private static final int MAX_FILE_SIZE_BYTES = 4096;

    private SecretKeyFile() {}

    public static byte[] read(Path file) {
        Matcher matcher =
                FORMAT.matcher(TextFiles.readText(file, MAX_FILE_SIZE_BYTES).strip());
        if (!matcher.matches()) {
            throw new ConfigException(file, "not a key file; expected " + FORMAT_TAG + " and 64 hexadecimal digits");
        }
        // Applications may write their own key files, and can revoke them. A validator refuses such a file.
        TextFiles.findPermissionError(file)
                .ifPresent(error -> LoggerFactory.getLogger(SecretKeyFile.class).warn("{}: {}", file, error));
        return HexFormat.of().parseHex(matcher.group(1));
    }

    /** Durably creates {@code file} with mode 0600, and fails if it exists. */
    public static void write(Path file, byte[] secretKey) {
        TextFiles.writeSecretText(file, formatKey(secretKey));
    }

    /** For the thousands of generated client keys of a test cluster. A power loss may leave the file empty. */
    public static void writeWithoutSync(Path file, byte[] secretKey) {
        TextFiles.createSecretFile(file, formatKey(secretKey));
    }

    private static String formatKey(byte[] secretKey) {
        if (secretKey.length != KEY_SIZE_BYTES) {
            throw new IllegalArgumentException(
                    "secretKey has sizeBytes=%s; expected %s".formatted(secretKey.length, KEY_SIZE_BYTES));
        }
        return FORMAT_TAG + " " + HexFormat.of().formatHex(secretKey) + "\n";
    }
}
