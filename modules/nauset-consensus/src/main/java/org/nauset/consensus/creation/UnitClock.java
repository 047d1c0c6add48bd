package org.nauset.consensus.creation;

import java.util.Arrays;
import java.util.List;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.ordering.OrderingHistory;
import org.nauset.protocol.unit.UnitReference;

/**
 * Keeps block time near the correct clocks. A block's time never decreases, so one timestamp from a clock that has jumped
 * ahead would count for ever. Both rules are local, and neither delays a unit. See journal/block-time.md.
 */
final class UnitClock {
    /** How far a timestamp may lead the majority's clocks, and how far a block's time may trail its envelopes. */
    private static final long TOLERANCE_MILLIS = 1000;
    /** Two units refresh the time after a stall. The limit keeps wrong clocks from stopping envelopes. */
    private static final int MAX_HOLDING_UNIT_COUNT = 4;

    private final CoreContext context;
    private final UnitGraph graph;
    private final long genesisMillis;
    /** By creator, the highest timestamp among the parents of own units. A block that orders an own unit has them all. */
    private final long[] ancestorMillis;

    private int holdingUnitCount;
    private boolean wasStale;

    UnitClock(CoreContext context, UnitGraph graph) {
        this.context = context;
        this.graph = graph;
        genesisMillis = context.cluster().getEpoch().startTimestampMillis();
        ancestorMillis = new long[context.getValidatorCount()];
        Arrays.fill(ancestorMillis, genesisMillis);
    }

    /** Returns the timestamp of a unit that is created when the own clock shows clockMillis. */
    long clampTimestamp(long clockMillis) {
        long[] clocksMillis = new long[ancestorMillis.length];
        Arrays.setAll(
                clocksMillis,
                creator -> creator == context.getOwnIndex() ? clockMillis : getNewestClockMillis(creator));
        // A liar's clock may be any long, so the tolerance is added after the minimum.
        return Math.max(
                0,
                Math.min(clockMillis - TOLERANCE_MILLIS, OrderingHistory.selectMajorityMillis(clocksMillis))
                        + TOLERANCE_MILLIS);
    }

    void addParents(List<UnitReference> parents) {
        for (UnitReference reference : parents) {
            AdmittedUnit parent = graph.findUnit(reference);
            if (parent != null) {
                ancestorMillis[reference.creator()] = Math.max(
                        ancestorMillis[reference.creator()], parent.getHeader().timestampMillis());
            }
        }
    }

    /** Returns true if the next unit must leave its envelopes queued, because its block could be dated before them. */
    boolean decideHolding(long clockMillis) {
        boolean isStale = OrderingHistory.selectMajorityMillis(ancestorMillis) < clockMillis - TOLERANCE_MILLIS;
        // One further empty unit lets the units before a stall be decided ahead of its backlog, which a slow link
        // delays.
        boolean needsHolding = isStale || wasStale;
        wasStale = isStale;
        if (!needsHolding || holdingUnitCount == MAX_HOLDING_UNIT_COUNT) {
            holdingUnitCount = isStale ? holdingUnitCount : 0;
            return false;
        }
        holdingUnitCount += context.ports().envelopes().isEmpty() ? 0 : 1;
        return true;
    }

    private long getNewestClockMillis(int creator) {
        AdmittedUnit newest = graph.findFirstUnit(graph.getNewestRound(creator), creator);
        return newest == null ? genesisMillis : newest.getClockMillis();
    }
}
