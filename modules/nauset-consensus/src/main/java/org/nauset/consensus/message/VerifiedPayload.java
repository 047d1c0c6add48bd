package org.nauset.consensus.message;

import java.util.List;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.unit.ParsedPayload;

/** A unit's payload that is within the limits, with its computed digest. Its envelopes' signatures are unchecked. */
public record VerifiedPayload(Bytes encoded, Digest digest, List<Envelope> envelopes) {
    /** @throws MalformedException as {@link ParsedPayload#parse} does */
    public static VerifiedPayload parse(Bytes encoded, Committee committee) {
        ParsedPayload payload = ParsedPayload.parse(encoded, committee);
        return new VerifiedPayload(encoded, payload.computeDigest(), payload.getEnvelopes());
    }
}
