package org.nauset.consensus.creation;

import com.google.common.math.LongMath;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.ordering.OrderingHistory;
import org.nauset.protocol.unit.ClockFrames;
import org.nauset.protocol.unit.UnitHeader;
import org.nauset.protocol.unit.UnitReference;

/** Estimates each validator's clock from that in its newest unit, plus the monotonic time since then. */
final class PeerClocks {
    /** A clock that is further below an own timestamp is wrong by over 1 s, because that timestamp leads by at most 1 s. */
    private static final long MIN_WRONG_LAG_MILLIS = 2 * UnitClock.MAX_LEAD_MILLIS;

    /**
     * Each offset is a wall clock minus the own monotonic time.
     *
     * @param arrivalOffsetMillis as if the unit had arrived without delay; never ahead of a correct clock
     * @param ownOffsetMillis the own clock's before the arrival, and the most that the unit confirms. So the last unit of a
     *     validator that stopped with a wrong clock confirms no later jump of the own clock
     * @param maxOffsetMillis as if the unit had been created with the own unit that it links; never behind a correct clock
     * @param isBehind the clock was wrong when the unit was created
     */
    private record Sample(
            long round, long arrivalOffsetMillis, long ownOffsetMillis, long maxOffsetMillis, boolean isBehind) {
        long getAgreedOffsetMillis() {
            return Math.min(arrivalOffsetMillis, ownOffsetMillis);
        }
    }

    private final CoreContext context;
    private final UnitGraph graph;
    /** By creator. A sample outlasts its unit, which leaves the graph at the floor. */
    private final @Nullable Sample[] samples;
    /** By round, from the floor up, the monotonic creation times of the own units. */
    private final NavigableMap<Long, Long> createdMillis = new TreeMap<>();

    /** At the newest own unit. A unit that precedes the first one may be of any age, and so confirms nothing. */
    private long ownOffsetMillis = Long.MIN_VALUE;

    PeerClocks(CoreContext context, UnitGraph graph) {
        this.context = context;
        this.graph = graph;
        samples = new Sample[context.getValidatorCount()];
    }

    /** Call once for each own unit, before the estimates. */
    void updateSamples(long round, long ownClockMillis) {
        createdMillis.headMap(graph.getFloor()).clear();
        createdMillis.put(round, context.getNowMillis());
        IntStream.range(0, samples.length).forEach(this::updateSample);
        ownOffsetMillis = ownClockMillis - context.getNowMillis();
    }

    /** Returns the latest time that f + 1 clocks have reached. */
    long estimateLatestMillis() {
        return selectClockMillis(
                listOffsets(Sample::arrivalOffsetMillis, Long.MIN_VALUE),
                context.cluster().getCommittee().getFaultBound() + 1);
    }

    /** Returns the latest time that a majority of the clocks has confirmed. */
    long estimateConfirmedMillis() {
        return selectClockMillis(listOffsets(Sample::getAgreedOffsetMillis, Long.MIN_VALUE), getMajority());
    }

    /**
     * Returns a time that is ahead only if a majority of the clocks is wrong at once: each of them has confirmed it, or is
     * provably behind.
     */
    long estimateUndisputedMillis() {
        ToLongFunction<Sample> offsetGetter =
                sample -> sample.isBehind() ? sample.ownOffsetMillis() : sample.getAgreedOffsetMillis();
        return selectClockMillis(listOffsets(offsetGetter, Long.MIN_VALUE), getMajority());
    }

    /**
     * Returns the latest time that a majority of the clocks may have reached. Only connected peers limit it: the own clock may
     * jump back for a while, and a suspended host's monotonic time leaves an old sample behind.
     */
    long estimatePossibleMillis() {
        long[] offsetsMillis = listOffsets(Sample::maxOffsetMillis, Long.MAX_VALUE);
        Arrays.setAll(offsetsMillis, creator -> isConnectedPeer(creator) ? offsetsMillis[creator] : Long.MAX_VALUE);
        return selectClockMillis(offsetsMillis, getMajority());
    }

