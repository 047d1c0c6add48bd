package org.nauset.pkcs11;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.TextFiles;
import org.nauset.protocol.key.KeyUri;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The PIN that a token has rejected, as a hash in a private file. It outlives the process, because a supervisor's
 * restarts would otherwise lock the token. Thread-safe.
 */
final class RejectedPinRecord {
    private static final Logger LOGGER = LoggerFactory.getLogger(RejectedPinRecord.class);

    private final KeyUri.Token token;
    private final Path file;
    /** For a directory that is not writable. */
    private volatile @Nullable String unrecordedPin;

    /** @param stateDirectories the variable STATE_DIRECTORY, which systemd sets; if null, the PIN file's directory is used */
    RejectedPinRecord(KeyUri.Token token, @Nullable String stateDirectories) {
        this.token = token;
        String name = "rejected-pin-%.16s".formatted(computeHash(token.pinFile().normalize() + " " + token));
        file = stateDirectories == null || stateDirectories.isEmpty()
                ? token.pinFile().resolveSibling(name)
                : Path.of(Splitter.on(':').splitToList(stateDirectories).getFirst(), name);
    }

    /** @throws Pkcs11Exception if the token has rejected pin */
    void checkPin(String pin) {
        if (pin.equals(unrecordedPin)) {
            throw new Pkcs11Exception(
                    "the token has rejected the PIN in %s, and %s cannot be written".formatted(token.pinFile(), file));
        }
        try {
            if (Files.exists(file) && Files.readString(file).equals(computeHash(token + pin))) {
                throw new Pkcs11Exception(
                        "the token has rejected the PIN in %s; correct it, or delete %s to send it again"
                                .formatted(token.pinFile(), file));
            }
        } catch (IOException exception) {
            throw new Pkcs11Exception("cannot read " + file + ": " + ConfigException.describeFailure(exception));
        }
    }

    /** Call if the token reports a rejection since its last login. Without a record, that may have been of the present PIN. */
    void checkWritable() {
        if (!Files.isWritable(file.toAbsolutePath().resolveSibling("."))) {
            throw new Pkcs11Exception(
                    "the token has rejected a PIN, and %s cannot be written; set STATE_DIRECTORY to a writable directory, or log in once with the HSM's own tool"
                            .formatted(file));
        }
    }

    void recordRejection(String pin) {
        try {
            Files.deleteIfExists(file);
            TextFiles.writeSecretText(file, computeHash(token + pin));
        } catch (IOException | ConfigException exception) {
            unrecordedPin = pin;
            LOGGER.warn(
                    "Unless the token reports the rejection, each restart sends the PIN again, which can lock the token; set STATE_DIRECTORY to a writable directory: {}",
                    exception.getMessage());
        }
    }

    private static String computeHash(String text) {
        return Hashing.sha256().hashString(text, StandardCharsets.UTF_8).toString();
    }
}
