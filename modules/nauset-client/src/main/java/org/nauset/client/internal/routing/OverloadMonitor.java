package org.nauset.client.internal.routing;

import static org.nauset.client.internal.routing.FlowParameters.BACKLOG_GROWTH_MILLIS;
import static org.nauset.client.internal.routing.FlowParameters.CLAIM_VALIDITY_MILLIS;
import static org.nauset.client.internal.routing.FlowParameters.CLAIM_WAIT_MILLIS;
import static org.nauset.client.internal.routing.FlowParameters.MIN_IN_FLIGHT_COUNT;
import static org.nauset.client.internal.routing.FlowParameters.OVERLOAD_HOLD_MILLIS;
import static org.nauset.client.internal.routing.FlowParameters.OVERLOAD_LATENCY_MILLIS;
import static org.nauset.client.internal.routing.FlowParameters.PROMISED_LATENCY_MILLIS;

import java.util.function.Predicate;
import org.nauset.protocol.grpc.Credit;

/**
 * Decides whether the gateway is overloaded, and must refuse instructions. Usually its validators say so. The growth of its own
 * backlog shows what they cannot: a narrow uplink, the gateway's own limits, and validators that know no credit.
 */
final class OverloadMonitor {
    private static final int RATE_PERIOD_COUNT = 24;

    private final SlidingCounter recentReceipts =
            new SlidingCounter(RATE_PERIOD_COUNT, PROMISED_LATENCY_MILLIS / RATE_PERIOD_COUNT);

    private long claimStartMillis;
    private long claimEndMillis = ClusterTiming.DISTANT_PAST;
    private long growthEndMillis = ClusterTiming.DISTANT_PAST;

    private boolean hasNewReceipt;
    private long receiptMillis = ClusterTiming.DISTANT_PAST;
    private long receiptGapMillis;

    /** The backlog when it began to grow, or Long.MAX_VALUE while it is not excessive. */
    private long referenceCount = Long.MAX_VALUE;

    private long growthMillis;
    /** The part of growthMillis in which no backlog was expected. */
    private long unexpectedGrowthMillis;

    boolean isOverloaded(long nowMillis) {
        return nowMillis < Math.max(claimEndMillis, growthEndMillis);
    }

    /** True if claims have lasted for the promised latency without a receipt. All links may then be liars. */
    boolean isStarved(long nowMillis) {
        return nowMillis < claimEndMillis
                && nowMillis - claimStartMillis >= PROMISED_LATENCY_MILLIS
                && recentReceipts.getSum(nowMillis) == 0;
    }

    /** When the overload ends without further evidence, or Long.MAX_VALUE if there is none. */
    long getEndMillis(long nowMillis) {
        return isOverloaded(nowMillis) ? Math.max(claimEndMillis, growthEndMillis) : Long.MAX_VALUE;
    }

    /** Returns Integer.MAX_VALUE if there is no limit. */
    int computeInFlightLimit(long nowMillis) {
        long latencyMillis =
                nowMillis < claimEndMillis ? OVERLOAD_LATENCY_MILLIS : FlowParameters.BACKLOG_LATENCY_MILLIS;
        return isOverloaded(nowMillis)
                ? (int) (MIN_IN_FLIGHT_COUNT
                        + recentReceipts.getSum(nowMillis) * latencyMillis / PROMISED_LATENCY_MILLIS)
                : Integer.MAX_VALUE;
    }

    void recordReceipts(int instructionCount, long nowMillis) {
        recentReceipts.addCount(instructionCount, nowMillis);
        hasNewReceipt = true;
    }

    /**
     * Liars can claim an overload, so claims count only while no link takes the waiting instructions.
     *
     * @param waitedMillis how long the next instruction has waited for a link, or -1 if none waits
     */
    void reviewClaims(LinkPool pool, long waitedMillis, long nowMillis) {
        for (Link link : pool.getLinks()) {
            if (waitedMillis >= 0 && needsConfirmation(link, nowMillis)) {
                link.requestStatus(nowMillis);
            }
        }
        if (waitedMillis >= 0
                && (isOverloaded(nowMillis)
                        || (hasWaitedForLinks(pool, waitedMillis) && !hasRefutation(pool, nowMillis)))
                && hasMajority(pool, supply -> supply == Credit.Supply.OVERLOADED, nowMillis)) {
            claimStartMillis = nowMillis < claimEndMillis ? claimStartMillis : nowMillis;
            claimEndMillis = nowMillis + OVERLOAD_HOLD_MILLIS;
        }
    }

