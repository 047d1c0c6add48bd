package org.nauset.consensus.creation;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.ledger.ClientRecord;
import org.nauset.consensus.ledger.ClientRegistry;
import org.nauset.consensus.ledger.Verdict;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.consensus.port.UnitAncestry;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.unit.UnitReference;

/**
 * Indexes the sequence numbers in the recent ancestors of own units, so that an own unit need not repeat them. Only
 * ancestors count: they are ordered no later than the own unit. See
 * journal/duplicate-skipping.md.
 */
public final class AncestorEnvelopes implements UnitAncestry {
    /** The parents of a unit of round r are in block r or r + 1, unless they were late. */
    private static final int ORDERING_DISTANCE = 2;

    /** Bounds the memory while checkpoints stall. */
    private static final int MAX_GENERATION_COUNT = 16;

    /** Bounds the work for one own unit after this validator has skipped rounds. */
    private static final int MAX_UNITS_PER_CREATOR = 3;

    /** Bounds the search for a copy. A copy beyond it only costs a duplicate. */
    private static final int MAX_CANDIDATES_PER_GATEWAY = 128;

    /** An envelope of an ancestor, in the list of its gateway. */
    private final class Candidate {
        final Envelope envelope;
        final int creator;
        final @Nullable Candidate next;
        /** The length of the list from this candidate on. */
        final int listLength;

        private @Nullable Verdict verdict;

        Candidate(Envelope envelope, int creator, @Nullable Candidate next) {
            this.envelope = envelope;
            this.creator = creator;
            this.next = next;
            listLength = next == null ? 1 : next.listLength + 1;
        }

        /** Checks at most one signature per candidate, and one invalid signature per creator. */
        boolean isCopyOf(Envelope accepted) {
            if (accepted.getFirstSequence() < envelope.getFirstSequence()
                    || accepted.getEndSequence() > envelope.getEndSequence()
                    || !accepted.getSessionId().equals(envelope.getSessionId())
                    || forgers.get(creator)) {
                return false;
            }
            if (verdict == null) {
                verdict = envelope.getEncoded().equals(accepted.getEncoded())
                        ? Verdict.VALID
                        : registry.verifyEnvelope(envelope);
                forgers.set(creator, verdict == Verdict.INVALID);
            }
            return verdict == Verdict.VALID;
        }
    }

    /** The ancestors that one own unit has added. */
    private final class Generation implements Copy {
        final long round;
        final Map<Digest, Candidate> candidatesByGateway;

        Generation(long round, int expectedGatewayCount) {
            this.round = round;
            candidatesByGateway = HashMap.newHashMap(expectedGatewayCount);
        }

        @Override
        public boolean isPending() {
            return !hasEpochEnded && graph.getCertifiedHeight() < round + ORDERING_DISTANCE;
        }

        void addEnvelope(Envelope envelope, int creator) {
            if (envelope.getKind().usesGatewaySequence()) {
                candidatesByGateway.compute(
                        envelope.getClientId(),
                        (_, next) -> next != null && next.listLength == MAX_CANDIDATES_PER_GATEWAY
                                ? next
                                : new Candidate(envelope, creator, next));
            }
        }

        boolean containsCopy(Envelope envelope) {
            Candidate candidate = candidatesByGateway.get(envelope.getClientId());
            while (candidate != null && !candidate.isCopyOf(envelope)) {
                candidate = candidate.next;
            }
            return candidate != null;
        }
    }

    private final UnitGraph graph;
    private final ClientRegistry registry;
    private final IntPredicate isFaulty;
    /** By creator. */
    private final long[] indexedRounds;

    private final Deque<Generation> generations = new ArrayDeque<>();
    private final BitSet forgers = new BitSet();
    private boolean hasEpochEnded;
    private UnitTime time = new UnitTime(0, 0, Long.MIN_VALUE, 0, false);

    /** @param isFaulty true for a creator that is proven faulty, whose copies are ignored */
    public AncestorEnvelopes(int validatorCount, UnitGraph graph, ClientRegistry registry, IntPredicate isFaulty) {
        this.graph = graph;
        this.registry = registry;
        this.isFaulty = isFaulty;
        indexedRounds = new long[validatorCount];
    }

