package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nauset.consensus.message.ForwardedEnvelopes;
import org.nauset.consensus.message.ForwardingAllowance;
import org.nauset.consensus.message.PeerVersion;
import org.nauset.consensus.message.StagedPayload;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.message.UplinkProbe;
import org.nauset.consensus.port.CoreTuning;
import org.nauset.consensus.port.ForwardingStatus;
import org.nauset.consensus.port.PeerNetwork;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.simulator.engine.EventScheduler;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.scenario.FaultAction;

/** Ten validators with uplinks of 2.4 MB/s. Validator 0 gets 600 kB/s, whose broadcast would need over twice that. */
class ForwardingTest {
    private static final int VALIDATOR_COUNT = 10;
    private static final long UPLINK_BYTES_PER_SECOND = 2_400_000;
    private static final int STEP_MILLIS = 10;
    private static final int INSTRUCTIONS_PER_STEP = 6;
    private static final List<Integer> FAULTY_INDEXES = List.of(1, 2, 3);

    /** Without suspensions, each faulty proxy would cause about 20 timeouts per second. */
    private static final long MAX_TIMEOUT_COUNT = 80;

    private final Histogram latencyMillis = new Histogram(3);
    private final Set<Integer> proxyIndexes = new HashSet<>();
    private long nextSequence;
    private long measuredCount;

    @Test
    void heavyValidatorForwardsItsExcess() {
        ScriptedCluster cluster = createCluster(UPLINK_BYTES_PER_SECOND, _ -> {});

        runLoad(cluster, 3000, List.of(0), /* isMeasured= */ false);
        runLoad(cluster, 5000, List.of(0), /* isMeasured= */ true);

        assertLatency(cluster, 800);
        ForwardingStatus status = cluster.getStatus(0).forwarding();
        assertThat(status.uplinkBytesPerSecond()).isBetween(UPLINK_BYTES_PER_SECOND / 2, 2 * UPLINK_BYTES_PER_SECOND);
        assertThat(status.timeoutCount()).isZero();
    }

    @Test
    void onsetOfTheLoadKeepsThePromise() {
        ScriptedCluster cluster = createCluster(UPLINK_BYTES_PER_SECOND, _ -> {});
        cluster.runFor(2000);

        runLoad(cluster, 4000, List.of(0), /* isMeasured= */ true);

        assertLatency(cluster, 2000);
    }

    @Test
    void configuredUplinkOverridesTheEstimate() {
        ScriptedCluster cluster = createCluster(
                UPLINK_BYTES_PER_SECOND, script -> script.tuning = CoreTuning.DEFAULTS.withUplink(1L << 30));

        runLoad(cluster, 5000, List.of(0), /* isMeasured= */ true);

        assertThat(proxyIndexes).isEmpty();
        assertThat(latencyMillis.getMaxValue()).isGreaterThan(2500);
    }

    @Test
    void wideLinksCauseNoForwarding() {
        ScriptedCluster cluster = createCluster(20 * UPLINK_BYTES_PER_SECOND, _ -> {});

        runLoad(cluster, 4000, List.of(0), /* isMeasured= */ true);

        assertThat(proxyIndexes).isEmpty();
    }

    @Test
    void slowRecipientsCauseNoForwarding() {
        ScriptedCluster cluster = createCluster(8 * UPLINK_BYTES_PER_SECOND, _ -> {});
        cluster.runFor(2000);
        cluster.delayDeliveries(delivery ->
                delivery.message() instanceof UplinkProbe probe && probe.queuedBytes() > 0 && delivery.recipient() > 4
                        ? 80
                        : 0);

        runLoad(cluster, 3000, List.of(0), /* isMeasured= */ true);

        assertThat(proxyIndexes).isEmpty();
    }

    @Test
    void droppedBatchRequeuesNoOtherEnvelope() {
        ScriptedCluster cluster = createCluster(UPLINK_BYTES_PER_SECOND, _ -> {});
        runLoad(cluster, 2500, List.of(0), /* isMeasured= */ false);
        List<Envelope> dropped = new ArrayList<>();
        cluster.dropDeliveries(delivery -> {
            if (delivery.recipient() == 1 && delivery.message() instanceof ForwardedEnvelopes batch) {
                batch.frames().forEach(frame -> dropped.add(Envelope.decode(frame)));
                return true;
            }
            return false;
        });

        runLoad(cluster, 1000, List.of(0), /* isMeasured= */ true);

        assertLatency(cluster, 2000);
        assertThat(Objects.requireNonNull(cluster.getValidator(0).findProcess())
                        .getQueueStatistics()
                        .requeuedCount())
                .isBetween(
                        1L,
                        dropped.stream().mapToLong(Envelope::getPayloadCount).sum());
    }

