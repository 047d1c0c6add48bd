package org.nauset.simulator;

import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.port.CoreSettings;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.version.ProtocolRules;
import org.nauset.simulator.cluster.SimulatedCluster;
import org.nauset.simulator.cluster.ValidatorOptions;
import org.nauset.simulator.crypto.ClusterKeys;
import org.nauset.simulator.crypto.SignatureSuite;
import org.nauset.simulator.engine.EventScheduler;
import org.nauset.simulator.engine.InvariantViolation;
import org.nauset.simulator.engine.SimulationContext;
import org.nauset.storage.StoreSettings;
import picocli.CommandLine.Option;

/** Orders millions of units without faults, and reports whether the heap and the time per round stay flat. */
final class LongRun {
    private static final int SAMPLE_COUNT = 20;
    /** The simulated disks are on the heap, so retention must bound them. */
    private static final long RETENTION_BYTES = 4L << 20;

    private static final long SEGMENT_BYTES = 1L << 20;
    private static final long BLOCK_CACHE_BYTES = 1L << 20;
    private static final double ENVELOPES_PER_SECOND = 10;

    @Option(names = "--long-run", required = true, description = "Report live heap and time per round over a long run.")
    @SuppressWarnings("UnusedVariable") // The option only selects this group.
    private boolean isSelected;

    @Option(names = "--units", description = "How many units to order (default: ${DEFAULT-VALUE}).")
    private long unitCount = 10_000_000;

    /** Prints one CSV line per sample. The heap includes every validator, its disk and the checkers. */
    void measureGrowth(long seed, int validatorCount, PrintWriter output) {
        SimulationContext context = SimulationContext.create(seed, null);
        ClusterKeys keys = ClusterKeys.dealCluster(
                SignatureSuite.FAST,
                ProtocolRules.NEWEST_VERSION,
                ProtocolParameters.createDefaults(validatorCount),
                validatorCount,
                4,
                context.random());
        SimulatedCluster cluster = new SimulatedCluster(
                context,
                keys,
                (sender, recipient) -> context.random().nextLong(5_000, 40_000),
                PeerMessage.MAX_FRAME_BYTES,
                index -> ValidatorOptions.createInstant(
                        CoreSettings.createDefaults(index, 0).withRoundIntervals(50, 50),
                        StoreSettings.createDefaults(keys.getGenesis(), index)
                                .withSegmentBytes(SEGMENT_BYTES)
                                .withBlockCacheBytes(BLOCK_CACHE_BYTES)
                                .withRetention(RETENTION_BYTES, null)));
        cluster.startValidators();
        cluster.createWorkload(cluster.getKeys().gatewayKeys().size()).startArrivals(ENVELOPES_PER_SECOND);
        output.println("ordered_units,height,live_heap_bytes,cpu_micros_per_round");
        for (int sample = 1; sample <= SAMPLE_COUNT; sample++) {
            long startHeight = cluster.getLedger().getReportedHeight();
            long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            orderUnits(cluster, unitCount * sample / SAMPLE_COUNT);
            long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
            long height = cluster.getLedger().getReportedHeight();
            ManagementFactory.getMemoryMXBean().gc();
            output.println(context.coverage().getCount("ordered_units") + "," + height + ","
                    + ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() + ","
                    + cpuNanos / 1000 / Math.max(1, height - startHeight));
            output.flush();
        }
        cluster.stopValidators();
    }

    private static void orderUnits(SimulatedCluster cluster, long totalUnitCount) {
        SimulationContext context = cluster.getContext();
        while (context.coverage().getCount("ordered_units") < totalUnitCount) {
            long height = cluster.getLedger().getReportedHeight();
            context.scheduler().runFor(5 * EventScheduler.MICROS_PER_SECOND);
            if (cluster.getLedger().getReportedHeight() == height) {
                throw new InvariantViolation("progress_height", "no block followed height=" + height + " within 5 s");
            }
        }
    }
}
