package org.nauset.consensus.message;

import java.util.List;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitPayload;
import org.nauset.protocol.unit.UnitReference;

/**
 * A unit with a valid structure, signature and payload digest. Its envelopes' signatures are unchecked.
 *
 * @param envelopes the well-formed envelopes of the payload
 */
public record VerifiedUnit(Unit unit, List<Envelope> envelopes, int instructionCount) {
    /** Counts on the decoding thread, in whose cache the envelopes are. */
    public VerifiedUnit(Unit unit, List<Envelope> envelopes) {
        this(
                unit,
                envelopes,
                envelopes.stream()
                        .mapToInt(envelope -> envelope.getPayloadCount())
                        .sum());
    }

    /** For a unit that this validator has created, or verified before it logged it. */
    public static VerifiedUnit parseTrustedUnit(Unit unit, Committee committee) {
        return new VerifiedUnit(unit, UnitPayload.parseEnvelopes(unit.payload(), committee));
    }

    public UnitReference getReference() {
        return unit.getReference();
    }
}
