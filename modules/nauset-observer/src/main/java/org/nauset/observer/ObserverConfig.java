package org.nauset.observer;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientConfig;
import org.nauset.client.Credentials;
import org.nauset.consensus.crypto.NativeSignatureSchemes;
import org.nauset.consensus.epoch.StoredProofs;
import org.nauset.consensus.port.SecretStoreException;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.ConfigFile;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.file.Setting;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.storage.StoreSettings;
import org.nauset.validator.config.DirectorySecretStore;
import org.nauset.validator.config.NetworkConfig;
import org.nauset.validator.config.StorageConfig;
import org.nauset.validator.config.ThreadCounts;
import org.nauset.validator.config.ValidatorConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The content of observer.toml: the settings of a reader, the storage settings of a validator, and a few of its own.
 *
 * @param furtherReaders their keys are used at a validator that refuses the first
 * @param stateDirectory keeps the epoch proofs and the {@link PromotionState}
 * @param validatorConfigFile the validator that a promotion starts, or null if this observer is no standby
 */
@Setting(key = "client_listen_address", defaultValue = "required", description = "Where readers connect.")
@Setting(key = "metrics_listen_address", defaultValue = "127.0.0.1:9464", description = "Metrics and health checks.")
@Setting(
        key = "state_directory",
        defaultValue = "state",
        description = "Holds the epoch proofs and the role, outside `data_directory`.")
@Setting(
        key = "further_reader_files",
        description = "The reader.toml files of keys that other members have enrolled. The observer uses any that a"
                + " validator accepts, so no single member can cut it off.")
@Setting(key = "validator_config_file", description = "The validator.toml that a promotion starts.")
public record ObserverConfig(
        Path file,
        Genesis genesis,
        ClientConfig reader,
        List<ClientConfig> furtherReaders,
        NetworkAddress clientListenAddress,
        NetworkAddress metricsListenAddress,
        StorageConfig storage,
        ThreadCounts threadCounts,
        Path stateDirectory,
        @Nullable Path validatorConfigFile) {
    private static final Logger LOGGER = LoggerFactory.getLogger(ObserverConfig.class);

    /** @throws ConfigException if a file is unreadable, or a key is unknown or invalid */
    public static ObserverConfig read(Path path) {
        ConfigFile file = ConfigFile.read(path);
        ClientConfig reader = ClientConfig.read(file);
        if (reader.observer() != null) {
            throw file.createError(
                    "observer_address", "is for an observer's readers; an observer downloads from the validators");
        }
        ObserverConfig config = new ObserverConfig(
                path,
                GenesisFile.read(reader.genesisFile()),
                reader,
                file.getPathList("further_reader_files").stream()
                        .map(ClientConfig::read)
                        .toList(),
                file.getAddress("client_listen_address"),
                NetworkConfig.readMetricsAddress(file),
                StorageConfig.read(file),
                ThreadCounts.read(file, Runtime.getRuntime().availableProcessors()),
                file.getPath("state_directory", "state").normalize(),
                file.hasKey("validator_config_file") ? file.getPath("validator_config_file") : null);
        if (config.stateDirectory.startsWith(config.storage.dataDirectory())) {
            throw file.createError(
                    "state_directory", "would be lost with the data; expected a path outside data_directory");
        }
        file.rejectUnknownKeys();
        return config;
    }

    /**
     * For a promotion, which must use the settings that `observer check-standby` has read.
     *
     * @throws ConfigException also if the file names other directories than the running observer has
     */
    ObserverConfig rereadFile() {
        ObserverConfig current = read(file);
        if (!current.stateDirectory.equals(stateDirectory)
                || !current.storage.dataDirectory().equals(storage.dataDirectory())) {
            throw new ConfigException(
                    file, "data_directory or state_directory has changed; restart the observer first");
        }
        return current;
    }

    public StoreSettings createStoreSettings() {
        return storage.createSettings(genesis, reader.memberIndex());
    }

    /** The first one is the observer's identity. */
    List<Credentials> readCredentials() {
        return Stream.concat(Stream.of(reader), furtherReaders.stream())
                .map(config -> config.readCredentials(CallerRole.READER))
                .toList();
    }

    /** Those that this process has verified and stored, as an observer or while it was promoted. */
    public EpochChain readEpochs() {
        EpochChain epochs = readStoredEpochs(getProofDirectory());
        if (validatorConfigFile == null) {
            return epochs;
        }
        try {
            return epochs.appendLaterEpochs(readStoredEpochs(ValidatorConfig.readEpochKeyDirectory(validatorConfigFile))
                    .getProofs());
        } catch (ConfigException | SecretStoreException exception) {
            // A demotion is the remedy for a validator that cannot start.
            LOGGER.warn("The observer ignores its validator's epoch proofs: {}", exception.getMessage());
            return epochs;
        }
    }

    private EpochChain readStoredEpochs(Path directory) {
        try {
            return new StoredProofs(genesis, new DirectorySecretStore(directory), new NativeSignatureSchemes())
                    .getChain();
        } catch (MalformedException exception) {
            throw new ConfigException(directory, String.valueOf(exception.getMessage()), exception);
        }
    }

    Path getProofDirectory() {
        return stateDirectory.resolve("epochs");
    }
}
