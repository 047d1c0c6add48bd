package org.nauset.lab.check;

import static org.nauset.lab.check.SummaryValues.computeWorstP99Millis;
import static org.nauset.lab.check.SummaryValues.findMaximum;
import static org.nauset.lab.check.SummaryValues.roundValue;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nauset.lab.history.OrderDigest;
import org.nauset.lab.history.ReconfigurationResult;
import org.nauset.lab.history.Violations;
import org.nauset.lab.load.Outcomes;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.scenario.Phase;
import org.nauset.simulator.scenario.Scenario;

/** Builds the summary of a run. scenarios/README.md defines its fields. */
final class RunSummary {
    /** The result of the history check. */
    record Verdict(Violations violations, boolean hasFinalQuorum, int uncheckedGatewayCount) {}

    /** An instruction that was scheduled this long before a fault may still be in flight at its start. */
    private static final int IN_FLIGHT_SECONDS = 3;

    private final ObjectNode root = JsonNodeFactory.instance.objectNode();
    private final Scenario scenario;
    private final RunMeasurements measurements;
    private final IntervalSummary intervals;

    private RunSummary(Scenario scenario, RunMeasurements measurements, RunHistory history) {
        this.scenario = scenario;
        this.measurements = measurements;
        intervals = new IntervalSummary(
                scenario,
                measurements,
                history.reports(),
                new ReaderLags(scenario, measurements.getShards(), history.readers()));
    }

    static ObjectNode createSummary(
            Scenario scenario,
            RunMeasurements measurements,
            RunHistory history,
            List<ReconfigurationResult> reconfigurations,
            Verdict verdict) {
        RunSummary summary = new RunSummary(scenario, measurements, history);
        summary.addTotals();
        summary.root
                .put("violation_count", verdict.violations().count())
                .putPOJO("violations", verdict.violations().descriptions())
                .put("ended_without_quorum", !verdict.hasFinalQuorum())
                .put("unchecked_gateway_count", verdict.uncheckedGatewayCount());
        summary.addValidators(history);
        summary.addEpochs(history.reports(), reconfigurations);
        summary.addCoverage(history.orders());
        summary.addPhases();
        summary.addOutages(history.reports());
        if (!scenario.lateReaders().isEmpty()) {
            summary.intervals.readerLags().addLateReaders(summary.root.putArray("late_readers"));
        }
        summary.addMembers();
        summary.addGenerators();
        summary.addSeries();
        return summary.root;
    }

    private void addTotals() {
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
        intervals.addFields(root, new Phase(0, measurements.getLoadEndSecond(), List.of()));
        root.put("longest_gap_ms", measurements.computeLongestGapMillis());
        Outcomes reconnects = measurements.sumReconnects();
        if (reconnects.getOfferedCount() > 0) {
            root.put("reconnect_count", reconnects.getOfferedCount())
                    .put("reconnect_p50_ms", reconnects.computePercentileMillis(50))
                    .put("reconnect_max_ms", reconnects.computePercentileMillis(100));
        }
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

    private void addEpochs(List<ValidatorReport> reports, List<ReconfigurationResult> results) {
        root.put(
                "final_epoch",
                reports.stream().mapToInt(ValidatorReport::finalEpoch).max().orElse(0));
        results.stream()
                .filter(result -> result.failure().isEmpty())
                .sorted(Comparator.comparingInt(ReconfigurationResult::epoch))
                .forEach(result -> root.withArrayProperty("reconfigurations")
                        .addObject()
                        .put("epoch", result.epoch())
                        .put("approved_seconds", roundValue(result.approvedSeconds()))
                        .put("completed_seconds", roundValue(result.endSeconds()))
                        .putPOJO("absent_validators", result.absentValidators()));
    }

    private void addCoverage(List<OrderDigest> orders) {
        long endPosition =
                orders.stream().mapToLong(OrderDigest::endPosition).max().orElse(0);
        root.put("order_length", endPosition).put("checked_validator_count", orders.size());
        ArrayNode partialOrders = root.putArray("partially_checked_validators");
        Map<Integer, Long> entryCounts = new HashMap<>();
        orders.forEach(order -> entryCounts.put(order.validatorIndex(), order.countEntries()));
        for (int validatorIndex = 0; validatorIndex < scenario.countAllValidators(); validatorIndex++) {
            long entryCount = entryCounts.getOrDefault(validatorIndex, 0L);
            if (scenario.isHonest(validatorIndex) && entryCount < endPosition) {
                partialOrders.addObject().put("validator", validatorIndex).put("entry_count", entryCount);
            }
        }
    }

    private void addPhases() {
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
                    .put("unfinished_count", outcomes.getUnfinishedCount())
                    .put(
                            "finalized_per_second",
                            roundValue(measurements.computeReceiptRate(phase.fromSecond(), phase.untilSecond())))
                    .put(
                            "onset_worst_window_p99_ms",
                            computeWorstP99Millis(measurements.computeWindows(
                                    Math.max(0, phase.fromSecond() - IN_FLIGHT_SECONDS), phase.untilSecond())));
            if (phase.getSettledSecond() < phase.untilSecond()) {
                Outcomes settled = measurements.sumSeconds(phase.getSettledSecond(), phase.untilSecond());
                node.put("settled_p99_ms", settled.computePercentileMillis(99));
            }
            intervals.addFields(node, phase);
            if (outcomes.getRefusedCount() > 0) {
                node.putPOJO(
                        "member_refused_counts",
                        measurements.sumMembers(phase.fromSecond(), phase.untilSecond()).stream()
                                .map(Outcomes::getRefusedCount)
                                .toList());
            }
        }
    }

