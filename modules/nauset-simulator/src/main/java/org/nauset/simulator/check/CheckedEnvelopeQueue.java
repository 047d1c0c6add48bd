package org.nauset.simulator.check;

import java.util.ArrayDeque;
import java.util.Deque;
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
    private final int validatorIndex;
    /** In the order of their units' rounds. */
    private final Deque<List<Envelope>> takenLists = new ArrayDeque<>();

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

    /** The unit is in a block or below the floor, and so is every earlier one. */
    @Override
    public void requeueEnvelopes(List<Envelope> envelopes) {
        if (!envelopes.isEmpty() && takenLists.pollFirst() != envelopes) {
            throw new InvariantViolation(
                    "returned_envelopes",
                    "validator=" + validatorIndex + " requeued a unit's envelopes while an earlier unit's are open");
        }
        super.requeueEnvelopes(envelopes);
    }

    @Override
    public void completeEnvelopes(List<Envelope> envelopes, List<EnvelopeOutcome> outcomes) {
        takenLists.removeIf(taken -> taken == envelopes);
        super.completeEnvelopes(envelopes, outcomes);
    }
}
