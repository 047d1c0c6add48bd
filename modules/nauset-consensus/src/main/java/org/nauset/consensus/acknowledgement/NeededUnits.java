package org.nauset.consensus.acknowledgement;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.UnitGraph;

/**
 * Releases heavy units before their acknowledgements if a quorum needs them. With exactly q honest validators, a busy one
 * would otherwise cost every round a second message delay. See journal/link-budget.md.
 */
final class NeededUnits {
    private static final long SEARCH_INTERVAL_MILLIS = 10;
    /** How long a round that deferred units would complete waits for the other creators of the previous round. */
    private static final long QUORUM_WAIT_MILLIS = 40;

    private final CoreContext context;
    private final UnitGraph graph;
    private final LinkableUnits linkableUnits;
    private final Predicate<UnitState> isReleasable;
    private long quorumRound;
    /** Since when deferred units could complete a round above quorumRound, or Long.MAX_VALUE. */
    private long neededMillis = Long.MAX_VALUE;

    private long searchMillis = Long.MIN_VALUE;

    NeededUnits(CoreContext context, UnitGraph graph, LinkableUnits linkableUnits, Predicate<UnitState> isReleasable) {
        this.context = context;
        this.graph = graph;
        this.linkableUnits = linkableUnits;
        this.isReleasable = isReleasable;
    }

    /** Returns when to call it again, absent other input. */
    long releaseUnits() {
        if (linkableUnits.getQuorumRound() > quorumRound) {
            quorumRound = linkableUnits.getQuorumRound();
            neededMillis = Long.MAX_VALUE;
            searchMillis = Long.MIN_VALUE;
        }
        if (graph.getQuorumRound() <= quorumRound) {
            return Long.MAX_VALUE;
        }
        long nowMillis = context.getNowMillis();
        if (nowMillis >= searchMillis) {
            searchMillis = nowMillis + SEARCH_INTERVAL_MILLIS;
            List<UnitState> neededUnits = new QuorumSearch(context, linkableUnits, isReleasable)
                    .findDeferredUnits(Math.max(quorumRound, graph.getCertifiedHeight()) + 1, graph.getQuorumRound());
            if (!neededUnits.isEmpty()) {
                neededMillis = Math.min(neededMillis, nowMillis);
                if (nowMillis >= neededMillis + QUORUM_WAIT_MILLIS || !isUnitExpected()) {
                    neededUnits.forEach(linkableUnits::releaseUnit);
                }
            }
        }
        return searchMillis;
    }

    /** True if a creator of the linkable quorum has not delivered its next unit. */
    private boolean isUnitExpected() {
        return IntStream.range(0, context.getValidatorCount())
                .anyMatch(creator -> graph.getNewestRound(creator) == quorumRound
                        && linkableUnits.hasLinkableUnit(quorumRound, creator));
    }
}
