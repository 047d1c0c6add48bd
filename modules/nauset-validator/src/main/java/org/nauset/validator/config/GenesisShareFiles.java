package org.nauset.validator.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.key.SecretWrapper;

/** The files of a validator's genesis shares. */
public record GenesisShareFiles(Path beaconFile, Path checkpointFile) {
    /** The names under which a {@link SecretWrapper} wraps the shares. */
    public static final String BEACON_NAME = "genesis-beacon-share";

    public static final String CHECKPOINT_NAME = "genesis-checkpoint-share";

    void wrapPlaintextFiles(SecretWrapper wrapper) {
        wrapPlaintextFile(wrapper, beaconFile, BEACON_NAME);
        wrapPlaintextFile(wrapper, checkpointFile, CHECKPOINT_NAME);
    }

    private static void wrapPlaintextFile(SecretWrapper wrapper, Path file, String name) {
        try {
            if (Files.exists(file) && !SecretWrapper.isWrapped(Bytes.wrap(Files.readAllBytes(file)))) {
                // Replacing a symbolic link would leave the plaintext at its target.
                Path target = file.toRealPath();
                new DirectorySecretStore(target.resolveSibling(""))
                        .writeSecret(
                                String.valueOf(target.getFileName()),
                                wrapper.wrapSecret(name, name, wrapper.readKeyFile(file, name)));
            }
        } catch (IOException exception) {
            throw new ConfigException(file, exception);
        }
    }
}