    /** Call before the own unit of round takes its envelopes. */
    void addParents(long round, List<UnitReference> strongParents, List<UnitReference> weakParents, UnitTime time) {
        this.time = time;
        Generation generation = new Generation(
                round,
                generations.isEmpty()
                        ? 0
                        : generations.getLast().candidatesByGateway.size());
        while (generations.size() >= MAX_GENERATION_COUNT
                || (!generations.isEmpty() && !generations.getFirst().isPending())) {
            // A held envelope may still refer to the generation.
            generations.removeFirst().candidatesByGateway.clear();
        }
        generations.add(generation);
        strongParents.forEach(parent -> addParent(parent, generation));
        weakParents.forEach(parent -> addParent(parent, generation));
    }

    @Override
    public long getMaxAcceptedMillis() {
        return time.maxAcceptedMillis();
    }

    @Override
    public boolean mayPrecedePassedDeadline(Envelope envelope, long elapsedMillis) {
        return envelope.hasDeadlines()
                && IntStream.range(0, envelope.getPayloadCount())
                        .mapToLong(envelope::getDeadlineMillis)
                        .anyMatch(deadlineMillis -> time.minBlockMillis() <= deadlineMillis
                                && deadlineMillis < time.clockMillis() - elapsedMillis);
    }

    @Override
    public boolean hasValidSignature(Envelope envelope) {
        return registry.verifyEnvelope(envelope) == Verdict.VALID;
    }

    @Override
    public boolean needsClockFrame() {
        return time.needsClockFrame();
    }

    @Override
    public boolean isFinal(Envelope envelope) {
        ClientRecord gateway = registry.findClient(envelope.getClientId());
        return gateway != null
                && envelope.getKind().usesGatewaySequence()
                && !envelope.isSupersededBy(gateway.getSessionId())
                && gateway.areSequencesFinal(envelope);
    }

    /** The outcome that every later block would give the envelope, or null if one could still make an entry of it. */
    public @Nullable EnvelopeOutcome findSettledOutcome(Envelope envelope) {
        ClientRecord client = registry.findClient(envelope.getClientId());
        if (client == null) {
            return envelope.getKind() == EntryKind.ENCRYPTION_KEY && registry.isObsolete(envelope)
                    ? EnvelopeOutcome.UNKNOWN
                    : null;
        } else if (isFinal(envelope)
                || envelope.getKind() == (client.isRevoked() ? EntryKind.REVOCATION : EntryKind.ENROLMENT)) {
            return EnvelopeOutcome.UNKNOWN;
        }
        if (client.isRevoked()) {
            return EnvelopeOutcome.REVOKED;
        }
        return envelope.isSupersededBy(client.getSessionId()) ? EnvelopeOutcome.WRONG_SESSION : null;
    }

    /** No copy is pending any longer. */
    void endEpoch() {
        hasEpochEnded = true;
    }

    @Override
    public @Nullable Copy findCopy(Envelope envelope) {
        if (envelope.getKind().usesGatewaySequence()) {
            for (Generation generation : generations) {
                if (generation.containsCopy(envelope)) {
                    return generation;
                }
            }
        }
        return null;
    }

    /** Also adds the creator's earlier units that parent descends from. A payload that is only in the log is not read. */
    private void addParent(UnitReference parent, Generation generation) {
        int creator = parent.creator();
        long skippedRound = Math.max(indexedRounds[creator], parent.round() - MAX_UNITS_PER_CREATOR);
        indexedRounds[creator] = parent.round();
        AdmittedUnit unit = isFaulty.test(creator) ? null : graph.findUnit(parent);
        while (unit != null && unit.getReference().round() > skippedRound) {
            if (graph.isCached(unit)) {
                graph.loadEnvelopes(unit).forEach(envelope -> generation.addEnvelope(envelope, creator));
            }
            unit = unit.getHeader().strongParentCreators().get(creator)
                    ? graph.findFirstUnit(unit.getReference().round() - 1, creator)
                    : null;
        }
    }
}
