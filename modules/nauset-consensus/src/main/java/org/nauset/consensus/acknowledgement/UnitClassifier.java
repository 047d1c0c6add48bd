package org.nauset.consensus.acknowledgement;

import java.util.BitSet;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.unit.UnitReference;

/** Applies a {@link SizeBudget} to a unit's bytes and one to its envelopes, and tracks which creators withhold their units. */
final class UnitClassifier {
    /** What makes a unit heavy. */
    record Excess(boolean inBytes, boolean inEnvelopes) {}

    private final UnitGraph graph;
    private final SizeBudget bytes;
    private final SizeBudget envelopes;
    private final BitSet suspectedCreators = new BitSet();

    UnitClassifier(Committee committee, UnitGraph graph) {
        this.graph = graph;
        bytes = new SizeBudget(committee, SizeScale.createForBytes(committee));
        envelopes = new SizeBudget(committee, SizeScale.createForEnvelopes(committee));
    }

    /** A small unit is heavy nowhere, needs no acknowledgement and uses no window. */
    boolean isSmall(UnitSize size) {
        return bytes.isSmall(size.payloadBytes()) && hasFewEnvelopes(size);
    }

    boolean hasFewEnvelopes(UnitSize size) {
        return envelopes.isSmall(size.envelopeCount());
    }

    /** In multiples of the reference unit, or of the largest ordinary unit if the load makes that larger. */
    double computeWeight(UnitSize size) {
        return Math.max(
                bytes.computeWeight(size.payloadBytes(), graph.getQuorumRound()),
                envelopes.computeWeight(size.envelopeCount(), graph.getQuorumRound()));
    }

    /** Call once for each admitted unit. */
    Excess recordUnit(UnitReference unit, UnitSize size) {
        boolean isSuspected = suspectedCreators.get(unit.creator());
        long quorumRound = graph.getQuorumRound();
        return new Excess(
                bytes.recordUnit(unit.creator(), unit.round(), size.payloadBytes(), isSuspected, quorumRound),
                envelopes.recordUnit(unit.creator(), unit.round(), size.envelopeCount(), isSuspected, quorumRound));
    }

    /** True if, by the present sizes, at most the budget keeps such a unit from being light. */
    boolean isPlausible(int creator, UnitSize size) {
        boolean isSuspected = suspectedCreators.get(creator);
        long quorumRound = graph.getQuorumRound();
        return bytes.isPlausible(creator, size.payloadBytes(), isSuspected, quorumRound)
                && envelopes.isPlausible(creator, size.envelopeCount(), isSuspected, quorumRound);
    }

    /** True if, by the present sizes, such a unit is plausible for any creator that is not suspected. */
    boolean isNearOrdinary(UnitSize size) {
        return bytes.isNearOrdinary(size.payloadBytes(), graph.getQuorumRound())
                && envelopes.isNearOrdinary(size.envelopeCount(), graph.getQuorumRound());
    }

    /** Nearly a quorum has received such a unit from creator itself. */
    void recordDelivery(int creator, UnitSize size) {
        suspectedCreators.clear(creator);
        bytes.recordDelivery(creator, size.payloadBytes(), graph.getQuorumRound());
        envelopes.recordDelivery(creator, size.envelopeCount(), graph.getQuorumRound());
    }

    /** f + 1 validators have fetched one unit of creator. */
    void recordWithholding(int creator) {
        suspectedCreators.set(creator);
        bytes.forgetDeliveries(creator);
        envelopes.forgetDeliveries(creator);
    }

    int countSuspectedCreators() {
        return suspectedCreators.cardinality();
    }
}
