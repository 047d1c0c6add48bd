package org.nauset.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nauset.admin.cluster.ValidatorProcesses.waitUntil;
import static org.nauset.lab.cluster.LabProcess.startCommand;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.admin.cluster.ValidatorAddresses;
import org.nauset.lab.history.OrderReader;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.simulator.scenario.Scenario;
import org.nauset.simulator.scenario.ScenarioFile;
import org.nauset.validator.peer.LoopbackPorts;

/** Runs four real validator processes. */
class ClusterRunTest {
    private static final int DRAIN_SECONDS = 60;
    /** Separate parts follow the wall clock, so on a busy machine their JVMs start during the drain. */
    private static final int HOST_START_TIMEOUT_SECONDS = 180;

    private final List<LabProcess> processes = new ArrayList<>();
    private final List<OrderReader> readers = new ArrayList<>();
    private int basePort;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    @AfterEach
    void stopProcesses() {
        processes.forEach(LabProcess::close);
        closeReaders();
    }

    @Test
    void finalizesEverythingAcrossPowerLossPauseAndPartition() throws Exception {
        Path scenario = writeScenario("""
                {"round_trip_ms": [[20]], "jitter_ms": 2}""", """
                {"at_seconds": 1, "until_seconds": 2, "action": "power_loss", "validators": [0]},
                {"at_seconds": 3, "until_seconds": 4, "action": "pause", "validators": [1]},
                {"at_seconds": 4, "until_seconds": 5, "action": "partition", "validators": [2]}""", DRAIN_SECONDS);
        Path output = directory.resolve("output");

        JsonNode summary = startLab("run", scenario, "--output-dir", output).waitForSummary();

        assertEverythingFinalized(summary);
        assertThat(summary.path("rejoin_seconds").asDouble()).isPositive();
        assertThat(output.resolve("validators/0/validator.log")).content().contains("power loss: ");
        assertThat(output).isDirectoryNotContaining("glob:**/cluster-*");
    }

    @Test
    void deliversSealedInstructionsAcrossAKillAndAGatewayRestart() throws Exception {
        Path scenario = writeScenario("\"none\"", """
                {"at_seconds": 1, "until_seconds": 3, "action": "kill", "validators": [0]},
                {"at_seconds": 2, "action": "gateway_restart"}""", DRAIN_SECONDS);
        Files.writeString(
                scenario, Files.readString(scenario).replace("\"rate\"", "\"seals_instructions\": true, \"rate\""));

        JsonNode summary = startLab("run", scenario, "--output-dir", directory.resolve("output"))
                .waitForSummary();

        assertThat(summary.path("violation_count").intValue())
                .as(summary.toString())
                .isZero();
        assertThat(summary.at("/inboxes/is_compared").booleanValue()).isTrue();
        assertThat(summary.at("/inboxes/unread_second_count").longValue()).isZero();
        assertThat(summary.at("/inboxes/entry_count").longValue())
                .isPositive()
                .isEqualTo(summary.path("order_length").longValue() - 4);
    }

    @Test
    void tracesEveryValidatorBesideAThrottledOne() throws Exception {
        Path scenario = writeScenario("\"none\"", """
                {"at_seconds": 1, "until_seconds": 2, "action": "shared_cores", "validators": [0], "core_count": 1.5}""", DRAIN_SECONDS);
        Path traces = directory.resolve("traces");

        assertEverythingFinalized(startLab(
                        "run",
                        scenario,
                        "--output-dir",
                        directory.resolve("output"),
                        "--jvm-option=-Dnauset.trace=" + traces)
                .waitForSummary());

        for (int index = 0; index < 4; index++) {
            assertThat(Files.readAllLines(traces.resolve("trace-" + index + ".txt")))
                    .filteredOn(line -> !line.isEmpty())
                    .map(line -> line.substring(0, 1))
                    .contains("I", "Z", "C", "W", "B", "N", "A", "L", "D", "S", "K", "O");
        }
    }

