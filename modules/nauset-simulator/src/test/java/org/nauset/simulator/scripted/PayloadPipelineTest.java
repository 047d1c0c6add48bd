package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.message.PipelinedPayload;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.port.CoreTuning;
import org.nauset.consensus.port.HighLoadTuning;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.EnvelopeHeader;
import org.nauset.protocol.unit.UnitPayload;
import org.nauset.simulator.engine.EventScheduler;

/** Seven of ten validators run, so every round needs the unit of each. Their broadcasts take 0.5 MB/s each. */
class PayloadPipelineTest {
    private static final int DELAY_MILLIS = 70;
    private static final long NARROW_BYTES_PER_SECOND = 800_000;
    private static final long WIDE_BYTES_PER_SECOND = 100 * NARROW_BYTES_PER_SECOND;
    private static final int STEP_MILLIS = 10;
    private static final List<Integer> RUNNING_INDEXES =
            IntStream.range(0, 7).boxed().toList();
    private static final Consumer<ClusterScript> CONFIGURE_NARROW_UPLINK =
            script -> script.tuning = CoreTuning.DEFAULTS.withUplink(NARROW_BYTES_PER_SECOND);

    private final Histogram latencyMillis = new Histogram(3);
    private long submittedCount;

    /** If each unit left with its payload, a round would take 70 ms / (1 - 0.5 / 0.8), and longer with the other messages. */
    @Test
    void busyUplinksDoNotSlowTheRounds() {
        ScriptedCluster cluster = createCluster(NARROW_BYTES_PER_SECOND, _ -> {});
        runLoad(cluster, 4000);
        long firstRound = cluster.getStatus(0).quorumRound();

        runLoad(cluster, 4000);

        assertThat(4000 / (cluster.getStatus(0).quorumRound() - firstRound)).isLessThan(3 * DELAY_MILLIS / 2);
        assertAllFinal(cluster, 1500);
    }

    @Test
    void wideUplinksSendWholeUnits() {
        ScriptedCluster cluster = createCluster(WIDE_BYTES_PER_SECOND, _ -> {});

        runLoad(cluster, 3000);

        assertAllFinal(cluster, 600);
        assertThat(cluster.getEventCount("pipelined_units")).isZero();
    }

    /** The copies of a round need about 70 ms of the configured uplink, which the interval covers. */
    @Test
    void highLoadIntervalEndsPipelining() {
        ScriptedCluster cluster = createCluster(WIDE_BYTES_PER_SECOND, script -> {
            script.tuning = CoreTuning.DEFAULTS.withUplink(2 * NARROW_BYTES_PER_SECOND);
            script.highLoad = new HighLoadTuning(20, 0, 0, 160, 0);
        });
        runLoad(cluster, 2000);
        long pipelinedCount = cluster.getEventCount("pipelined_units");

        runLoad(cluster, 2000);

        assertThat(cluster.getEventCount("pipelined_units")).isEqualTo(pipelinedCount);
        assertAllFinal(cluster, 1500);
    }

    /** A peer of release 0.3.0 may vote in that version. */
    @Test
    void previousProtocolVersionSendsWholeUnits() {
        ScriptedCluster cluster = createCluster(
                WIDE_BYTES_PER_SECOND, CONFIGURE_NARROW_UPLINK.andThen(ClusterScript::startInPreviousVersion));

        runLoad(cluster, 2000);

        assertAllFinal(cluster, 1000);
        assertThat(cluster.getEventCount("pipelined_units")).isZero();
    }

    /** The copies of a round need over 40 ms of the configured uplink. The links are wide, so only the creator can spread them. */
    @Test
    void copiesOfAPayloadLeaveInTurn() {
        ScriptedCluster cluster = createCluster(WIDE_BYTES_PER_SECOND, CONFIGURE_NARROW_UPLINK);
        runLoad(cluster, 1000);
        Map<Bytes, List<Long>> arrivalMillis = new HashMap<>();
        cluster.observeDeliveries(delivery -> {
            if (delivery.sender() == 0 && delivery.message() instanceof PipelinedPayload(Bytes payload)) {
                arrivalMillis
                        .computeIfAbsent(payload, _ -> new ArrayList<>())
                        .add(cluster.simulation.getContext().getNowMicros() / EventScheduler.MICROS_PER_MILLI);
            }
        });

        runLoad(cluster, 1000);

        assertThat(arrivalMillis.values().stream().filter(times -> times.size() == RUNNING_INDEXES.size() - 1))
                .hasSizeGreaterThan(10)
                .allSatisfy(
                        times -> assertThat(times.getLast() - times.getFirst()).isBetween(10L, 44L));
    }

