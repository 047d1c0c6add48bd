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
import org.nauset.protocol.file.Setting;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.genesis.Member;

/** The content of validator.toml, with the files that it names. */
@Setting(key = "genesis_file", defaultValue = "required", description = "The cluster's definition.")
@Setting(key = "validator_index", defaultValue = "required", description = "The index of the validator's member.")
@Setting(
        key = "epoch_file",
        defaultValue = "epochs.json, if it exists",
        description = "Epoch proofs to import, for a validator that knows no current peer or has lost"
                + " `epoch_key_directory`.")
@Setting(
        key = "round_interval_millis",
        defaultValue = "50, or n / 2 above 100 validators",
        description = "The shortest time between own units. A shorter one lowers latency and costs CPU time. Keep"
                + " it within a factor of 1.5 of the other validators', whose inbound rate limits follow their"
                + " own value.")
@Setting(
        key = "idle_round_interval_millis",
        defaultValue = "500",
        description = "The same while nothing waits to be ordered. From 1,000 on, the first instruction after an"
                + " idle period is slower. Values above 2,500 act as 2,500.")
@Setting(
        key = "input_poll_interval_millis",
        defaultValue = "2",
        description = "Peer messages that arrive more often than this are processed in batches at this interval,"
                + " which saves CPU time. With 0, each message wakes the consensus thread.")
@Setting(
        key = "checkpoint_share_delay_millis",
        defaultValue = "0",
        description = "How long a checkpoint share may wait to join the next unit's packets, which saves CPU time"
                + " and delays receipts.")
@Setting(
        key = "high_load_threshold_per_second",
        defaultValue = "48,000",
        description = "The rate of instructions from which the next three settings apply. They grow from nothing at"
                + " this rate to their full value at twice this rate.")
@Setting(
        key = "high_load_merge_delay_millis",
        defaultValue = "400",
        description = "How long an envelope waits for its gateway's next ones, so that they share one signature.")
@Setting(
        key = "high_load_flush_delay_millis",
        defaultValue = "150",
        description = "How long checkpoint shares and attestations wait for the next unit, so that a round needs"
                + " one write per peer.")
@Setting(
        key = "high_load_round_interval_millis",
        defaultValue = "125",
        description = "The round interval, unless the units of more than f validators would be nearly full.")
@Setting(
        key = "warm_up_millis",
        defaultValue = "15,000, or 0 below 32 genesis validators",
        description =
                "How long after its start a validator uses that round interval and flush delay under any" + " load.")
@Setting(
        key = "shares_verification",
        defaultValue = "true",
        description = "With false, the validator checks every gateway signature itself, instead of accepting f + 1"
                + " attestations.")
@Setting(
        key = "unit_cache_bytes",
        defaultValue = "an eighth of the heap, at least 128 MiB",
        description = "The heap for the payloads of unordered units. The others are read from the log.")
@Setting(
        key = "uplink_bytes_per_second",
        defaultValue = "estimated",
        description = "What the validator can send to all peers together. It forwards the envelopes that its uplink"
                + " cannot carry to other validators.")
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

    /** Needs no other setting and no key. */
    public static Path readEpochKeyDirectory(Path file) {
        return CredentialFiles.readEpochKeyDirectory(ConfigFile.read(file));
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
