package org.nauset.client.gateway;

import org.nauset.client.internal.routing.CongestionMonitor;
import org.nauset.client.internal.routing.Router;
import org.nauset.client.internal.routing.SlidingCounter;
import org.nauset.protocol.genesis.ProtocolParameters;

/**
 * Decides how many instructions a gateway may have in flight. Its backlog is excessive above the last 3 s of receipts, or,
 * around a pause in the receipts, above the last 30 s. It is overloaded when an excessive backlog has not shrunk for 4 s,
 * or sooner if validators confirm the cause. Only the event loop uses it.
 */
final class InFlightLimit {
    private static final long PERIOD_MILLIS = 500;
    /** A backlog above the receipts of this many periods is excessive. Under overload, one period less is allowed. */
    private static final int BACKLOG_PERIOD_COUNT = 6;
    /** A failover starts to reduce the backlog within this many periods. */
    private static final int OVERLOAD_SCORE = 8;
    /** At least two periods with receipts are needed, so the end of a gap in the receipts is never enough. */
    private static final int MAX_SCORE_STEP = OVERLOAD_SCORE / 2;
    /** Slow blocks and gaps count as a disruption again and again, but explain a backlog for only this many periods. */
    private static final int MAX_RECOVERY_PERIOD_COUNT = 8;
    /** Until a confirmed overload has lasted, the backlog may exceed its limit by this many full units. */
    private static final int BURST_UNIT_COUNT = 4;

    /** So few instructions are no backlog, whatever the rate of receipts. */
    private static final int SMALL_COUNT = 4;
    /** A longer outage would leave a backlog that delays the instructions after it. */
    private static final long OUTAGE_MILLIS = 10_000;

    /** A gap in the receipts that counts as a stall even if the blocks do not show one. */
    private static final long LONG_GAP_MILLIS = 4000;

    /** A surge exceeds twice the usual rate by this many instructions in 3 s, which chance does not explain. */
    private static final int MIN_SURGE_COUNT = 256;

    private static final int USUAL_PERIOD_COUNT = 60;

    private final int burstCount;
    private final long startMillis;
    private final SlidingCounter recentSubmissions = new SlidingCounter(BACKLOG_PERIOD_COUNT, PERIOD_MILLIS);
    private final SlidingCounter usualSubmissions = new SlidingCounter(USUAL_PERIOD_COUNT, PERIOD_MILLIS);

    /** The last step's instructions in flight, less the outcomes since. */
    private int remainingCount;

    private final SlidingCounter recentReceipts = new SlidingCounter(BACKLOG_PERIOD_COUNT, PERIOD_MILLIS);
    private final SlidingCounter earlierReceipts = new SlidingCounter(15, 2000);
    /** When the last receipt arrived, or the gateway last had nothing in flight. */
    private long progressMillis;

    /** After a long gap, a backlog up to recoveryAllowance is expected until then. */
    private long recoveryEndMillis;

    private long recoveryAllowance;

    private long periodStartMillis;
    /** The backlog when it became excessive. Receipts come in bursts, so the previous period is no reference. */
    private int referenceCount;

    /** The length of the previous gap between receipts, in periods. */
    private long lastPeriodCount = 1;

    /** For how many periods the backlog has exceeded the last 3 s of receipts. */
    private long excessPeriodCount;

    private long periodStartRefusedCount;
    private boolean wasIdle = true;
    private boolean hasReceipt;
    /** False while a gateway that has started during an outage cannot know its usual rate. */
    private boolean hasHistory;
    /** Counts periods, up with an excessive backlog and down without. */
    private int overloadScore;

    InFlightLimit(ProtocolParameters parameters, long nowMillis) {
        burstCount = BURST_UNIT_COUNT * parameters.maxUnitInstructions();
        progressMillis = nowMillis;
        startMillis = nowMillis;
        periodStartMillis = nowMillis;
        recoveryEndMillis = nowMillis;
    }

    void recordOutcome(long nowMillis) {
        if (hasLongGap(nowMillis)) {
            recoveryEndMillis = nowMillis + 2 * Math.min(OUTAGE_MILLIS, nowMillis - progressMillis);
            // The gap has displaced a part of the earlier receipts.
            recoveryAllowance = earlierReceipts.getSum(nowMillis) * 3 / 2;
            hasHistory = hasReceipt;
        } else if (!hasReceipt || nowMillis >= recoveryEndMillis) {
            hasHistory = true;
        }
        hasReceipt = true;
        remainingCount--;
        recentReceipts.addCount(1, nowMillis);
        earlierReceipts.addCount(1, nowMillis);
        progressMillis = nowMillis;
    }

