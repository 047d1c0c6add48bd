package org.nauset.consensus.acknowledgement;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.SlotTable;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.ordering.OrderingHistory;
import org.nauset.protocol.unit.UnitReference;

/**
 * The admitted units that an own unit may link. A unit is linkable once it is ordered or below the floor, or if it awaits no
 * quorum of acknowledgements and its parents are linkable. That is never revoked.
 */
public final class LinkableUnits {
    private static final class WaitingUnit {
        final UnitState state;
        final List<WaitingUnit> blockedChildren = new ArrayList<>();
        /** True while the unit is among one parent's blockedChildren. */
        boolean isBlocked;

        WaitingUnit(UnitState state) {
            this.state = state;
        }

        UnitReference getReference() {
            return state.getReference();
        }
    }

    private final int ownIndex;
    private final int quorumSize;
    private final UnitGraph graph;
    private final OrderingHistory history;
    private final Consumer<AdmittedUnit> listener;
    private final SlotTable<AdmittedUnit> linkableUnits;
    private final SlotTable<WaitingUnit> waitingUnits;
    private long quorumRound;

    /** @param listener receives each unit when it becomes linkable */
    LinkableUnits(CoreContext context, UnitGraph graph, OrderingHistory history, Consumer<AdmittedUnit> listener) {
        ownIndex = context.getOwnIndex();
        quorumSize = context.cluster().getCommittee().getQuorumSize();
        this.graph = graph;
        this.history = history;
        this.listener = listener;
        linkableUnits = new SlotTable<>(context.getValidatorCount());
        waitingUnits = new SlotTable<>(context.getValidatorCount());
        quorumRound = graph.getStartRound();
    }

    /** The highest round with linkable units of q creators; the start round has them. */
    public long getQuorumRound() {
        return quorumRound;
    }

    /** The slot's first linkable unit. An own unit need not be linkable, because each links its creator's previous one. */
    public @Nullable AdmittedUnit findParent(long round, int creator) {
        return creator == ownIndex ? graph.findFirstUnit(round, creator) : linkableUnits.findFirst(round, creator);
    }

    /** True if unit is admitted and not linkable. */
    public boolean isWaiting(UnitReference unit) {
        return waitingUnits.findValue(unit, WaitingUnit::getReference) != null;
    }

    void addUnit(UnitState state) {
        WaitingUnit waiting = new WaitingUnit(state);
        if (checkConditions(waiting)) {
            addLinkableUnit(state.unit);
        } else {
            waitingUnits.addValue(
                    state.getReference().round(), state.getReference().creator(), waiting);
        }
    }

    /** Call when unit has reached its quorum. */
    void retryUnit(UnitReference unit) {
        Queue<UnitReference> queue = new ArrayDeque<>(List.of(unit));
        while (!queue.isEmpty()) {
            UnitReference reference = queue.remove();
            WaitingUnit waiting = waitingUnits.findValue(reference, WaitingUnit::getReference);
            if (waiting != null && checkConditions(waiting)) {
                waitingUnits.removeValue(reference.round(), reference.creator(), waiting);
                addLinkableUnit(waiting.state.unit);
                for (WaitingUnit child : waiting.blockedChildren) {
                    child.isBlocked = false;
                    queue.add(child.getReference());
                }
            }
        }
    }

    /** Call when units have been ordered, or the floor has advanced. */
    void retryAllUnits() {
        waitingUnits.listValues(0, Long.MAX_VALUE).stream()
                .map(WaitingUnit::getReference)
                .filter(this::isSettled)
                .forEach(this::retryUnit);
        linkableUnits.removeBelow(graph.getFloor());
    }

    private void addLinkableUnit(AdmittedUnit unit) {
        long round = unit.getReference().round();
        if (round >= graph.getFloor()) {
            linkableUnits.addValue(round, unit.getReference().creator(), unit);
            if (linkableUnits.getCreatorCount(round) >= quorumSize) {
                quorumRound = Math.max(quorumRound, round);
            }
            listener.accept(unit);
        }
    }

    /** Returns true if the unit is linkable. Otherwise it registers the unit with the parent that blocks it, if any. */
    private boolean checkConditions(WaitingUnit waiting) {
        AdmittedUnit unit = waiting.state.unit;
        if (isSettled(unit.getReference())) {
            return true;
        }
        if (waiting.isBlocked || waiting.state.awaitsQuorum()) {
            return false;
        }
        if (waitingUnits.getSize() == 0) {
            return true;
        }
        for (UnitReference reference : unit.getHeader().listParents(unit.getStrongParentDigests())) {
            WaitingUnit parent = waitingUnits.findValue(reference, WaitingUnit::getReference);
            if (parent != null) {
                waiting.isBlocked = true;
                parent.blockedChildren.add(waiting);
                return false;
            }
        }
        return true;
    }

    private boolean isSettled(UnitReference unit) {
        return unit.round() < graph.getFloor() || history.isOrdered(unit);
    }
}
