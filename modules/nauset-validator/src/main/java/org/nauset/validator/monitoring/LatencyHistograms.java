package org.nauset.validator.monitoring;

import io.micrometer.core.instrument.Timer;
import org.nauset.metrics.MetricRegistry;

/** The durations that the runtime records. */
public record LatencyHistograms(
        Timer finality,
        Timer fsync,
        Timer unitBroadcast,
        Timer orderingDelay,
        Timer checkpointDelay,
        Timer consensusStep) {
    public static LatencyHistograms register(MetricRegistry metrics) {
        double[] shortBucketMillis = {0.1, 0.25, 0.5, 1, 2, 4, 8, 16, 32, 64, 125, 250, 500, 1000, 4000};
        double[] finalityBucketMillis = {
            100, 200, 300, 400, 500, 600, 750, 1000, 1250, 1500, 2000, 3000, 5000, 10_000, 30_000
        };
        return new LatencyHistograms(
                metrics.addHistogram(
                        "finality_latency",
                        "From accepting an envelope to its certified block. It omits the gateway's hops, and"
                                + " envelopes that never complete.",
                        finalityBucketMillis),
                metrics.addHistogram("fsync_duration", "One fsync of a file in the data directory.", shortBucketMillis),
                metrics.addHistogram(
                        "unit_broadcast_delay",
                        "From creating an own unit to broadcasting it, with the fsync.",
                        shortBucketMillis),
                metrics.addHistogram(
                        "unit_ordering_delay",
                        "From broadcasting an own unit to signing its block.",
                        finalityBucketMillis),
                metrics.addHistogram("checkpoint_delay", "From signing a block to its checkpoint.", shortBucketMillis),
                metrics.addHistogram(
                        "consensus_step_duration", "One step of the consensus thread.", shortBucketMillis));
    }
}
