package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.message.Attestation;
import org.nauset.consensus.message.SheddingNotice;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.version.ProtocolRules;
import org.nauset.simulator.cluster.ProcessTiming;
import org.nauset.simulator.engine.SimulationContext;
import org.nauset.simulator.host.Host;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.scenario.FaultAction;
import org.nauset.simulator.workload.TimedGateway;

/** Ten validators, so f = 3. The last one has one slow core for all of its workers. */
class LoadSheddingClusterTest {
    private static final int SLOW_INDEX = 9;
    private static final List<Integer> FAULTY_INDEXES = List.of(0, 1, 2);
    private static final List<Integer> HONEST_INDEXES = List.of(3, 4, 5, 6, 7, 8, 9);
    private static final ProcessTiming SLOW_TIMING =
            new ProcessTiming((scheduler, _) -> new OneCoreHost(scheduler, new ArrayDeque<>()), 0, 0, 0);

    /** Runs one task at a time, in order. */
    private record OneCoreHost(Host.Scheduler scheduler, Deque<Runnable> tasks) implements Host {
        private static final long TASK_MICROS = 14_000;

        @Override
        public void scheduleStep(Runnable step) {
            scheduler.scheduleAction(0, step);
        }

        @Override
        public <T> void runTask(TaskRunner.Priority priority, Supplier<T> task, Consumer<T> onResult) {
            tasks.add(() -> onResult.accept(task.get()));
            if (tasks.size() == 1) {
                scheduler.scheduleAction(TASK_MICROS, this::finishTask);
            }
        }

        private void finishTask() {
            tasks.element().run();
            tasks.remove();
            if (!tasks.isEmpty()) {
                scheduler.scheduleAction(TASK_MICROS, this::finishTask);
            }
        }
    }

    private static ScriptedCluster startCluster(Consumer<ClusterScript> customizer) {
        return new ScriptedCluster(script -> {
            script.validatorCount = SLOW_INDEX + 1;
            script.timingsByValidator = Map.of(SLOW_INDEX, SLOW_TIMING);
            customizer.accept(script);
        });
    }

    @Test
    void slowValidatorThatEveryQuorumNeedsLeavesItsChecksToTheOthers() {
        ScriptedCluster cluster = startCluster(_ -> {});
        cluster.waitForHeight(3);
        FAULTY_INDEXES.forEach(cluster::stopValidator);
        cluster.runLoad(0, 400, HONEST_INDEXES);
        long slowCount = countChecks(cluster, SLOW_INDEX);
        long totalCount = countAllChecks(cluster);
        long height = cluster.getReportedHeight();

        cluster.runLoad(400, 200, HONEST_INDEXES);

        assertThat(countChecks(cluster, SLOW_INDEX)).isEqualTo(slowCount);
        assertThat(countAllChecks(cluster) - totalCount)
                .as("f checks per envelope")
                .isLessThan(3 * 220);
        assertThat(cluster.getReportedHeight() - height).isGreaterThan(35);
    }

    @ParameterizedTest
    @ValueSource(ints = {ProtocolRules.SESSION_VERSION, ProtocolRules.STAGING_VERSION})
    void slowValidatorLeavesTheChecksOfAnUnattestedFloodToTheOthers(int protocolVersion) {
        ScriptedCluster cluster = startCluster(script -> {
            script.protocolVersion = protocolVersion;
            script.lies = Stream.of(FaultAction.FLOOD_INSTRUCTIONS, FaultAction.WITHHOLD_ATTESTATIONS)
                    .map(action -> Fault.createLie(0, Fault.NO_END_SECONDS, action, FAULTY_INDEXES, 2))
                    .toList();
        });
        cluster.runLoad(0, 400, HONEST_INDEXES);
        long slowCount = countChecks(cluster, SLOW_INDEX);
        long promptCount = countChecks(cluster, SLOW_INDEX - 1);

        cluster.runLoad(400, 200, HONEST_INDEXES);

        long newPromptCount = countChecks(cluster, SLOW_INDEX - 1) - promptCount;
        assertThat(newPromptCount).isGreaterThan(1000);
        assertThat(countChecks(cluster, SLOW_INDEX) - slowCount).isLessThan(newPromptCount / 20);
    }