    @Test
    void finalizesEverythingInSharedJvms() throws Exception {
        Path output = directory.resolve("output");

        JsonNode summary = startLab(
                        "run", writeScenario("\"none\"", "", DRAIN_SECONDS), "--output-dir", output, "--jvm-count=2")
                .waitForSummary();

        assertEverythingFinalized(summary);
        assertThat(summary.path("cpu_cores_per_validator").asDouble()).isPositive();
        // The JVM writes to the log of whichever of its validators starts first.
        assertThat(List.of(1, 3))
                .map(index -> output.resolve("validators/" + index + "/validator.log"))
                .satisfiesOnlyOnce(logFile ->
                        assertThat(logFile).content().contains("validatorIndex=1 starts", "validatorIndex=3 starts"));
    }

    @Test
    void removesProcessesAndDataWhenTerminated() throws Exception {
        Path output = directory.resolve("output");
        Process run = startLab("run", writeScenario("\"none\"", "", DRAIN_SECONDS), "--output-dir", output)
                .process();
        assertThat(waitUntil(() -> run.children().count() >= 4, LabProcess.TIMEOUT))
                .isTrue();
        List<ProcessHandle> children = run.children().toList();

        run.destroy();

        assertThat(run.waitFor(LabProcess.TIMEOUT)).isTrue();
        assertThat(children).noneMatch(ProcessHandle::isAlive);
        assertThat(output).isDirectoryNotContaining("glob:**/cluster-*");
    }

    @Test
    void runsThePartsSeparatelyAndResumesACrashedHost() throws Exception {

        Path results = directory.resolve("results");
        Path scenario = prepareCluster("", 4);
        // Nine JVMs need about 22 s to start on two cores. The load must not begin before the validators are up.
        long startSeconds = System.currentTimeMillis() / 1000 + 40;
        List<LabProcess> parts = startParts(scenario, 4, startSeconds);
        connectReaders(scenario, 1, 2, 3);

        Thread.sleep(Math.max(0, (startSeconds + 2) * 1000 - System.currentTimeMillis()));
        assertThat(waitUntil(
                        () -> containsText(results.resolve("validators/0/samples.csv"), ",active,"),
                        LabProcess.TIMEOUT))
                .isTrue();
        parts.getFirst().close();
        // The killed validator keeps its ports until its last thread has ended.
        assertThat(waitUntil(
                        () -> IntStream.range(basePort, basePort + ValidatorAddresses.PORTS_PER_VALIDATOR)
                                .allMatch(LoopbackPorts::isPortFree),
                        LabProcess.TIMEOUT))
                .isTrue();
        parts.set(0, startHost(0, startSeconds));
        waitForParts(parts, 0);
        JsonNode summary = startLab("merge", scenario, "--results-dir", results).waitForSummary();

        assertEverythingFinalized(summary);
        assertThat(summary.path("catch_up_seconds").asDouble()).isPositive();
        assertThat(directory.resolve("data")).isDirectoryNotContaining(Files::isDirectory);
    }

    @Test
    void changesTheMembersOfSeparateHosts() throws Exception {

        Path results = directory.resolve("results");
        Path scenario = prepareCluster("""
                {"at_seconds": 1, "action": "reconfigure", "validators": [0], "added_count": 1,
                 "removed_validators": [3]}""", 5);
        long startSeconds = System.currentTimeMillis() / 1000 + 45;
        List<LabProcess> parts = startParts(scenario, 5, startSeconds);
        connectReaders(scenario, 0, 1, 2);

        waitForParts(parts, 4);
        JsonNode summary = startLab("merge", scenario, "--results-dir", results).waitForSummary();

        assertEverythingFinalized(summary);
        assertThat(summary.path("final_epoch").intValue()).isEqualTo(1);
    }

    @Test
    void hostKeepsTheDataOfAnActiveRunUntilItEnds() throws Exception {
        prepareCluster("", 4);
        long startSeconds = System.currentTimeMillis() / 1000 + 600;
        Path earlierData = Files.createDirectories(directory.resolve("data/validator-0-" + startSeconds));
        try (HostLock _ = HostLock.acquireLock(directory.resolve("data/validator-0.lock"), startSeconds)) {
            LabProcess duplicateHost = startHost(0, startSeconds);
            LabProcess laterHost = startHost(0, startSeconds + 1);

            assertThat(duplicateHost.process().waitFor(LabProcess.TIMEOUT)).isTrue();
            assertThat(duplicateHost.logFile()).content().contains("already runs --start-at=" + startSeconds);
            assertThat(waitUntil(() -> containsText(laterHost.logFile(), "waiting for the run"), LabProcess.TIMEOUT))
                    .isTrue();
            assertThat(earlierData).exists();
        }
        assertThat(waitUntil(() -> !Files.exists(earlierData), LabProcess.TIMEOUT))
                .isTrue();
    }

