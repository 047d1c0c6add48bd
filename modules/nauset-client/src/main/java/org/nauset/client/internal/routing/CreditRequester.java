package org.nauset.client.internal.routing;

import static org.nauset.client.internal.routing.FlowParameters.COST_PER_REQUEST;
import static org.nauset.client.internal.routing.FlowParameters.CREDIT_VALIDITY_MILLIS;
import static org.nauset.client.internal.routing.FlowParameters.HEDGE_MILLIS;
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
import org.nauset.protocol.grpc.CreditRequest;

/** Decides which credit a gateway uses, and which links it asks for more. */
final class CreditRequester {
    private final LinkPool pool;
    private final OpenEnvelopes envelopes;
    private final OverloadMonitor overload;
    private final RandomGenerator random;
    /** When a link last lacked credit for an envelope, and an overload was the likely cause. */
    private long exhaustionMillis = ClusterTiming.DISTANT_PAST;

    CreditRequester(LinkPool pool, OpenEnvelopes envelopes, OverloadMonitor overload, RandomGenerator random) {
        this.pool = pool;
        this.envelopes = envelopes;
        this.overload = overload;
        this.random = random;
    }

    /** Call last, for a link that could otherwise take the next envelope. If it lacks credit, this step may ask it for some. */
    boolean checkCredit(Link link, long nowMillis) {
        LinkCredit credit = link.credit;
        if (!credit.hasCredit()
                && (credit.claimsOverload(nowMillis - CREDIT_VALIDITY_MILLIS) || overload.isSurge(nowMillis))) {
            exhaustionMillis = nowMillis;
        }
        // A validator withdraws standing credit only in reply to a request, and an overload reaches all of them at
        // once.
        long minMillis = nowMillis - CREDIT_VALIDITY_MILLIS;
        credit.isNeeded = !credit.hasCredit() || (exhaustionMillis > minMillis && credit.isOlderThan(minMillis));
        return !credit.isNeeded;
    }

    /** Call after the links have taken their envelopes. Returns when to call it again. */
    long requestCredit(@Nullable Link primary, long nowMillis) {
        RoutedEnvelope next = envelopes.peekQueued();
        List<Link> candidates = new ArrayList<>(0);
        int openCount = 0;
        for (Link link : pool.getLinks()) {
            // If envelopes wait although the link has a grant, another one would be useless too.
            link.credit.returnUnusedGrant(next == null ? nowMillis : nowMillis + CREDIT_VALIDITY_MILLIS);
            if (link.credit.hasOpenRequest(nowMillis - CREDIT_VALIDITY_MILLIS)) {
                openCount++;
            } else if ((link.credit.isNeeded || overload.needsStatement(link, nowMillis))
                    && link.credit.mayRequest(nowMillis)) {
                candidates.add(link);
            }
            link.credit.isNeeded = false;
        }
        if (next == null || candidates.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (overload.isOverloaded(nowMillis)) {
            Collections.rotate(candidates, random.nextInt(candidates.size()));
        }
        // A link that sends a request anyway is asked without a further packet.
        candidates.sort(Comparator.comparing(link -> !link.equals(primary) && !link.credit.isRequestDue()));
        CreditRequest request = CreditRequest.newBuilder()
                .setCost(Ints.saturatedCast(
                        Longs.max(MIN_REQUEST_COST, envelopes.getQueuedCost(), overload.getRecentCost(nowMillis))))
                .setHasPriority(next.hasPriority())
                .build();
        long waitedMillis = nowMillis - next.startMillis;
        long remainingCount = computeMaxRequestCount(waitedMillis, nowMillis) - openCount;
        for (Link link : candidates) {
            if (overload.needsStatement(link, nowMillis) || remainingCount-- > 0 || link.equals(primary)) {
                link.credit.requestCredit(request, nowMillis);
            }
        }
        return remainingCount < 0 ? nowMillis + HEDGE_MILLIS - waitedMillis % HEDGE_MILLIS : Long.MAX_VALUE;
    }

    private long computeMaxRequestCount(long waitedMillis, long nowMillis) {
        long maxCount = OVERLOAD_REQUEST_COUNT + envelopes.getQueuedCost() / COST_PER_REQUEST;
        if (overload.isOverloaded(nowMillis)) {
            return Math.min(maxCount, computeDoubledCount(waitedMillis / OVERLOAD_HEDGE_MILLIS));
        }
        return Math.min(maxCount, computeDoubledCount(waitedMillis / HEDGE_MILLIS));
    }

    private static long computeDoubledCount(long doublingCount) {
        return 1L << Math.min(Integer.SIZE, doublingCount);
    }
}
