package org.nauset.lab.load;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.simulator.scenario.Load;
import org.nauset.simulator.scenario.Phase;
import org.nauset.simulator.scenario.Scenario;

/**
 * Collects the measurements of one load process. Thread-safe. All times are microseconds from the start of the warm-up.
 * Memory is about 8 KiB per second of the run and per member and phase, whatever the rate.
 */
public final class LoadRecorder {
    private static final long MICROS_PER_SECOND = 1_000_000;

    private final long warmupMicros;
    private final long loadEndMicros;
    private final int warmupSecondCount;
    private final List<Outcomes> seconds = new ArrayList<>();
    /** By the first second of a phase or of its settled part, then by member index. */
    private final NavigableMap<Integer, List<Outcomes>> phaseMembers = new TreeMap<>();

    private final Outcomes reconnects = new Outcomes();
    private final NavigableMap<Long, Long> blockReceiptMillis = new TreeMap<>();
    private final BitSet receiptMillis = new BitSet();
    private long[] finalizedCounts = new long[0];
    private long lastActivityMicros;
    private long inFlightCount;
    private long measuredReceiptCount;

    public LoadRecorder(Scenario scenario) {
        Load load = scenario.load();
        warmupMicros = toMicros(load.warmupSeconds());
        loadEndMicros = warmupMicros + toMicros(load.durationSeconds());
        warmupSecondCount = countWarmupSeconds(load);
        for (int second : Phase.listBoundarySeconds(scenario)) {
            phaseMembers.put(
                    second,
                    Stream.generate(Outcomes::new)
                            .limit(scenario.validatorCount())
                            .toList());
        }
    }

    /** The number of per-second records before the end of the warm-up; the first may be partial. */
    public static int countWarmupSeconds(Load load) {
        return (int) Math.ceil(load.warmupSeconds());
    }

    static long toMicros(double seconds) {
        return Math.round(seconds * MICROS_PER_SECOND);
    }

    public synchronized void recordOffer(int memberIndex, long scheduledMicros) {
        inFlightCount++;
        lastActivityMicros = Math.max(lastActivityMicros, scheduledMicros);
        getSecond(scheduledMicros).recordOffer();
        if (scheduledMicros >= warmupMicros) {
            getMember(memberIndex, scheduledMicros).recordOffer();
        }
    }

    /** Records an explicit error or a final cancellation. */
    public synchronized void recordRefusal(int memberIndex, long scheduledMicros) {
        inFlightCount--;
        getSecond(scheduledMicros).recordRefusal();
        if (scheduledMicros >= warmupMicros) {
            getMember(memberIndex, scheduledMicros).recordRefusal();
        }
    }

    public synchronized void recordReceipt(
            int memberIndex, long scheduledMicros, long nowMicros, long blockEndPosition) {
        blockReceiptMillis.putIfAbsent(blockEndPosition, nowMicros / 1000);
        inFlightCount--;
        lastActivityMicros = Math.max(lastActivityMicros, nowMicros);
        getSecond(scheduledMicros).recordLatency(nowMicros - scheduledMicros);
        if (scheduledMicros >= warmupMicros) {
            getMember(memberIndex, scheduledMicros).recordLatency(nowMicros - scheduledMicros);
        }
        receiptMillis.set((int) (nowMicros / 1000));
        if (nowMicros >= warmupMicros && nowMicros < loadEndMicros) {
            measuredReceiptCount++;
        }
        int second = computeSecondIndex(nowMicros);
        if (second >= finalizedCounts.length) {
            finalizedCounts = Arrays.copyOf(finalizedCounts, second + 1);
        }
        finalizedCounts[second]++;
    }

    synchronized void recordRestart() {
        reconnects.recordOffer();
    }

    /** @param restartSeconds the fault time of the gateway's scheduled restart */
    synchronized void recordReconnect(double restartSeconds, long nowMicros) {
        reconnects.recordLatency(nowMicros - warmupMicros - toMicros(restartSeconds));
    }

    private Outcomes getMember(int memberIndex, long scheduledMicros) {
        int second = computeSecondIndex(scheduledMicros) - warmupSecondCount;
        return Objects.requireNonNull(phaseMembers.floorEntry(second))
                .getValue()
                .get(memberIndex);
    }

    private int computeSecondIndex(long timeMicros) {
        return warmupSecondCount + (int) Math.floorDiv(timeMicros - warmupMicros, MICROS_PER_SECOND);
    }

    private Outcomes getSecond(long scheduledMicros) {
        int second = computeSecondIndex(scheduledMicros);
        while (seconds.size() <= second) {
            seconds.add(new Outcomes());
        }
        return seconds.get(second);
    }

    public synchronized long getInFlightCount() {
        return inFlightCount;
    }

    /** Returns the position after the highest block with a receipt. */
    synchronized long getEndPosition() {
        return blockReceiptMillis.isEmpty() ? 0 : blockReceiptMillis.lastKey();
    }

    /** One line about the instructions that were scheduled in the second of timeMicros, for progress output. */
    public synchronized String describeSecond(long timeMicros) {
        Outcomes outcomes = getSecond(timeMicros);
        return "second=%s offered=%s finalized=%s refused=%s p99_ms=%s"
                .formatted(
                        computeSecondIndex(timeMicros) - warmupSecondCount,
                        outcomes.getOfferedCount(),
                        outcomes.getFinalizedCount(),
                        outcomes.getRefusedCount(),
                        outcomes.computePercentileMillis(99));
    }

    /** @param nowMicros the end of the drain */
    public synchronized ShardMeasurements createMeasurements(
            String shardName, long startEpochMillis, long nowMicros, ShardMeasurements.GeneratorHealth generator) {
        return new ShardMeasurements(
                shardName,
                startEpochMillis,
                seconds.stream().map(Outcomes::encode).toList(),
                Arrays.stream(finalizedCounts).boxed().toList(),
                measuredReceiptCount,
                phaseMembers.entrySet().stream()
                        .map(phase -> new ShardMeasurements.PhaseMembers(
                                phase.getKey(),
                                phase.getValue().stream().map(Outcomes::encode).toList()))
                        .toList(),
                reconnects.encode(),
                Bytes.wrap(receiptMillis.toByteArray()),
                (int) ((inFlightCount > 0 ? nowMicros : lastActivityMicros) / 1000),
                new TreeMap<>(blockReceiptMillis),
                generator);
    }
}
