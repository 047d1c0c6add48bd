package org.nauset.lab.check;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.nauset.lab.load.LoadRecorder;
import org.nauset.lab.load.Outcomes;
import org.nauset.lab.load.ShardMeasurements;
import org.nauset.simulator.scenario.Load;

/** The sum of the measurements of all load shards. Seconds count from the end of the warm-up. */
final class RunMeasurements {
    private static final int WINDOW_SECONDS = 10;

    private final Load load;
    private final int warmupSecondCount;
    private final List<ShardMeasurements> shards;
    private final NavigableMap<Integer, Outcomes> seconds = new TreeMap<>();
    private final NavigableMap<Integer, Long> finalizedCounts = new TreeMap<>();

    RunMeasurements(Load load, List<ShardMeasurements> shards) {
        this.load = load;
        this.shards = shards;
        warmupSecondCount = LoadRecorder.countWarmupSeconds(load);
        for (ShardMeasurements shard : shards) {
            addEncoded(seconds, -warmupSecondCount, shard.seconds());
            for (int i = 0; i < shard.finalizedCounts().size(); i++) {
                finalizedCounts.merge(
                        i - warmupSecondCount, shard.finalizedCounts().get(i), Long::sum);
            }
        }
    }

    private static void addEncoded(Map<Integer, Outcomes> sums, int firstKey, List<Outcomes.Encoded> encoded) {
        for (int i = 0; i < encoded.size(); i++) {
            sums.computeIfAbsent(firstKey + i, _ -> new Outcomes()).addEncoded(encoded.get(i));
        }
    }

    List<ShardMeasurements> getShards() {
        return shards;
    }

    /** By member index, the instructions between two of the seconds in {@code Phase.listBoundarySeconds}. */
    List<Outcomes> sumMembers(int fromSecond, int untilSecond) {
        Map<Integer, Outcomes> members = new TreeMap<>();
        shards.stream()
                .flatMap(shard -> shard.phases().stream())
                .filter(phase -> fromSecond <= phase.fromSecond() && phase.fromSecond() < untilSecond)
                .forEach(phase -> addEncoded(members, 0, phase.members()));
        return List.copyOf(members.values());
    }

    Outcomes sumReconnects() {
        Outcomes sum = new Outcomes();
        shards.forEach(shard -> sum.addEncoded(shard.reconnects()));
        return sum;
    }

    Outcomes sumMeasuredLoad() {
        return sumSeconds(0, getLoadEndSecond());
    }

    int getFirstSecond() {
        return -warmupSecondCount;
    }

    /** The second after the last one with load. */
    int getLoadEndSecond() {
        return (int) Math.ceil(load.durationSeconds());
    }

    /** The second after the last one with load or a receipt. */
    int getRunEndSecond() {
        return Math.max(getLoadEndSecond(), finalizedCounts.isEmpty() ? 0 : finalizedCounts.lastKey() + 1);
    }

    long getReceiptCount(int second) {
        return finalizedCounts.getOrDefault(second, 0L);
    }

    /** The instructions that were scheduled from fromSecond to before untilSecond. */
    Outcomes sumSeconds(int fromSecond, int untilSecond) {
        return Outcomes.sumOutcomes(seconds.subMap(fromSecond, untilSecond).values());
    }

    /** Every 10 s window that starts at a whole second; one shorter window if the interval is shorter. */
    List<Outcomes> computeWindows(int fromSecond, int untilSecond) {
        return streamWindowStarts(fromSecond, untilSecond)
                .mapToObj(second -> sumSeconds(second, Math.min(untilSecond, second + WINDOW_SECONDS)))
                .toList();
    }

    /** The lowest rate at which receipts arrived in any of the same windows. */
    double computeMinWindowRate(int fromSecond, int untilSecond) {
        return streamWindowStarts(fromSecond, untilSecond)
                .mapToDouble(second -> computeReceiptRate(second, Math.min(untilSecond, second + WINDOW_SECONDS)))
                .min()
                .orElseThrow();
    }

    double computeReceiptRate(int fromSecond, int untilSecond) {
        return IntStream.range(fromSecond, untilSecond)
                .mapToLong(this::getReceiptCount)
                .average()
                .orElse(0);
    }

    private static IntStream streamWindowStarts(int fromSecond, int untilSecond) {
        return IntStream.rangeClosed(fromSecond, Math.max(fromSecond, untilSecond - WINDOW_SECONDS));
    }

    /** The last receipt of the run, or the end of the drain if an instruction is unfinished. */
    long computeActiveUntilUnixMillis() {
        return shards.stream()
                .mapToLong(shard -> shard.startEpochMillis() + shard.activeUntilMillis())
                .max()
                .orElse(0);
    }

    /** Counts receipts by arrival, so a backlog that is finalized during the drain does not raise the rate. */
    double computeFinalizedPerSecond() {
        return shards.stream()
                        .mapToLong(ShardMeasurements::measuredReceiptCount)
                        .sum()
                / load.durationSeconds();
    }

    /** The longest time after the warm-up in which no gateway received the receipt of an instruction. */
    int computeLongestGapMillis() {
        BitSet receiptMillis = new BitSet();
        int previousMillis = (int) (load.warmupSeconds() * 1000);
        int endMillis = previousMillis;
        for (ShardMeasurements shard : shards) {
            receiptMillis.or(BitSet.valueOf(shard.receiptMillis().toByteBuffer()));
            endMillis = Math.max(endMillis, shard.activeUntilMillis());
        }
        receiptMillis.set(endMillis);
        int longestGapMillis = 0;
        for (int millis = receiptMillis.nextSetBit(previousMillis);
                millis >= 0;
                millis = receiptMillis.nextSetBit(millis + 1)) {
            longestGapMillis = Math.max(longestGapMillis, millis - previousMillis);
            previousMillis = millis;
        }
        return longestGapMillis;
    }
}
