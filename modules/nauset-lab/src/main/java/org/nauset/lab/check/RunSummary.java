package org.nauset.lab.check;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nauset.lab.history.OrderDigest;
import org.nauset.lab.history.Violations;
import org.nauset.lab.load.Outcomes;
import org.nauset.lab.scenario.Phase;
import org.nauset.lab.scenario.Scenario;

/** Builds the summary of a run. docs/lab-measurement.md defines its fields. */
final class RunSummary {
    /** Failover and resends end within this time after a fault starts or ends; it equals one latency window. */
    private static final int SETTLING_SECONDS = 10;

    private final ObjectNode root = JsonNodeFactory.instance.objectNode();

    private RunSummary() {}

    static ObjectNode createSummary(
            Scenario scenario, RunMeasurements measurements, RunHistory history, Violations violations) {
        RunSummary summary = new RunSummary();
        summary.addTotals(scenario, measurements);
        summary.root.put("violation_count", violations.count());
        summary.root.putPOJO("violations", violations.descriptions());
        summary.addValidators(history);
        summary.addCoverage(scenario, history.orders());
        summary.addPhases(scenario, measurements);
        summary.addMembers(measurements);
        summary.addGenerators(measurements);
        return summary.root;
    }

    private void addTotals(Scenario scenario, RunMeasurements measurements) {
        Outcomes total = measurements.sumMeasuredLoad();
        root.put("offered_count", total.getOfferedCount())
                .put("finalized_count", total.getFinalizedCount())
                .put("refused_count", total.getRefusedCount())
                .put("unfinished_count", total.getUnfinishedCount())
                .put(
                        "offered_per_second",
                        roundValue(total.getOfferedCount() / scenario.load().durationSeconds()))
                .put("finalized_per_second", roundValue(measurements.computeFinalizedPerSecond()))
                .put("p50_ms", total.computePercentileMillis(50))
                .put("p99_ms", total.computePercentileMillis(99))
                .put("max_ms", total.computePercentileMillis(100));
        addWorstLatencies(root, measurements, 0, measurements.getLoadEndSecond());
        root.put("longest_gap_ms", measurements.computeLongestGapMillis());
        Outcomes reconnects = measurements.sumReconnects();
        if (reconnects.getOfferedCount() > 0) {
            root.put("reconnect_count", reconnects.getOfferedCount())
                    .put("reconnect_p50_ms", reconnects.computePercentileMillis(50))
                    .put("reconnect_max_ms", reconnects.computePercentileMillis(100));
        }
    }

    private static void addWorstLatencies(
            ObjectNode node, RunMeasurements measurements, int fromSecond, int untilSecond) {
        node.put("worst_window_p99_ms", computeWorstP99Millis(measurements.computeWindows(fromSecond, untilSecond)))
                .put("worst_member_p99_ms", computeWorstP99Millis(measurements.sumMembers(fromSecond, untilSecond)));
    }

    private static @Nullable Long computeWorstP99Millis(Collection<Outcomes> groups) {
        return findMaximum(groups.stream()
                .filter(Outcomes::hasLatencies)
                .<@Nullable Long>map(outcomes -> outcomes.computePercentileMillis(99))
                .toList());
    }

    /** A null value is infinite. Returns null for no value too. */
    private static <T extends Comparable<T>> @Nullable T findMaximum(List<@Nullable T> values) {
        T maximum = null;
        for (T value : values) {
            if (value == null) {
                return null;
            }
            maximum = maximum == null || value.compareTo(maximum) > 0 ? value : maximum;
        }
        return maximum;
    }

