package org.nauset.client.gateway;

import org.nauset.client.internal.routing.SlidingCounter;

/** Decides how many instructions a gateway may have in flight. Only the event loop uses it. */
final class InFlightLimit {
    private static final long PERIOD_MILLIS = 500;
    /** Under overload the gateway holds the receipts of this many periods, which makes that its latency. */
    private static final int BACKLOG_PERIOD_COUNT = 6;
    /** A failover, or the recovery from a pause, starts to reduce the backlog within this many periods. */
    private static final int OVERLOAD_PERIOD_COUNT = 6;

    private static final int MIN_LIMIT = 4;
    /** A longer outage would leave a backlog that delays the instructions after it. */
    private static final long OUTAGE_MILLIS = 10_000;

    private final SlidingCounter recentReceipts = new SlidingCounter(BACKLOG_PERIOD_COUNT, PERIOD_MILLIS);
    /** When the last receipt arrived, or the gateway last had nothing in flight. */
    private long progressMillis;

    private long periodStartMillis;
    private int periodStartCount;
    private int lastInFlightCount;
    private long periodStartRefusedCount;
    private boolean hasReceiptInPeriod;
    /** Rises in each period with receipts and an excessive backlog that does not shrink, and falls in each without. */
    private int overloadScore;

    InFlightLimit(long nowMillis) {
        progressMillis = nowMillis;
        periodStartMillis = nowMillis;
    }

    void recordOutcome(long nowMillis) {
        recentReceipts.addCount(1, nowMillis);
        progressMillis = nowMillis;
        hasReceiptInPeriod = true;
    }

    /** @param refusedCount the total of refused instructions */
    int computeLimit(int inFlightCount, long refusedCount, long nowMillis) {
        int backlogLimit = MIN_LIMIT + (int) recentReceipts.getSum(nowMillis);
        long periodCount = (nowMillis - periodStartMillis) / PERIOD_MILLIS;
        if (periodCount > 0) {
            boolean hasRefused = isOverloaded() && refusedCount > periodStartRefusedCount;
            if (lastInFlightCount == 0 || (inFlightCount < backlogLimit && !hasRefused)) {
                overloadScore = (int) Math.max(0, overloadScore - periodCount);
            } else if (hasReceiptInPeriod && (hasRefused || inFlightCount >= periodStartCount)) {
                overloadScore = Math.min(2 * OVERLOAD_PERIOD_COUNT, overloadScore + 1);
            }
            periodStartMillis = nowMillis;
            periodStartCount = inFlightCount;
            periodStartRefusedCount = refusedCount;
            hasReceiptInPeriod = false;
        }
        if (lastInFlightCount == 0) {
            progressMillis = nowMillis;
        }
        lastInFlightCount = inFlightCount;
        return isOverloaded() || nowMillis - progressMillis > OUTAGE_MILLIS ? backlogLimit : Integer.MAX_VALUE;
    }

    private boolean isOverloaded() {
        return overloadScore >= OVERLOAD_PERIOD_COUNT;
    }
}
