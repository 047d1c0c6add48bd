package org.nauset.client.gateway;

import java.util.concurrent.TimeUnit;

/**
 * Derives the limit on instructions without an outcome. Latency alone never reduces it: only the validators know which
 * member exceeds its share, and they say so by refusing. Event loop only. See journal/overload-control.md.
 */
final class InFlightLimit {
    /** Refusals that end within this time come from a burst or a lying validator, and the backlog waits. */
    private static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(1200);
    /**
     * Within GRACE_NANOS, the limit is this many seconds of the earlier rate of receipts. What is signed cannot be taken
     * back, so without a bound a sudden overload would leave a backlog of minutes.
     */
    private static final double GRACE_BACKLOG_SECONDS = 4;

    /** There is no limit after this time without a refusal. A {@link SendWindow} has grown 256-fold by then. */
    private static final long RESET_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** While other validators refuse the gateway, a new one first gets this many seconds of the rate of receipts. */
    private static final double INITIAL_WINDOW_SECONDS = 2;

    private static final double MIN_INITIAL_WINDOW = 16;
    private static final double RATE_TIME_CONSTANT_SECONDS = 4;
    /** Covers two failovers at the highest normal latency, so that only a cluster without a quorum reaches it. */
    private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(10);
    /**
     * A backlog of this age that has met a refusal must drain first. The windows do not show it while a link is new or
     * unused, and whatever is admitted waits behind it.
     */
    private static final long MAX_BACKLOG_AGE_NANOS = TimeUnit.SECONDS.toNanos(4);
    /** The excess waits in the gateway. It refills the windows after a block, and adds a quarter to the latency. */
    private static final double LIMIT_TO_WINDOW_RATIO = 1.25;
    /** Keeps a stalled gateway able to submit. */
    private static final int STALLED_LIMIT = 4;

    private final RateEstimator completionRate;
    private double graceLimit;
    private long firstRefusalNanos;
    private long lastRefusalNanos;
    private long receiptNanos;

    InFlightLimit(long nowNanos) {
        lastRefusalNanos = nowNanos - RESET_NANOS;
        firstRefusalNanos = lastRefusalNanos;
        receiptNanos = nowNanos;
        completionRate = new RateEstimator(RATE_TIME_CONSTANT_SECONDS, nowNanos);
    }

    void recordReceipts(double envelopeCount, long nowNanos) {
        completionRate.addEvents(envelopeCount, nowNanos);
        receiptNanos = nowNanos;
    }

    void recordRefusal(long nowNanos) {
        if (!isRefused(nowNanos)) {
            firstRefusalNanos = nowNanos;
            double expectedCount = completionRate.getRate(nowNanos) * GRACE_BACKLOG_SECONDS;
            // Two standard deviations of Poisson arrivals, which matter for a gateway that rarely sends.
            graceLimit = expectedCount + 2 * Math.sqrt(expectedCount);
        }
        lastRefusalNanos = nowNanos;
    }

    boolean hasReceiptSince(long startNanos) {
        return receiptNanos - startNanos > 0;
    }

    /** Whether validators have refused this gateway recently, and for longer than GRACE_NANOS. */
    boolean isCongested(long nowNanos) {
        return isRefused(nowNanos) && lastRefusalNanos - firstRefusalNanos >= GRACE_NANOS;
    }

    /** The size of a new link's window, in envelopes. An unlimited one would lift the gateway's limit too. */
    double computeInitialWindow(long nowNanos) {
        return isRefused(nowNanos)
                ? Math.max(MIN_INITIAL_WINDOW, completionRate.getRate(nowNanos) * INITIAL_WINDOW_SECONDS)
                : Double.POSITIVE_INFINITY;
    }

    /** @param oldestAgeNanos of the oldest open envelope; 0 if there is none */
    int computeLimit(LinkSet links, long oldestAgeNanos, long nowNanos) {
        if (oldestAgeNanos > STALL_NANOS && !hasReceiptSince(nowNanos - STALL_NANOS)) {
            return STALLED_LIMIT;
        }
        if (oldestAgeNanos > MAX_BACKLOG_AGE_NANOS && nowNanos - lastRefusalNanos < oldestAgeNanos) {
            return STALLED_LIMIT;
        }
        if (!isRefused(nowNanos)) {
            return Integer.MAX_VALUE;
        }
        double windowLimit = links.sumWindowSizes(nowNanos) * LIMIT_TO_WINDOW_RATIO;
        // The cast turns an unlimited window into Integer.MAX_VALUE.
        return (int) Math.ceil(isCongested(nowNanos) ? windowLimit : Math.max(windowLimit, graceLimit));
    }

    private boolean isRefused(long nowNanos) {
        return nowNanos - lastRefusalNanos < RESET_NANOS;
    }
}
