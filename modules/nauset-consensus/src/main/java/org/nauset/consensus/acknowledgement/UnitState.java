package org.nauset.consensus.acknowledgement;

import java.util.BitSet;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.consensus.message.Acknowledgement;
import org.nauset.protocol.unit.UnitReference;

/** An admitted unit, with its classification and its acknowledgements. */
final class UnitState {
    /** Up to this size, a relay's second copy costs less than the round trip of a fetch. */
    private static final int MAX_RELAYED_HEAVY_BYTES = 256 << 10;

    final AdmittedUnit unit;
    final UnitSize size;
    final boolean isHeavy;
    /** The own copy came from a peer other than the creator, outside catch-up. */
    final boolean isFetched;

    final BitSet acknowledgers = new BitSet();
    /** How many of the acknowledgers have fetched the unit. */
    int fetchedCount;
    /** q validators count as having acknowledged the unit. It is never reset. */
    boolean hasQuorum;
    /** It has that quorum, and nearly q validators have received it from its creator. */
    boolean isDelivered;
    /** Nearly all validators with a current unit have received it from its creator. */
    boolean isConfirmed;
    /** The unit is heavy, and neither a quorum of acknowledgements nor {@link NeededUnits} has released it. */
    boolean isDeferred;
    /** The unit was still deferred when the floor passed it. */
    boolean isExpired;
    /** The unit waits in the {@link HeavyUnitPacer}. */
    boolean isPaced;
    /** At its admission, the unit had too many envelopes to be acknowledged without an own check. */
    boolean needsCheck;
    /** At its admission, the unit had many envelopes of gateways that were not enrolled. */
    boolean hasUnknownGateways;

    UnitState(AdmittedUnit unit, UnitSize size, boolean isHeavy, boolean isFetched) {
        this.unit = unit;
        this.size = size;
        this.isHeavy = isHeavy;
        this.isFetched = isFetched;
    }

    UnitReference getReference() {
        return unit.getReference();
    }

    /** True if the unit is not relayed, and its acknowledgement states its size, so that peers fetch it once. */
    boolean isSingleCopy() {
        return isHeavy && unit.getPayloadBytes() > MAX_RELAYED_HEAVY_BYTES;
    }

    boolean awaitsQuorum() {
        return isHeavy && !hasQuorum;
    }

    /** Only the first acknowledgement of each sender counts. Returns false for a later one. */
    boolean addAcknowledger(int sender, boolean hasFetched) {
        if (acknowledgers.get(sender)) {
            return false;
        }
        acknowledgers.set(sender);
        fetchedCount += hasFetched ? 1 : 0;
        return true;
    }

    Acknowledgement.Item createItem(int maxUnitBytes) {
        long scaledBytes = (long) Math.min(size.payloadBytes(), maxUnitBytes) * Acknowledgement.MAX_HEAVY_SIZE;
        int heavySize = isSingleCopy() ? (int) Math.ceilDiv(scaledBytes, maxUnitBytes) : 0;
        return new Acknowledgement.Item(getReference(), isFetched, heavySize);
    }
}