    @Test
    void evenLoadCausesNoForwarding() {
        ScriptedCluster cluster = createCluster(UPLINK_BYTES_PER_SECOND / 2, _ -> {});

        runLoad(cluster, 4000, cluster.listRunningIndexes(), /* isMeasured= */ true);

        assertThat(proxyIndexes).isEmpty();
    }

    @Test
    void censoringProxiesAreSuspended() {
        ScriptedCluster cluster =
                createCluster(UPLINK_BYTES_PER_SECOND, script -> assignLie(script, FaultAction.CENSOR));

        runLoad(cluster, 2500, List.of(0), /* isMeasured= */ false);
        runLoad(cluster, 8000, List.of(0), /* isMeasured= */ true);

        assertLatency(cluster, 2000);
        assertThat(cluster.getStatus(0).forwarding().timeoutCount()).isBetween(1L, MAX_TIMEOUT_COUNT);
    }

    @Test
    void proxiesThatBeginToDropInTurnKeepThePromise() {
        ScriptedCluster cluster = createCluster(UPLINK_BYTES_PER_SECOND, _ -> {});
        runLoad(cluster, 2500, List.of(0), /* isMeasured= */ false);

        for (int period = 0; period < 12; period++) {
            int droppingIndex = FAULTY_INDEXES.get(period % FAULTY_INDEXES.size());
            cluster.dropDeliveries(delivery ->
                    delivery.message() instanceof ForwardedEnvelopes && delivery.recipient() == droppingIndex);
            runLoad(cluster, 600, List.of(0), /* isMeasured= */ true);
        }

        assertLatency(cluster, 2500);
    }

    @Test
    void forwardedFloodDoesNotSaturateTheProxies() {
        ScriptedCluster cluster =
                createCluster(UPLINK_BYTES_PER_SECOND, script -> assignLie(script, FaultAction.ABUSE_FORWARDING));
        List<Integer> honestIndexes = cluster.listRunningIndexes();

        runLoad(cluster, 8000, honestIndexes, /* isMeasured= */ true);

        assertLatency(cluster, 1500);
        assertThat(cluster.getStatus(0).forwarding().proxiedBytes()).isPositive();
    }

    @Test
    void forwardedFloodDelaysNoBusyMember() {
        ScriptedCluster cluster =
                createCluster(UPLINK_BYTES_PER_SECOND, script -> assignLie(script, FaultAction.ABUSE_FORWARDING));

        runLoad(cluster, 8000, List.of(0), /* isMeasured= */ true);

        assertLatency(cluster, 3000);
    }

