package org.nauset.client.internal.routing;

import static org.nauset.client.internal.routing.FlowParameters.ANSWER_MILLIS;
import static org.nauset.client.internal.routing.FlowParameters.CLAIM_VALIDITY_MILLIS;
import static org.nauset.client.internal.routing.FlowParameters.CREDIT_VALIDITY_MILLIS;
import static org.nauset.client.internal.routing.FlowParameters.LOOKAHEAD_MILLIS;
import static org.nauset.client.internal.routing.FlowParameters.MIN_OPEN_INSTRUCTION_COUNT;
import static org.nauset.client.internal.routing.FlowParameters.OVERLOAD_HOLD_MILLIS;
import static org.nauset.client.internal.routing.FlowParameters.OVERLOAD_LATENCY_MILLIS;
import static org.nauset.client.internal.routing.FlowParameters.RATE_MILLIS;
import static org.nauset.client.internal.routing.FlowParameters.SURGE_FACTOR;

/**
 * Decides whether the gateway is overloaded, and how many instructions it may then have open. Liars can claim an overload, so a
 * claim counts only once all links have been asked for credit, and none has given enough.
 */
final class OverloadMonitor {
    private static final int RATE_PERIOD_COUNT = 16;
    private static final int LOOKAHEAD_PERIOD_COUNT = 5;
    private static final int USUAL_PERIOD_COUNT = 20;

    private final LinkPool pool;
    private final ClusterTiming timing;
    private final OpenEnvelopes envelopes;
    private final SlidingCounter finalInstructions =
            new SlidingCounter(RATE_PERIOD_COUNT, RATE_MILLIS / RATE_PERIOD_COUNT);
    private final SlidingCounter recentCost =
            new SlidingCounter(LOOKAHEAD_PERIOD_COUNT, LOOKAHEAD_MILLIS / LOOKAHEAD_PERIOD_COUNT);
    private final SlidingCounter usualCost = new SlidingCounter(USUAL_PERIOD_COUNT, LOOKAHEAD_MILLIS);
    /** When the links were last asked because of a claim. */
    private long pollMillis = ClusterTiming.DISTANT_PAST;

    private long overloadEndMillis = ClusterTiming.DISTANT_PAST;

    OverloadMonitor(LinkPool pool, OpenEnvelopes envelopes, ClusterTiming timing) {
        this.timing = timing;
        this.pool = pool;
        this.envelopes = envelopes;
    }

    boolean isOverloaded(long nowMillis) {
        return nowMillis < overloadEndMillis;
    }

    /** When the overload ends without a further claim, or Long.MAX_VALUE if there is none. */
    long getEndMillis(long nowMillis) {
        return isOverloaded(nowMillis) ? overloadEndMillis : Long.MAX_VALUE;
    }

    /** True if the gateway is overloaded, or would be if its validators did not keep up with it. */
    boolean needsLargeBatches(long nowMillis) {
        return isOverloaded(nowMillis)
                || pool.countLinks(link -> claimsOverload(link, nowMillis))
                        > Math.max(1, countDenials(nowMillis - CLAIM_VALIDITY_MILLIS));
    }

    /** True if the link must be asked for credit to confirm or refute a claim, even if no envelope would use it. */
    boolean needsStatement(Link link, long nowMillis) {
        return nowMillis == pollMillis
                && link.credit.isOlderThan(nowMillis - ANSWER_MILLIS)
                && !claimsOverload(link, nowMillis);
    }

    /** Returns Integer.MAX_VALUE if there is no limit. */
    int computeInFlightLimit(long nowMillis) {
        return isOverloaded(nowMillis)
                ? (int) (MIN_OPEN_INSTRUCTION_COUNT
                        + finalInstructions.getSum(nowMillis) * OVERLOAD_LATENCY_MILLIS / RATE_MILLIS)
                : Integer.MAX_VALUE;
    }

    void recordNewCost(int cost, long nowMillis) {
        recentCost.addCount(cost, nowMillis);
        usualCost.addCount(cost, nowMillis);
    }

