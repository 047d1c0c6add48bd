package org.nauset.consensus.acknowledgement;

import java.util.List;
import java.util.function.Predicate;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.UnitGraph;

/** Selects the unconfirmed units that get an exception, by how long no round has had a linkable quorum. */
final class StallTimer {
    /** After this time, a round gets the units that another honest validator may have linked without a confirmation. */
    private static final long RELEASE_MILLIS = 100;

    /** If no slower validator's unit is expected. Otherwise liars' unstaged units, which others must fetch, would keep the rounds that slow. */
    private static final long NEEDED_VOTE_MILLIS = 700;

    /** Liveness needs the vote for a unit that only another validator waits for. */
    private static final long ANY_VOTE_MILLIS = 3000;

    private static final long POLL_INTERVAL_MILLIS = 50;

    /** What happens to a unit. */
    interface Listener {
        boolean mayBeLinkedElsewhere(UnitState state);

        void releaseNeededUnit(UnitState state);

        void startVote(UnitState state);

        void startAllVotes();
    }

    private final CoreContext context;
    private final UnitGraph graph;
    private final LinkableUnits linkableUnits;
    private final Listener listener;
    private long quorumRound;
    private long startMillis;
    private long pollMillis;

    StallTimer(CoreContext context, UnitGraph graph, LinkableUnits linkableUnits, Listener listener) {
        this.context = context;
        this.graph = graph;
        this.linkableUnits = linkableUnits;
        this.listener = listener;
        startMillis = context.getNowMillis();
        pollMillis = startMillis;
    }

    /** Returns when to call it again, absent other input. */
    long runStep(boolean hasDeferredUnits) {
        long nowMillis = context.getNowMillis();
        if (linkableUnits.getQuorumRound() > quorumRound || !hasDeferredUnits) {
            quorumRound = linkableUnits.getQuorumRound();
            startMillis = nowMillis;
            pollMillis = nowMillis + RELEASE_MILLIS;
        }
        if (nowMillis >= pollMillis) {
            pollMillis = nowMillis + POLL_INTERVAL_MILLIS;
            findNeededUnits(listener::mayBeLinkedElsewhere).forEach(listener::releaseNeededUnit);
            if (nowMillis >= startMillis + ANY_VOTE_MILLIS) {
                listener.startAllVotes();
            } else if (nowMillis >= startMillis + NEEDED_VOTE_MILLIS && !linkableUnits.isUnitExpected()) {
                findNeededUnits(_ -> true).forEach(listener::startVote);
            }
        }
        return hasDeferredUnits ? pollMillis : Long.MAX_VALUE;
    }

    boolean isStalled() {
        return context.getNowMillis() >= startMillis + RELEASE_MILLIS && graph.getQuorumRound() > quorumRound;
    }

    /** The cheapest deferred units that filter accepts and that would complete the highest admitted quorum. */
    private List<UnitState> findNeededUnits(Predicate<UnitState> filter) {
        long round = graph.getQuorumRound();
        return round <= Math.max(quorumRound, graph.getCertifiedHeight())
                ? List.of()
                : new QuorumSearch(context, linkableUnits, filter).findDeferredUnits(round, round);
    }
}
