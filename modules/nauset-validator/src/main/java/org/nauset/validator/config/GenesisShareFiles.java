package org.nauset.validator.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.genesis.GenesisMember;
import org.nauset.protocol.key.SecretWrapper;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of a validator's genesis shares.
 *
 * @param owner null for a later member
 */
public record GenesisShareFiles(
        Path beaconFile, Path checkpointFile, @Nullable GenesisMember owner) {
    /** The names under which a {@link SecretWrapper} wraps the shares. */
    public static final String BEACON_NAME = "genesis-beacon-share";

    public static final String CHECKPOINT_NAME = "genesis-checkpoint-share";

    private static final Logger LOGGER = LoggerFactory.getLogger(GenesisShareFiles.class);

    void wrapPlaintextFiles(SecretWrapper wrapper) {
        wrapPlaintextFile(wrapper, beaconFile, BEACON_NAME);
        wrapPlaintextFile(wrapper, checkpointFile, CHECKPOINT_NAME);
    }

    /** @throws ConfigException if a file that exists cannot be unwrapped */
    void checkFiles(SecretWrapper wrapper) {
        if (Files.exists(beaconFile) && Files.exists(checkpointFile)) {
            wrapper.readKeyFile(beaconFile, BEACON_NAME);
            wrapper.readKeyFile(checkpointFile, CHECKPOINT_NAME);
        }
    }

    /** True if neither share signs in epoch, and thus in no later one. */
    boolean areReplacedIn(Epoch epoch) {
        return owner != null
                && !epoch.keys().beaconSharePublicKeys().contains(owner.beaconSharePublicKey())
                && !epoch.keys().checkpointSharePublicKeys().contains(owner.checkpointSharePublicKey());
    }

    /** Every start repeats it, so it needs no fsync. */
    void eraseFiles(SecretWrapper wrapper) {
        deleteFile(beaconFile);
        deleteFile(checkpointFile);
        wrapper.destroyKey(BEACON_NAME);
        wrapper.destroyKey(CHECKPOINT_NAME);
    }

    private static void deleteFile(Path file) {
        try {
            if (Files.exists(file)) {
                Files.delete(file.toRealPath());
                Files.deleteIfExists(file);
                LOGGER.info("Deleted the replaced genesis share file={}; destroy its copies", file);
            }
        } catch (IOException exception) {
            LOGGER.warn(
                    "Cannot delete the replaced genesis share file={}, so destroy it yourself: {}",
                    file,
                    ConfigException.describeFailure(exception));
        }
    }

    private static void wrapPlaintextFile(SecretWrapper wrapper, Path file, String name) {
        try {
            if (!Files.exists(file) || SecretWrapper.isWrapped(Bytes.wrap(Files.readAllBytes(file)))) {
                return;
            }
            // Replacing a symbolic link would leave the plaintext at its target.
            Path target = file.toRealPath();
            Path directory = target.resolveSibling("");
            if (Files.isWritable(directory)) {
                new DirectorySecretStore(directory)
                        .writeSecret(
                                String.valueOf(target.getFileName()),
                                wrapper.wrapSecret(name, name, wrapper.readKeyFile(file, name)));
            } else {
                LOGGER.warn(
                        "The genesis share file={} is read-only, so it stays unwrapped until a refresh replaces it",
                        file);
            }
        } catch (IOException exception) {
            throw new ConfigException(file, exception);
        }
    }
}