    /** Empty units would lower the median, and so make the others heavy. */
    @Test
    void slowRoundsCauseNoEmptyUnits() {
        ScriptedCluster cluster = createCluster(WIDE_BYTES_PER_SECOND, CONFIGURE_NARROW_UPLINK);
        runLoad(cluster, 1000);
        cluster.delayDeliveries(_ -> 1100);
        runLoad(cluster, 6000);
        List<Integer> payloadSizes = new ArrayList<>();
        cluster.observeDeliveries(delivery -> {
            if (delivery.message() instanceof UnitMessage message) {
                payloadSizes.add(message.unit().payload().getLength());
            }
        });

        runLoad(cluster, 5000);

        assertThat(payloadSizes).isNotEmpty().doesNotContain(0);
    }

    @Test
    void unitWhosePayloadIsLostIsRepeated() {
        ScriptedCluster cluster = createCluster(WIDE_BYTES_PER_SECOND, CONFIGURE_NARROW_UPLINK);
        runLoad(cluster, 1000);
        cluster.dropDeliveries(delivery -> delivery.sender() == 0 && delivery.message() instanceof PipelinedPayload);
        runLoad(cluster, 1000);
        cluster.dropDeliveries(_ -> false);

        runLoad(cluster, 1000);

        assertAllFinal(cluster, 3000);
    }

    @Test
    void headerIsNotJoinedWithAnotherPayload() {
        ScriptedCluster cluster = createCluster(WIDE_BYTES_PER_SECOND, CONFIGURE_NARROW_UPLINK);
        runLoad(cluster, 1000);
        PipelinedPayload otherPayload =
                new PipelinedPayload(UnitPayload.encode(List.of(cluster.signInstructions(60_000, "other"))));

        for (int step = 0; step < 50; step++) {
            cluster.simulation.getNetwork().createPort(0).send(1, otherPayload);
            runLoad(cluster, STEP_MILLIS);
        }

        assertAllFinal(cluster, 3000);
    }

    private static ScriptedCluster createCluster(long uplinkBytesPerSecond, Consumer<ClusterScript> customizer) {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.validatorCount = 10;
            script.delayModel = (_, _) -> DELAY_MILLIS * EventScheduler.MICROS_PER_MILLI;
            customizer.accept(script);
        });
        RUNNING_INDEXES.forEach(index -> cluster.simulation.getNetwork().setSendRate(index, uplinkBytesPerSecond));
        cluster.runFor(2000);
        IntStream.range(RUNNING_INDEXES.size(), 10).forEach(cluster::stopValidator);
        return cluster;
    }

    private void runLoad(ScriptedCluster cluster, int millis) {
        for (int step = 0; step < millis / STEP_MILLIS; step++) {
            for (int index : RUNNING_INDEXES) {
                cluster.getValidator(index)
                        .submitEnvelopes(
                                List.of(signInstruction(cluster)),
                                micros -> latencyMillis.recordValue(micros / EventScheduler.MICROS_PER_MILLI));
            }
            cluster.runFor(STEP_MILLIS);
        }
    }

    private Envelope signInstruction(ScriptedCluster cluster) {
        EnvelopeHeader header = new EnvelopeHeader(
                WireFormat.forRules(cluster.keys.clusterContext().getCommittee().getRules()),
                EntryKind.INSTRUCTION,
                /* isOrdered= */ false,
                cluster.getGateway().computeId());
        return cluster.recordSigned(
                cluster.getGateway(),
                Envelope.createUnsigned(header, submittedCount++, List.of(Bytes.wrap(new byte[650])), List.of())
                        .copyWithSignature(
                                cluster.getSigningContext(),
                                cluster.keys.gatewayKeys().getFirst()));
    }

    /** The last payloads are staged when the load ends, and must still enter units. */
    private void assertAllFinal(ScriptedCluster cluster, long maxMillis) {
        cluster.runFor(maxMillis);
        assertThat(latencyMillis.getTotalCount()).isEqualTo(submittedCount);
        assertThat(latencyMillis.getMaxValue()).isLessThanOrEqualTo(maxMillis);
        int height = (int) cluster.getStatus(0).certifiedHeight();
        assertThat(ScriptedCluster.listEntries(cluster.waitForIdenticalBlocks(height)))
                .hasSize((int) submittedCount);
    }
}
