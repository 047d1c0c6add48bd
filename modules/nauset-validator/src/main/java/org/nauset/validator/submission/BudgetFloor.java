package org.nauset.validator.submission;

/**
 * The least cost that an own unit may carry. Faults lengthen rounds and latency as an overload does, but smaller units do
 * not remove them. So units stay large enough for the rate that the cluster sustained before it became slow. Not
 * thread-safe. See journal/budget-floor.md.
 */
final class BudgetFloor {
    /** With this much of the earlier rate per unit, two thirds of the validators sustain it in rounds of 500 ms. */
    private static final double COVERED_SECONDS = 0.75;

    /** Long against the 1 to 2 s in which a sudden overload becomes visible. */
    private static final double TRACKING_MILLIS = 10_000;

    /** A backlog that lasts shows that the earlier rate was near the capacity, or that the capacity has fallen. */
    private static final double DECAY_MILLIS = 25_000;

    private double bytesPerSecond;

    double getCost() {
        return bytesPerSecond * COVERED_SECONDS;
    }

    /** @param meanBytesPerSecond the cluster's rate of final entries, divided by the validator count */
    void recordNormalRound(double meanBytesPerSecond, long durationMillis) {
        bytesPerSecond = meanBytesPerSecond
                + (bytesPerSecond - meanBytesPerSecond) * Math.exp(-durationMillis / TRACKING_MILLIS);
    }

    /** The cluster is slow, and the previous unit left envelopes in the queue. */
    void recordBackloggedRound(long durationMillis) {
        bytesPerSecond *= Math.exp(-durationMillis / DECAY_MILLIS);
    }
}
