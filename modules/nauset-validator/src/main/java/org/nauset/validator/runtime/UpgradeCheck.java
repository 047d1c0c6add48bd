package org.nauset.validator.runtime;

import java.io.IOException;
import java.nio.file.Path;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.version.ProtocolRules;
import org.nauset.storage.disk.LocalDisk;
import org.nauset.storage.file.LogDirectory;
import org.nauset.storage.offline.OfflineLog;
import org.nauset.validator.config.ValidatorConfig;

/** Stops a validator that was upgraded too early before it writes anything, so that the earlier release can start again. */
final class UpgradeCheck {
    private UpgradeCheck() {}

    /**
     * A validator without blocks passes, because only its peers can tell it the cluster's version.
     *
     * @param newest of the newest epoch whose proof is stored or imported
     * @throws ConfigException if the log has blocks, and newest is too old to vote in
     */
    static void checkProtocolVersion(ValidatorConfig config, Committee newest) {
        if (newest.protocolVersion() < ProtocolRules.OLDEST_VOTING_VERSION && hasBlocks(config)) {
            throw new ConfigException(
                    config.storage().dataDirectory(),
                    "epoch=%s has protocol_version=%s, in which this release does not vote, and nothing was changed; %s. If the cluster has done that, supply the epochs.json of `nauset reconfigure status --export-epochs`"
                            .formatted(newest.epoch(), newest.protocolVersion(), ProtocolRules.UPGRADE_STEP));
        }
    }

    private static boolean hasBlocks(ValidatorConfig config) {
        Path directory = config.storage().dataDirectory();
        try {
            LogDirectory log =
                    LogDirectory.readEnds(new LocalDisk(directory), config.genesis(), config.validatorIndex());
            return !log.getSegments().isEmpty() && OfflineLog.readLog(log).getLastHeight() > 0;
        } catch (IOException exception) {
            throw new ConfigException(directory, "cannot read the log: " + exception, exception);
        }
    }
}