    /** What the application has added in the last LOOKAHEAD_MILLIS. */
    long getRecentCost(long nowMillis) {
        return recentCost.getSum(nowMillis);
    }

    boolean isSurge(long nowMillis) {
        return getRecentCost(nowMillis) * USUAL_PERIOD_COUNT > SURGE_FACTOR * usualCost.getSum(nowMillis);
    }

    void recordFinalEnvelope(RoutedEnvelope envelope, long nowMillis) {
        finalInstructions.addCount(envelope.getInstructionCount(), nowMillis);
    }

    /** Call after the links have taken their envelopes. */
    void reviewClaims(long nowMillis) {
        RoutedEnvelope next = envelopes.peekQueued();
        boolean isWaiting = next != null && (isOverloaded(nowMillis) || nowMillis - next.addedMillis >= ANSWER_MILLIS);
        int claimCount = isWaiting ? pool.countLinks(link -> claimsOverload(link, nowMillis)) : 0;
        if (next == null || claimCount == 0) {
            return;
        }
        if (!isOverloaded(nowMillis) && !(hasPollFailed(next, nowMillis) && isLatencyAtRisk(nowMillis))) {
            return;
        }
        long minMillis = Math.max(pollMillis - ANSWER_MILLIS, nowMillis - CLAIM_VALIDITY_MILLIS);
        if (pool.findNearest(link -> link.credit.isStanding()
                        && !link.isSuspect()
                        && !isSilent(link, nowMillis)
                        && link.credit.deniesOverload(minMillis))
                != null) {
            return;
        }
        int silentCount = pool.countLinks(link -> isSilent(link, nowMillis));
        if (claimCount + silentCount
                > Math.max(1, countDenials(Math.max(pollMillis - ANSWER_MILLIS, nowMillis - CREDIT_VALIDITY_MILLIS)))) {
            overloadEndMillis = nowMillis + OVERLOAD_HOLD_MILLIS;
        }
    }

    /** Starts a poll if one is due. It has failed if next still waits after all answers, and none of them was standing credit. */
    private boolean hasPollFailed(RoutedEnvelope next, long nowMillis) {
        if (nowMillis - pollMillis >= CREDIT_VALIDITY_MILLIS) {
            pollMillis = nowMillis;
        }
        long startMillis = Math.max(pollMillis, next.addedMillis);
        return pool.findNearest(link -> startMillis > computeAnsweredMillis(link, nowMillis)
                        || (link.credit.isStanding()
                                && link.credit.hasCredit()
                                && link.credit.deniesOverload(pollMillis - ANSWER_MILLIS)))
                == null;
    }

    /** At its usual rate, a gateway's backlog grows slowly enough to wait out a short shortage. */
    private boolean isLatencyAtRisk(long nowMillis) {
        RoutedEnvelope oldest = envelopes.findOldest();
        return isSurge(nowMillis) || (oldest != null && nowMillis - oldest.addedMillis >= OVERLOAD_LATENCY_MILLIS);
    }

    private int countDenials(long minMillis) {
        return pool.countLinks(link -> link.credit.deniesOverload(minMillis));
    }

    /** A validator without CPU time cannot even claim an overload. */
    private static boolean isSilent(Link link, long nowMillis) {
        return link.getState() == Link.State.CONNECTING
                ? link.getStateMillis() < nowMillis - CREDIT_VALIDITY_MILLIS
                : link.credit.isSilent(computeAnsweredMillis(link, nowMillis));
    }

    /** The link should have answered every request from before this time. */
    private static long computeAnsweredMillis(Link link, long nowMillis) {
        return nowMillis - (link.getState() == Link.State.CONNECTING ? 0 : link.getRoundTripMillis()) - ANSWER_MILLIS;
    }

    /** A validator that knows no credit refuses envelopes instead. */
    private boolean claimsOverload(Link link, long nowMillis) {
        long minMillis = nowMillis - CLAIM_VALIDITY_MILLIS;
        return link.credit.claimsOverload(minMillis)
                || (link.credit.isUnlimited()
                        && timing.isClusterFull()
                        && !timing.isRecovering(nowMillis)
                        && link.overloadMillis >= minMillis);
    }
}
