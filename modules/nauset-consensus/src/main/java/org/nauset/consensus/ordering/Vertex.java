package org.nauset.consensus.ordering;

import java.util.BitSet;
import java.util.List;
import org.nauset.protocol.block.BatchUnit;
import org.nauset.protocol.unit.UnitReference;

/** A unit as the ordering rule sees it. */
final class Vertex {
    final BatchUnit unit;
    /** The index in its round, in order of arrival. */
    final int index;
    /** Indexes in the previous round. Omits parents that were ordered without being admitted. */
    final BitSet strongParentIndexes;

    final List<UnitReference> weakParents;

    Vertex(BatchUnit unit, int index, BitSet strongParentIndexes, List<UnitReference> weakParents) {
        this.unit = unit;
        this.index = index;
        this.strongParentIndexes = strongParentIndexes;
        this.weakParents = weakParents;
    }

    int getCreator() {
        return unit.reference().creator();
    }

    long getRound() {
        return unit.reference().round();
    }
}
