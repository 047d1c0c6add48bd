package org.nauset.consensus.forwarding;

import com.google.common.math.LongMath;
import org.nauset.consensus.message.ForwardingAllowance;
import org.nauset.consensus.message.UplinkProbe;
import org.nauset.protocol.encoding.ByteReader;

/**
 * Measures one peer's uplink from its probes. A probe's delay above the lowest recent one is the time that it has spent in the
 * peer's send queues, including those in the kernel and in routers, which the peer cannot see. The clocks need no common origin.
 */
final class ProbeMeter {
    /** The lowest delay is that of the last two such periods, so it follows a route change and the drift of the clocks. */
    private static final long BASE_PERIOD_MILLIS = 30_000;

    /** The resolution of the measurement. It keeps the estimate that a small unit gives near that unit's size. */
    private static final long MIN_DRAIN_MILLIS = 2;

    private static final double SAMPLE_WEIGHT = 0.25;

    private long periodEndMillis = Long.MIN_VALUE;
    private long minOffsetMillis = Long.MAX_VALUE;
    private long previousMinOffsetMillis = Long.MAX_VALUE;
    private long previousReceivedMillis = Long.MIN_VALUE;
    private double meanBytes;
    private double meanDrainMillis;

    void recordProbe(UplinkProbe probe, long nowMillis) {
        if (nowMillis >= periodEndMillis) {
            periodEndMillis = nowMillis + BASE_PERIOD_MILLIS;
            previousMinOffsetMillis = minOffsetMillis;
            minOffsetMillis = Long.MAX_VALUE;
        }
        long offsetMillis = LongMath.saturatedSubtract(nowMillis, probe.sentMillis());
        minOffsetMillis = Math.min(minOffsetMillis, offsetMillis);
        if (probe.queuedBytes() == 0) {
            return;
        }
        long queuedMillis =
                LongMath.saturatedSubtract(offsetMillis, Math.min(minOffsetMillis, previousMinOffsetMillis));
        // The time until the previous probe's arrival was spent on earlier bytes.
        long drainMillis = Math.min(queuedMillis, LongMath.saturatedSubtract(nowMillis, previousReceivedMillis));
        previousReceivedMillis = nowMillis;
        meanBytes += SAMPLE_WEIGHT * ((double) probe.queuedBytes() - meanBytes);
        meanDrainMillis +=
                SAMPLE_WEIGHT * (Math.clamp(drainMillis, MIN_DRAIN_MILLIS, BASE_PERIOD_MILLIS) - meanDrainMillis);
    }

    /** Call only after a probe. */
    ForwardingAllowance createReply(long allowanceBytesPerSecond) {
        return new ForwardingAllowance(
                allowanceBytesPerSecond,
                Math.min(ByteReader.MAX_COUNTER, (long) (1000 * meanBytes / meanDrainMillis)),
                Math.round(meanDrainMillis));
    }
}
