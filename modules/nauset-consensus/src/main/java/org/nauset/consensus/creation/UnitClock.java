package org.nauset.consensus.creation;

import com.google.common.math.LongMath;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.ordering.OrderingHistory;
import org.nauset.consensus.port.Clock;
import org.nauset.protocol.unit.UnitReference;

/**
 * Keeps block time near the correct clocks. A block's time never decreases, so one timestamp from a clock that has jumped
 * ahead would count for ever. The rules are local, and none delays a unit. See journal/block-time.md.
 */
public final class UnitClock {
    /** How far a timestamp may lead the majority's clocks. */
    static final long MAX_LEAD_MILLIS = 1000;
    /** How far a block's time may trail its envelopes: 1 s, less 50 ms for the difference between correct clocks. */
    private static final long MAX_LAG_MILLIS = 950;
    /**
     * Every unit three rounds above an accepted head descends from it. So the units of the fourth round have seen later
     * clocks than the head's, and they are the strong parents of the fifth.
     */
    private static final int REFRESH_ROUND_COUNT = 5;

    /** The longest delay of a connected validator: the transport's timeout, and the promised latency. */
    private static final long MAX_UNIT_DELAY_MILLIS = 3000;
    /** The difference between correct clocks. */
    private static final long MAX_SKEW_MILLIS = 50;
    /** From a unit's creation to its arrival, on a busy host. It is below MAX_LAG_MILLIS, so fresh ancestors cause no wait. */
    private static final long MAX_TRANSIT_MILLIS = 800;

    /** Both own clocks at the creation of a unit. */
    private record CreationTime(long monotonicMillis, long clockMillis) {
        static final CreationTime UNKNOWN = new CreationTime(Long.MIN_VALUE, 0);

        /** The monotonic clock stands still while the host is suspended. */
        long computeMaxAgeMillis(CreationTime now) {
            return Math.max(
                    LongMath.saturatedSubtract(now.monotonicMillis, monotonicMillis), now.clockMillis - clockMillis);
        }
    }

    private final CoreContext context;
    private final UnitGraph graph;
    private final OrderingHistory history;
    private final PeerClocks peerClocks;
    private final long genesisMillis;
    /** By creator, the highest timestamp among the newest own unit and its ancestors. A block that orders it has them all. */
    private final long[] ancestorMillis;
    /** By round, from the floor up, the creation times of the own units that are not ordered yet. */
    private final NavigableMap<Long, CreationTime> unorderedTimes = new TreeMap<>();
    /** The creation times of ordered own units, by the round from which all strong parents have later timestamps. */
    private final NavigableMap<Long, CreationTime> orderedTimes = new TreeMap<>();

    /** The values that the causal bound has had, from the newest that is MAX_UNIT_DELAY_MILLIS old. */
    private final NavigableSet<CreationTime> causalBounds =
            new TreeSet<>(Comparator.comparingLong(CreationTime::monotonicMillis));

    /** The latest own timestamp or block time that no clocks have refuted, minus the monotonic time at which it was known. */
    private long reachedOffsetMillis = Long.MIN_VALUE;

    private ClockStepLimiter stepLimiter = new ClockStepLimiter();
    private long previousRound;

    public UnitClock(CoreContext context, UnitGraph graph, OrderingHistory history) {
        this.context = context;
        this.graph = graph;
        this.history = history;
        peerClocks = new PeerClocks(context, graph);
        genesisMillis = context.cluster().getEpoch().startTimestampMillis();
        ancestorMillis = new long[context.getValidatorCount()];
        recordReachedTime(genesisMillis, context.getNowMillis());
    }

    /** Continues the time that this process has reached in an earlier epoch, whose last block is older. */
    public void inheritTime(UnitClock previous) {
        reachedOffsetMillis = Math.max(reachedOffsetMillis, previous.reachedOffsetMillis);
        stepLimiter = previous.stepLimiter;
    }

    /** Call once for each own unit. */
    UnitTime assignTime(long round, List<UnitReference> parents) {
        long nowMillis = context.getNowMillis();
        Clock clock = context.ports().clock();
        long clockMillis = stepLimiter.limitClock(
                clock.getUptimeMillis(), Math.max(0, clock.getWallMillis()), history.computeTimestampMillis());
        peerClocks.updateSamples(round, clockMillis);
        long timestampMillis = clampTimestamp(clockMillis);
        addAncestors(parents, timestampMillis);
        long latestClockMillis = estimateLatestClock(clockMillis);
        long ancestorAgeMillis = Math.max(0, latestClockMillis - history.selectBlockMillis(ancestorMillis));
        CreationTime now = new CreationTime(nowMillis, clockMillis);
        CreationTime bound = updateReleaseBound(round, parents, now, latestClockMillis);
        long ageMillis = Math.min(ancestorAgeMillis, bound.computeMaxAgeMillis(now));
        unorderedTimes.put(round, now);
        previousRound = round;
        // An envelope that precedes the bound waits no longer, however often the own clock jumps.
        long maxAcceptedMillis = Math.max(nowMillis - ageMillis + MAX_LAG_MILLIS, bound.monotonicMillis());
        boolean needsClockFrame = timestampMillis < clockMillis
                && !context.cluster().getCommittee().getRules().hasUnitClockField();
        return new UnitTime(clockMillis, timestampMillis, maxAcceptedMillis, clockMillis - ageMillis, needsClockFrame);
    }

