package org.nauset.consensus.acknowledgement;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.ordering.OrderingHistory;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.unit.UnitReference;

/**
 * Finds the unstaged payloads that gather at this validator because its own units do not link them, whatever the reason. The pacer bounds
 * only the rate of their arrival, and a single later link would make every peer fetch them all. A lagging validator creates no timely units
 * and paces nothing, so it goes by its peers' links.
 */
final class SkippedUnits {
    /** One own unit can omit an honest unit that waits for the pacer. */
    private static final int MIN_SKIP_COUNT = 2;

    /** Peers link an honest unit within so many rounds, also if it is late. */
    private static final int MAX_LINK_ROUNDS = 3;

    private static final class UnlinkedUnit {
        final UnitReference reference;
        final double fraction;
        final BitSet linkingCreators = new BitSet();
        int skipCount;

        UnlinkedUnit(UnitReference reference, double fraction) {
            this.reference = reference;
            this.fraction = fraction;
        }
    }

    private final int faultBound;
    private final UnitGraph graph;
    private final OrderingHistory history;
    private final List<List<UnlinkedUnit>> unitsByCreator;

    SkippedUnits(int validatorCount, UnitGraph graph, OrderingHistory history) {
        faultBound = Genesis.computeFaultBound(validatorCount);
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

    /**
     * Call for each unit of a peer that is admitted while this validator lags. Returns true if the earlier payloads of its creator that at
     * most f creators have linked amount to a full unit, and then forgets them.
     */
    boolean recordUnitDuringLag(AdmittedUnit admitted) {
        UnitReference reference = admitted.getReference();
        for (UnitReference parent : admitted.getHeader().listParents(admitted.getStrongParentDigests())) {
            unitsByCreator.get(parent.creator()).removeIf(unit -> {
                if (unit.reference.round() <= parent.round()) {
                    unit.linkingCreators.set(reference.creator());
                }
                return unit.linkingCreators.cardinality() > faultBound;
            });
        }
        List<UnlinkedUnit> units = unitsByCreator.get(reference.creator());
        units.removeIf(this::isSettled);
        boolean hasGathered = units.stream()
                        .filter(unit -> unit.reference.round() + MAX_LINK_ROUNDS < reference.round())
                        .mapToDouble(unit -> unit.fraction)
                        .sum()
                >= 1;
        if (hasGathered) {
            units.clear();
        }
        return hasGathered;
    }

    private boolean isSettled(UnlinkedUnit unit) {
        return unit.reference.round() < graph.getFloor() || history.isOrdered(unit.reference);
    }
}
