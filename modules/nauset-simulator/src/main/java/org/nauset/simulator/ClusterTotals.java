package org.nauset.simulator;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.simulator.cluster.SimulatedCluster;
import org.nauset.simulator.cluster.SimulatedValidator;
import org.nauset.simulator.engine.EventScheduler;

/** The sums of some validators' counters at one time. */
record ClusterTotals(
        long timeMicros, int validatorCount, long blockCount, long fetchCount, long writeCount, long sentBytes) {
    static ClusterTotals readTotals(SimulatedCluster cluster, List<SimulatedValidator> validators) {
        return new ClusterTotals(
                cluster.getContext().getNowMicros(),
                validators.size(),
                sumCounters(validators, CoreStatus::certifiedHeight),
                sumCounters(validators, CoreStatus::fetchRequestCount),
                validators.stream()
                        .map(SimulatedValidator::getIndex)
                        .mapToLong(cluster.getNetwork()::getWriteCount)
                        .sum(),
                validators.stream()
                        .map(SimulatedValidator::getIndex)
                        .mapToLong(cluster.getNetwork()::getSentBytes)
                        .sum());
    }

    static long sumCounters(List<SimulatedValidator> validators, ToLongFunction<CoreStatus> counter) {
        return validators.stream()
                .map(validator ->
                        Objects.requireNonNull(validator.findProcess()).findStatus())
                .mapToLong(status -> counter.applyAsLong(Objects.requireNonNull(status)))
                .sum();
    }

    /** Adds an average validator's rates since start to summary. */
    void putRates(ClusterTotals start, Map<String, Long> summary) {
        double validatorSeconds =
                (double) (timeMicros - start.timeMicros) * validatorCount / EventScheduler.MICROS_PER_SECOND;
        summary.put(
                "settled_block_ms", Math.round(1000 * validatorSeconds / Math.max(1, blockCount - start.blockCount)));
        summary.put("settled_fetches_per_s", Math.round((fetchCount - start.fetchCount) / validatorSeconds));
        summary.put("settled_writes_per_s", Math.round((writeCount - start.writeCount) / validatorSeconds));
        summary.put("settled_sent_kb_per_s", Math.round((sentBytes - start.sentBytes) / validatorSeconds / 1000));
    }
}