    /** The slow validator is the home of three gateways, which submit 500, 50 and 5 instructions a second. */
    @Test
    void gatewaysLeaveAValidatorThatStaysSlowWithoutARefusalOrADelay() {
        ScriptedCluster cluster = startCluster(script -> {
            script.gatewayCount = 30;
            script.timingsByValidator = Map.of(SLOW_INDEX, new ProcessTiming(0, 60_000, 0, 0));
        });
        FAULTY_INDEXES.forEach(cluster::stopValidator);
        List<TimedGateway> gateways = Stream.of(9, 19, 29)
                .map(index -> new TimedGateway(
                        cluster.simulation.getContext(),
                        cluster.keys,
                        cluster.simulation.getLedger(),
                        cluster.simulation.listClientApis(),
                        index,
                        _ -> 5000))
                .toList();
        Histogram latencies = new Histogram(3);
        submitPayloads(cluster, gateways, 4000, latencies);
        long acceptedCount = cluster.getProcess(SLOW_INDEX).getQueueStatistics().acceptedCount();

        submitPayloads(cluster, gateways, 4000, latencies);

        assertThat(acceptedCount).isGreaterThan(500);
        assertThat(cluster.getProcess(SLOW_INDEX).getQueueStatistics().acceptedCount() - acceptedCount)
                .isLessThan(20);
        cluster.runFor(1000);
        assertThat(latencies.getTotalCount()).isEqualTo(8 * 555);
        assertThat(latencies.getMaxValue()).isLessThan(700_000);
    }

    /** One validator may shed, and a second one until it has the notice of a slower one. */
    @Test
    void equallySlowValidatorsDoNotAllShed() {
        ScriptedCluster cluster = startCluster(script -> script.timing = SLOW_TIMING);
        cluster.runLoad(0, 600, HONEST_INDEXES);
        List<Integer> senders = new ArrayList<>();
        cluster.observeDeliveries(delivery -> {
            if (delivery.message() instanceof SheddingNotice) {
                senders.add(delivery.sender());
            }
        });

        cluster.runLoad(600, 600, HONEST_INDEXES);

        assertThat(senders).as("12 notices to 9 peers per validator").hasSizeLessThan(2 * 12 * 9);
    }

    @Test
    void reconnectedValidatorReceivesTheAttestationsOfOpenUnits() {
        ScriptedCluster cluster = startCluster(script -> script.timingsByValidator = Map.of());
        cluster.runLoad(0, 100, HONEST_INDEXES);
        cluster.pauseRounds();
        cluster.runFor(500);
        cluster.stopValidator(0);
        List<Integer> attesters = new ArrayList<>();
        cluster.observeDeliveries(delivery -> {
            if (delivery.recipient() == 0 && delivery.message() instanceof Attestation) {
                attesters.add(delivery.sender());
            }
        });

        cluster.startValidator(0);
        cluster.runFor(1000);

        assertThat(attesters).hasSizeGreaterThan(FAULTY_INDEXES.size());
    }

    private static void submitPayloads(
            ScriptedCluster cluster, List<TimedGateway> gateways, int durationMillis, Histogram latencies) {
        SimulationContext context = cluster.simulation.getContext();
        for (int millis = 0; millis < durationMillis; millis += 2) {
            long startMicros = context.getNowMicros();
            for (int index = 0, intervalMillis = 2; index < gateways.size(); index++, intervalMillis *= 10) {
                if (millis % intervalMillis == 0) {
                    gateways.get(index)
                            .submitPayload(
                                    Bytes.EMPTY,
                                    () -> latencies.recordValue(context.getNowMicros() - startMicros),
                                    () -> {});
                }
            }
            cluster.runFor(2);
        }
    }

    private static long countChecks(ScriptedCluster cluster, int index) {
        return cluster.getStatus(index).verifiedSignatureCount();
    }

    private static long countAllChecks(ScriptedCluster cluster) {
        return IntStream.rangeClosed(FAULTY_INDEXES.size(), SLOW_INDEX)
                .mapToLong(index -> countChecks(cluster, index))
                .sum();
    }
}
