package org.nauset.client.gateway;

import org.nauset.client.internal.routing.SlidingCounter;

/**
 * Limits a gateway whose backlog keeps growing although no validator reports an overload, as with a slow uplink, a slow key, or
 * validators that know no credit. A backlog is excessive above the last 3 s of receipts. Only the event loop uses it.
 */
final class InFlightLimit {
    private static final long PERIOD_MILLIS = 100;
    private static final int PERIOD_COUNT = 30;

    /** A failover starts to reduce the backlog within this much time with receipts. */
    private static final long MAX_GROWTH_MILLIS = 4000;

    /** The same after an outage or slow blocks, when validators may be cold and all gateways have a backlog. */
    private static final long MAX_RECOVERY_GROWTH_MILLIS = 12_000;

    /** A gap between receipts counts for at most this long, so a single pause is never enough. */
    private static final long MAX_GAP_MILLIS = 2000;

    /** So few instructions are no backlog, whatever the rate of receipts. */
    private static final int SMALL_COUNT = 16;

    private final SlidingCounter recentReceipts = new SlidingCounter(PERIOD_COUNT, PERIOD_MILLIS);

    private long receiptMillis;
    private long reviewedMillis;
    /** The time with receipts since the backlog was last not excessive, or at most referenceCount. */
    private long growthMillis;

    private int referenceCount;
    private long previousRefusedCount;
    private long limitEndMillis;

    InFlightLimit(long nowMillis) {
        receiptMillis = nowMillis;
        reviewedMillis = nowMillis;
        limitEndMillis = nowMillis;
    }

    void recordOutcome(long nowMillis) {
        recentReceipts.addCount(1, nowMillis);
        receiptMillis = nowMillis;
    }

    /**
     * Returns Integer.MAX_VALUE if there is no limit.
     *
     * @param refusedCount the total of refused instructions
     */
    int computeLimit(int inFlightCount, long refusedCount, boolean expectsBacklog, long nowMillis) {
        int receiptCount = (int) recentReceipts.getSum(nowMillis);
        if (receiptMillis > reviewedMillis) {
            reviewBacklog(inFlightCount, receiptCount);
        }
        if (growthMillis >= (expectsBacklog ? MAX_RECOVERY_GROWTH_MILLIS : MAX_GROWTH_MILLIS)
                || (nowMillis < limitEndMillis && refusedCount > previousRefusedCount)) {
            limitEndMillis = nowMillis + MAX_GROWTH_MILLIS;
            growthMillis = 0;
        }
        previousRefusedCount = refusedCount;
        return nowMillis < limitEndMillis
                ? receiptCount * (PERIOD_COUNT - 1) / PERIOD_COUNT + SMALL_COUNT
                : Integer.MAX_VALUE;
    }

    private void reviewBacklog(int inFlightCount, int receiptCount) {
        boolean wasExcessive = referenceCount > 0;
        boolean isExcessive = inFlightCount > receiptCount + SMALL_COUNT;
        if (wasExcessive && isExcessive && inFlightCount >= referenceCount) {
            growthMillis += Math.min(MAX_GAP_MILLIS, receiptMillis - reviewedMillis);
        } else {
            growthMillis = 0;
            referenceCount = isExcessive ? inFlightCount : 0;
        }
        reviewedMillis = receiptMillis;
    }
}
