package org.nauset.protocol.key;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Base64;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.SecretKeyFile;
import org.nauset.protocol.file.TextFiles;

/**
 * Encrypts the secrets that must be in memory to be used, such as threshold shares, with AES keys in an HSM. A wrapped secret is
 * one line, {@code nauset-wrapped-secret-v1} and Base64, and authenticates its scope and name.
 *
 * @param uri any key of the token; if null, secrets stay unencrypted
 * @param scope the start of the keys' labels
 */
public record SecretWrapper(@Nullable KeyUri uri, String scope) {
    private static final String FORMAT_TAG = "nauset-wrapped-secret-v1 ";
    private static final int MAX_KEY_FILE_BYTES = 4096;

    public static SecretWrapper createForValidator(@Nullable KeyUri uri, Bytes clusterId, int validatorIndex) {
        return new SecretWrapper(uri, "nauset-%.16s-%s".formatted(clusterId.toHex(), validatorIndex));
    }

    public static boolean isWrapped(Bytes content) {
        return decodeText(content).startsWith(FORMAT_TAG);
    }

    /** The label of the HSM object with this name. */
    public String formatLabel(String objectName) {
        return scope + "-" + objectName;
    }

    /** Generates the key keyName unless it exists. */
    public Bytes wrapSecret(String keyName, String secretName, Bytes secret) {
        if (uri == null) {
            return secret;
        }
        byte[] wrapped = Hsm.loadImplementation()
                .wrapSecret(
                        uri.withLabel(formatLabel(keyName)), createAssociatedData(secretName), secret.toByteArray());
        return Bytes.wrap(
                (FORMAT_TAG + Base64.getEncoder().encodeToString(wrapped) + "\n").getBytes(StandardCharsets.US_ASCII));
    }

    /**
     * Returns content itself unless it is wrapped.
     *
     * @throws ConfigException naming file, if it is damaged or its key is missing
     */
    public Bytes unwrapSecret(Path file, String secretName, Bytes content) {
        if (!isWrapped(content)) {
            return content;
        } else if (uri == null) {
            throw new ConfigException(file, "is wrapped by a key in an HSM; expected the setting key_uri");
        }
        try {
            byte[] wrapped = Base64.getDecoder()
                    .decode(decodeText(content).substring(FORMAT_TAG.length()).strip());
            return Bytes.wrap(
                    Hsm.loadImplementation().unwrapSecret(uri.token(), createAssociatedData(secretName), wrapped));
        } catch (ConfigException | IllegalArgumentException exception) {
            throw new ConfigException(
                    file,
                    exception.getMessage()
                            + ". Restore the file or its key; if a later change has replaced it, delete the file",
                    exception);
        }
    }

    /** Makes every copy of the secrets that keyName has wrapped useless. */
    public void destroyKey(String keyName) {
        if (uri != null) {
            Hsm.loadImplementation().destroyWrappingKey(uri.withLabel(formatLabel(keyName)));
        }
    }

    /** Reads a {@link SecretKeyFile}, or its wrapped form. */
    public Bytes readKeyFile(Path file, String secretName) {
        Bytes content = Bytes.wrap(TextFiles.readText(file, MAX_KEY_FILE_BYTES).getBytes(StandardCharsets.UTF_8));
        return isWrapped(content) ? unwrapSecret(file, secretName, content) : Bytes.wrap(SecretKeyFile.read(file));
    }

    /** Like {@link SecretKeyFile#write}. The file gets a wrapping key of its own, named like the secret. */
    public void writeKeyFile(Path file, String secretName, Bytes secret) {
        if (uri == null) {
            SecretKeyFile.write(file, secret.toByteArray());
        } else {
            TextFiles.writeSecretText(file, decodeText(wrapSecret(secretName, secretName, secret)));
        }
    }

    private byte[] createAssociatedData(String secretName) {
        return (scope + "/" + secretName).getBytes(StandardCharsets.UTF_8);
    }

    private static String decodeText(Bytes content) {
        return new String(content.toByteArray(), StandardCharsets.ISO_8859_1);
    }
}
