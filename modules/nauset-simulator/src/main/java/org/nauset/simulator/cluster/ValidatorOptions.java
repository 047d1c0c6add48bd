package org.nauset.simulator.cluster;

import org.nauset.consensus.port.CoreSettings;
import org.nauset.consensus.port.CoreTuning;
import org.nauset.consensus.port.HighLoadTuning;
import org.nauset.consensus.port.ParentOverride;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.simulator.disk.SimulatedDisk;
import org.nauset.simulator.engine.SeededRandom;
import org.nauset.storage.StoreSettings;

/**
 * The local configuration of one simulated validator.
 *
 * @param settings its random seed is replaced at every start
 */
public record ValidatorOptions(
        CoreSettings settings, StoreSettings storeSettings, ProcessTiming timing, ParentOverride parentOverride) {

    /** Production defaults, with no CPU or disk cost. */
    public static ValidatorOptions createInstant(CoreSettings settings, StoreSettings storeSettings) {
        return new ValidatorOptions(settings, storeSettings, ProcessTiming.INSTANT, ParentOverride.NONE);
    }

    /** Adds an archive with an object store. Most such validators get small segments and retention, so that they release files. */
    public ValidatorOptions addBucket(SeededRandom random) {
        StoreSettings bucketSettings = storeSettings
                .withSegmentBytes(random.drawOneOf(4 << 10, 32 << 10))
                .withRetention(
                        random.drawBoolean(0.85)
                                ? random.drawLogUniform(1 << 10, 64 << 10)
                                : StoreSettings.UNLIMITED_RETENTION,
                        new SimulatedDisk())
                .withObjectStorage(new SimulatedBucket(random).createStorage(Runnable::run))
                // The scrub charges 1 MiB for each of the tiny objects.
                .withScrub(32 << 20, storeSettings.scrubPauseMillis());
        return new ValidatorOptions(settings, bucketSettings, timing, parentOverride);
    }

    /** Local settings differ between validators, because no block may depend on them. */
    public static ValidatorOptions drawOptions(
            int validatorIndex,
            long roundIntervalMillis,
            Genesis genesis,
            double retentionProbability,
            double archiveProbability,
            ParentOverride parentOverride,
            SeededRandom random) {
        CoreTuning tuning = new CoreTuning(
                random.drawBoolean(0.8),
                random.drawOneOf(0, 0, 10),
                random.drawOneOf(0, 2_000, 1 << 27),
                CoreTuning.DEFAULTS.pendingUnitBytes(),
                // A validator with a narrow uplink forwards whenever it has more than the mean load.
                random.drawOneOf(0, 1, 1, 50_000, 1 << 30, 1 << 30));
        CoreSettings settings = CoreSettings.createDefaults(validatorIndex, 0)
                .withRoundIntervals(
                        roundIntervalMillis * random.drawOneOf(1, 1, 1, 1, 2),
                        roundIntervalMillis * random.drawOneOf(2, 5, 10))
                .withTuning(tuning)
                .withHighLoad(
                        validatorIndex % 2 == 0 ? HighLoadTuning.DEFAULTS : new HighLoadTuning(20, 100, 50, 60, 0));
        StoreSettings storeSettings = StoreSettings.createDefaults(genesis, validatorIndex)
                .withSegmentBytes(random.drawOneOf(4 << 10, 32 << 10, 256 << 10, 128 << 20))
                .withBlockCacheBytes(random.drawOneOf(0, 16 << 10, 64 << 20))
                .withRetention(
                        random.drawBoolean(retentionProbability)
                                ? random.drawLogUniform(1 << 10, 256 << 10)
                                : StoreSettings.UNLIMITED_RETENTION,
                        random.drawBoolean(archiveProbability) ? new SimulatedDisk() : null)
                .withFileBlockCount(random.drawOneOf(4, 10, 32))
                // Without a reserve, the store learns of a full disk from a failed write.
                .withMinFreeDiskBytes(random.drawOneOf(0, 8 << 10, 1 << 30))
                .withScrub(random.drawOneOf(4 << 20, 16 << 20), random.drawOneOf(1000, 5000));
        return new ValidatorOptions(settings, storeSettings, ProcessTiming.drawTiming(random), parentOverride);
    }
}
