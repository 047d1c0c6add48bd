package org.nauset.client.gateway;

import org.nauset.client.internal.routing.SlidingCounter;
import org.nauset.protocol.genesis.ProtocolParameters;

/** Decides how many instructions a gateway may have in flight. Only the event loop uses it. */
final class InFlightLimit {
    private static final long PERIOD_MILLIS = 500;
    /** Under overload the gateway holds the receipts of this many periods, which makes that its latency. */
    private static final int BACKLOG_PERIOD_COUNT = 6;
    /** A failover, or the recovery from a pause, starts to reduce the backlog within this many periods. */
    private static final int OVERLOAD_PERIOD_COUNT = 8;
    /** A period counts this many times if validators confirm the overload, and no pause explains the backlog. */
    private static final int CONFIRMED_PERIOD_WEIGHT = 4;
    /** Until those periods have passed, the backlog may exceed its limit by this many full units. */
    private static final int BURST_UNIT_COUNT = 4;

    /** A gap in the receipts that starts a recovery. */
    private static final long PAUSE_MILLIS = 600;
    /** For this long after a stall of the whole cluster, no period counts. */
    private static final long STALL_RECOVERY_MILLIS = 6000;

    private static final int MIN_LIMIT = 4;
    /** A longer outage would leave a backlog that delays the instructions after it. */
    private static final long OUTAGE_MILLIS = 10_000;

    private final int burstCount;
    private final SlidingCounter recentReceipts = new SlidingCounter(BACKLOG_PERIOD_COUNT, PERIOD_MILLIS);
    /** When the last receipt arrived, or the gateway last had nothing in flight. */
    private long progressMillis;
    /** Until then, the backlog may stem from a pause in the receipts. */
    private long recoveryEndMillis;

    private long periodStartMillis;
    private int periodStartCount;
    private int lastInFlightCount;
    private long periodStartRefusedCount;
    private boolean hasReceiptInPeriod;
    /** Rises in each period with receipts and an excessive backlog that does not shrink, and falls in each without. */
    private int overloadScore;

    InFlightLimit(ProtocolParameters parameters, long nowMillis) {
        burstCount = BURST_UNIT_COUNT * parameters.maxUnitInstructions();
        recoveryEndMillis = nowMillis + OVERLOAD_PERIOD_COUNT * PERIOD_MILLIS;

        progressMillis = nowMillis;
        periodStartMillis = nowMillis;
    }

    void recordOutcome(long nowMillis) {
        recentReceipts.addCount(1, nowMillis);
        if (nowMillis - progressMillis > PAUSE_MILLIS) {
            recoveryEndMillis = Math.max(
                    recoveryEndMillis,
                    nowMillis
                            + OVERLOAD_PERIOD_COUNT * PERIOD_MILLIS
                            + Math.min(nowMillis - progressMillis, OUTAGE_MILLIS));
        }

        progressMillis = nowMillis;
        hasReceiptInPeriod = true;
    }

    /** @param refusedCount the total of refused instructions */
    int computeLimit(int inFlightCount, long refusedCount, boolean isCongested, long stallEndMillis, long nowMillis) {
        boolean isConfirmed =
                isCongested && nowMillis > recoveryEndMillis && nowMillis - progressMillis < PERIOD_MILLIS;
        int backlogLimit = MIN_LIMIT + (int) recentReceipts.getSum(nowMillis);
        long periodCount = (nowMillis - periodStartMillis) / PERIOD_MILLIS;
        if (periodCount > 0) {
            boolean hasRefused = isOverloaded() && refusedCount > periodStartRefusedCount;
            if (lastInFlightCount == 0 || (!hasRefused && inFlightCount < Math.max(backlogLimit, periodStartCount))) {
                overloadScore = (int) Math.max(0, overloadScore - periodCount);
            } else if (hasReceiptInPeriod && (hasRefused || nowMillis - stallEndMillis > STALL_RECOVERY_MILLIS)) {
                overloadScore = Math.min(
                        2 * OVERLOAD_PERIOD_COUNT, overloadScore + (isConfirmed ? CONFIRMED_PERIOD_WEIGHT : 1));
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
        if (isOverloaded() || nowMillis - progressMillis > OUTAGE_MILLIS) {
            return backlogLimit;
        }
        return isConfirmed ? backlogLimit + burstCount : Integer.MAX_VALUE;
    }

    private boolean isOverloaded() {
        return overloadScore >= OVERLOAD_PERIOD_COUNT;
    }
}
