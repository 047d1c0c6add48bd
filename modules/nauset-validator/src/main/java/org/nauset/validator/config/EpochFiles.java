package org.nauset.validator.config;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.control.StartRecord;
import org.nauset.protocol.epoch.EpochProof;
import org.nauset.protocol.file.ApprovalFile;
import org.nauset.protocol.file.ConfigFile;
import org.nauset.protocol.file.EpochProofFile;
import org.nauset.protocol.genesis.Genesis;

/**
 * What an operator can give a validator about later epochs. Both files are optional.
 *
 * @param importedProofs for a validator that knows no current peer
 * @param activation the approved start record with which a new cluster activates the newest protocol version
 */
public record EpochFiles(
        List<EpochProof> importedProofs, @Nullable StartRecord activation) {
    static EpochFiles read(ConfigFile config, Genesis genesis) {
        Path proofFile = findFile(config, "epoch_file", "epochs.json");
        Path activationFile = findFile(config, "activation_file", "activation.json");
        return new EpochFiles(
                proofFile == null
                        ? List.of()
                        : EpochProofFile.read(proofFile, genesis).getProofs(),
                activationFile == null
                        ? null
                        : ApprovalFile.read(
                                        activationFile,
                                        genesis.computeSigningContext().clusterId())
                                .record());
    }

    /** Only the default file may be missing. */
    private static @Nullable Path findFile(ConfigFile config, String key, String defaultPath) {
        Path file = config.getPath(key, defaultPath);
        return config.hasKey(key) || Files.exists(file) ? file : null;
    }
}