    private void addOutages(List<ValidatorReport> reports) {
        List<Outage> outages = Outage.findOutages(scenario, reports);
        ArrayNode nodes = root.putArray("outages");
        for (int i = 0; i < outages.size(); i++) {
            Outage outage = outages.get(i);
            int untilSecond = Math.min(
                    measurements.getLoadEndSecond(),
                    i + 1 < outages.size()
                            ? (int) outages.get(i + 1).fromSeconds() - IN_FLIGHT_SECONDS
                            : Integer.MAX_VALUE);
            ObjectNode node =
                    nodes.addObject().put("from_seconds", outage.fromSeconds()).putNull("quorum_seconds");
            if (outage.untilSeconds() < Fault.NO_END_SECONDS) {
                node.put("quorum_seconds", roundValue(outage.untilSeconds()));
                addRecovery(node, "from_quorum", (int) outage.untilSeconds(), untilSecond);
                addRecovery(node, "after_quorum", (int) Math.ceil(outage.untilSeconds()), untilSecond);
                addRecovery(node, "recovered", outage.getRecoveredSecond(), untilSecond);
            }
        }
    }

    private void addRecovery(ObjectNode outage, String fieldName, int fromSecond, int untilSecond) {
        if (fromSecond < untilSecond) {
            Outcomes outcomes = measurements.sumSeconds(fromSecond, untilSecond);
            outage.putObject(fieldName)
                    .put("from_seconds", fromSecond)
                    .put("refused_count", outcomes.getRefusedCount())
                    .put("p99_ms", outcomes.computePercentileMillis(99))
                    .put(
                            "worst_window_p99_ms",
                            computeWorstP99Millis(measurements.computeWindows(fromSecond, untilSecond)));
        }
    }

    private void addMembers() {
        ArrayNode offeredCounts = root.putArray("member_offered_counts");
        ArrayNode refusedCounts = root.putArray("member_refused_counts");
        ArrayNode p99Millis = root.putArray("member_p99_ms");
        for (Outcomes member : measurements.sumMembers(0, measurements.getLoadEndSecond())) {
            offeredCounts.add(member.getOfferedCount());
            refusedCounts.add(member.getRefusedCount());
            p99Millis.add(member.computePercentileMillis(99));
        }
    }

    private void addGenerators() {
        ObjectNode generators = root.putObject("load_generators");
        measurements.getShards().forEach(shard -> generators.putPOJO(shard.shardName(), shard.generator()));
    }

    private void addSeries() {
        ObjectNode series = root.putObject("series");
        for (int second = 0; second < measurements.getLoadEndSecond(); second++) {
            Outcomes outcomes = measurements.sumSeconds(second, second + 1);
            series.withArrayProperty("p50_ms").add(outcomes.computePercentileMillis(50));
            series.withArrayProperty("p99_ms").add(outcomes.computePercentileMillis(99));
            series.withArrayProperty("refused_count").add(outcomes.getRefusedCount());
            series.withArrayProperty("receipt_count").add(measurements.getReceiptCount(second));
            series.withArrayProperty("cpu_cores_per_host")
                    .add(roundValue(intervals
                            .computeCores(second, second + 1, ValidatorReport.CpuInterval::hostCpuMillis)
                            .getAverage()));
        }
    }
}
