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
        // Only findBlockingSlot repeats a failed match, because the fetcher calls this for every peer at each poll.
        if (!unit.hasHashMismatch) {
            inferStrongParents(unit, List.of());
        }
        boolean isResolved = isResolved(unit);
        List<Slot> absentSlots = new ArrayList<>();
        if (!isResolved) {
            unit.absentCreators.stream()
                    .forEach(
                            creator -> absentSlots.add(new Slot(unit.getHeader().round() - 1, creator)));
        }
        boolean needsParentList = !isResolved && absentSlots.isEmpty();
        List<PendingUnit> pendingParents = new ArrayList<>();
        for (UnitReference parent : listUnsatisfiedParents(unit)) {
            PendingUnit found = pendingUnits.findUnit(parent);
            if (found == null) {
                absentSlots.add(new Slot(parent.round(), parent.creator()));
            } else if (isResolved) {
                pendingParents.add(found);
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
        inferStrongParents(unit, parentHints);
        if (!isResolved(unit)) {
            // Nothing is admitted in round 0: only a parent list or a higher floor unblocks the unit.
            return unit.absentCreators.isEmpty()
                    ? new Slot(0, unit.getHeader().creator())
                    : new Slot(unit.getHeader().round() - 1, unit.absentCreators.nextSetBit(0));
        }
        List<UnitReference> parents = listUnsatisfiedParents(unit);
        return parents.isEmpty()
                ? null
                : new Slot(parents.getFirst().round(), parents.getFirst().creator());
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
            if (!digest.equals(graph.findFirstDigest(parentRound, creator))) {
                hints.add(new UnitReference(creator, parentRound, digest));
            }
        }
        return hints;
    }

    private boolean isResolved(PendingUnit unit) {
        return !unit.strongParentDigests.isEmpty() || unit.getHeader().round() <= graph.getFloor();
    }

    /** A satisfied parent stays satisfied, so each is looked up only until then. */
    private List<UnitReference> listUnsatisfiedParents(PendingUnit unit) {
        List<UnitReference> parents = unit.unsatisfiedParents != null
                ? unit.unsatisfiedParents
                : new ArrayList<>(unit.getHeader().listParents(unit.strongParentDigests));
        parents.removeIf(graph::isSatisfied);
        if (isResolved(unit)) {
            unit.unsatisfiedParents = parents;
        }
        return parents;
    }

    /** Tries the known unit of each slot against the control hash, once the slots that were absent are filled. */
    private void inferStrongParents(PendingUnit unit, List<UnitReference> parentHints) {
        if (isResolved(unit)) {
            return;
        }
        UnitHeader header = unit.getHeader();
        long round = header.round() - 1;
        BitSet absent = unit.absentCreators;
        for (int creator = absent.nextSetBit(0); creator >= 0; creator = absent.nextSetBit(creator + 1)) {
            absent.set(
                    creator,
                    graph.findDigest(round, creator) == null && pendingUnits.findFirstUnit(round, creator) == null);
        }
        if (!absent.isEmpty()) {
            return;
        }
        BitSet creators = header.strongParentCreators();
        List<Digest> digests = new ArrayList<>(creators.cardinality());
        List<UnitReference> uncheckedParents = new ArrayList<>();
        for (int creator = creators.nextSetBit(0); creator >= 0; creator = creators.nextSetBit(creator + 1)) {
            UnitReference hint = findHint(creator, parentHints);
            Digest satisfiedDigest = hint == null ? graph.findDigest(round, creator) : null;
            if (satisfiedDigest != null) {
                digests.add(satisfiedDigest);
                continue;
            }
            PendingUnit pending = pendingUnits.findFirstUnit(round, creator);
            UnitReference parent = hint == null && pending != null ? pending.getReference() : hint;
            if (parent == null) {
                absent.set(creator);
            } else {
                digests.add(parent.digest());
                uncheckedParents.add(parent);
            }
        }
        unit.hasHashMismatch = absent.isEmpty() && !header.hasStrongParents(digests);
        if (absent.isEmpty() && !unit.hasHashMismatch) {
            uncheckedParents.addAll(header.weakParents());
            unit.strongParentDigests = digests;
            unit.unsatisfiedParents = uncheckedParents;
        }
    }

    private static @Nullable UnitReference findHint(int creator, List<UnitReference> parentHints) {
        // This runs for every parent of every unit, and the compiler does not eliminate an iterator here.
        for (int index = 0; index < parentHints.size(); index++) {
            if (parentHints.get(index).creator() == creator) {
                return parentHints.get(index);
            }
        }
        return null;
    }
}
