package org.nauset.client.gateway;

import org.nauset.client.internal.routing.Router;
import org.nauset.client.internal.routing.SlidingCounter;
import org.nauset.protocol.genesis.ProtocolParameters;

/**
 * Decides how many instructions a gateway may have in flight. It is overloaded once its backlog has exceeded the last
 * 3 s of receipts, without shrinking, for 4 s, or for 1 s if blocks and validators confirm the cause. Only the event loop uses it.
 */
final class InFlightLimit {
    private static final long PERIOD_MILLIS = 500;
    /** A backlog above the receipts of this many periods is excessive. Under overload, one period less is allowed. */
    private static final int BACKLOG_PERIOD_COUNT = 6;
    /** A failover starts to reduce the backlog within this many periods. */
    private static final int OVERLOAD_SCORE = 8;
    /** At least two periods with receipts are needed, so the end of a gap in the receipts is never enough. */
    private static final int MAX_SCORE_STEP = OVERLOAD_SCORE / 2;
    /** Until a confirmed overload has lasted, the backlog may exceed its limit by this many full units. */
    private static final int BURST_UNIT_COUNT = 4;
    /** For this long after a stall of the whole cluster, a backlog is expected. */
    private static final long STALL_RECOVERY_MILLIS = 6000;
    /** So few instructions are no backlog, whatever the rate of receipts. */
    private static final int SMALL_COUNT = 4;
    /** A longer outage would leave a backlog that delays the instructions after it. */
    private static final long OUTAGE_MILLIS = 10_000;

    private final int burstCount;
    private final SlidingCounter recentReceipts = new SlidingCounter(BACKLOG_PERIOD_COUNT, PERIOD_MILLIS);
    /** When the last receipt arrived, or the gateway last had nothing in flight. */
    private long progressMillis;

    /** The end of the last long wait for a receipt, which includes the wait for a first connection. */
    private long gapEndMillis;

    private long periodStartMillis;
    private int periodStartCount;
    private long periodStartRefusedCount;
    private boolean wasIdle = true;
    /** Counts periods, up with an excessive backlog and down without. */
    private int overloadScore;

    InFlightLimit(ProtocolParameters parameters, long nowMillis) {
        burstCount = BURST_UNIT_COUNT * parameters.maxUnitInstructions();
        progressMillis = nowMillis;
        periodStartMillis = nowMillis;
        gapEndMillis = nowMillis - STALL_RECOVERY_MILLIS;
    }

    void recordOutcome(long nowMillis) {
        recentReceipts.addCount(1, nowMillis);
        if (nowMillis - progressMillis > OUTAGE_MILLIS / 2) {
            gapEndMillis = nowMillis;
        }
        progressMillis = nowMillis;
    }

    /** @param refusedCount the total of refused instructions */
    int computeLimit(int inFlightCount, long refusedCount, Router router, long nowMillis) {
        if (wasIdle) {
            progressMillis = nowMillis;
        }
        int receiptCount = (int) recentReceipts.getSum(nowMillis);
        boolean isRecovering = nowMillis - Math.max(gapEndMillis, router.getStallEndMillis()) < STALL_RECOVERY_MILLIS;
        boolean isConfirmed =
                !isRecovering && nowMillis - progressMillis < PERIOD_MILLIS && router.isCongested(nowMillis);
        // A period ends only with progress, so a pause of the cluster counts for nothing.
        long periodCount = (progressMillis - periodStartMillis) / PERIOD_MILLIS;
        if (periodCount > 0) {
            boolean hasRefused = overloadScore >= OVERLOAD_SCORE && refusedCount > periodStartRefusedCount;
            boolean isExcessive = !wasIdle
                    && !isRecovering
                    && inFlightCount > receiptCount + SMALL_COUNT
                    && (inFlightCount >= periodStartCount || refusedCount > periodStartRefusedCount);
            // In a full cluster, periods without a receipt are part of the overload; otherwise, of a failover.
            int maxPeriodCount = router.isClusterFull() ? MAX_SCORE_STEP : 1;
            long step = hasRefused || isExcessive
                    ? (isConfirmed ? MAX_SCORE_STEP : Math.min(periodCount, maxPeriodCount))
                    : -periodCount;
            overloadScore = (int) Math.max(0, Math.min(2 * OVERLOAD_SCORE, overloadScore + step));
            periodStartMillis = progressMillis;
            periodStartCount = inFlightCount;
            periodStartRefusedCount = refusedCount;
        }
        wasIdle = inFlightCount == 0;
        if (nowMillis - progressMillis > OUTAGE_MILLIS) {
            return SMALL_COUNT;
        }
        if (overloadScore >= OVERLOAD_SCORE) {
            return receiptCount * (BACKLOG_PERIOD_COUNT - 1) / BACKLOG_PERIOD_COUNT + 1;
        }
        return isConfirmed ? receiptCount + burstCount : Integer.MAX_VALUE;
    }
}
