package org.nauset.lab.cluster;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.nauset.admin.cluster.ClusterLayout;
import org.nauset.admin.cluster.TestClusterWriter;
import org.nauset.admin.cluster.ValidatorAddresses;
import org.nauset.storage.LogStore;
import org.nauset.validator.config.ValidatorConfig;

/** Writes the keys and validator.toml of a validator of the genesis, or of an added one. */
final class ValidatorFiles {
    private ValidatorFiles() {}

    /** Replaces earlier files, except those that the validator has written itself. */
    static void writeFiles(
            ClusterLayout layout,
            ScenarioKeys keys,
            int validatorIndex,
            ValidatorAddresses listenAddresses,
            Map<String, Object> extraSettings)
            throws IOException {
        Path keyDirectory = Files.createDirectories(layout.getValidatorKeyDirectory(validatorIndex));
        for (Path file : MoreFiles.listFiles(keyDirectory)) {
            if (Files.isRegularFile(file)) {
                Files.delete(file);
            }
        }
        Map<String, Object> settings = new LinkedHashMap<>();
        settings.put("peer_listen_address", listenAddresses.peerAddress());
        settings.put("client_listen_address", listenAddresses.clientAddress());
        settings.putAll(extraSettings);
        if (validatorIndex < keys.membership().initialCount()) {
            TestClusterWriter.writeValidatorFiles(
                    layout, keys.cluster(), validatorIndex, listenAddresses.metricsAddress(), settings);
        } else {
            TestClusterWriter.writeFilesWithoutShares(
                    layout,
                    keys.cluster().genesis(),
                    validatorIndex,
                    keys.getValidatorSeed(validatorIndex, 0),
                    listenAddresses.metricsAddress(),
                    settings);
        }
        if (settings.containsKey("archive_directory")) {
            ValidatorConfig config = ValidatorConfig.read(layout.getValidatorConfigFile(validatorIndex));
            LogStore.initializeArchive(config.storage().createSettings(config.genesis(), validatorIndex));
        }
    }
}
