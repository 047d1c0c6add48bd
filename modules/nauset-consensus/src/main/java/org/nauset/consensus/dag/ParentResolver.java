package org.nauset.consensus.dag;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.unit.UnitHeader;
import org.nauset.protocol.unit.UnitReference;

/** Works out which units a pending unit's bitmap and control hash name, and which of them are missing. */
public final class ParentResolver {
    private final UnitGraph graph;
    private final PendingUnits pendingUnits;

    /**
     * What keeps a unit pending.
     *
     * @param absentSlots the slots of the parents that are neither satisfied nor pending
     * @param pendingParents the parents that are themselves pending, if the parents are known
     * @param needsParentList true if every slot is filled but the control hash differs, which follows a fork
     */
    public record MissingParents(List<Slot> absentSlots, List<PendingUnit> pendingParents, boolean needsParentList) {}

    public ParentResolver(UnitGraph graph, PendingUnits pendingUnits) {
        this.graph = graph;
        this.pendingUnits = pendingUnits;
    }

    public MissingParents findMissingParents(PendingUnit unit) {
        List<Slot> absentSlots = inferStrongParents(unit, List.of(), Integer.MAX_VALUE);
        boolean isResolved = isResolved(unit);
        boolean needsParentList = !isResolved && absentSlots.isEmpty();
        List<PendingUnit> pendingParents = new ArrayList<>();
        for (UnitReference parent : unit.getHeader().listParents(unit.strongParentDigests)) {
            if (!graph.isSatisfied(parent)) {
                PendingUnit found = pendingUnits.findUnit(parent);
                if (found == null) {
                    absentSlots.add(new Slot(parent.round(), parent.creator()));
                } else if (isResolved) {
                    pendingParents.add(found);
                }
            }
        }
        return new MissingParents(absentSlots, pendingParents, needsParentList);
    }

    /** True if the slot has no pending unit, and is above its creator's admitted ones. */
    public boolean isAbsent(Slot slot) {
        return slot.round() > graph.getNewestRound(slot.creator())
                && pendingUnits.findFirstUnit(slot.round(), slot.creator()) == null;
    }

    /** Returns the slot of one parent that is not satisfied, or null if the unit can be admitted. */
    @Nullable
    Slot findBlockingSlot(PendingUnit unit, List<UnitReference> parentHints) {
        List<Slot> absentSlots = inferStrongParents(unit, parentHints, 1);
        if (!absentSlots.isEmpty()) {
            return absentSlots.getFirst();
        }
        if (!isResolved(unit)) {
            // Nothing is admitted in round 0: only a parent list or a higher floor unblocks the unit.
            return new Slot(0, unit.getHeader().creator());
        }
        for (UnitReference parent : unit.getHeader().listParents(unit.strongParentDigests)) {
            if (!graph.isSatisfied(parent)) {
                return new Slot(parent.round(), parent.creator());
            }
        }
        return null;
    }

    /** The strong parents that replay would not infer, because they are not the first admitted unit of their slot. */
    public List<UnitReference> computeParentHints(UnitHeader header, List<Digest> strongParentDigests) {
        List<UnitReference> hints = new ArrayList<>();
        long parentRound = header.round() - 1;
        if (parentRound < graph.getFloor()) {
            return hints;
        }
        int creator = -1;
        for (Digest digest : strongParentDigests) {
            creator = header.strongParentCreators().nextSetBit(creator + 1);
            AdmittedUnit first = graph.findFirstUnit(parentRound, creator);
            if (first == null || !first.getReference().digest().equals(digest)) {
                hints.add(new UnitReference(creator, parentRound, digest));
            }
        }
        return hints;
    }

    private boolean isResolved(PendingUnit unit) {
        return !unit.strongParentDigests.isEmpty() || unit.getHeader().round() <= graph.getFloor();
    }

    /** Tries the known unit of each slot against the control hash. Returns up to maxCount slots with no known unit. */
    private List<Slot> inferStrongParents(PendingUnit unit, List<UnitReference> parentHints, int maxCount) {
        List<Slot> absentSlots = new ArrayList<>();
        if (isResolved(unit)) {
            return absentSlots;
        }
        UnitHeader header = unit.getHeader();
        BitSet creators = header.strongParentCreators();
        List<Digest> digests = new ArrayList<>(creators.cardinality());
        for (int creator = creators.nextSetBit(0);
                creator >= 0 && absentSlots.size() < maxCount;
                creator = creators.nextSetBit(creator + 1)) {
            Digest digest = findDigest(header.round() - 1, creator, parentHints);
            if (digest == null) {
                absentSlots.add(new Slot(header.round() - 1, creator));
            } else {
                digests.add(digest);
            }
        }
        if (header.hasStrongParents(digests)) {
            unit.strongParentDigests = digests;
        }
        return absentSlots;
    }

    private @Nullable Digest findDigest(long round, int creator, List<UnitReference> parentHints) {
        for (UnitReference hint : parentHints) {
            if (hint.creator() == creator) {
                return hint.digest();
            }
        }
        Digest digest = graph.findDigest(round, creator);
        if (digest != null) {
            return digest;
        }
        PendingUnit pending = pendingUnits.findFirstUnit(round, creator);
        return pending == null ? null : pending.getReference().digest();
    }
}
