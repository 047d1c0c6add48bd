package org.nauset.lab.check;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.nauset.lab.history.InboxHistory;
import org.nauset.lab.history.ReaderHistory;
import org.nauset.lab.history.ReconfigurationResult;
import org.nauset.lab.history.ShardHistory;
import org.nauset.lab.history.ViolationLog;
import org.nauset.lab.history.Violations;
import org.nauset.lab.load.ShardMeasurements;
import org.nauset.protocol.file.JsonDocuments;
import org.nauset.protocol.file.TextFiles;
import org.nauset.simulator.scenario.FaultAction;
import org.nauset.simulator.scenario.Phase;
import org.nauset.simulator.scenario.Scenario;
import org.nauset.simulator.scenario.ScenarioFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The last step of a run. */
@Command(name = "merge", description = "Checks the collected results of a run and prints its summary.")
public final class MergeCommand implements Callable<Integer> {
    /** An instruction is unfinished although the scenario keeps a quorum. Exit code 2 is a usage error. */
    public static final int UNFINISHED_EXIT_CODE = 3;

    /** The run ended without a quorum, and no order that could be read reaches the highest receipt. */
    private static final int UNCHECKED_EXIT_CODE = 4;

    @Parameters(paramLabel = "SCENARIO", description = "The scenario file of the run.")
    @SuppressWarnings("NullAway.Init") // Set by picocli.
    private Path scenarioFile;

    @Option(names = "--results-dir", required = true, description = "The result files of all hosts.")
    @SuppressWarnings("NullAway.Init") // Set by picocli.
    private Path resultsDirectory;

    @Override
    public Integer call() {
        return mergeResults(ScenarioFile.read(scenarioFile), resultsDirectory);
    }

    /**
     * Writes summary.json and time-series.csv to resultsDirectory, and prints the summary as one line.
     *
     * @return the exit code: 1 if there is a violation, otherwise {@link #UNCHECKED_EXIT_CODE},
     *     {@link #UNFINISHED_EXIT_CODE} or 0
     */
    public static int mergeResults(Scenario scenario, Path resultsDirectory) {
        Set<Integer> honestValidators = IntStream.range(0, scenario.countAllValidators())
                .filter(scenario::isHonest)
                .boxed()
                .collect(Collectors.toSet());
        RunHistory history = RunHistory.read(resultsDirectory).retainValidators(honestValidators);
        List<ShardMeasurements> shards = ShardMeasurements.FILES.readResults(resultsDirectory);
        ViolationLog violationLog = new ViolationLog();
        boolean hasRetention = scenario.validatorSettings().containsKey("retention_bytes");
        RunMeasurements measurements = new RunMeasurements(scenario.load(), shards);
        boolean hasFinalQuorum = history.hasCheckpointAfter(measurements.computeActiveUntilUnixMillis());
        int uncheckedGatewayCount = new HistoryChecker(
                        scenario.gatewayCount(),
                        honestValidators,
                        scenario.findValidators(FaultAction::enrolsGateways),
                        hasRetention)
                .checkHistory(history, hasFinalQuorum, violationLog);
        checkReaders(scenario, history.readers(), violationLog);
        InboxCheck inboxCheck =
                new InboxCheck(scenario, measurements, InboxHistory.FILES.readResults(resultsDirectory));
        inboxCheck.checkInboxes(history.orders(), violationLog);
        List<ReconfigurationResult> reconfigurations = ReconfigurationResult.FILES.readResults(resultsDirectory);
        checkReconfigurations(scenario, reconfigurations, violationLog);
        checkShards(scenario, shards, history.shards(), violationLog);

        Violations violations = violationLog.getViolations();
        violations.descriptions().forEach(description -> System.err.println("violation: " + description));
        TimeSeriesFile.write(resultsDirectory.resolve("time-series.csv"), scenario, measurements);
        ObjectNode summaryNode = RunSummary.createSummary(
                scenario,
                measurements,
                history,
                reconfigurations,
                new RunSummary.Verdict(violations, hasFinalQuorum, uncheckedGatewayCount));
        if (scenario.load().sealsInstructions()) {
            inboxCheck.addFields(summaryNode.putObject("inboxes"));
        }
        String summary = JsonDocuments.formatDocument(summaryNode, false);
        TextFiles.writeText(resultsDirectory.resolve("summary.json"), summary + "\n");
        System.out.println(summary);
        if (violations.count() > 0) {
            return 1;
        }
        if (uncheckedGatewayCount > 0) {
            System.err.printf(
                    "the run ended without a quorum; unchecked_gateway_count=%d have receipts beyond every order%n",
                    uncheckedGatewayCount);
            return UNCHECKED_EXIT_CODE;
        }
        long unfinishedCount = measurements.sumMeasuredLoad().getUnfinishedCount();
        if (unfinishedCount > 0 && scenario.keepsQuorum()) {
            System.err.printf(
                    "unfinished_count=%d; expected a receipt or an error for every instruction%n", unfinishedCount);
            return UNFINISHED_EXIT_CODE;
        }
        return 0;
    }

    private static void checkReconfigurations(
            Scenario scenario, List<ReconfigurationResult> results, ViolationLog violations) {
        int expectedCount = scenario.planMembership().reconfigurations().size();
        if (results.size() != expectedCount) {
            violations.addViolation(
                    "there are results of reconfigurationCount=%d; expected %d", results.size(), expectedCount);
        }
        for (ReconfigurationResult result : results) {
            if (!result.failure().isEmpty() && scenario.keepsQuorum()) {
                violations.addViolation(
                        "reconfigure at_seconds=%s did not complete: %s", result.atSeconds(), result.failure());
            }
        }
    }

    private static void checkReaders(Scenario scenario, List<ReaderHistory> readers, ViolationLog violations) {
        List<Integer> indexes =
                readers.stream().map(ReaderHistory::readerIndex).sorted().toList();
        List<Integer> expectedIndexes =
                IntStream.range(0, scenario.listReaders().size()).boxed().toList();
        if (!indexes.equals(expectedIndexes)) {
            violations.addViolation("there are results of readers=%s; expected %s", indexes, expectedIndexes);
        }
    }

    private static void checkShards(
            Scenario scenario, List<ShardMeasurements> shards, List<ShardHistory> histories, ViolationLog violations) {
        List<String> measuredNames =
                shards.stream().map(ShardMeasurements::shardName).sorted().toList();
        List<String> expectedNames =
                histories.stream().map(ShardHistory::shardName).sorted().toList();
        if (!measuredNames.equals(expectedNames)) {
            violations.addViolation("there are measurements of shards=%s; expected %s", measuredNames, expectedNames);
        }
        List<Long> startMillis = shards.stream()
                .map(ShardMeasurements::startEpochMillis)
                .distinct()
                .toList();
        if (startMillis.size() > 1) {
            violations.addViolation("the shards have startMillis=%s; expected one value", startMillis);
        }
        List<Integer> expectedSeconds = Phase.listBoundarySeconds(scenario);
        for (ShardMeasurements shard : shards) {
            List<Integer> seconds = shard.phases().stream()
                    .map(ShardMeasurements.PhaseMembers::fromSecond)
                    .toList();
            if (!seconds.containsAll(expectedSeconds)) {
                violations.addViolation(
                        "shard=%s ran a scenario with phases from seconds=%s; expected %s",
                        shard.shardName(), seconds, expectedSeconds);
            }
        }
    }
}
