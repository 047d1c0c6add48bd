package org.nauset.consensus.dag;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.SlotTable;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.unit.UnitReference;

/** The pending units, bounded in bytes per source peer so that one peer cannot evict another's. */
public final class PendingUnits {
    /** A snapshot arrives 17 to 26 rounds after the first round that its successor needs. */
    private static final int LAGGING_UNIT_COUNT = 32;

    private final int faultBound;
    private final long limitBytes;
    private final long maxBytesPerPeer;
    private final long maxLaggingBytesPerPeer;
    private final SlotTable<PendingUnit> units;
    private final SlotTable<PendingUnit> waiters;
    private final List<NavigableMap<UnitReference, PendingUnit>> unitsByPeer;
    private final long[] bytesByPeer;
    private boolean isLagging;
    private long firstNeededRound;
    private long highestEvictedRound;

    public PendingUnits(Committee committee, long totalBytes) {
        int validatorCount = committee.getValidatorCount();
        maxBytesPerPeer = Math.max(
                totalBytes / validatorCount, 4L * committee.parameters().maxUnitBytes());
        limitBytes = totalBytes;
        maxLaggingBytesPerPeer =
                (long) LAGGING_UNIT_COUNT * committee.parameters().maxUnitBytes();
        faultBound = committee.getFaultBound();
        units = new SlotTable<>(validatorCount);
        waiters = new SlotTable<>(validatorCount);
        unitsByPeer = Stream.<NavigableMap<UnitReference, PendingUnit>>generate(TreeMap::new)
                .limit(validatorCount)
                .toList();
        bytesByPeer = new long[validatorCount];
    }

    public @Nullable PendingUnit findUnit(UnitReference reference) {
        return units.findValue(reference, PendingUnit::getReference);
    }

    public @Nullable PendingUnit findFirstUnit(long round, int creator) {
        return units.findFirst(round, creator);
    }

    /** The pending unit from peer with the lowest round. */
    public @Nullable PendingUnit findOldestUnit(int peer) {
        Map.Entry<UnitReference, PendingUnit> entry = unitsByPeer.get(peer).firstEntry();
        return entry == null ? null : entry.getValue();
    }

    /** The pending unit from peer with the highest round. */
    public @Nullable PendingUnit findNewestUnit(int peer) {
        Map.Entry<UnitReference, PendingUnit> entry = unitsByPeer.get(peer).lastEntry();
        return entry == null ? null : entry.getValue();
    }

    /** True if the pending units of round prove that an honest validator has reached it. */
    public boolean isRoundReached(long round) {
        return units.getCreatorCount(round) > faultBound;
    }

    /** The round of the newest pending unit from creator if it is creator's own, or 0. */
    public long getNewestDirectRound(int creator) {
        PendingUnit newest = findNewestUnit(creator);
        return newest != null && newest.getReference().creator() == creator
                ? newest.getReference().round()
                : 0;
    }

    public boolean isEmpty() {
        return units.getSize() == 0;
    }

    public long getTotalBytes() {
        return Arrays.stream(bytesByPeer).sum();
    }

    /** In ascending order of round. */
    public List<PendingUnit> listUnits() {
        return units.listValues(0, Long.MAX_VALUE);
    }

    long getLimitBytes() {
        return limitBytes;
    }

    public long getHighestEvictedRound() {
        return highestEvictedRound;
    }

    /** Raises the limit if isLagging, and makes the units below firstNeededRound the first to be dropped. */
    public void setEvictionPolicy(boolean isLagging, long firstNeededRound) {
        this.isLagging = isLagging;
        this.firstNeededRound = firstNeededRound;
    }

    /** Over the limit, drops the peer's unneeded rounds and then its highest, which are the furthest from admission. */
    void addUnit(PendingUnit unit) {
        UnitReference reference = unit.getReference();
        NavigableMap<UnitReference, PendingUnit> peerUnits = unitsByPeer.get(unit.sourcePeer);
        if (peerUnits.putIfAbsent(reference, unit) != null) {
            return;
        }
        units.addValue(reference.round(), reference.creator(), unit);
        bytesByPeer[unit.sourcePeer] += unit.getChargedBytes();
        while (isOverLimit(unit.sourcePeer) && peerUnits.size() > 1) {
            boolean isOldestNeeded = peerUnits.firstKey().round() >= firstNeededRound;
            PendingUnit evicted = (isOldestNeeded ? peerUnits.lastEntry() : peerUnits.firstEntry()).getValue();
            highestEvictedRound =
                    Math.max(highestEvictedRound, evicted.getReference().round());
            removeUnit(evicted);
        }
    }

    /** A limit in rounds takes memory only in proportion to the load. */
    private boolean isOverLimit(int peer) {
        if (!isLagging) {
            return bytesByPeer[peer] > maxBytesPerPeer;
        }
        return bytesByPeer[peer] > 2 * maxBytesPerPeer
                && (unitsByPeer.get(peer).size() > LAGGING_UNIT_COUNT || bytesByPeer[peer] > maxLaggingBytesPerPeer);
    }

    void removeUnit(PendingUnit unit) {
        setAwaitedSlot(unit, null);
        UnitReference reference = unit.getReference();
        if (unitsByPeer.get(unit.sourcePeer).remove(reference, unit)) {
            units.removeValue(reference.round(), reference.creator(), unit);
            bytesByPeer[unit.sourcePeer] -= unit.getChargedBytes();
        }
    }

    void setAwaitedSlot(PendingUnit unit, @Nullable Slot slot) {
        Slot previous = unit.awaitedSlot;
        if (Objects.equals(previous, slot)) {
            return;
        }
        if (previous != null) {
            waiters.removeValue(previous.round(), previous.creator(), unit);
        }
        unit.awaitedSlot = slot;
        if (slot != null) {
            waiters.addValue(slot.round(), slot.creator(), unit);
        }
    }

    /** Returns the units that awaited the admitted unit's slot. */
    List<PendingUnit> releaseWaiters(UnitReference admitted) {
        List<PendingUnit> released = waiters.removeValues(admitted.round(), admitted.creator());
        released.forEach(unit -> unit.awaitedSlot = null);
        return released;
    }
}
