package org.nauset.simulator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nauset.simulator.cluster.ProcessTiming;
import org.nauset.simulator.cluster.SimulatedCluster;
import org.nauset.simulator.cluster.SimulatedValidator;
import org.nauset.simulator.engine.EventScheduler;
import org.nauset.simulator.host.CostMeter;
import org.nauset.simulator.host.LimitedCpuHost;
import org.nauset.simulator.network.SimulatedNetwork;
import picocli.CommandLine.Option;

/** The processors, disks and links of a {@link TimedRun}. */
final class TimedHosts {
    @Option(
            names = "--processing-ms",
            description = "Maximum delay of each worker task and each fsync; a core step takes up to a quarter of it.")
    private double processingMillis;

    @Option(
            names = "--host-cores",
            description = "Charges CPU time, with this many cores per validator. Runs of one seed then differ.")
    private @Nullable Double coreCount;

    @Option(
            names = "--fixed-costs",
            description = "--host-cores charges constants, so that runs of one seed are equal.")
    private boolean hasFixedCosts;

    @Option(names = "--disk-bytes-per-second", description = "What an fsync makes durable. Default: unlimited.")
    private long diskBytesPerSecond = Long.MAX_VALUE;

    @Option(names = "--link-bytes-per-second", description = "Limits each validator, each way. Default: unlimited.")
    private long linkBytesPerSecond = SimulatedNetwork.UNLIMITED_RATE;

    @Option(names = "--unlimited-liar-links", description = "Exempts the liars from --link-bytes-per-second.")
    private boolean hasUnlimitedLiarLinks;

    @Option(names = "--slow-hosts", description = "How many of the validators that have no fault are slow.")
    private int slowCount;

    @Option(
            names = "--slow-factor",
            description = "Divides the CPU and disk speeds of the slow hosts (default: ${DEFAULT-VALUE}).")
    private double slowFactor = 3;

    @Option(names = "--slow-host-cores", description = "Replaces --host-cores and --slow-factor for the slow hosts.")
    private @Nullable Double slowCoreCount;

    @Option(names = "--slow-link-bytes-per-second", description = "The slow hosts' links. Default: like the others.")
    private @Nullable Long slowLinkBytesPerSecond;

    private final Map<Integer, Double> slowCoreCountsByValidator = new HashMap<>();

    CostMeter createMeter() {
        return new CostMeter(hasFixedCosts);
    }

    ProcessTiming createTiming(CostMeter meter, int validatorIndex, int validatorCount) {
        long processingMicros = (long) (processingMillis * EventScheduler.MICROS_PER_MILLI);
        Double cores = coreCount;
        return cores == null
                ? new ProcessTiming(processingMicros / 4, processingMicros, 0, processingMicros)
                : new ProcessTiming(
                        (scheduler, _) -> new LimitedCpuHost(
                                scheduler,
                                meter,
                                slowCoreCountsByValidator.getOrDefault(validatorIndex, cores),
                                validatorIndex,
                                validatorCount),
                        processingMicros,
                        0,
                        processingMicros);
    }

    /** @param faultless the last of these become the slow hosts. Call before the validators start. */
    void applyLimits(SimulatedCluster cluster, CostMeter meter, List<SimulatedValidator> faultless) {
        List<SimulatedValidator> slowValidators =
                faultless.reversed().stream().limit(slowCount).toList();
        for (SimulatedValidator validator : cluster.getValidators()) {
            boolean isSlow = slowValidators.contains(validator);
            long linkRate = isSlow && slowLinkBytesPerSecond != null ? slowLinkBytesPerSecond : linkBytesPerSecond;
            if (validator.isHonest() || !hasUnlimitedLiarLinks) {
                cluster.getNetwork().setSendRate(validator.getIndex(), linkRate);
                cluster.getNetwork().setReceiveRate(validator.getIndex(), linkRate);
            }
            if (isSlow && slowCoreCount != null) {
                slowCoreCountsByValidator.put(validator.getIndex(), slowCoreCount);
            }
            double costFactor = isSlow && slowCoreCount == null ? slowFactor : 1;
            meter.setCostFactor(validator.getIndex(), costFactor);
            validator.getDisk().getData().setSyncRate((long) (diskBytesPerSecond / costFactor));
        }
    }
}
