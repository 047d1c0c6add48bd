package org.nauset.consensus.sync;

import java.util.function.Predicate;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.consensus.dag.PendingUnit;
import org.nauset.consensus.dag.PendingUnits;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.unit.UnitReference;

/**
 * Estimates which heights are cheaper to decide than to download: those whose units have arrived with their attestations.
 * Downloading such a block would receive and log its payloads a second time. A wrong estimate costs only time.
 */
public final class GraphUnits implements HeldUnits {
    /** The block at height h takes most of its units from round h - 1, and is usually decided by round h + 3. */
    private static final int ROUNDS_PER_DECISION = 5;

    /** Checking this many signatures of a round takes about 13 ms of one core. */
    private static final int MAX_CHEAP_ENVELOPE_COUNT = 256;

    private final Committee committee;
    private final UnitGraph graph;
    private final PendingUnits pendingUnits;
    private final Predicate<UnitReference> isAttested;

    public GraphUnits(
            Committee committee, UnitGraph graph, PendingUnits pendingUnits, Predicate<UnitReference> isAttested) {
        this.committee = committee;
        this.graph = graph;
        this.pendingUnits = pendingUnits;
        this.isAttested = isAttested;
    }

    @Override
    public long findDecidableHeight(long firstHeight, long lastHeight) {
        long height = firstHeight;
        for (long round = firstHeight - 1; height <= lastHeight && round <= graph.getCeiling(); round++) {
            if (!hasQuorum(round)) {
                height = round + 2;
            } else if (round - (height - 1) + 1 == ROUNDS_PER_DECISION) {
                return height;
            }
        }
        return lastHeight + 1;
    }

    /** Pending rounds show a lag several rounds before clusterHeight does, and a busy creator's share holds only about four. */
    @Override
    public void retainUnits(long clusterHeight, long snapshotHeight) {
        boolean isLagging =
                graph.getQuorumRound() < clusterHeight || pendingUnits.isRoundReached(graph.getQuorumRound() + 2);
        pendingUnits.setEvictionPolicy(isLagging, snapshotHeight - ROUNDS_PER_DECISION);
    }

    @Override
    public boolean hasAdmittedRound(long round) {
        return graph.getQuorumRound() >= round;
    }

    @Override
    public boolean hasOverflowedAbove(long round) {
        return pendingUnits.getHighestEvictedRound() > round;
    }

    /** Under overload many envelopes lack attestations at every validator, so only half of them must have them. */
    private boolean hasQuorum(long round) {
        int missingCount = 0;
        int envelopeCount = 0;
        int attestedCount = 0;
        for (int creator = 0; creator < committee.getValidatorCount(); creator++) {
            AdmittedUnit admitted = graph.findFirstUnit(round, creator);
            PendingUnit pending = pendingUnits.findFirstUnit(round, creator);
            if (admitted != null) {
                envelopeCount += admitted.getEnvelopeCount();
                attestedCount += isAttested.test(admitted.getReference()) ? admitted.getEnvelopeCount() : 0;
            } else if (pending != null) {
                envelopeCount += pending.getEnvelopeCount();
                attestedCount += isAttested.test(pending.getReference()) ? pending.getEnvelopeCount() : 0;
            } else if (++missingCount > committee.getFaultBound()) {
                return false;
            }
        }
        return envelopeCount - attestedCount <= Math.max(attestedCount, MAX_CHEAP_ENVELOPE_COUNT);
    }
}
