package org.nauset.lab.process;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.jspecify.annotations.Nullable;
import org.nauset.lab.check.ValidatorReport;
import org.nauset.lab.process.MetricsSample.Column;
import org.nauset.simulator.scenario.FaultClock;

/**
 * One validator's samples and violations, in memory and in files, from which a later supervisor resumes. Memory grows
 * by one sample per second of the run. Thread-safe.
 */
final class ValidatorHistory {
    private final Path samplesFile;
    private final Path violationsFile;
    private final List<MetricsSample> samples = new ArrayList<>();
    private final List<String> violations = new ArrayList<>();

    ValidatorHistory(Path directory) throws IOException {
        Files.createDirectories(directory);
        samplesFile = directory.resolve("samples.csv");
        violationsFile = directory.resolve("violations.txt");
        try (CSVParser parser = CSVParser.parse(readCompleteLines(samplesFile), CSVFormat.DEFAULT)) {
            parser.stream().skip(1).map(MetricsSample::parseRow).forEach(samples::add);
        }
        Files.deleteIfExists(samplesFile);
        appendRow(MetricsSample.getColumnNames());
        samples.forEach(sample -> appendRow(sample.formatRow()));
        readCompleteLines(violationsFile).lines().forEach(violations::add);
    }

    synchronized void addSample(MetricsSample sample) {
        samples.add(sample);
        appendRow(sample.formatRow());
    }

    synchronized void addViolation(String description) {
        violations.add(description);
        appendLine(violationsFile, description);
    }

    synchronized Optional<MetricsSample> findNewestSample() {
        return samples.isEmpty() ? Optional.empty() : Optional.of(samples.getLast());
    }

    synchronized ValidatorReport createReport(ValidatorSetup setup, FaultClock clock, boolean hasOrder) {
        List<List<MetricsSample>> samplesByProcess = List.copyOf(samples.stream()
                .collect(Collectors.groupingBy(MetricsSample::startUnixMillis, TreeMap::new, Collectors.toList()))
                .values());
        return new ValidatorReport(
                setup.validatorIndex(),
                hasOrder,
                (int) samples.stream()
                        .mapToLong(sample -> sample.getValue(Column.EPOCH))
                        .max()
                        .orElse(0),
                samples.stream()
                        .mapToLong(sample -> sample.getValue(Column.HEAP_AFTER_GC_BYTES))
                        .max()
                        .orElse(0),
                computeCpuIntervals(samplesByProcess, clock),
                samples.stream()
                        .flatMap(sample -> sample.mutedValidators().stream())
                        .distinct()
                        .sorted()
                        .toList(),
                computeRestarts(samplesByProcess, clock),
                List.copyOf(violations));
    }

    private static List<ValidatorReport.CpuInterval> computeCpuIntervals(
            List<List<MetricsSample>> samplesByProcess, FaultClock clock) {
        List<ValidatorReport.CpuInterval> intervals = new ArrayList<>();
        for (List<MetricsSample> processSamples : samplesByProcess) {
            // The first sample records the start of the process, and has no values.
            for (int i = 2; i < processSamples.size(); i++) {
                MetricsSample first = processSamples.get(i - 1);
                MetricsSample last = processSamples.get(i);
                intervals.add(new ValidatorReport.CpuInterval(
                        clock.toFaultTimeSeconds((first.unixMillis() + last.unixMillis()) / 2),
                        last.unixMillis() - first.unixMillis(),
                        last.getValue(Column.CPU_MILLIS) - first.getValue(Column.CPU_MILLIS),
                        last.getValue(Column.HOST_CPU_MILLIS) - first.getValue(Column.HOST_CPU_MILLIS)));
            }
        }
        return intervals;
    }

    /** A restart that another crash cuts short before it has caught up has no result of its own. */
    private static List<ValidatorReport.Restart> computeRestarts(
            List<List<MetricsSample>> samplesByProcess, FaultClock clock) {
        List<ValidatorReport.Restart> restarts = new ArrayList<>();
        for (int i = 0; i < samplesByProcess.size(); i++) {
            List<MetricsSample> processSamples = samplesByProcess.get(i);
            double startSeconds =
                    clock.toFaultTimeSeconds(processSamples.getFirst().startUnixMillis());
            boolean isRestart = i > 0 || startSeconds >= 0;
            Double catchUpSeconds =
                    findSecondsUntil(processSamples, sample -> sample.isSigning() && sample.hasWholeHistory());
            if (isRestart && (catchUpSeconds != null || i == samplesByProcess.size() - 1)) {
                restarts.add(new ValidatorReport.Restart(
                        startSeconds, findSecondsUntil(processSamples, MetricsSample::isSigning), catchUpSeconds));
            }
        }
        return restarts;
    }

    private static @Nullable Double findSecondsUntil(List<MetricsSample> samples, Predicate<MetricsSample> condition) {
        return samples.stream()
                .filter(condition)
                .findFirst()
                .map(sample -> (sample.unixMillis() - sample.startUnixMillis()) / 1000.0)
                .orElse(null);
    }

    /** A power loss of the host leaves a file cut off, or with zeros in place of its unsynced part. */
    private static String readCompleteLines(Path file) throws IOException {
        String text = Files.exists(file) ? Files.readString(file).split("\0", 2)[0] : "";
        return text.substring(0, text.lastIndexOf('\n') + 1);
    }

    private void appendRow(List<?> row) {
        appendLine(samplesFile, CSVFormat.DEFAULT.format(row.toArray()));
    }

    private static void appendLine(Path file, String line) {
        try {
            Files.writeString(file, line + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
