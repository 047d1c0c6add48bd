package org.nauset.lab.load;

import java.util.List;
import java.util.Map;
import org.nauset.lab.history.ResultFiles;
import org.nauset.protocol.encoding.Bytes;

/**
 * The measurements of one load process. Times count from the start of the warm-up.
 *
 * @param startEpochMillis the start of the warm-up, which must be the same in all shards
 * @param seconds the instructions by the second in which they were scheduled; see {@link LoadRecorder#countWarmupSeconds}
 * @param finalizedCounts the number of receipts of instructions by the second in which they arrived
 * @param measuredReceiptCount the number of those that arrived between the ends of the warm-up and of the load
 * @param phases the instructions scheduled after the warm-up
 * @param reconnects the time from each scheduled restart of a gateway to its connection
 * @param receiptMillis a {@link BitSet} of the milliseconds in which a receipt arrived
 * @param activeUntilMillis the end of the drain if an instruction is unfinished, otherwise the last send or receipt
 * @param blockReceiptMillis by the position after a block, the arrival of its first receipt
 */
public record ShardMeasurements(
        String shardName,
        long startEpochMillis,
        List<Outcomes.Encoded> seconds,
        List<Long> finalizedCounts,
        long measuredReceiptCount,
        List<PhaseMembers> phases,
        Outcomes.Encoded reconnects,
        Bytes receiptMillis,
        int activeUntilMillis,
        Map<Long, Long> blockReceiptMillis,
        GeneratorHealth generator) {

    public static final ResultFiles<ShardMeasurements> FILES = new ResultFiles<>("load", ShardMeasurements.class);

    /** The instructions of the part of a phase that starts {@code fromSecond} after the warm-up, by member index. */
    public record PhaseMembers(int fromSecond, List<Outcomes.Encoded> members) {}

    /**
     * Shows whether the generator itself was the bottleneck, after the warm-up.
     *
     * @param lagP99Ms of the time from an instruction's scheduled send to its submission to the client library
     * @param libraryLagP99Ms of the lag that would remain if only the calls of the client library took time
     */
    public record GeneratorHealth(
            long lagP99Ms,
            long lagMaxMs,
            long libraryLagP99Ms,
            long libraryLagMaxMs,
            double cpuCores,
            double hostCpuCores,
            int availableCores,
            long gcMillis) {}
}
