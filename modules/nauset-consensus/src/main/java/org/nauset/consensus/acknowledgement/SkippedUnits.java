package org.nauset.consensus.acknowledgement;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.ordering.OrderingHistory;
import org.nauset.protocol.unit.UnitReference;

/**
 * Finds the unstaged payloads that gather at this validator because its own units do not link them, whatever the reason. The pacer bounds
 * only the rate of their arrival, and a single later link would make every peer fetch them all.
 */
final class SkippedUnits {
    /** One own unit can omit an honest unit that waits for the pacer. */
    private static final int MIN_SKIP_COUNT = 2;

    private static final class UnlinkedUnit {
        final UnitReference reference;
        final double fraction;
        int skipCount;

        UnlinkedUnit(UnitReference reference, double fraction) {
            this.reference = reference;
            this.fraction = fraction;
        }
    }

    private final UnitGraph graph;
    private final OrderingHistory history;
    private final List<List<UnlinkedUnit>> unitsByCreator;

    SkippedUnits(int validatorCount, UnitGraph graph, OrderingHistory history) {
        this.graph = graph;
        this.history = history;
        unitsByCreator = Stream.<List<UnlinkedUnit>>generate(ArrayList::new)
                .limit(validatorCount)
                .toList();
    }

    /**
     * Call for each unit that is not small and needs no confirmation.
     *
     * @param fraction the size of that unit, where a full one has 1
     */
    void recordUnstagedUnit(UnitReference reference, double fraction) {
        List<UnlinkedUnit> units = unitsByCreator.get(reference.creator());
        units.removeIf(this::isSettled);
        units.add(new UnlinkedUnit(reference, fraction));
    }

    /** Passes each creator whose skipped payloads now amount to a full unit to listener, and forgets those payloads. */
    void recordOwnUnit(AdmittedUnit own, IntConsumer listener) {
        for (UnitReference parent : own.getHeader().listParents(own.getStrongParentDigests())) {
            unitsByCreator.get(parent.creator()).removeIf(unit -> unit.reference.round() <= parent.round());
        }
        for (int creator = 0; creator < unitsByCreator.size(); creator++) {
            List<UnlinkedUnit> units = unitsByCreator.get(creator);
            units.removeIf(this::isSettled);
            double skippedFraction = 0;
            for (UnlinkedUnit unit : units) {
                if (unit.reference.round() < own.getReference().round() && ++unit.skipCount >= MIN_SKIP_COUNT) {
                    skippedFraction += unit.fraction;
                }
            }
            if (skippedFraction >= 1) {
                units.clear();
                listener.accept(creator);
            }
        }
    }

    private boolean isSettled(UnlinkedUnit unit) {
        return unit.reference.round() < graph.getFloor() || history.isOrdered(unit.reference);
    }
}
