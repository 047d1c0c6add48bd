package org.nauset.consensus.staging;

import java.util.stream.IntStream;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.UnitGraph;

/**
 * Protects the downlink from a peer that overflows a window. An honest peer's backlog after an outage overflows it too, so no peer is paused
 * while every quorum needs it: that could only stop the ordering.
 */
public final class ReadPauses {
    public static final long PAUSE_MILLIS = 2000;

    /** A backlog that overflows a window spans more rounds, so a validator that was silent when it began does not count. */
    private static final int MAX_SILENT_ROUNDS = 8;

    private final CoreContext context;
    private final UnitGraph graph;

    public ReadPauses(CoreContext context, UnitGraph graph) {
        this.context = context;
        this.graph = graph;
    }

    /** Stops reading from peer for {@link #PAUSE_MILLIS}, if q other validators take part in the rounds. */
    public void pauseUnlessNeeded(int peer) {
        long activeCount = IntStream.range(0, context.getValidatorCount())
                .filter(index -> index != peer && isActive(index))
                .count();
        if (activeCount >= context.cluster().getCommittee().getQuorumSize()) {
            context.ports().network().pauseReading(peer, PAUSE_MILLIS);
        }
    }

    private boolean isActive(int index) {
        return index == context.getOwnIndex()
                || (context.ports().network().getSendCapacityBytes(index) > 0
                        && graph.getNewestRound(index) + MAX_SILENT_ROUNDS >= graph.getQuorumRound());
    }
}
