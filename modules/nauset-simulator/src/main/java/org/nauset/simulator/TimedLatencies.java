package org.nauset.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import org.nauset.simulator.engine.EventScheduler;
import org.nauset.simulator.engine.SimulationContext;

/** The fate of each measured instruction of a {@link TimedRun}. */
final class TimedLatencies {
    /** The onset figures cover this time from the start of the faults, and the settled figures the rest. */
    static final long ONSET_MICROS = 2 * EventScheduler.MICROS_PER_SECOND;

    private static final int WINDOW_SECONDS = 10;

    final class Sample {
        private final int memberIndex;
        private final long submittedMicros = context.getNowMicros();
        private long finalMicros = -1;
        private boolean isRefused;

        private Sample(int memberIndex) {
            this.memberIndex = memberIndex;
        }

        void recordFinality() {
            finalMicros = context.getNowMicros();
            openCount -= isMeasured(submittedMicros) ? 1 : 0;
            if (finalMicros >= startMicros && finalMicros < endMicros) {
                longestGapMicros = Math.max(longestGapMicros, finalMicros - newestFinalMicros);
                newestFinalMicros = finalMicros;
            }
        }

        void recordRefusal() {
            isRefused = true;
            openCount -= isMeasured(submittedMicros) ? 1 : 0;
        }

        private boolean isFinal() {
            return finalMicros >= 0;
        }

        /** For an unfinished instruction, the time that it has waited. */
        private long getLatencyMicros() {
            return (isFinal() ? finalMicros : context.getNowMicros()) - submittedMicros;
        }
    }

    private final SimulationContext context;
    private final long startMicros;
    private final long endMicros;
    private final List<Sample> samples = new ArrayList<>();
    private long openCount;
    private long newestFinalMicros;
    private long longestGapMicros;

    /** Measures the instructions that are submitted from startMicros until endMicros. */
    TimedLatencies(SimulationContext context, long startMicros, long endMicros) {
        this.context = context;
        this.startMicros = startMicros;
        this.endMicros = endMicros;
        newestFinalMicros = startMicros;
    }

    Sample startSample(int memberIndex) {
        Sample sample = new Sample(memberIndex);
        if (isMeasured(sample.submittedMicros)) {
            samples.add(sample);
            openCount++;
        }
        return sample;
    }

    long getOpenCount() {
        return openCount;
    }

    long countFinal() {
        return samples.stream().filter(Sample::isFinal).count();
    }

    long countRefused() {
        return samples.stream().filter(sample -> sample.isRefused).count();
    }

    /** Only worst_window_p99_ms includes unfinished instructions. */
    void putPercentiles(long faultMicros, int memberCount, Map<String, Long> summary) {
        long settledMicros = faultMicros + ONSET_MICROS;
        Predicate<Sample> isSettled = sample -> sample.isFinal() && sample.submittedMicros >= settledMicros;
        summary.put("p50_ms", computePercentileMillis(50, Sample::isFinal));
        summary.put("p99_ms", computePercentileMillis(99, Sample::isFinal));
        summary.put("worst_window_p99_ms", computeWorstWindowMillis());
        summary.put(
                "onset_p99_ms",
                computePercentileMillis(
                        99,
                        sample -> sample.isFinal()
                                && sample.submittedMicros >= faultMicros
                                && sample.submittedMicros < settledMicros));
        summary.put("settled_p50_ms", computePercentileMillis(50, isSettled));
        summary.put("settled_p99_ms", computePercentileMillis(99, isSettled));
        summary.put("max_ms", computePercentileMillis(100, Sample::isFinal));
        summary.put(
                "worst_member_p99_ms",
                IntStream.range(0, memberCount)
                        .mapToLong(index ->
                                computePercentileMillis(99, sample -> sample.isFinal() && sample.memberIndex == index))
                        .max()
                        .orElseThrow());
        summary.put(
                "longest_gap_ms",
                Math.max(longestGapMicros, endMicros - newestFinalMicros) / EventScheduler.MICROS_PER_MILLI);
    }

    private long computeWorstWindowMillis() {
        long windowMicros = WINDOW_SECONDS * EventScheduler.MICROS_PER_SECOND;
        return LongStream.iterate(
                        startMicros,
                        fromMicros -> fromMicros == startMicros || fromMicros + windowMicros <= endMicros,
                        fromMicros -> fromMicros + EventScheduler.MICROS_PER_SECOND)
                .map(fromMicros -> computePercentileMillis(
                        99,
                        sample -> !sample.isRefused
                                && sample.submittedMicros >= fromMicros
                                && sample.submittedMicros < fromMicros + windowMicros))
                .max()
                .orElseThrow();
    }

    private long computePercentileMillis(double percentile, Predicate<Sample> filter) {
        Histogram histogram = new Histogram(3);
        samples.stream().filter(filter).forEach(sample -> histogram.recordValue(sample.getLatencyMicros()));
        return histogram.getValueAtPercentile(percentile) / EventScheduler.MICROS_PER_MILLI;
    }

    private boolean isMeasured(long submittedMicros) {
        return submittedMicros >= startMicros && submittedMicros < endMicros;
    }
}
