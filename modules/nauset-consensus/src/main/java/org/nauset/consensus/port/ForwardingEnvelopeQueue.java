package org.nauset.consensus.port;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.unit.Unit;

/** The base of a decorator: it forwards every call to another queue. */
public abstract class ForwardingEnvelopeQueue implements EnvelopeQueue {
    private final EnvelopeQueue queue;

    protected ForwardingEnvelopeQueue(EnvelopeQueue queue) {
        this.queue = queue;
    }

    @Override
    public boolean isEmpty() {
        return queue.isEmpty();
    }

    @Override
    public double getCpuShortage() {
        return queue.getCpuShortage();
    }

    @Override
    public void redirectGateways() {
        queue.redirectGateways();
    }

    @Override
    public void updateLoad(ClusterLoad load) {
        queue.updateLoad(load);
    }

    @Override
    public List<Envelope> takeEnvelopes(UnitAncestry ancestry) {
        return queue.takeEnvelopes(ancestry);
    }

    @Override
    public void splitEnvelopes(List<Envelope> envelopes, List<List<Envelope>> parts) {
        queue.splitEnvelopes(envelopes, parts);
    }

    @Override
    public void requeueEnvelopes(List<Envelope> envelopes) {
        queue.requeueEnvelopes(envelopes);
    }

    @Override
    public void completeEnvelopes(List<Envelope> envelopes, List<EnvelopeOutcome> outcomes) {
        queue.completeEnvelopes(envelopes, outcomes);
    }

    @Override
    public @Nullable Digest takeNonceRoot(boolean hasOtherEnvelopes) {
        return queue.takeNonceRoot(hasOtherEnvelopes);
    }

    @Override
    public void recordNonceUnit(Unit unit) {
        queue.recordNonceUnit(unit);
    }
}
