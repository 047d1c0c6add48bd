package org.nauset.protocol.api;

/**
 * For how long gateways should collect instructions, given the recent delays of an event loop that handles their requests. A
 * request costs as much CPU time as ten instructions, so a longer interval shortens the delay. Not thread-safe. See
 * journal/batch-interval.md.
 */
public final class BatchInterval {
    /** The limit of {@code Credit.batch_millis}. It leaves time for a timeout and a resend within the promised latency. */
    public static final int MAX_MILLIS = 500;

    /** A loop with spare CPU time stays below this, also on a busy host. */
    private static final double TOLERATED_DELAY_MILLIS = 80;

    private static final double INTERVAL_PER_EXCESS_MILLI = 3;

    /** The interval outlasts the delay that it has removed, but a single small excess ends within a second. */
    private static final double DECAY_MILLIS = 3000;

    private double peakDelayMillis;
    private long updateMillis;

    public void recordDelay(long delayMillis, long nowMillis) {
        double decayFactor = StrictMath.exp(Math.min(0, updateMillis - nowMillis) / DECAY_MILLIS);
        peakDelayMillis = Math.max(peakDelayMillis * decayFactor, (double) delayMillis);
        updateMillis = nowMillis;
    }

    /** By how much the recent delays exceed the tolerated one. */
    public long getExcessDelayMillis() {
        return (long) Math.max(0, peakDelayMillis - TOLERATED_DELAY_MILLIS);
    }

    public int getMillis() {
        return (int) Math.min(MAX_MILLIS, INTERVAL_PER_EXCESS_MILLI * getExcessDelayMillis());
    }
}
