package org.nauset.client.internal.routing;

import static org.nauset.client.internal.routing.FlowParameters.COST_PER_REQUEST;
import static org.nauset.client.internal.routing.FlowParameters.CREDIT_VALIDITY_MILLIS;
import static org.nauset.client.internal.routing.FlowParameters.HEDGE_MILLIS;
import static org.nauset.client.internal.routing.FlowParameters.LOOKAHEAD_MILLIS;
import static org.nauset.client.internal.routing.FlowParameters.MIN_REQUEST_COST;
import static org.nauset.client.internal.routing.FlowParameters.OVERLOAD_HEDGE_MILLIS;
import static org.nauset.client.internal.routing.FlowParameters.OVERLOAD_REQUEST_COUNT;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.grpc.Credit;
import org.nauset.protocol.grpc.CreditRequest;

/** Decides which credit a gateway uses, and which links it asks for more. */
final class CreditRequester {
    private static final int LOOKAHEAD_PERIOD_COUNT = 10;
    private static final int USUAL_PERIOD_COUNT = 20;

    private final LinkPool pool;
    private final OverloadMonitor overload;
    private final RandomGenerator random;
    private final long startMillis;
    private final SlidingCounter recentCost =
            new SlidingCounter(LOOKAHEAD_PERIOD_COUNT, LOOKAHEAD_MILLIS / LOOKAHEAD_PERIOD_COUNT);
    private final SlidingCounter usualCost = new SlidingCounter(USUAL_PERIOD_COUNT, LOOKAHEAD_MILLIS);

    /** When a link last lacked credit for an envelope, and an overload was the likely cause. */
    private long exhaustionMillis = ClusterTiming.DISTANT_PAST;

    /** When a link that states a shortage last lacked credit for an envelope. */
    private long shortageMillis = ClusterTiming.DISTANT_PAST;

    private long sendMillis = ClusterTiming.DISTANT_PAST;

    /** What waited for a link after the last step. */
    private long backlogCost;

    CreditRequester(LinkPool pool, OverloadMonitor overload, RandomGenerator random, long startMillis) {
        this.startMillis = startMillis;
        this.pool = pool;
        this.overload = overload;
        this.random = random;
    }

    void recordArrival(long cost, long nowMillis) {
        recentCost.addCount(Ints.saturatedCast(cost), nowMillis);
        usualCost.addCount(Ints.saturatedCast(cost), nowMillis);
    }

    void recordSend(long nowMillis) {
        sendMillis = nowMillis;
    }

    /** The cost per second at which the backlog shrinks so quickly that another link would gain little. */
    long computeSufficientRate(long nowMillis) {
        return (long) Math.max(
                FlowParameters.DRAIN_RATE_FACTOR * recentCost.getSum(nowMillis) * 1000 / LOOKAHEAD_MILLIS,
                backlogCost * 1000.0 / FlowParameters.DRAIN_MILLIS);
    }

    /** A surge of many gateways exhausts the validators before any statement or block can show it. */
    boolean isSurge(long nowMillis) {
        long periodCount = Math.min(USUAL_PERIOD_COUNT, 1 + (nowMillis - startMillis) / LOOKAHEAD_MILLIS);
        return recentCost.getSum(nowMillis)
                > FlowParameters.MIN_SURGE_COST
                        + FlowParameters.SURGE_FACTOR * usualCost.getSum(nowMillis) / periodCount;
    }

    /** True under overload, and shortly after a link has lacked credit in a surge, or with a claim of overload. */
    boolean suspectsOverload(long nowMillis) {
        return overload.isOverloaded(nowMillis) || nowMillis - exhaustionMillis < CREDIT_VALIDITY_MILLIS;
    }

    /** True shortly after a link has lacked credit, and has stated a shortage of any kind. */
    boolean hasShortage(long nowMillis) {
        return nowMillis - shortageMillis < CREDIT_VALIDITY_MILLIS;
    }

    /** Call when the primary renews its standing credit. */
    void clearSuspicion() {
        exhaustionMillis = ClusterTiming.DISTANT_PAST;
    }

    /** True if most open requests are at validators that have reported a shortage, and so respond. */
    boolean isAwaitingCredit() {
        int shortCount = pool.countLinks(link -> link.credit.hasOpenRequest() && !link.credit.isStanding());
        return 2 * shortCount > pool.countLinks(link -> link.credit.hasOpenRequest());
    }

