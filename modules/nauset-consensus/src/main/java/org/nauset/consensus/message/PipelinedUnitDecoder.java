package org.nauset.consensus.message;

import org.jspecify.annotations.Nullable;
import org.nauset.protocol.unit.SignedHeader;
import org.nauset.protocol.unit.Unit;

/** Joins each peer's {@link PipelinedPayload} and {@link PipelinedHeader}. It holds at most one payload per peer. */
public final class PipelinedUnitDecoder {
    private final @Nullable VerifiedPayload[] payloads;

    public PipelinedUnitDecoder(int validatorCount) {
        payloads = new VerifiedPayload[validatorCount];
    }

    public void recordPayload(int peer, VerifiedPayload payload) {
        payloads[peer] = payload;
    }

    /**
     * Returns null if the payload was lost. The unit is then fetched or repeated like any lost one.
     *
     * @param header has passed the {@link MessageVerifier}
     */
    public @Nullable VerifiedUnit completeUnit(int peer, SignedHeader header) {
        VerifiedPayload payload = payloads[peer];
        payloads[peer] = null;
        return payload != null && payload.digest().equals(header.getHeader().payloadDigest())
                ? new VerifiedUnit(new Unit(header, payload.encoded()), payload.envelopes())
                : null;
    }
}
