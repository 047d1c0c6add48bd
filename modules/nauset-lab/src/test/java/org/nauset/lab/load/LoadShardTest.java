package org.nauset.lab.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.admin.cluster.ClusterLayout;
import org.nauset.admin.cluster.TestClusterOptions;
import org.nauset.admin.cluster.TestClusterWriter;
import org.nauset.admin.cluster.ValidatorAddresses;
import org.nauset.lab.check.MergeCommand;
import org.nauset.lab.check.ValidatorReport;
import org.nauset.lab.history.GatewayHistory;
import org.nauset.lab.history.OrderReader;
import org.nauset.lab.history.ShardHistory;
import org.nauset.protocol.file.JsonDocuments;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.simulator.scenario.Scenario;
import org.nauset.simulator.scenario.ScenarioFile;
import org.nauset.validator.config.ValidatorConfig;
import org.nauset.validator.peer.LoopbackPorts;
import org.nauset.validator.runtime.Validator;
import org.nauset.validator.runtime.ValidatorExtensions;

/** Runs a shard against four validators in this JVM, reads their orders and merges the results. */
@Timeout(180)
class LoadShardTest {
    private static final int VALIDATOR_COUNT = 4;
    private static final int GATEWAY_COUNT = 8;
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @TempDir
    Path directory;

    private final List<Validator> validators = new ArrayList<>();
    private final List<OrderReader> readers = new ArrayList<>();
    private DealtCluster cluster;

    @BeforeEach
    void startCluster() {
        List<ValidatorAddresses> addresses = ValidatorAddresses.assignAddresses(
                VALIDATOR_COUNT,
                List.of(ValidatorAddresses.LOOPBACK_HOST),
                LoopbackPorts.reservePorts(VALIDATOR_COUNT * ValidatorAddresses.PORTS_PER_VALIDATOR));
        ClusterLayout layout = new ClusterLayout(directory.resolve("cluster"));
        cluster = TestClusterWriter.writeCluster(
                TestClusterOptions.createDefaults(layout.directory(), addresses, GATEWAY_COUNT));
        for (int i = 0; i < VALIDATOR_COUNT; i++) {
            validators.add(
                    Validator.start(ValidatorConfig.read(layout.getValidatorConfigFile(i)), ValidatorExtensions.NONE));
            readers.add(new OrderReader(cluster, i, addresses.get(i).clientAddress()));
        }
    }

    @AfterEach
    void stopCluster() {
        readers.forEach(OrderReader::close);
        validators.forEach(Validator::close);
    }

    @Test
    void finalizesEveryAcceptedInstructionOnceAcrossGatewayRestarts() throws Exception {
        readers.getFirst().startFollowing();
        JsonNode summary = runScenario("""
                {"validator_count": 4, "gateway_count": 8,
                 "load": {"rate": 100, "warmup_seconds": 1, "duration_seconds": 3},
                 "faults": [{"action": "gateway_restart", "at_seconds": 0.5},
                            {"action": "gateway_restart", "at_seconds": 1, "until_seconds": 2, "gateways": [1]}]}
                """, 0);
        assertThat(summary.path("reconnect_count").asInt()).isEqualTo(GATEWAY_COUNT + 1);
        assertThat(summary.path("reconnect_p50_ms").asInt()).isPositive();
        assertThat(summary.path("unfinished_count").asInt()).isZero();
        assertThat(summary.path("finalized_count").asInt()).isPositive();
        assertThat(summary.path("member_refused_counts").path(1).asInt()).isPositive();
    }

    @Test
    void acceptsEntriesThatBecomeFinalAfterTheDrain() throws Exception {
        JsonNode summary = runScenario("""
                {"validator_count": 4, "gateway_count": 8,
                 "load": {"rate": 200, "duration_seconds": 3, "drain_seconds": 0}}
                """, MergeCommand.UNFINISHED_EXIT_CODE);
        assertThat(summary.path("unfinished_count").asInt()).isPositive();
        assertThat(summary.path("max_ms").isNull()).isTrue();
        assertThat(summary.path("order_length").asInt())
                .isGreaterThan(summary.path("finalized_count").asInt());
    }

    /** Asserts that the history check passes, and returns the summary. */
    private JsonNode runScenario(String json, int expectedExitCode) throws Exception {
        Scenario scenario = ScenarioFile.parse(json, directory);
        Path resultsDirectory = directory.resolve("results");
        LoadPlan plan = new LoadPlan(scenario, null, 0, 1);
        long receiptCount;
        try (ClientContexts contexts = new ClientContexts(cluster.genesis(), List.of(), 2)) {
            LoadShard shard = new LoadShard(scenario, plan, cluster, contexts, null);
            assertThat(shard.connectGateways(Instant.now().plus(TIMEOUT))).isZero();
            waitUntil(() -> validators.stream()
                    .allMatch(validator -> validator.getStatus().core().certifiedHeight() > 0));
            ShardHistory history = shard.runLoad(System.currentTimeMillis(), resultsDirectory, _ -> null);
            receiptCount = history.gateways().stream()
                    .mapToLong(GatewayHistory::receiptCount)
                    .sum();
        }
        long minEndPosition = receiptCount + (scenario.load().drainSeconds() == 0 ? 1 : 0);
        waitUntil(() -> validators.stream()
                .allMatch(validator -> validator.getStatus().core().nextPosition() >= minEndPosition));
        for (int i = 0; i < VALIDATOR_COUNT; i++) {
            readers.get(i).writeResults(resultsDirectory, TIMEOUT);
            new ValidatorReport(i, true, 0, 0, List.of(), List.of(), List.of(), List.of()).write(resultsDirectory);
        }
        assertThat(MergeCommand.mergeResults(scenario, resultsDirectory)).isEqualTo(expectedExitCode);
        return JsonDocuments.parseDocument(Files.readString(resultsDirectory.resolve("summary.json")), JsonNode.class);
    }

    /** The test's timeout interrupts the wait. */
    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(20);
        }
    }
}
