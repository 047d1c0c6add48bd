package org.nauset.lab.check;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;
import org.nauset.lab.load.Outcomes;
import org.nauset.protocol.file.ConfigException;
import org.nauset.simulator.scenario.Phase;
import org.nauset.simulator.scenario.Scenario;

/** The per-second CSV file of a run, with the warm-up as negative seconds. */
public final class TimeSeriesFile {
    /** The value of a percentile that falls on an unfinished instruction. {@link Double#parseDouble} accepts it. */
    private static final String INFINITE_LATENCY = "Infinity";

    /** The columns, whose names in the file are lower case. */
    public enum Column {
        SECOND,
        OFFERED_COUNT,
        FINALIZED_COUNT,
        REFUSED_COUNT,
        UNFINISHED_COUNT,
        RECEIPT_COUNT,
        P50_MS,
        P99_MS,
        MAX_MS,
        FAULTS;

        public String getName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private TimeSeriesFile() {}

    static void write(Path file, Scenario scenario, RunMeasurements measurements) {
        CSVFormat format = CSVFormat.DEFAULT.builder().setRecordSeparator('\n').get();
        try (CSVPrinter printer = new CSVPrinter(Files.newBufferedWriter(file), format)) {
            printer.printRecord(Stream.of(Column.values()).map(Column::getName));
            for (int second = measurements.getFirstSecond(); second < measurements.getRunEndSecond(); second++) {
                Outcomes outcomes = measurements.sumSeconds(second, second + 1);
                printer.printRecord(
                        second,
                        outcomes.getOfferedCount(),
                        outcomes.getFinalizedCount(),
                        outcomes.getRefusedCount(),
                        outcomes.getUnfinishedCount(),
                        measurements.getReceiptCount(second),
                        formatPercentile(outcomes, 50),
                        formatPercentile(outcomes, 99),
                        formatPercentile(outcomes, 100),
                        String.join("+", Phase.findActions(scenario, second)));
            }
        } catch (IOException exception) {
            throw new ConfigException(file, exception);
        }
    }

    private static String formatPercentile(Outcomes outcomes, int percent) {
        return outcomes.hasLatencies()
                ? Objects.toString(outcomes.computePercentileMillis(percent), INFINITE_LATENCY)
                : "";
    }
}
