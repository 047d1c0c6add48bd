package org.nauset.consensus.dag;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.message.VerifiedUnit;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.unit.UnitHeader;
import org.nauset.protocol.unit.UnitReference;

/** A valid unit that waits for parents. */
public final class PendingUnit {
    /** Charged on top of the payload: a header with weak parents, a parent list and the table entries. */
    private static final int OVERHEAD_BYTES = 4096;

    /** The measured heap of a parsed envelope and of each of its payloads, rounded up. */
    private static final int ENVELOPE_OVERHEAD_BYTES = 416;

    private static final int INSTRUCTION_OVERHEAD_BYTES = 40;

    final VerifiedUnit unit;
    final int sourcePeer;
    final long receivedMillis;
    /** When the unit arrived or the quorum round last advanced towards it. */
    long progressMillis;

    /** Empty until a list matches the control hash. */
    List<Digest> strongParentDigests = List.of();

    /** Once the parents are known, those that were not satisfied when last examined. */
    @Nullable
    List<UnitReference> unsatisfiedParents;

    /** Until the parents are known, the creators whose slots had no known unit when last examined. */
    final BitSet absentCreators = new BitSet();
    /** True if every slot had a known unit when last examined, but the control hash differed. */
    boolean hasHashMismatch;

    @Nullable
    Slot awaitedSlot;

    PendingUnit(VerifiedUnit unit, int sourcePeer, long receivedMillis) {
        this.unit = unit;
        this.sourcePeer = sourcePeer;
        this.receivedMillis = receivedMillis;
        progressMillis = receivedMillis;
    }

    public UnitReference getReference() {
        return unit.getReference();
    }

    public int getEnvelopeCount() {
        return unit.envelopes().size();
    }

    public long getReceivedMillis() {
        return receivedMillis;
    }

    /** The slot of one parent that is not satisfied. */
    public @Nullable Slot findAwaitedSlot() {
        return awaitedSlot;
    }

    public UnitHeader getHeader() {
        return unit.unit().getHeader();
    }

    long getChargedBytes() {
        return (long) OVERHEAD_BYTES
                + unit.unit().payload().getLength()
                + (long) ENVELOPE_OVERHEAD_BYTES * getEnvelopeCount()
                + (long) INSTRUCTION_OVERHEAD_BYTES * unit.instructionCount();
    }
}
