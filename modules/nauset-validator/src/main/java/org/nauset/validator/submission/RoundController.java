package org.nauset.validator.submission;

/**
 * Halves the unit budget while rounds are longer than a target. In an overloaded cluster a round lasts as long as the
 * processing of its units, so smaller units shorten it and cost no throughput. The signal arrives after one round, and
 * slow decisions do not affect it. The result settles at a fixed function of the round duration, so it is about the
 * same at every validator. Not thread-safe. See journal/overload-control.md.
 */
final class RoundController {
    /** The shortest default round interval. */
    private static final double MIN_ROUND_MILLIS = 50;

    /** Distance and faults explain rounds up to this duration. Six of them and a short queue take under 3 s. */
    private static final double MAX_TARGET_MILLIS = 290;

    /** Twice a round between continents: smaller units would leave the processors waiting for the network. */
    private static final double MIN_TARGET_MILLIS = 130;

    /**
     * Between those limits, the target is the time in which the cluster finalizes this much, about 23,000 entries of 300
     * bytes. Larger rounds fill the heap, and leave the slower validators no idle time in which to keep up.
     */
    private static final double TARGET_ROUND_BYTES = 10e6;

    /** Each halving at rest takes this much excess over the target, relative to the target. */
    private static final double EXCESS_PER_HALVING = 0.04;

    /** The loop gain is ln(2) / EXCESS_PER_HALVING, about 17; this step corrects half of an error per round. */
    private static final double STEP_FRACTION = 0.03;

    /** Under three times the capacity, a round triples from one to the next. A larger jump is a stall. */
    private static final double MAX_GROWTH_FACTOR = 3;

    private double targetMillis = MAX_TARGET_MILLIS;
    private double previousMillis = MIN_ROUND_MILLIS;
    private double meanMillis = MIN_ROUND_MILLIS;
    private double halvingCount;

    double getHalvingCount() {
        return halvingCount;
    }

    double getMeanRoundMillis() {
        return meanMillis;
    }

    void setClusterRate(double bytesPerSecond) {
        targetMillis = Math.clamp(1000 * TARGET_ROUND_BYTES / bytesPerSecond, MIN_TARGET_MILLIS, MAX_TARGET_MILLIS);
    }

    void recordRound(long durationMillis) {
        double sampleMillis = Math.clamp((double) durationMillis, MIN_ROUND_MILLIS, MAX_GROWTH_FACTOR * previousMillis);
        previousMillis = Math.max(MIN_ROUND_MILLIS, (double) durationMillis);
        meanMillis += (sampleMillis - meanMillis) / 16;
        double settledCount = (sampleMillis / targetMillis - 1) / EXCESS_PER_HALVING;
        halvingCount = Math.clamp(
                halvingCount + STEP_FRACTION * (settledCount - halvingCount), 0, UnitBudget.MAX_HALVING_COUNT);
    }
}
