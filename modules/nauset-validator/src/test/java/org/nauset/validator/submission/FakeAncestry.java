package org.nauset.validator.submission;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.nauset.consensus.port.UnitAncestry;
import org.nauset.protocol.envelope.Envelope;

public final class FakeAncestry implements UnitAncestry {
    final Set<Envelope> finalEnvelopes = new HashSet<>();
    final Set<Envelope> invalidEnvelopes = new HashSet<>();
    final Map<Envelope, Copy> copies = new HashMap<>();
    long maxAcceptedMillis = Long.MAX_VALUE;

    @Override
    public long getMaxAcceptedMillis() {
        return maxAcceptedMillis;
    }

    @Override
    public boolean mayPrecedePassedDeadline(Envelope envelope, long elapsedMillis) {
        return false;
    }

    @Override
    public boolean hasValidSignature(Envelope envelope) {
        return !invalidEnvelopes.contains(envelope);
    }

    @Override
    public boolean needsClockFrame() {
        return false;
    }

    @Override
    public boolean isFinal(Envelope envelope) {
        return finalEnvelopes.contains(envelope);
    }

    @Override
    public Copy findCopy(Envelope envelope) {
        return copies.get(envelope);
    }
}
