package org.nauset.lab.check;

import static org.nauset.lab.check.SummaryValues.computeWorstP99Millis;
import static org.nauset.lab.check.SummaryValues.roundValue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.nauset.lab.load.Outcomes;
import org.nauset.simulator.scenario.Phase;
import org.nauset.simulator.scenario.Scenario;

/** The fields that the summary gives for the whole load and for each phase. */
record IntervalSummary(
        Scenario scenario, RunMeasurements measurements, List<ValidatorReport> reports, ReaderLags readerLags) {
    void addFields(ObjectNode node, Phase interval) {
        int fromSecond = interval.fromSecond();
        int untilSecond = interval.untilSecond();
        List<Outcomes> members = measurements.sumMembers(fromSecond, untilSecond);
        node.put("worst_window_p99_ms", computeWorstP99Millis(measurements.computeWindows(fromSecond, untilSecond)))
                .put("worst_member_p99_ms", computeWorstP99Millis(members))
                .put(
                        "min_window_finalized_per_second",
                        roundValue(measurements.computeMinWindowRate(fromSecond, untilSecond)));
        if (scenario.load().capacity() > 0) {
            double shareCount = scenario.load().capacity() / scenario.validatorCount() * (untilSecond - fromSecond);
            addMemberGroup(
                    node.putObject("within_share"),
                    interval,
                    index -> members.get(index).getOfferedCount() <= shareCount);
            addMemberGroup(
                    node.putObject("above_share"),
                    interval,
                    index -> members.get(index).getOfferedCount() > shareCount);
        }
        if (scenario.readerCount() > 0) {
            List<Long> lagMillis = readerLags.computeMaxLagMillis(fromSecond, untilSecond);
            node.put("max_reader_lag_ms", lagMillis.stream().max(Long::compare).orElse(null))
                    .putPOJO("reader_lag_ms", lagMillis);
        }
        DoubleSummaryStatistics cores = computeCores(fromSecond, untilSecond, ValidatorReport.CpuInterval::cpuMillis);
        DoubleSummaryStatistics hostCores =
                computeCores(fromSecond, untilSecond, ValidatorReport.CpuInterval::hostCpuMillis);
        node.put("cpu_cores_per_validator", roundValue(cores.getAverage()))
                .put("max_cpu_cores_per_validator", roundValue(Math.max(0, cores.getMax())))
                .put("cpu_cores_per_host", roundValue(hostCores.getAverage()))
                .put("max_cpu_cores_per_host", roundValue(Math.max(0, hostCores.getMax())));
    }

    /** Over the validators, each one's mean in the part of the interval in which it was sampled. */
    DoubleSummaryStatistics computeCores(
            int fromSecond, int untilSecond, ToLongFunction<ValidatorReport.CpuInterval> busyMillis) {
        DoubleSummaryStatistics cores = new DoubleSummaryStatistics();
        for (ValidatorReport report : reports) {
            List<ValidatorReport.CpuInterval> intervals = report.cpuIntervals().stream()
                    .filter(interval ->
                            fromSecond <= interval.midpointSeconds() && interval.midpointSeconds() < untilSecond)
                    .toList();
            long elapsedMillis = intervals.stream()
                    .mapToLong(ValidatorReport.CpuInterval::elapsedMillis)
                    .sum();
            if (elapsedMillis > 0) {
                cores.accept((double) intervals.stream().mapToLong(busyMillis).sum() / elapsedMillis);
            }
        }
        return cores;
    }

    private void addMemberGroup(ObjectNode node, Phase interval, IntPredicate isSelected) {
        List<Outcomes> members = selectMembers(interval.fromSecond(), interval.untilSecond(), isSelected);
        Outcomes total = Outcomes.sumOutcomes(members);
        Outcomes onset =
                Outcomes.sumOutcomes(selectMembers(interval.fromSecond(), interval.getSettledSecond(), isSelected));
        Outcomes settled =
                Outcomes.sumOutcomes(selectMembers(interval.getSettledSecond(), interval.untilSecond(), isSelected));
        node.put("member_count", members.size())
                .put("offered_count", total.getOfferedCount())
                .put("refused_count", total.getRefusedCount())
                .put("p99_ms", total.computePercentileMillis(99))
                .put("onset_p99_ms", onset.computePercentileMillis(99))
                .put("settled_p99_ms", settled.computePercentileMillis(99))
                .put("worst_member_p99_ms", computeWorstP99Millis(members));
    }

    private List<Outcomes> selectMembers(int fromSecond, int untilSecond, IntPredicate isSelected) {
        List<Outcomes> members = measurements.sumMembers(fromSecond, untilSecond);
        return IntStream.range(0, members.size())
                .filter(isSelected)
                .mapToObj(members::get)
                .toList();
    }
}