    /** Three liars follow the protocol, with a load that no proxies could carry. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void liarsThatBroadcastAndForwardHeavilyDelayNoBusyMember() {
        ScriptedCluster cluster = createCluster(UPLINK_BYTES_PER_SECOND, _ -> {});
        String[] payloads = Collections.nCopies(12, "x".repeat(850)).toArray(String[]::new);

        for (int step = 0; step < 600; step++) {
            for (int index : FAULTY_INDEXES) {
                cluster.submitEnvelope(index, cluster.signInstructions(nextSequence, payloads));
                nextSequence += payloads.length;
            }
            runLoad(cluster, STEP_MILLIS, List.of(0), /* isMeasured= */ true);
        }
        cluster.runFor(3000);

        assertThat(latencyMillis.getCountBetweenValues(0, 3000)).isEqualTo(measuredCount);
    }

    @ParameterizedTest
    @EnumSource(names = {"ABUSE_FORWARDING", "WITHHOLD"})
    void lyingProxiesKeepThePromise(FaultAction action) {
        ScriptedCluster cluster = createCluster(UPLINK_BYTES_PER_SECOND, script -> assignLie(script, action));

        runLoad(cluster, 2500, List.of(0), /* isMeasured= */ false);
        FAULTY_INDEXES.forEach(index -> cluster.observeLiarDeliveries(index, this::recordProxy));
        runLoad(cluster, 8000, List.of(0), /* isMeasured= */ true);

        assertThat(proxyIndexes).containsAll(FAULTY_INDEXES);
        assertLatency(cluster, 3000);
    }

    @Test
    void delayingProxiesAreSuspended() {
        ScriptedCluster cluster = createCluster(UPLINK_BYTES_PER_SECOND, _ -> {});
        runLoad(cluster, 3000, List.of(0), /* isMeasured= */ false);
        cluster.delayDeliveries(delivery ->
                delivery.message() instanceof ForwardedEnvelopes && FAULTY_INDEXES.contains(delivery.recipient())
                        ? 5000
                        : 0);

        runLoad(cluster, 4500, List.of(0), /* isMeasured= */ true);

        assertThat(cluster.getStatus(0).forwarding().timeoutCount()).isBetween(1L, MAX_TIMEOUT_COUNT);
        assertLatency(cluster, 2000);
    }

    @Test
    void killedProxiesKeepThePromise() {
        ScriptedCluster cluster = createCluster(UPLINK_BYTES_PER_SECOND, _ -> {});
        runLoad(cluster, 2500, List.of(0), /* isMeasured= */ false);
        runLoad(cluster, 500, List.of(0), /* isMeasured= */ true);

        FAULTY_INDEXES.forEach(cluster::stopValidator);
        runLoad(cluster, 4000, List.of(0), /* isMeasured= */ true);

        assertLatency(cluster, 2000);
    }

    @Test
    void peerThatWithholdsItsUnitsIsNoProxy() {
        ScriptedCluster cluster = createCluster(UPLINK_BYTES_PER_SECOND, _ -> {});
        cluster.dropDeliveries(delivery -> delivery.sender() == 1 && delivery.message() instanceof UnitMessage);

        runLoad(cluster, 4000, List.of(0), /* isMeasured= */ false);

        assertThat(proxyIndexes).isNotEmpty().doesNotContain(1);
    }

    @Test
    void peerThatWithholdsItsPayloadsIsNoProxy() {
        ScriptedCluster cluster = createCluster(UPLINK_BYTES_PER_SECOND, script -> script.demandsStaging = true);
        cluster.dropDeliveries(delivery -> delivery.recipient() != 0
                && delivery.message() instanceof StagedPayload payload
                && payload.creator() == 1);
        runLoad(cluster, 100, List.of(1), /* isMeasured= */ false);
        cluster.runFor(1200);

        runLoad(cluster, 2000, List.of(0), /* isMeasured= */ false);

        assertThat(proxyIndexes).isNotEmpty().doesNotContain(1);
    }

    @Test
    void smallPayloadsDoNotInheritTheDelayOfLargeOnes() {
        ScriptedCluster cluster = createCluster(20 * UPLINK_BYTES_PER_SECOND, script -> script.demandsStaging = true);
        cluster.runFor(2000);
        cluster.delayDeliveries(delivery -> delivery.message() instanceof StagedPayload ? 600 : 0);
        runLoad(cluster, 1000, List.of(0), /* isMeasured= */ false);

        for (int round = 0; round < 60; round++) {
            submitInstruction(cluster, 0, "x", /* isMeasured= */ round >= 50);
            cluster.runFor(50);
        }

        assertLatency(cluster, 600);
    }

    @Test
    void envelopesBecomeFinalIfEveryProxyDropsThem() {
        ScriptedCluster cluster = createCluster(UPLINK_BYTES_PER_SECOND, _ -> {});
        runLoad(cluster, 2500, List.of(0), /* isMeasured= */ false);
        cluster.dropDeliveries(delivery -> delivery.message() instanceof ForwardedEnvelopes);

        runLoad(cluster, 500, List.of(0), /* isMeasured= */ true);

        assertLatency(cluster, 3000);
        assertThat(cluster.getStatus(0).forwarding().timeoutCount()).isPositive();
    }

    @Test
    void peerOfTheEarlierReleaseIsNoProxy() {
        ScriptedCluster cluster = createCluster(UPLINK_BYTES_PER_SECOND, _ -> {});
        cluster.runFor(2500);
        cluster.simulation.getNetwork().setPeerVersion(1, PeerVersion.V3);

        runLoad(cluster, 4000, List.of(0), /* isMeasured= */ false);

        assertThat(proxyIndexes).isNotEmpty().doesNotContain(1);
        assertThat(cluster.getStatus(0).forwarding().timeoutCount()).isZero();
    }

    @Test
    void forgedEnvelopeEntersNoUnitAndEndsTheAllowance() {
        ScriptedCluster cluster = new ScriptedCluster(_ -> {});
        cluster.runFor(3000);
        PeerNetwork liar = cluster.simulation.getNetwork().createPort(1);
        liar.send(
                0,
                new ForwardedEnvelopes(
                        List.of(cluster.signInstructions(0, "valid").getEncoded())));
        cluster.runFor(1000);
        long proxiedBytes = cluster.getStatus(0).forwarding().proxiedBytes();
        assertThat(proxiedBytes).isPositive();

        Envelope forged = Envelope.createUnsigned(
                EntryKind.INSTRUCTION,
                /* isOrdered= */ false,
                cluster.getGateway().computeId(),
                1,
                List.of(Bytes.EMPTY));
        liar.send(0, new ForwardedEnvelopes(List.of(forged.getEncoded())));
        cluster.runFor(100);
        liar.send(
                0,
                new ForwardedEnvelopes(
                        List.of(cluster.signInstructions(2, "valid").getEncoded())));
        List<Long> allowances = new ArrayList<>();
        cluster.observeDeliveries(delivery -> {
            if (delivery.sender() == 0
                    && delivery.recipient() == 1
                    && delivery.message() instanceof ForwardingAllowance allowance) {
                allowances.add(allowance.bytesPerSecond());
            }
        });
        cluster.runFor(2000);

        assertThat(cluster.getStatus(0).forwarding().proxiedBytes()).isEqualTo(proxiedBytes);
        assertThat(allowances).isNotEmpty().containsOnly(0L);
    }

    private static void assignLie(ClusterScript script, FaultAction action) {
        script.lies = List.of(Fault.createLie(3, Fault.NO_END_SECONDS, action, FAULTY_INDEXES, 2));
    }

    private ScriptedCluster createCluster(long uplinkBytesPerSecond, Consumer<ClusterScript> customizer) {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.validatorCount = VALIDATOR_COUNT;
            script.maxUnitBytes = 160 << 10;
            script.delayModel = (_, _) -> 25_000;
            customizer.accept(script);
        });
        cluster.listRunningIndexes()
                .forEach(index -> cluster.simulation.getNetwork().setSendRate(index, uplinkBytesPerSecond));
        cluster.observeDeliveries(this::recordProxy);
        return cluster;
    }

    private void recordProxy(ScriptedCluster.Delivery delivery) {
        if (delivery.message() instanceof ForwardedEnvelopes && delivery.sender() == 0) {
            proxyIndexes.add(delivery.recipient());
        }
    }

    private void runLoad(ScriptedCluster cluster, int millis, List<Integer> validatorIndexes, boolean isMeasured) {
        String payload = "x".repeat(850);
        for (int step = 0; step < millis / STEP_MILLIS; step++) {
            for (int count = 0; count < INSTRUCTIONS_PER_STEP; count++) {
                int index = validatorIndexes.get((int) (nextSequence % validatorIndexes.size()));
                submitInstruction(cluster, index, payload, isMeasured);
            }
            cluster.runFor(STEP_MILLIS);
        }
    }

    private void submitInstruction(ScriptedCluster cluster, int validatorIndex, String payload, boolean isMeasured) {
        measuredCount += isMeasured ? 1 : 0;
        cluster.getValidator(validatorIndex)
                .submitEnvelopes(List.of(cluster.signInstructions(nextSequence++, payload)), micros -> {
                    if (isMeasured) {
                        latencyMillis.recordValue(micros / EventScheduler.MICROS_PER_MILLI);
                    }
                });
    }

    /** Every measured instruction has a certified entry, and its outcome came within maxMillis. */
    private void assertLatency(ScriptedCluster cluster, long maxMillis) {
        cluster.runFor(maxMillis);
        assertThat(latencyMillis.getTotalCount()).isEqualTo(measuredCount);
        assertThat(latencyMillis.getMaxValue()).isLessThanOrEqualTo(maxMillis);
        List<Entry> entries = ScriptedCluster.listEntries(
                cluster.readBlocks(0, cluster.getStatus(0).certifiedHeight()));
        Digest gatewayId = cluster.getGateway().computeId();
        assertThat(entries.stream()
                        .filter(entry ->
                                entry.clientId().equals(gatewayId) && entry.sequence() >= nextSequence - measuredCount)
                        .count())
                .isEqualTo(measuredCount);
    }
}
