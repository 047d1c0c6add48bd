package org.nauset.consensus.creation;

import com.google.common.math.LongMath;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.protocol.unit.UnitPayload;

/**
 * Estimates each validator's clock as that in its newest unit, plus the monotonic time since that unit's arrival. The estimate
 * of a correct clock is never ahead of it, and keeps advancing while its validator is silent.
 */
final class PeerClocks {
    private record Sample(long clockMillis, long receivedMillis) {
        long estimateClockMillis(long nowMillis) {
            // A liar's clock may be any long.
            return LongMath.saturatedAdd(clockMillis, nowMillis - receivedMillis);
        }
    }

    private final CoreContext context;
    private final UnitGraph graph;
    /** By creator. A sample outlasts its unit, which leaves the graph at the floor. */
    private final @Nullable Sample[] samples;

    PeerClocks(CoreContext context, UnitGraph graph) {
        this.context = context;
        this.graph = graph;
        samples = new Sample[context.getValidatorCount()];
    }

    /** Returns the estimates by creator. Without a sample, it is the epoch's start. */
    long[] estimateClocksMillis(long ownClockMillis) {
        long[] clocksMillis = new long[samples.length];
        Arrays.setAll(
                clocksMillis,
                creator -> creator == context.getOwnIndex() ? ownClockMillis : estimateClockMillis(creator));
        return clocksMillis;
    }

    /** Only a unit's first envelope may displace its clock frame. */
    boolean hasSpaceForClock(AdmittedUnit unit) {
        return unit.getEnvelopeCount() != 1
                || unit.getClockMillis() != unit.getHeader().timestampMillis()
                || UnitPayload.hasSpaceForClock(
                        1, unit.getPayloadBytes(), context.cluster().getParameters());
    }

    private long estimateClockMillis(int creator) {
        AdmittedUnit newest = graph.findFirstUnit(graph.getNewestRound(creator), creator);
        if (newest != null) {
            // Of two consecutive units, one has its creator's clock.
            AdmittedUnit previous = hasSpaceForClock(newest)
                    ? null
                    : graph.findFirstUnit(newest.getReference().round() - 1, creator);
            AdmittedUnit source =
                    previous != null && previous.getClockMillis() > newest.getClockMillis() ? previous : newest;
            samples[creator] =
                    new Sample(source.getClockMillis(), source.getArrival().receivedMillis());
        }
        Sample sample = samples[creator];
        return sample == null
                ? context.cluster().getEpoch().startTimestampMillis()
                : sample.estimateClockMillis(context.getNowMillis());
    }
}
