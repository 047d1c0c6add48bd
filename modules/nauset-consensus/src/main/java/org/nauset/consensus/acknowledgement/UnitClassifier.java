package org.nauset.consensus.acknowledgement;

import java.util.stream.IntStream;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.protocol.genesis.Committee;

/** Applies a {@link SizeBudget} to a unit's bytes and one to its envelopes, and tracks which creators withhold their units. */
final class UnitClassifier {
    /** Reports of fetches count for this many rounds, or until a unit of their creator needs none. */
    private static final int SUSPICION_ROUNDS = 256;
    /** A creator without a unit in so many rounds, such as a muted forker, needs no relays. */
    private static final int ACTIVE_ROUND_COUNT = 4;

    /** What makes a unit heavy. */
    record Excess(boolean inBytes, boolean inEnvelopes) {}

    private final UnitGraph graph;
    private final int maxRelayedCount;
    private final SizeBudget bytes;
    private final SizeBudget envelopes;
    private final long[] suspicionEndRounds;
    /** Until this round, a creator counts as one whose units need relays. */
    private final long[] relayedEndRounds;

    UnitClassifier(Committee committee, UnitGraph graph) {
        this.graph = graph;
        maxRelayedCount = committee.getFaultBound() / 2;
        suspicionEndRounds = new long[committee.getValidatorCount()];
        relayedEndRounds = new long[committee.getValidatorCount()];
        bytes = new SizeBudget(committee, SizeScale.createForBytes(committee));
        envelopes = new SizeBudget(committee, SizeScale.createForEnvelopes(committee));
    }

    /** A small unit is heavy nowhere, needs no acknowledgement and uses no window. */
    boolean isSmall(UnitSize size) {
        return bytes.isSmall(size.payloadBytes()) && hasFewEnvelopes(size.envelopeCount());
    }

    boolean hasFewEnvelopes(int envelopeCount) {
        return envelopes.isSmall(envelopeCount);
    }

    /** In multiples of the reference unit, or of the largest ordinary unit if the load makes that larger. */
    double computeWeight(UnitSize size) {
        return Math.max(
                bytes.computeWeight(size.payloadBytes(), graph.getQuorumRound()),
                envelopes.computeWeight(size.envelopeCount(), graph.getQuorumRound()));
    }

    /** Call once for each admitted unit. */
    Excess recordUnit(int creator, UnitSize size) {
        return new Excess(
                recordSize(bytes, creator, size.payloadBytes()), recordSize(envelopes, creator, size.envelopeCount()));
    }

    void recordPipelinedPayload(int creator, UnitSize size) {
        bytes.recordPipelinedPayload(creator, size.payloadBytes(), graph.getQuorumRound());
        envelopes.recordPipelinedPayload(creator, size.envelopeCount(), graph.getQuorumRound());
    }

    /** True if, by the present sizes, at most the budget keeps such a unit from being light. */
    boolean isPlausible(int creator, UnitSize size) {
        boolean isSuspected = isRestricted(creator);
        long quorumRound = graph.getQuorumRound();
        return bytes.isPlausible(creator, size.payloadBytes(), isSuspected, quorumRound)
                && envelopes.isPlausible(creator, size.envelopeCount(), isSuspected, quorumRound);
    }

    /** True if, by the present sizes, such a unit is too close to the median to be paced. */
    boolean isUsual(int creator, UnitSize size) {
        return isUsual(bytes, creator, size.payloadBytes()) && isUsual(envelopes, creator, size.envelopeCount());
    }

    /** More than a few validators have fetched one unit of creator. Liars can claim that, so it affects no ordinary unit. */
    void recordRelaying(int creator) {
        relayedEndRounds[creator] = graph.getQuorumRound() + SUSPICION_ROUNDS;
    }

    /** Nearly all validators have received one unit from creator itself. */
    void recordConfirmation(int creator) {
        relayedEndRounds[creator] = 0;
    }

    /** Nearly a quorum has received such a unit from creator itself. */
    void recordDelivery(int creator, UnitSize size) {
        suspicionEndRounds[creator] = 0;
        bytes.recordDelivery(creator, size.payloadBytes(), graph.getQuorumRound());
        envelopes.recordDelivery(creator, size.envelopeCount(), graph.getQuorumRound());
    }

    /** f + 1 validators have fetched one unit of creator. */
    void recordWithholding(int creator) {
        suspicionEndRounds[creator] = graph.getQuorumRound() + SUSPICION_ROUNDS;
        bytes.forgetDeliveries(creator);
        envelopes.forgetDeliveries(creator);
    }

    int countSuspectedCreators() {
        return (int) IntStream.range(0, suspicionEndRounds.length)
                .filter(this::isSuspected)
                .count();
    }

    /** Slow rounds raise the median. A relayed flood that then became light would keep them slow. */
    private boolean recordSize(SizeBudget budget, int creator, int size) {
        return budget.recordUnit(creator, size, isRestricted(creator), graph.getQuorumRound())
                || (isRelayed(creator) && !budget.isOrdinary(size, graph.getQuorumRound()));
    }

    private boolean isUsual(SizeBudget budget, int creator, int size) {
        return isRelayed(creator)
                ? budget.isOrdinary(size, graph.getQuorumRound())
                : budget.isNearOrdinary(size, graph.getQuorumRound());
    }

    private boolean isRelayed(int creator) {
        return graph.getQuorumRound() < relayedEndRounds[creator] && hasManyRelayedCreators();
    }

    private boolean isRestricted(int creator) {
        return isSuspected(creator) && hasManyRelayedCreators();
    }

    /**
     * Relaying the plausible units of a few creators costs little. Deferring one also defers every liar that links it, so that each round
     * needs the slowest honest validator.
     */
    private boolean hasManyRelayedCreators() {
        long quorumRound = graph.getQuorumRound();
        int relayedCount = 0;
        for (int creator = 0; creator < relayedEndRounds.length; creator++) {
            if (quorumRound < Math.max(relayedEndRounds[creator], suspicionEndRounds[creator])
                    && graph.getNewestRound(creator) + ACTIVE_ROUND_COUNT >= quorumRound) {
                relayedCount++;
            }
        }
        return relayedCount > maxRelayedCount;
    }

    private boolean isSuspected(int creator) {
        return graph.getQuorumRound() < suspicionEndRounds[creator];
    }
}
