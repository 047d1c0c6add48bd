package org.nauset.validator.config;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.nauset.consensus.port.CoreSettings;
import org.nauset.consensus.port.CoreTuning;
import org.nauset.consensus.port.HighLoadTuning;
import org.nauset.protocol.epoch.EpochProof;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.ConfigFile;
import org.nauset.protocol.file.EpochProofFile;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.genesis.Member;

/** The content of validator.toml, with the files that it names. docs/configuration.md describes every key. */
public record ValidatorConfig(
        Genesis genesis,
        int validatorIndex,
        ValidatorCredentials credentials,
        List<EpochProof> importedProofs,
        NetworkConfig network,
        StorageConfig storage,
        ThreadCounts threadCounts,
        int roundIntervalMillis,
        boolean hasDefaultRoundInterval,
        int idleRoundIntervalMillis,
        int inputPollIntervalMillis,
        CoreTuning tuning,
        HighLoadTuning highLoad) {

    /** A block takes about five rounds, so a longer interval would rule out finality within 3 s. */
    private static final int MAX_ROUND_INTERVAL_MILLIS = 1000;

    private static final int MAX_IDLE_ROUND_INTERVAL_MILLIS = 5000;
    private static final int DEFAULT_INPUT_POLL_INTERVAL_MILLIS = 2;
    private static final int MAX_INPUT_POLL_INTERVAL_MILLIS = 50;

    /** From this size on, rounds at the usual interval saturate four cores until the JVM has compiled their code. */
    private static final int MIN_WARM_UP_VALIDATOR_COUNT = 32;

    private static final long DEFAULT_WARM_UP_MILLIS = 15_000;
    private static final long MAX_WARM_UP_MILLIS = 300_000;

    /** @throws ConfigException if a file is unreadable, a key is unknown or invalid, or a secret key is not this validator's */
    public static ValidatorConfig read(Path file) {
        return read(file, List.of());
    }

    /** @param knownProofs verified, from epoch 1 on. They replace those of epoch_file if they reach further. */
    public static ValidatorConfig read(Path file, List<EpochProof> knownProofs) {
        ConfigFile config = ConfigFile.read(file);
        Genesis genesis = GenesisFile.read(config.getPath("genesis_file"));
        int validatorIndex = config.getInt("validator_index", 0, Member.MAX_MEMBER_COUNT - 1);
        NetworkConfig network = NetworkConfig.read(config, genesis, validatorIndex);
        StorageConfig storage = StorageConfig.read(config);
        ThreadCounts threadCounts =
                ThreadCounts.read(config, Runtime.getRuntime().availableProcessors());
        int roundIntervalMillis = config.getInt(
                "round_interval_millis", CoreSettings.DEFAULT_ROUND_INTERVAL_MILLIS, 1, MAX_ROUND_INTERVAL_MILLIS);
        int idleRoundIntervalMillis = config.getInt(
                "idle_round_interval_millis",
                Math.max(roundIntervalMillis, CoreSettings.DEFAULT_IDLE_ROUND_INTERVAL_MILLIS),
                roundIntervalMillis,
                MAX_IDLE_ROUND_INTERVAL_MILLIS);
        int inputPollIntervalMillis = config.getInt(
                "input_poll_interval_millis", DEFAULT_INPUT_POLL_INTERVAL_MILLIS, 0, MAX_INPUT_POLL_INTERVAL_MILLIS);
        CoreTuning tuning = readTuning(config);
        HighLoadTuning highLoad = readHighLoadTuning(config, genesis.getValidatorCount());
        CredentialFiles credentialFiles = CredentialFiles.read(config, storage.dataDirectory());
        Path epochFile = config.getPath("epoch_file", "epochs.json");
        // Only the default file may be missing.
        List<EpochProof> fileProofs = config.hasKey("epoch_file") || Files.exists(epochFile)
                ? EpochProofFile.read(epochFile, genesis).getProofs()
                : List.of();
        List<EpochProof> importedProofs = knownProofs.size() > fileProofs.size() ? knownProofs : fileProofs;
        config.rejectUnknownKeys();
        return new ValidatorConfig(
                genesis,
                validatorIndex,
                credentialFiles.loadCredentials(genesis, validatorIndex, importedProofs),
                importedProofs,
                network,
                storage,
                threadCounts,
                roundIntervalMillis,
                !config.hasKey("round_interval_millis"),
                idleRoundIntervalMillis,
                inputPollIntervalMillis,
                tuning,
                highLoad);
    }

    /** A round costs each validator CPU time in proportion to the validator count: 50 ms up to 100, 75 ms at 150. */
    public int computeRoundIntervalMillis(Committee committee) {
        return hasDefaultRoundInterval
                ? Math.max(roundIntervalMillis, committee.getValidatorCount() / 2)
                : roundIntervalMillis;
    }

    private static HighLoadTuning readHighLoadTuning(ConfigFile config, int validatorCount) {
        HighLoadTuning defaults = HighLoadTuning.DEFAULTS;
        return new HighLoadTuning(
                config.getLong("high_load_threshold_per_second", defaults.thresholdPerSecond(), 1, 1L << 40),
                config.getLong(
                        "high_load_merge_delay_millis", defaults.mergeDelayMillis(), 0, MAX_ROUND_INTERVAL_MILLIS),
                config.getLong(
                        "high_load_flush_delay_millis", defaults.flushDelayMillis(), 0, MAX_ROUND_INTERVAL_MILLIS),
                config.getLong(
                        "high_load_round_interval_millis",
                        defaults.roundIntervalMillis(),
                        0,
                        MAX_ROUND_INTERVAL_MILLIS),
                config.getLong(
                        "warm_up_millis",
                        validatorCount < MIN_WARM_UP_VALIDATOR_COUNT ? 0 : DEFAULT_WARM_UP_MILLIS,
                        0,
                        MAX_WARM_UP_MILLIS));
    }

    private static CoreTuning readTuning(ConfigFile config) {
        CoreTuning defaults = CoreTuning.DEFAULTS;
        // At 400,000 instructions/s, the units that await their block hold up to 200 MB. An evicted one is read and
        // hashed again.
        long unitCacheBytes =
                Math.max(defaults.unitCacheBytes(), Runtime.getRuntime().maxMemory() / 8);
        return new CoreTuning(
                config.getBoolean("shares_verification", defaults.sharesVerification()),
                config.getLong(
                        "checkpoint_share_delay_millis",
                        defaults.checkpointShareDelayMillis(),
                        0,
                        MAX_ROUND_INTERVAL_MILLIS),
                config.getLong("unit_cache_bytes", unitCacheBytes, 0, 1L << 40),
                defaults.pendingUnitBytes(),
                config.getLong("uplink_bytes_per_second", defaults.uplinkBytesPerSecond(), 0, 1L << 40));
    }
}