    private static boolean hasWaitedForLinks(LinkPool pool, long waitedMillis) {
        return waitedMillis >= FlowParameters.START_CLAIM_WAIT_MILLIS
                || (waitedMillis >= CLAIM_WAIT_MILLIS && pool.hasWarmLinks());
    }

    /** A link that is neither suspect nor silent has standing credit, which only the gateway's own caution has left unused. */
    private static boolean hasRefutation(LinkPool pool, long nowMillis) {
        return pool.findNearest(link -> link.isReady()
                        && link.credit.isStanding()
                        && link.credit.hasCredit()
                        && link.credit.computeWaitedMillis(nowMillis) + link.computeSilenceMillis(nowMillis)
                                < CLAIM_WAIT_MILLIS)
                != null;
    }

    /**
     * Whether at least two links state such a supply, and more than state another. Lagging and unconfirmed ones do not count. Faulty ones count only
     * in favor, because an overload makes honest links look faulty, and a censor states standing credit.
     */
    private boolean hasMajority(LinkPool pool, Predicate<Credit.Supply> filter, long nowMillis) {
        int matchCount = 0;
        int otherCount = 0;
        for (Link link : pool.getLinks()) {
            Credit.Supply supply = link.credit.isLagging(nowMillis) || needsConfirmation(link, nowMillis)
                    ? null
                    : link.credit.findStatement(nowMillis - CLAIM_VALIDITY_MILLIS);
            if (supply != null && filter.test(supply)) {
                matchCount++;
            } else if (supply != null && link.getState() != Link.State.FAULTY) {
                otherCount++;
            }
        }
        return matchCount >= Math.min(2, pool.getLinks().size()) && matchCount > otherCount;
    }

    /**
     * An open request keeps an old claim valid, but a frozen validator cannot withdraw it. So it starts an overload only if that validator
     * has answered a recent status call.
     */
    private boolean needsConfirmation(Link link, long nowMillis) {
        long minMillis = nowMillis - CLAIM_VALIDITY_MILLIS;
        return !isOverloaded(nowMillis)
                && link.credit.isOlderThan(minMillis)
                && link.credit.findStatement(minMillis) == Credit.Supply.OVERLOADED
                && (link.isAwaitingStatus() || link.getStatusRequestMillis() < minMillis);
    }

    /**
     * Only time with receipts counts, and a gap for no longer than the previous one, so a pause is no overload.
     *
     * @param backlogCount the instructions that wait or are in flight
     * @param ageMillis that of the oldest one
     * @param expectsBacklog true if slow blocks or validators that report a passing shortage explain it for a while
     */
    void reviewBacklog(long backlogCount, long ageMillis, boolean expectsBacklog, long nowMillis) {
        if (nowMillis < growthEndMillis && backlogCount >= computeInFlightLimit(nowMillis)) {
            growthEndMillis = nowMillis + OVERLOAD_HOLD_MILLIS;
        }
        if (!hasNewReceipt || nowMillis == receiptMillis) {
            return;
        }
        long previousGapMillis = receiptGapMillis;
        receiptGapMillis = Math.min(BACKLOG_GROWTH_MILLIS / 2, nowMillis - receiptMillis);
        receiptMillis = nowMillis;
        hasNewReceipt = false;
        boolean isExcessive = backlogCount > recentReceipts.getSum(nowMillis) + MIN_IN_FLIGHT_COUNT;
        if (!isExcessive || backlogCount < referenceCount) {
            referenceCount = isExcessive ? backlogCount : Long.MAX_VALUE;
            growthMillis = 0;
            unexpectedGrowthMillis = 0;
            return;
        }
        long countedMillis = Math.min(previousGapMillis, receiptGapMillis);
        growthMillis += countedMillis;
        unexpectedGrowthMillis += expectsBacklog ? 0 : countedMillis;
        if (ageMillis > PROMISED_LATENCY_MILLIS
                && (unexpectedGrowthMillis >= BACKLOG_GROWTH_MILLIS || growthMillis >= 3 * BACKLOG_GROWTH_MILLIS)) {
            growthEndMillis = nowMillis + OVERLOAD_HOLD_MILLIS;
        }
    }
}
