package org.nauset.consensus.port;

/**
 * Local settings. No vote, decision or block depends on them.
 *
 * @param randomSeed differs at every start; it makes recovery nonces and request IDs fresh
 */
public record CoreSettings(
        int validatorIndex,
        long randomSeed,
        long roundIntervalMillis,
        long idleRoundIntervalMillis,
        CoreTuning tuning,
        HighLoadTuning highLoad) {

    public static final int DEFAULT_ROUND_INTERVAL_MILLIS = 50;
    public static final int DEFAULT_IDLE_ROUND_INTERVAL_MILLIS = 500;

    public static CoreSettings createDefaults(int validatorIndex, long randomSeed) {
        return new CoreSettings(
                validatorIndex,
                randomSeed,
                DEFAULT_ROUND_INTERVAL_MILLIS,
                DEFAULT_IDLE_ROUND_INTERVAL_MILLIS,
                CoreTuning.DEFAULTS,
                HighLoadTuning.DEFAULTS);
    }

    public CoreSettings withRoundIntervals(long roundMillis, long idleMillis) {
        return new CoreSettings(validatorIndex, randomSeed, roundMillis, idleMillis, tuning, highLoad);
    }

    /** The settings of one epoch's core. */
    public CoreSettings withEpoch(int epoch, int committeeIndex) {
        return new CoreSettings(
                committeeIndex, randomSeed + epoch, roundIntervalMillis, idleRoundIntervalMillis, tuning, highLoad);
    }

    public CoreSettings withTuning(CoreTuning newTuning) {
        return new CoreSettings(
                validatorIndex, randomSeed, roundIntervalMillis, idleRoundIntervalMillis, newTuning, highLoad);
    }

    public CoreSettings withHighLoad(HighLoadTuning newHighLoad) {
        return new CoreSettings(
                validatorIndex, randomSeed, roundIntervalMillis, idleRoundIntervalMillis, tuning, newHighLoad);
    }
}