    /**
     * Returns the timestamp of a unit that is created when the own clock shows clockMillis. Only a jump of that clock needs a
     * majority's confirmation. An earlier timestamp advances with the monotonic time, unless the other clocks show a drift.
     */
    private long clampTimestamp(long clockMillis) {
        long nowMillis = context.getNowMillis();
        recordReachedTime(history.computeTimestampMillis(), nowMillis);
        AdmittedUnit previous = graph.findFirstUnit(graph.getNewestRound(context.getOwnIndex()), context.getOwnIndex());
        if (previous != null) {
            recordReachedTime(
                    previous.getHeader().timestampMillis(),
                    previous.getArrival().receivedMillis());
        }
        recordReachedTime(peerClocks.estimateUndisputedMillis(), nowMillis);
        // The limit is kept, because a later one is looser after a stall.
        reachedOffsetMillis = Math.min(
                reachedOffsetMillis,
                LongMath.saturatedAdd(peerClocks.estimatePossibleMillis(), MAX_SKEW_MILLIS - nowMillis));
        long continuedMillis = LongMath.saturatedAdd(reachedOffsetMillis, nowMillis);
        long confirmedMillis = LongMath.saturatedAdd(peerClocks.estimateConfirmedMillis(), MAX_LEAD_MILLIS);
        return Math.min(clockMillis, Math.max(continuedMillis, confirmedMillis));
    }

    private void recordReachedTime(long timestampMillis, long monotonicMillis) {
        reachedOffsetMillis =
                Math.max(reachedOffsetMillis, LongMath.saturatedSubtract(timestampMillis, monotonicMillis));
    }

    /**
     * Returns the own clock, unless f + 1 validators' clocks are ahead of it. Gateways move to the validator that finalizes
     * fastest, so one whose clock is behind must hold envelopes too. It returns their time then, plus their units' transit.
     */
    private long estimateLatestClock(long clockMillis) {
        long peerMillis = peerClocks.estimateLatestMillis();
        return peerMillis > clockMillis + MAX_SKEW_MILLIS ? peerMillis + MAX_TRANSIT_MILLIS : clockMillis;
    }

    private void addAncestors(List<UnitReference> parents, long ownTimestampMillis) {
        int ownIndex = context.getOwnIndex();
        if (parents.stream().noneMatch(parent -> parent.creator() == ownIndex && parent.round() == previousRound)) {
            Arrays.fill(ancestorMillis, 0);
        }
        ancestorMillis[ownIndex] = Math.max(ancestorMillis[ownIndex], ownTimestampMillis);
        for (UnitReference reference : parents) {
            AdmittedUnit parent = graph.findUnit(reference);
            ancestorMillis[reference.creator()] = Math.max(
                    ancestorMillis[reference.creator()],
                    parent == null ? genesisMillis : parent.getHeader().timestampMillis());
        }
    }

    /**
     * Returns the causal bound. It covers only a quorum, which may hold no majority of correct clocks. So while slower
     * validators could complete one, by either of the two clocks, it returns a bound that is old enough for their units to
     * have arrived too.
     */
    private CreationTime updateReleaseBound(
            long round, List<UnitReference> parents, CreationTime now, long latestClockMillis) {
        CreationTime bound = updateCausalBound(round);
        if (bound.equals(CreationTime.UNKNOWN)) {
            return bound;
        }
        causalBounds.add(bound);
        // The slow clocks also limit the strong parents' timestamps, so those must have been created late enough too.
        long arrivedMillis =
                Math.min(now.monotonicMillis(), bound.monotonicMillis() + MAX_LEAD_MILLIS) - MAX_UNIT_DELAY_MILLIS;
        CreationTime delayedBound = Objects.requireNonNullElse(
                causalBounds.floor(new CreationTime(arrivedMillis, 0)), CreationTime.UNKNOWN);
        causalBounds.headSet(delayedBound).clear();
        long maxParentAgeMillis = bound.computeMaxAgeMillis(now) + MAX_SKEW_MILLIS;
        return mayHaveCorrectMajority(round, parents, now.clockMillis() - maxParentAgeMillis)
                        || mayHaveCorrectMajority(
                                round, parents, latestClockMillis - MAX_TRANSIT_MILLIS - maxParentAgeMillis)
                ? delayedBound
                : bound;
    }

    /** False if no majority is both connected and without a strong parent whose clock is below minClockMillis. */
    private boolean mayHaveCorrectMajority(long round, List<UnitReference> parents, long minClockMillis) {
        BitSet creators = new BitSet();
        IntStream.range(0, ancestorMillis.length)
                .filter(creator -> creator == context.getOwnIndex() || peerClocks.isConnectedPeer(creator))
                .forEach(creators::set);
        for (UnitReference reference : parents) {
            AdmittedUnit parent = reference.round() == round - 1 ? graph.findUnit(reference) : null;
            if (parent != null && peerClocks.hasSpaceForClock(parent) && parent.getClockMillis() < minClockMillis) {
                creators.clear(reference.creator());
            }
        }
        return creators.cardinality() > ancestorMillis.length / 2;
    }

    /**
     * Returns a time that precedes the creation of every strong parent of round. It uses no wall clock and advances
     * whenever an own unit is ordered, so wrong clocks cannot keep envelopes queued.
     */
    private CreationTime updateCausalBound(long round) {
        long orderedRound = history.getNewestRound(context.getOwnIndex());
        CreationTime creationTime = unorderedTimes.get(orderedRound);
        if (creationTime != null) {
            orderedTimes.put(history.getHeight() + REFRESH_ROUND_COUNT, creationTime);
        }
        unorderedTimes.headMap(Math.max(orderedRound + 1, graph.getFloor())).clear();
        Map.Entry<Long, CreationTime> newest = orderedTimes.floorEntry(round);
        if (newest == null) {
            return CreationTime.UNKNOWN;
        }
        orderedTimes.headMap(newest.getKey()).clear();
        return newest.getValue();
    }
}