    private void addValidators(RunHistory history) {
        List<ValidatorReport> reports = history.reports();
        root.putPOJO("muted_validators", history.getMutedValidators());
        root.put(
                "max_live_heap_bytes",
                reports.stream()
                        .mapToLong(ValidatorReport::maxLiveHeapBytes)
                        .max()
                        .orElse(0));
        var cpuCores = reports.stream()
                .filter(report -> report.cpuCores() > 0)
                .mapToDouble(ValidatorReport::cpuCores)
                .summaryStatistics();
        root.put("cpu_cores_per_validator", roundValue(cpuCores.getAverage()));
        root.put("max_cpu_cores_per_validator", roundValue(Math.max(0, cpuCores.getMax())));
        List<@Nullable Double> rejoinSeconds = new ArrayList<>();
        List<@Nullable Double> catchUpSeconds = new ArrayList<>();
        for (ValidatorReport report : reports) {
            for (ValidatorReport.Restart restart : report.restarts()) {
                rejoinSeconds.add(restart.rejoinSeconds());
                catchUpSeconds.add(restart.catchUpSeconds());
            }
        }
        if (!rejoinSeconds.isEmpty()) {
            root.put("rejoin_seconds", findMaximum(rejoinSeconds));
            root.put("catch_up_seconds", findMaximum(catchUpSeconds));
        }
    }

    private void addCoverage(Scenario scenario, List<OrderDigest> orders) {
        long endPosition =
                orders.stream().mapToLong(OrderDigest::endPosition).max().orElse(0);
        root.put("order_length", endPosition).put("checked_validator_count", orders.size());
        ArrayNode partialOrders = root.putArray("partially_checked_validators");
        Map<Integer, Long> entryCounts = new HashMap<>();
        orders.forEach(order -> entryCounts.put(order.validatorIndex(), order.countEntries()));
        for (int validatorIndex = 0; validatorIndex < scenario.validatorCount(); validatorIndex++) {
            long entryCount = entryCounts.getOrDefault(validatorIndex, 0L);
            if (scenario.isHonest(validatorIndex) && entryCount < endPosition) {
                partialOrders.addObject().put("validator", validatorIndex).put("entry_count", entryCount);
            }
        }
    }

    private void addPhases(Scenario scenario, RunMeasurements measurements) {
        ArrayNode phases = root.putArray("phases");
        for (Phase phase : Phase.computePhases(scenario)) {
            Outcomes outcomes = measurements.sumSeconds(phase.fromSecond(), phase.untilSecond());
            ObjectNode node = phases.addObject()
                    .put("from_seconds", phase.fromSecond())
                    .put("until_seconds", phase.untilSecond())
                    .putPOJO("faults", phase.activeActions())
                    .put("p50_ms", outcomes.computePercentileMillis(50))
                    .put("p99_ms", outcomes.computePercentileMillis(99))
                    .put("offered_count", outcomes.getOfferedCount())
                    .put("refused_count", outcomes.getRefusedCount())
                    .put("unfinished_count", outcomes.getUnfinishedCount());
            addWorstLatencies(node, measurements, phase.fromSecond(), phase.untilSecond());
            int settledSecond = phase.fromSecond() + SETTLING_SECONDS;
            if (settledSecond < phase.untilSecond()) {
                Outcomes settled = measurements.sumSeconds(settledSecond, phase.untilSecond());
                node.put("settled_p99_ms", settled.computePercentileMillis(99));
            }
        }
    }

    private void addMembers(RunMeasurements measurements) {
        ArrayNode offeredCounts = root.putArray("member_offered_counts");
        ArrayNode refusedCounts = root.putArray("member_refused_counts");
        ArrayNode p99Millis = root.putArray("member_p99_ms");
        for (Outcomes member : measurements.sumMembers(0, measurements.getLoadEndSecond())) {
            offeredCounts.add(member.getOfferedCount());
            refusedCounts.add(member.getRefusedCount());
            p99Millis.add(member.computePercentileMillis(99));
        }
    }

    private void addGenerators(RunMeasurements measurements) {
        ObjectNode generators = root.putObject("load_generators");
        measurements.getShards().forEach(shard -> generators.putPOJO(shard.shardName(), shard.generator()));
    }

    private static double roundValue(double value) {
        return Math.round(value * 100) / 100.0;
    }
}
