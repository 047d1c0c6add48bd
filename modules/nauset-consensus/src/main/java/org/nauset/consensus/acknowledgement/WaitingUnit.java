package org.nauset.consensus.acknowledgement;

import java.util.ArrayList;
import java.util.List;
import org.nauset.protocol.unit.UnitReference;

/** An admitted unit that is not linkable yet. */
final class WaitingUnit {
    final UnitState state;
    /** The parents and the children that are not linkable either. */
    final List<WaitingUnit> parents = new ArrayList<>();

    final List<WaitingUnit> children = new ArrayList<>();

    WaitingUnit(UnitState state) {
        this.state = state;
    }

    UnitReference getReference() {
        return state.getReference();
    }
}
