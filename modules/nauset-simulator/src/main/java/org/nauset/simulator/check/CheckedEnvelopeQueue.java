package org.nauset.simulator.check;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.consensus.port.EnvelopeQueue;
import org.nauset.consensus.port.ForwardingEnvelopeQueue;
import org.nauset.consensus.port.UnitAncestry;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.simulator.engine.InvariantViolation;

/** Detects a core that forgets the envelopes of one unit while it keeps requeueing those of later units. */
@SuppressWarnings("ReferenceEquality") // EnvelopeQueue identifies a unit's envelopes by the list object.
public final class CheckedEnvelopeQueue extends ForwardingEnvelopeQueue {
    /** Every timeout of a forwarded part ends within far fewer lists. */
    private static final int MAX_LATER_LIST_COUNT = 512;

    private final int validatorIndex;
    /** In the order of their units' rounds. */
    private final Deque<List<Envelope>> takenLists = new ArrayDeque<>();
    /** The parts that are in no own unit, each with the value of completedCount when it was split off. */
    private final IdentityHashMap<List<Envelope>, Long> detachedParts = new IdentityHashMap<>();

    private long completedCount;

    public CheckedEnvelopeQueue(EnvelopeQueue queue, int validatorIndex) {
        super(queue);
        this.validatorIndex = validatorIndex;
    }

    @Override
    public List<Envelope> takeEnvelopes(UnitAncestry ancestry) {
        List<Envelope> envelopes = super.takeEnvelopes(ancestry);
        if (!envelopes.isEmpty()) {
            takenLists.addLast(envelopes);
        }
        return envelopes;
    }

    @Override
    public void splitEnvelopes(List<Envelope> envelopes, List<List<Envelope>> parts) {
        if (takenLists.pollLast() != envelopes
                || parts.stream().mapToInt(List::size).sum() != envelopes.size()) {
            throw createViolation("split a list that is not the newest, or into parts of another total size");
        }
        if (!parts.getFirst().isEmpty()) {
            takenLists.addLast(parts.getFirst());
        }
        if (detachedParts.values().stream().anyMatch(count -> completedCount - count > MAX_LATER_LIST_COUNT)) {
            throw createViolation("keeps a forwarded part after laterListCount=" + MAX_LATER_LIST_COUNT);
        }
        parts.stream().skip(1).forEach(part -> detachedParts.put(part, completedCount));
        super.splitEnvelopes(envelopes, parts);
    }

    /** The unit is in a block or below the floor, and so is every earlier one. */
    @Override
    public void requeueEnvelopes(List<Envelope> envelopes) {
        if (!envelopes.isEmpty() && detachedParts.remove(envelopes) == null && takenLists.pollFirst() != envelopes) {
            throw createViolation("requeued a unit's envelopes while an earlier unit's are open");
        }
        super.requeueEnvelopes(envelopes);
    }

    @Override
    public void completeEnvelopes(List<Envelope> envelopes, List<EnvelopeOutcome> outcomes) {
        if (detachedParts.remove(envelopes) == null && takenLists.removeIf(taken -> taken == envelopes)) {
            completedCount++;
        }
        super.completeEnvelopes(envelopes, outcomes);
    }

    private InvariantViolation createViolation(String description) {
        return new InvariantViolation("returned_envelopes", "validator=" + validatorIndex + " " + description);
    }
}
