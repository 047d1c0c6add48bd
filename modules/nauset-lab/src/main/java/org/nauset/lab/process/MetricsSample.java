package org.nauset.lab.process;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/**
 * One reading of a validator's /metrics.
 *
 * @param startUnixMillis the start of the process, which identifies it
 * @param phase the validator's phase, its role if it does not vote, or "launched" in the sample that records the start
 * @param values by {@link Column}
 */
public record MetricsSample(
        long unixMillis, long startUnixMillis, String phase, Map<Column, Long> values, List<Integer> mutedValidators) {

    /** A signing validator trails the quorum round by at most a round trip across the world. */
    private static final long MAX_SIGNING_LAG_ROUNDS = 5;

    /** Not a metric of the validator: the sampler adds it. */
    private static final String HOST_CPU_SERIES = "host_cpu_millis";

    /** The sum over the members, so it omits connections that have not authenticated, such as those of another run. */
    private static final String CLIENT_CONNECTION_SERIES = "member_connections";

    private static final Pattern MEMBER_CONNECTION_SERIES =
            Pattern.compile("nauset_member_resource_usage\\{.*resource=\"connections\".*");
    private static final String PHASE_PREFIX = "nauset_phase{phase=\"";
    private static final String ROLE_PREFIX = "nauset_role{role=\"";
    private static final String MUTED_PREFIX = "nauset_peer_muted{peer=\"";

    /** The numeric columns, each with its metric and the factor that makes it an integer. */
    public enum Column {
        LAST_SIGNED_ROUND("nauset_last_signed_round", 1),
        QUORUM_ROUND("nauset_quorum_round", 1),
        CERTIFIED_HEIGHT("nauset_certified_height", 1),
        CLUSTER_HEIGHT("nauset_cluster_height", 1),
        MISSING_BLOCK_HEIGHT("nauset_missing_block_height", 1),
        NEXT_POSITION("nauset_next_position", 1),
        RETAINED_UNIT_COUNT("nauset_retained_units", 1),
        FETCH_REQUEST_COUNT("nauset_fetch_requests_total", 1),
        HEAP_AFTER_GC_BYTES("nauset_heap_after_gc_bytes", 1),
        CPU_MILLIS("nauset_process_cpu_seconds_total", 1000),
        OPEN_FILE_COUNT("process_files_open_files", 1),
        CLIENT_CONNECTION_COUNT(CLIENT_CONNECTION_SERIES, 1),
        HOST_CPU_MILLIS(HOST_CPU_SERIES, 1),
        EPOCH("nauset_epoch", 1);

        private final String metricName;
        private final int scale;

        Column(String metricName, int scale) {
            this.metricName = metricName;
            this.scale = scale;
        }
    }

    static MetricsSample createLaunchSample(long startUnixMillis) {
        return new MetricsSample(startUnixMillis, startUnixMillis, "launched", Map.of(), List.of());
    }

    /** Returns null if the Prometheus text lacks a metric, as it does while the validator opens its store. */
    static @Nullable MetricsSample parseMetrics(
            long unixMillis, long startUnixMillis, long hostCpuMillis, String text) {
        Map<String, Double> valuesBySeries =
                new HashMap<>(Map.of(HOST_CPU_SERIES, (double) hostCpuMillis, CLIENT_CONNECTION_SERIES, 0.0));
        text.lines().filter(line -> !line.isEmpty() && !line.startsWith("#")).forEach(line -> {
            int separatorIndex = line.lastIndexOf(' ');
            String series = line.substring(0, separatorIndex);
            valuesBySeries.merge(
                    MEMBER_CONNECTION_SERIES.matcher(series).matches() ? CLIENT_CONNECTION_SERIES : series,
                    Double.valueOf(line.substring(separatorIndex + 1)),
                    Double::sum);
        });
        // A shared JVM does not count its files.
        valuesBySeries.putIfAbsent(Column.OPEN_FILE_COUNT.metricName, 0.0);
        Map<Column, Long> values = new HashMap<>();
        for (Column column : Column.values()) {
            Double value = valuesBySeries.get(column.metricName);
            if (value == null) {
                return null;
            }
            values.put(column, Math.round(value * column.scale));
        }
        String role = String.join(" ", findSetLabels(valuesBySeries, ROLE_PREFIX));
        boolean isFollowing = List.of("joining", "observing", "retired").contains(role);
        return new MetricsSample(
                unixMillis,
                startUnixMillis,
                isFollowing ? role : String.join(" ", findSetLabels(valuesBySeries, PHASE_PREFIX)),
                values,
                findSetLabels(valuesBySeries, MUTED_PREFIX).stream()
                        .map(Integer::valueOf)
                        .sorted()
                        .toList());
    }

    static MetricsSample parseRow(CSVRecord row) {
        int fieldIndex = 4;
        Map<Column, Long> values = new HashMap<>();
        for (Column column : Column.values()) {
            values.put(column, Long.valueOf(row.get(fieldIndex++)));
        }
        List<Integer> mutedValidators = Arrays.stream(row.get(3).split(" ", -1))
                .filter(index -> !index.isEmpty())
                .map(Integer::valueOf)
                .toList();
        return new MetricsSample(
                Long.parseLong(row.get(0)), Long.parseLong(row.get(1)), row.get(2), values, mutedValidators);
    }

    static List<String> getColumnNames() {
        List<String> names = new ArrayList<>(List.of("unix_millis", "start_unix_millis", "phase", "muted_validators"));
        Arrays.stream(Column.values()).forEach(column -> names.add(column.name().toLowerCase(Locale.ROOT)));
        return names;
    }

    List<Object> formatRow() {
        String mutedText = mutedValidators.stream().map(String::valueOf).collect(Collectors.joining(" "));
        List<Object> row = new ArrayList<>(List.of(unixMillis, startUnixMillis, phase, mutedText));
        Arrays.stream(Column.values()).forEach(column -> row.add(getValue(column)));
        return row;
    }

    public long getValue(Column column) {
        return values.getOrDefault(column, 0L);
    }

    public boolean isActive() {
        return phase.equals("active");
    }

    /** Returns whether the validator signs units in the current rounds. */
    boolean isSigning() {
        return isActive()
                && getValue(Column.LAST_SIGNED_ROUND) + MAX_SIGNING_LAG_ROUNDS >= getValue(Column.QUORUM_ROUND);
    }

    /** Returns whether the validator is active or observing, and stores every block. */
    public boolean hasWholeHistory() {
        return (isActive() || phase.equals("observing")) && getValue(Column.MISSING_BLOCK_HEIGHT) == 0;
    }

    private static List<String> findSetLabels(Map<String, Double> valuesBySeries, String prefix) {
        return valuesBySeries.entrySet().stream()
                .filter(series -> series.getKey().startsWith(prefix) && series.getValue() > 0)
                .map(Map.Entry::getKey)
                .map(series -> series.substring(prefix.length(), series.indexOf('"', prefix.length())))
                .toList();
    }
}