    /** @param refusedCount the total of refused instructions */
    int computeLimit(int inFlightCount, long refusedCount, Router router, long nowMillis) {
        if (wasIdle) {
            progressMillis = nowMillis;
        }
        CongestionMonitor congestion = router.getCongestion();
        int receiptCount = (int) recentReceipts.getSum(nowMillis);
        boolean isAboveUsualRate = (hasHistory || (!hasReceipt && !hasLongGap(nowMillis)))
                && inFlightCount
                        > Math.max(
                                        earlierReceipts.getSum(nowMillis),
                                        nowMillis < recoveryEndMillis ? recoveryAllowance : 0)
                                + 4L * SMALL_COUNT;
        boolean isSurge = detectSurge(inFlightCount, nowMillis);
        // A surge makes blocks slow and irregular, which is then no disruption.
        boolean isDisrupted = !isSurge && (nowMillis < recoveryEndMillis || congestion.isRecovering(nowMillis));
        boolean isRecovering = isDisrupted && excessPeriodCount < MAX_RECOVERY_PERIOD_COUNT;
        boolean exceedsRecentReceipts = !wasIdle && inFlightCount > receiptCount + SMALL_COUNT;
        // A rising rate alone exceeds the recent receipts, and in a full cluster validators refuse a heavy member.
        boolean isWithinShare =
                congestion.isClusterFull() && router.isOnTime(nowMillis) && !congestion.hasRefusingLink(nowMillis);
        boolean isExcessive = !isWithinShare && (isRecovering ? !wasIdle && isAboveUsualRate : exceedsRecentReceipts);
        boolean isRefused = congestion.isRefused(nowMillis) && router.hasBacklog(nowMillis);
        // This limit also applies to a shrinking backlog, so it must wait for the end of a disruption's allowance.
        boolean isConfirmed = isExcessive
                && (!isDisrupted || isAboveUsualRate)
                && congestion.isCongested(nowMillis)
                && router.hasBacklog(nowMillis);
        // A period ends only with progress, so a pause of the cluster counts for nothing.
        long periodCount = (progressMillis - periodStartMillis) / PERIOD_MILLIS;
        if (periodCount > 0) {
            boolean hasRefused = refusedCount > periodStartRefusedCount;
            // A single gap in the receipts may be a failover, so it counts only as much as the one before it.
            boolean isGapOverload = congestion.isClusterFull() || isSurge;
            long increase =
                    Math.min(Math.min(periodCount, MAX_SCORE_STEP), isGapOverload ? periodCount : lastPeriodCount);
            excessPeriodCount = exceedsRecentReceipts ? excessPeriodCount + increase : 0;
            long step = -periodCount;
            if (isExcessive
                    ? hasRefused || inFlightCount >= referenceCount
                    : hasRefused && overloadScore >= OVERLOAD_SCORE) {
                step = increase;
            }
            if (overloadScore == 0) {
                referenceCount = inFlightCount;
            }
            overloadScore = (int) Math.max(0, Math.min(2 * OVERLOAD_SCORE, overloadScore + step));
            periodStartMillis = progressMillis;
            lastPeriodCount = periodCount;
            periodStartRefusedCount = refusedCount;
        }
        if (isRefused && isAboveUsualRate) {
            overloadScore = Math.max(overloadScore, OVERLOAD_SCORE);
        }
        wasIdle = inFlightCount == 0;
        if (nowMillis - progressMillis > computeMaxGapMillis(router, nowMillis)) {
            return SMALL_COUNT;
        }
        if (overloadScore >= OVERLOAD_SCORE) {
            return congestion.wasRefused(nowMillis)
                    ? receiptCount / 2 + 1
                    : receiptCount * (BACKLOG_PERIOD_COUNT - 1) / BACKLOG_PERIOD_COUNT + 1;
        }
        return isConfirmed && nowMillis - progressMillis < PERIOD_MILLIS
                ? receiptCount + burstCount
                : Integer.MAX_VALUE;
    }

    /** Whether the application has submitted at over twice its usual rate in the last 3 s. */
    private boolean detectSurge(int inFlightCount, long nowMillis) {
        recentSubmissions.addCount(inFlightCount - remainingCount, nowMillis);
        usualSubmissions.addCount(inFlightCount - remainingCount, nowMillis);
        remainingCount = inFlightCount;
        long periodCount = Math.min(USUAL_PERIOD_COUNT, 1 + (nowMillis - startMillis) / PERIOD_MILLIS);
        return recentSubmissions.getSum(nowMillis)
                > MIN_SURGE_COUNT + 2 * BACKLOG_PERIOD_COUNT * usualSubmissions.getSum(nowMillis) / periodCount;
    }

    /** The wait for a first receipt counts from half the length, because no earlier block can show a stall. */
    private boolean hasLongGap(long nowMillis) {
        return nowMillis - progressMillis > (hasReceipt ? LONG_GAP_MILLIS : LONG_GAP_MILLIS / 2);
    }

    /** Validators that accept connections again, or report a backlog, will soon deliver receipts. */
    private static long computeMaxGapMillis(Router router, long nowMillis) {
        if (router.isReconnecting(nowMillis)) {
            return 2 * OUTAGE_MILLIS;
        }
        return OUTAGE_MILLIS + (router.getCongestion().hasBacklogReport(nowMillis) ? LONG_GAP_MILLIS : 0);
    }
}