    /** Returns the scenario file. */
    private Path prepareCluster(String faults, int hostCount) throws IOException, InterruptedException {
        Path hosts = Files.writeString(directory.resolve("hosts.txt"), "127.0.0.1\n");
        Path scenario = writeScenario("\"none\"", faults, DRAIN_SECONDS + HOST_START_TIMEOUT_SECONDS);
        basePort = LoopbackPorts.reservePorts(hostCount * ValidatorAddresses.PORTS_PER_VALIDATOR);
        startLab(
                        "prepare",
                        scenario,
                        "--hosts",
                        hosts,
                        "--output-dir",
                        directory.resolve("cluster"),
                        "--base-port",
                        basePort)
                .waitForSuccess();
        return scenario;
    }

    /** Returns the hosts by validator index, and then the load. */
    private List<LabProcess> startParts(Path scenario, int hostCount, long startSeconds) throws IOException {
        List<LabProcess> parts = new ArrayList<>();
        for (int validatorIndex = 0; validatorIndex < hostCount; validatorIndex++) {
            parts.add(startHost(validatorIndex, startSeconds));
        }
        parts.add(startLab(
                "load",
                scenario,
                "--cluster-dir=" + directory.resolve("cluster"),
                "--results-dir=" + directory.resolve("results"),
                "--start-at=" + startSeconds));
        return parts;
    }

    /** A host with a connected client keeps running, so these hosts outlast the slowest start of any other part. */
    private void connectReaders(Path scenarioFile, int... validatorIndexes) {
        Scenario scenario = ScenarioFile.read(scenarioFile);
        DealtCluster cluster = PreparedCluster.read(directory.resolve("cluster"), scenario);
        List<ValidatorAddresses> addresses =
                PreparedCluster.readAddresses(directory.resolve("cluster"), cluster.genesis(), scenario);
        for (int index : validatorIndexes) {
            readers.add(new OrderReader(cluster, index, addresses.get(index).clientAddress()));
            readers.getLast().startFollowing();
        }
    }

    private void closeReaders() {
        readers.forEach(OrderReader::close);
        readers.clear();
    }

    /** @param lateValidatorIndex the validator that needs the other hosts to catch up */
    private void waitForParts(List<LabProcess> parts, int lateValidatorIndex) throws Exception {
        parts.getLast().waitForSuccess();
        parts.get(lateValidatorIndex).waitForSuccess();
        closeReaders();
        for (LabProcess part : parts) {
            part.waitForSuccess();
        }
    }

    private LabProcess startHost(int validatorIndex, long startSeconds) throws IOException {
        return startLab(
                "host",
                "--dir=" + directory.resolve("cluster"),
                "--index=" + validatorIndex,
                "--data-dir=" + directory.resolve("data"),
                "--output-dir=" + directory.resolve("results"),
                "--start-at=" + startSeconds);
    }

    private LabProcess startLab(Object... arguments) throws IOException {
        processes.add(startCommand(directory, arguments));
        return processes.getLast();
    }

    private Path writeScenario(String network, String faults, int drainSeconds) throws IOException {
        return Files.writeString(directory.resolve("scenario.json"), """
                {"validator_count": 4, "gateway_count": 8, "reader_count": 1, "network": %s,
                 "load": {"rate": 50, "warmup_seconds": 1, "duration_seconds": 6, "drain_seconds": %s},
                 "faults": [%s]}
                """.formatted(network, drainSeconds, faults));
    }

    private static boolean containsText(Path file, String expectedText) {
        try {
            return Files.readString(file).contains(expectedText);
        } catch (IOException e) {
            return false;
        }
    }

    private static void assertEverythingFinalized(JsonNode summary) {
        assertThat(summary.path("violation_count").intValue()).isZero();
        assertThat(summary.path("ended_without_quorum").asBoolean(true)).isFalse();
        assertThat(summary.path("reader_lag_ms")).hasSize(1);
        assertThat(summary.path("finalized_count").asLong())
                .as(summary.toString())
                .isPositive()
                .isEqualTo(summary.path("offered_count").asLong());
    }
}