    boolean isConnectedPeer(int creator) {
        return creator != context.getOwnIndex() && context.ports().network().getSendCapacityBytes(creator) > 0;
    }

    /** Only a unit's first envelope may displace its clock, and only in protocol version 3. */
    boolean hasSpaceForClock(AdmittedUnit unit) {
        return context.cluster().getCommittee().getRules().hasUnitClockField()
                || unit.getEnvelopeCount() != 1
                || unit.getClockMillis() != unit.getHeader().timestampMillis()
                || ClockFrames.hasSpaceForClock(
                        1, unit.getPayloadBytes(), context.cluster().getParameters());
    }

    private int getMajority() {
        return samples.length / 2 + 1;
    }

    private long[] listOffsets(ToLongFunction<Sample> offsetGetter, long unknownOffsetMillis) {
        long[] offsetsMillis = Arrays.stream(samples)
                .mapToLong(sample -> sample == null ? unknownOffsetMillis : offsetGetter.applyAsLong(sample))
                .toArray();
        offsetsMillis[context.getOwnIndex()] = ownOffsetMillis;
        return offsetsMillis;
    }

    private long selectClockMillis(long[] offsetsMillis, int rank) {
        return LongMath.saturatedAdd(OrderingHistory.selectMillisByRank(offsetsMillis, rank), context.getNowMillis());
    }

    private void updateSample(int creator) {
        long round = graph.getNewestRound(creator);
        AdmittedUnit newest = graph.findFirstUnit(round, creator);
        Sample sample = samples[creator];
        if (newest == null || (sample != null && sample.round() == round)) {
            return;
        }
        // Of two consecutive units, one has its creator's clock.
        AdmittedUnit previous = hasSpaceForClock(newest) ? null : graph.findFirstUnit(round - 1, creator);
        AdmittedUnit source =
                previous != null && previous.getClockMillis() > newest.getClockMillis() ? previous : newest;
        long receivedMillis = source.getArrival().receivedMillis();
        // A liar's clock may be any long.
        long arrivalOffsetMillis = LongMath.saturatedSubtract(source.getClockMillis(), receivedMillis);
        long linkedRound = findLinkedRound(source.getHeader());
        Long linkedMillis = createdMillis.get(linkedRound);
        long maxOffsetMillis = linkedMillis != null
                ? LongMath.saturatedSubtract(source.getClockMillis(), linkedMillis)
                : Math.max(arrivalOffsetMillis, sample == null ? Long.MAX_VALUE : sample.maxOffsetMillis());
        samples[creator] = new Sample(
                round,
                arrivalOffsetMillis,
                ownOffsetMillis,
                maxOffsetMillis,
                linkedMillis != null && isClockBehind(source, linkedRound, linkedMillis));
    }

    /**
     * True if unit's clock is further below the own timestamp that it links than the own clock is above. So if that timestamp
     * is wrongly ahead, a correct clock that seems behind at most doubles its lead.
     */
    private boolean isClockBehind(AdmittedUnit unit, long linkedRound, long linkedMillis) {
        AdmittedUnit linked = graph.findFirstUnit(linkedRound, context.getOwnIndex());
        if (linked == null || !hasSpaceForClock(unit)) {
            return false;
        }
        long timestampMillis = linked.getHeader().timestampMillis();
        long ownLeadMillis =
                Math.max(LongMath.saturatedAdd(ownOffsetMillis, linkedMillis), timestampMillis) - timestampMillis;
        return unit.getClockMillis() < timestampMillis - ownLeadMillis - MIN_WRONG_LAG_MILLIS;
    }

    /** Returns the round of the own unit among header's parents, or 0. */
    private long findLinkedRound(UnitHeader header) {
        return header.strongParentCreators().get(context.getOwnIndex())
                ? header.round() - 1
                : header.weakParents().stream()
                        .filter(parent -> parent.creator() == context.getOwnIndex())
                        .mapToLong(UnitReference::round)
                        .findFirst()
                        .orElse(0);
    }
}