    /** Call last, for a link that could otherwise take the next envelope. If it lacks credit, this step may ask it for some. */
    boolean checkCredit(Link link, SendHistory next, long nowMillis) {
        LinkCredit credit = link.credit;
        long minMillis = nowMillis - CREDIT_VALIDITY_MILLIS;
        if (!credit.hasCredit()
                && (credit.findStatement(minMillis) == Credit.Supply.OVERLOADED || isSurge(nowMillis))) {
            exhaustionMillis = nowMillis;
        }
        if (!credit.hasCredit() && !credit.isStanding() && credit.findStatement(minMillis) != null) {
            shortageMillis = nowMillis;
        }
        // A validator withdraws standing credit only in reply to a request, and an overload reaches all at once.
        credit.isNeeded = !credit.hasCredit()
                || (exhaustionMillis > minMillis && credit.isOlderThan(minMillis))
                || (next.isOverdue && !credit.isPrompt());
        return !credit.isNeeded;
    }

    /**
     * Call after the links have taken their envelopes. Returns when to call it again.
     *
     * @param waitedMillis how long the next instruction has waited for a link, or -1 if none waits
     * @param batchMillis see {@link ClusterTiming#getShortageBatchMillis}. Grants take about that much longer.
     */
    long requestCredit(
            long waitingCost,
            long waitedMillis,
            boolean hasPriority,
            @Nullable Link primary,
            long batchMillis,
            long nowMillis) {
        backlogCost = waitingCost;
        List<Link> candidates = new ArrayList<>(0);
        int openCount = 0;
        for (Link link : pool.getLinks()) {
            // If a link that has a grant cannot take what waits, another grant would be useless too.
            link.credit.returnUnusedGrant(
                    waitedMillis < 0 || link.credit.isNeeded ? nowMillis : nowMillis + CREDIT_VALIDITY_MILLIS);
            if (link.credit.hasOpenRequest(nowMillis - CREDIT_VALIDITY_MILLIS)) {
                openCount++;
            } else if (link.credit.isNeeded && link.credit.mayRequest(nowMillis)) {
                candidates.add(link);
            }
            link.credit.isNeeded = false;
        }
        if (waitedMillis < 0 || candidates.isEmpty()) {
            if (!suspectsOverload(nowMillis)) {
                candidates.stream()
                        .filter(link -> link.equals(primary) || link.isPreferred())
                        .forEach(link -> link.credit.refreshCredit(link.getLastSendMillis(), nowMillis));
            }
            return Long.MAX_VALUE;
        }
        boolean isSuspected = suspectsOverload(nowMillis);
        if (isSuspected) {
            Collections.rotate(candidates, random.nextInt(candidates.size()));
        }
        // A link that sends a request anyway is asked without a further packet.
        candidates.sort(Comparator.comparing(link -> !link.equals(primary) && !link.credit.isRequestDue()));
        CreditRequest request = CreditRequest.newBuilder()
                .setCost(Ints.saturatedCast(Longs.max(MIN_REQUEST_COST, waitingCost, recentCost.getSum(nowMillis))))
                .setHasPriority(hasPriority)
                .build();
        long hedgeMillis = batchMillis + (isSuspected ? OVERLOAD_HEDGE_MILLIS : HEDGE_MILLIS);
        // Only a wait without progress shows that the asked links do not suffice.
        // A suspicion is put to all links, because two may be liars.
        boolean isPolling = isSuspected && !overload.isOverloaded(nowMillis);
        long idleMillis = isPolling ? waitedMillis : Math.min(waitedMillis, nowMillis - sendMillis);
        long doubledCount = 1L << Math.min(Integer.SIZE, idleMillis / hedgeMillis);
        long maxCount = (isSuspected && !isPolling ? Math.min(doubledCount, OVERLOAD_REQUEST_COUNT) : doubledCount)
                + (waitedMillis < hedgeMillis ? 0 : waitingCost / COST_PER_REQUEST);
        long remainingCount = maxCount - openCount;
        for (Link link : candidates) {
            if (remainingCount-- > 0 || link.equals(primary)) {
                link.credit.requestCredit(request, nowMillis);
            }
        }
        return remainingCount < 0 ? nowMillis + hedgeMillis - idleMillis % hedgeMillis : Long.MAX_VALUE;
    }
}
