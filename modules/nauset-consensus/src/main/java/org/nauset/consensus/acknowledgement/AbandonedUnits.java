package org.nauset.consensus.acknowledgement;

import org.jspecify.annotations.Nullable;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.ordering.OrderingHistory;
import org.nauset.protocol.unit.UnitReference;

/**
 * Finds the payloads that their creator's newest unit does not link. An honest unit links its creator's previous one. Nobody links the
 * others, so a liar could gather many at one validator, and then make a round wait for all of them by a single link.
 */
final class AbandonedUnits {
    private final UnitGraph graph;
    private final OrderingHistory history;

    // These are by creator.
    private final @Nullable UnitReference[] newestUnits;
    private final @Nullable AdmittedUnit[] newestLargeUnits;

    AbandonedUnits(int validatorCount, UnitGraph graph, OrderingHistory history) {
        this.history = history;
        this.graph = graph;
        newestUnits = new UnitReference[validatorCount];
        newestLargeUnits = new AdmittedUnit[validatorCount];
    }

    /** Call for each admitted unit. Returns true if that leaves behind a unit that is neither small nor ordered. */
    boolean recordUnit(AdmittedUnit unit, boolean isSmall) {
        UnitReference reference = unit.getReference();
        int creator = reference.creator();
        UnitReference previous = newestUnits[creator];
        if (previous != null && previous.round() >= reference.round()) {
            return !isSmall && !history.isOrdered(reference);
        }
        AdmittedUnit large = newestLargeUnits[creator];
        boolean isAbandoned = large != null
                && !history.isOrdered(large.getReference())
                && large.getReference().round() >= graph.getFloor()
                && !unit.getHeader().listParents(unit.getStrongParentDigests()).contains(previous);
        newestUnits[creator] = reference;
        newestLargeUnits[creator] = !isSmall ? unit : isAbandoned ? null : large;
        return isAbandoned;
    }
}
