package org.nauset.consensus.acknowledgement;

import java.util.List;
import java.util.function.Predicate;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.UnitGraph;

/**
 * Shortens the waits of the heavy units that a quorum needs. With exactly q honest validators, a busy one would otherwise cost every
 * round a second message delay, and one link to a liar's unit would stop the rounds until that unit's turn at the pacer.
 */
final class NeededUnits {
    private static final long SEARCH_INTERVAL_MILLIS = 10;
    /** After this time, the units that have passed the own pacer and check are released although others are expected. */
    private static final long EXPECTATION_MILLIS = 30;
    /** A round that deferred units would complete takes them out of the pacer after this time, and again at this interval. */
    private static final long STALL_MILLIS = 300;

    private final CoreContext context;
    private final UnitGraph graph;
    private final LinkableUnits linkableUnits;
    private final HeavyUnitPacer pacer;
    private final Predicate<UnitState> isReleasable;
    private long quorumRound;
    /** Long.MAX_VALUE while no round above quorumRound has an admitted quorum. */
    private long stallMillis = Long.MAX_VALUE;

    private long expectationEndMillis = Long.MAX_VALUE;

    private long searchMillis = Long.MIN_VALUE;

    /** @param isReleasable true for a unit that may be linked without a quorum of acknowledgements */
    NeededUnits(
            CoreContext context,
            UnitGraph graph,
            LinkableUnits linkableUnits,
            HeavyUnitPacer pacer,
            Predicate<UnitState> isReleasable) {
        this.context = context;
        this.graph = graph;
        this.linkableUnits = linkableUnits;
        this.pacer = pacer;
        this.isReleasable = isReleasable;
    }

    /** Returns when to call it again, absent other input. */
    long releaseUnits() {
        if (linkableUnits.getQuorumRound() > quorumRound) {
            quorumRound = linkableUnits.getQuorumRound();
            stallMillis = Long.MAX_VALUE;
            expectationEndMillis = Long.MAX_VALUE;
            searchMillis = Long.MIN_VALUE;
        }
        if (graph.getQuorumRound() <= quorumRound) {
            return Long.MAX_VALUE;
        }
        long nowMillis = context.getNowMillis();
        stallMillis = Math.min(stallMillis, nowMillis + STALL_MILLIS);
        expectationEndMillis = Math.min(expectationEndMillis, nowMillis + EXPECTATION_MILLIS);
        if (nowMillis >= searchMillis) {
            searchMillis = nowMillis + SEARCH_INTERVAL_MILLIS;
            if (!linkableUnits.isUnitExpected()) {
                findDeferredUnits(isReleasable).forEach(linkableUnits::releaseUnit);
            } else if (nowMillis >= expectationEndMillis) {
                // Otherwise two flooders that the other liars link would make every round wait for the slowest honest
                // host.
                findDeferredUnits(isReleasable.and(state -> state.acknowledgers.get(context.getOwnIndex())))
                        .forEach(linkableUnits::releaseUnit);
            }
            if (nowMillis >= stallMillis) {
                stallMillis = nowMillis + STALL_MILLIS;
                findDeferredUnits(_ -> true).forEach(pacer::chargeUnit);
            }
        }
        return searchMillis;
    }

    private List<UnitState> findDeferredUnits(Predicate<UnitState> filter) {
        return new QuorumSearch(context, linkableUnits, filter)
                .findDeferredUnits(Math.max(quorumRound, graph.getCertifiedHeight()) + 1, graph.getQuorumRound());
    }
}
