package org.nauset.consensus.dag;

import java.util.List;
import org.nauset.consensus.message.VerifiedUnit;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.unit.SignedHeader;
import org.nauset.protocol.unit.UnitHeader;
import org.nauset.protocol.unit.UnitPayload;
import org.nauset.protocol.unit.UnitReference;

/** A unit in the DAG. Its payload is in the log, and in memory while {@link UnitGraph} caches it. */
public final class AdmittedUnit {
    private final SignedHeader signedHeader;
    private final UnitReference reference;
    private final List<Digest> strongParentDigests;
    private final long location;
    private final Arrival arrival;
    private final long clockMillis;
    private final int payloadBytes;
    private final int envelopeCount;
    private final int instructionCount;
    private final boolean hasRecord;
    private boolean isCertified;

    AdmittedUnit(VerifiedUnit unit, List<Digest> strongParentDigests, long location, Arrival arrival) {
        signedHeader = unit.unit().signedHeader();
        reference = signedHeader.getReference();
        this.strongParentDigests = strongParentDigests;
        this.location = location;
        this.arrival = arrival;
        clockMillis = UnitPayload.readClockMillis(unit.unit());
        payloadBytes = unit.unit().payload().getLength();
        hasRecord = UnitPayload.findRecordFrame(unit.unit().payload()) != null;
        envelopeCount = unit.envelopes().size();
        instructionCount = unit.instructionCount();
    }

    public SignedHeader getSignedHeader() {
        return signedHeader;
    }

    public UnitHeader getHeader() {
        return signedHeader.getHeader();
    }

    public UnitReference getReference() {
        return reference;
    }

    /** In ascending order of creator. May be empty if the parents were below the floor at admission. */
    public List<Digest> getStrongParentDigests() {
        return strongParentDigests;
    }

    public long getLocation() {
        return location;
    }

    public Arrival getArrival() {
        return arrival;
    }

    /** The creator's unclamped wall clock. */
    public long getClockMillis() {
        return clockMillis;
    }

    public int getPayloadBytes() {
        return payloadBytes;
    }

    public int getEnvelopeCount() {
        return envelopeCount;
    }

    public int getInstructionCount() {
        return instructionCount;
    }

    public boolean hasRecord() {
        return hasRecord;
    }

    /** True if the unit is known to be in a certified block. Being ordered here does not imply it. */
    public boolean isCertified() {
        return isCertified;
    }

    public void markCertified() {
        isCertified = true;
    }
}
