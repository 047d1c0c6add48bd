package org.nauset.simulator.adversary;

import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.consensus.port.EnvelopeQueue;
import org.nauset.consensus.port.ForwardingEnvelopeQueue;
import org.nauset.consensus.port.UnitAncestry;
import org.nauset.protocol.envelope.Envelope;

/** Lets the active behaviors rewrite each unit's content, and tells the real queue at once that its envelopes are done. */
final class LyingEnvelopeQueue extends ForwardingEnvelopeQueue {
    private final Supplier<List<ByzantineBehavior>> activeBehaviors;

    LyingEnvelopeQueue(EnvelopeQueue queue, Supplier<List<ByzantineBehavior>> activeBehaviors) {
        super(queue);
        this.activeBehaviors = activeBehaviors;
    }

    @Override
    public List<Envelope> takeEnvelopes(UnitAncestry ancestry) {
        List<Envelope> envelopes = super.takeEnvelopes(ancestry);
        if (!envelopes.isEmpty()) {
            super.completeEnvelopes(envelopes, Collections.nCopies(envelopes.size(), EnvelopeOutcome.UNKNOWN));
        }
        for (ByzantineBehavior behavior : activeBehaviors.get()) {
            envelopes = behavior.rewriteEnvelopes(envelopes);
        }
        return envelopes;
    }

    @Override
    public void splitEnvelopes(List<Envelope> envelopes, List<List<Envelope>> parts) {}

    @Override
    public void requeueEnvelopes(List<Envelope> envelopes) {}

    @Override
    public void completeEnvelopes(List<Envelope> envelopes, List<EnvelopeOutcome> outcomes) {}
}
