package org.nauset.client.gateway;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Decides how many links an unordered gateway uses. Event loop only. See journal/load-balancing.md. */
final class LinkDemand {
    /** Keeps one gateway under half of a unit, for 64 validators and rounds of 200 ms. */
    private static final double ENVELOPES_PER_SECOND_PER_LINK = 800;

    /** A congested gateway looks for spare capacity with one link per this many open envelopes. */
    private static final double CONGESTED_ENVELOPES_PER_LINK = 64;

    /**
     * After a backlog report, a gateway has at most one further link per this many open envelopes. A remainder counts as a
     * probability, so the new connections are few and go to the gateways that cause most of the load.
     */
    private static final double BACKLOGGED_ENVELOPES_PER_LINK = 32;

    /** Links that relieved a backlog stay this long, because closing them would renew it. */
    private static final long BACKLOG_HOLD_NANOS = TimeUnit.SECONDS.toNanos(20);

    /** An overloaded member would otherwise crowd onto each validator as soon as its last report is forgotten. */
    private static final long OVERLOAD_HOLD_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final RateEstimator envelopeRate;
    private long backlogNanos;
    private long overloadEndNanos;
    private boolean hasNewBacklog;

    LinkDemand(long nowNanos) {
        envelopeRate = new RateEstimator(1, nowNanos);
        backlogNanos = nowNanos - BACKLOG_HOLD_NANOS;
        overloadEndNanos = nowNanos;
    }

    void recordNewEnvelopes(int count, long nowNanos) {
        envelopeRate.addEvents(count, nowNanos);
    }

    void recordBacklog(long nowNanos) {
        backlogNanos = nowNanos;
        hasNewBacklog = true;
    }

    /** Only validators that may be lying report no backlog, so the member exceeds its share, and links cannot help it. */
    void recordOverload(long nowNanos) {
        overloadEndNanos = nowNanos + OVERLOAD_HOLD_NANOS;
    }

    boolean isOverloaded(long nowNanos) {
        return overloadEndNanos - nowNanos > 0;
    }

    /** Returns true if resending the link's envelopes through one validator would cause a backlog there. */
    boolean recordLostLink(int outstandingCount, long nowNanos) {
        boolean isBacklog = outstandingCount >= BACKLOGGED_ENVELOPES_PER_LINK;
        if (isBacklog) {
            recordBacklog(nowNanos);
        }
        return isBacklog;
    }

    /**
     * The links that the gateway needs whether or not their validators have reported a backlog.
     *
     * @param congestedCount the number of open envelopes if validators keep refusing this gateway, and otherwise 0
     */
    int computeNeededCount(int congestedCount, boolean isAtHome, long nowNanos) {
        double count = Math.max(getRateLinkCount(nowNanos), congestedCount / CONGESTED_ENVELOPES_PER_LINK);
        // However light, a gateway that is refused away from home tries a second validator: others may crowd there.
        return Math.max(congestedCount > 0 && !isAtHome ? 2 : 1, (int) Math.ceil(count));
    }

    /** Whether a backlog has been recorded since the previous call. */
    boolean takeBacklogReport() {
        boolean hasReport = hasNewBacklog;
        hasNewBacklog = false;
        return hasReport;
    }

    /** The links to add after a backlog report. They at most double the active ones. */
    static int computeReliefCount(int activeCount, int openEnvelopeCount) {
        int maxCount = 1
                + (int) (openEnvelopeCount / BACKLOGGED_ENVELOPES_PER_LINK
                        + ThreadLocalRandom.current().nextDouble());
        return Math.max(0, Math.min(maxCount - activeCount, activeCount));
    }

    boolean hasSurplus(int activeCount, long nowNanos) {
        return nowNanos - backlogNanos >= BACKLOG_HOLD_NANOS
                && activeCount > Math.max(1, Math.ceil(2 * getRateLinkCount(nowNanos)));
    }

    private double getRateLinkCount(long nowNanos) {
        return envelopeRate.getRate(nowNanos) / ENVELOPES_PER_SECOND_PER_LINK;
    }
}
