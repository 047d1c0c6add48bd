package org.nauset.consensus.staging;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.SlotTable;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.message.VerifiedPayload;
import org.nauset.consensus.ordering.OrderingHistory;
import org.nauset.consensus.port.CoreTracer;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.unit.SignedHeader;
import org.nauset.protocol.unit.UnitHeader;

/**
 * The staged payloads in memory, and their slots. A payload that has got a vote stays until its unit is certified or it expires, because a liar could
 * otherwise have it confirmed, make its holders forget it, and leave its distribution to the one validator that gets its unit.
 */
final class PayloadSlots {
    /** A payload counts less once a unit has it, so that slow checkpoints do not fill an honest creator's window. */
    private static final double USED_WEIGHT = 0.25;

    private final Committee committee;
    private final UnitGraph graph;
    private final OrderingHistory history;
    private final StagingLimits limits;
    private final CoreTracer tracer;
    private final SlotTable<PayloadSlot> slots;

    /** The slots that have had a payload or a unit, until they close. */
    private final Set<PayloadSlot> openSlots = new LinkedHashSet<>();

    /** By creator, in full payloads. */
    private final double[] windowSizes;

    PayloadSlots(
            Committee committee, UnitGraph graph, OrderingHistory history, StagingLimits limits, CoreTracer tracer) {
        this.tracer = tracer;
        this.committee = committee;
        this.graph = graph;
        this.history = history;
        this.limits = limits;
        slots = new SlotTable<>(committee.getValidatorCount());
        windowSizes = new double[committee.getValidatorCount()];
    }

    /** Units at the floor can still use the confirmations of this round. */
    long getLowestRound() {
        return graph.getFloor() - StagingLimits.MAX_AGE_ROUNDS;
    }

    @Nullable
    PayloadSlot findSlot(long round, int creator) {
        return slots.findFirst(round, creator);
    }

    PayloadSlot getSlot(long round, int creator) {
        PayloadSlot slot = findSlot(round, creator);
        if (slot == null) {
            slot = new PayloadSlot(committee, creator, round);
            slots.addValue(round, creator, slot);
        }
        return slot;
    }

    /** Returns the newest slot whose confirmation could be valid for the unit of header, and that filter accepts. */
    @Nullable
    PayloadSlot findSlot(UnitHeader header, Predicate<PayloadSlot> filter) {
        for (long round = header.round(); round >= header.round() - StagingLimits.MAX_AGE_ROUNDS; round--) {
            PayloadSlot slot = findSlot(round, header.creator());
            if (slot != null && filter.test(slot)) {
                return slot;
            }
        }
        return null;
    }

    boolean isEmpty() {
        return slots.getSize() == 0;
    }

    Stream<PayloadSlot> streamOpenSlots() {
        return openSlots.stream();
    }

    boolean hasFullWindow(int creator) {
        return windowSizes[creator] >= StagingLimits.PEER_WINDOW_SIZE;
    }

    boolean hasStorageCapacity(int creator) {
        return windowSizes[creator] < StagingLimits.MAX_STORED_SIZE;
    }

    void storePayload(PayloadSlot slot, VerifiedPayload payload, PayloadCost cost) {
        slot.payload = payload;
        resizeCharge(slot, (slot.unit == null ? 1 : USED_WEIGHT) * limits.computeFraction(cost));
        tracer.recordStagedSize(slot.creator, windowSizes[slot.creator]);
        openSlots.add(slot);
    }

    /** The payload stays, because peers may still need it, or a second unit. */
    void recordUse(PayloadSlot slot, AdmittedUnit unit) {
        forgetReceivedUnit(unit.getSignedHeader());
        slot.unit = unit;
        resizeCharge(slot, USED_WEIGHT * slot.windowFraction);
        openSlots.add(slot);
    }

    /** A creator can stage one payload in many slots, and the unit's certification must close only one of them. */
    void recordReceivedUnit(PayloadSlot slot, SignedHeader header) {
        long ageRounds = header.getReference().round() - slot.round;
        if (ageRounds >= 0 && ageRounds <= StagingLimits.MAX_AGE_ROUNDS) {
            forgetReceivedUnit(header);
            slot.receivedUnit = header.getReference();
        }
    }

    /** Makes space in the creator's window, by dropping its oldest payloads that were staged up to maxRound. */
    void evictPayloads(int creator, long maxRound) {
        openSlots.removeIf(slot -> {
            boolean isEvicted = slot.creator == creator && slot.round <= maxRound && hasFullWindow(creator);
            slot.receivedUnit = isEvicted ? null : slot.receivedUnit;
            return isEvicted && closeSlot(slot);
        });
    }

    /** Call after the graph's floor has advanced, and before the history is pruned. */
    void closeSlots() {
        openSlots.removeIf(slot -> (slot.round < getLowestRound() || isOrdered(slot)) && closeSlot(slot));
        slots.removeBelow(getLowestRound());
    }

    private void forgetReceivedUnit(SignedHeader header) {
        PayloadSlot slot = findSlot(
                header.getHeader(),
                candidate -> !candidate.isClosed && header.getReference().equals(candidate.receivedUnit));
        if (slot != null) {
            slot.receivedUnit = null;
        }
    }

    private boolean isOrdered(PayloadSlot slot) {
        return slot.unit != null
                ? slot.unit.isCertified()
                : slot.receivedUnit != null && history.isOrdered(slot.receivedUnit);
    }

    /** Returns true. */
    private boolean closeSlot(PayloadSlot slot) {
        slot.isClosed = true;
        slot.payload = null;
        resizeCharge(slot, 0);
        return true;
    }

    private void resizeCharge(PayloadSlot slot, double fraction) {
        windowSizes[slot.creator] += fraction - slot.windowFraction;
        slot.windowFraction = fraction;
    }
}
