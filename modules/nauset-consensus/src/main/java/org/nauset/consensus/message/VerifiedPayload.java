package org.nauset.consensus.message;

import java.util.List;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.Envelope;

/** A unit's payload that is within the limits, with its computed digest. Its envelopes' signatures are unchecked. */
public record VerifiedPayload(Bytes encoded, Digest digest, List<Envelope> envelopes) {}
