package org.nauset.validator.api;

import java.util.ArrayList;
import java.util.List;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ProtocolParameters;

/**
 * Collects envelopes of one request of which each continues the one before. Merged, they need one signature check in
 * place of one each. Not thread-safe.
 */
final class EnvelopeChain {
    /** 18 envelopes of 300 bytes. A unit takes a merged envelope whole or not at all, so a larger one would waste space. */
    private static final int MAX_SIZE_BYTES = 8 << 10;

    private final int maxSizeBytes;
    private final List<Envelope> envelopes = new ArrayList<>();
    private int sizeBytes;
    private int payloadCount;

    EnvelopeChain(ProtocolParameters parameters) {
        maxSizeBytes = Math.min(MAX_SIZE_BYTES, parameters.maxEnvelopeBytes());
    }

    /** False if the chain is empty. */
    boolean canExtend(Envelope envelope) {
        return !envelopes.isEmpty()
                && sizeBytes + envelope.getEncoded().getLength() <= maxSizeBytes
                && payloadCount + envelope.getPayloadCount() <= ProtocolParameters.MAX_ENVELOPE_INSTRUCTIONS
                && envelope.isContinuationOf(envelopes.getLast());
    }

    void addEnvelope(Envelope envelope) {
        envelopes.add(envelope);
        sizeBytes += envelope.getEncoded().getLength();
        payloadCount += envelope.getPayloadCount();
    }

    /** Leaves the chain empty. */
    List<Envelope> takeEnvelopes() {
        List<Envelope> taken = List.copyOf(envelopes);
        envelopes.clear();
        sizeBytes = 0;
        payloadCount = 0;
        return taken;
    }
}
