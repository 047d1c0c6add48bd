package org.nauset.client.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nauset.client.fake.Behavior;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.internal.routing.ValidatorHealth;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;

/** The f nearest validators fail together, so no receipt shows the process that the cluster is running. */
class RegionFailureTest {
    private static final List<Integer> NEAR_VALIDATORS = List.of(0, 1, 2);
    private static final int GATEWAY_COUNT = 60;

    private FakeCluster cluster;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new FakeCluster(10, GATEWAY_COUNT, NEAR_VALIDATORS);
        cluster.setCreatesEmptyBlocks(true);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @EnumSource(names = {"CUT_OFF", "SILENT"})
    void marksAllLaggingValidatorsIncludingUnusedOnes(Behavior behavior) {
        submitThroughFault(behavior);
        FakeCluster.waitUntil(() ->
                NEAR_VALIDATORS.stream().allMatch(index -> getHealth(index).isLagging(System.nanoTime())));
    }

    @Test
    void leavesCensorsWhoseCheckpointsAreCurrent() {
        submitThroughFault(Behavior.CENSOR);
        assertThat(getHealth(0).isFaulty(System.nanoTime())).isTrue();
    }

    @Test
    void marksNoValidatorWhileOnlyOneHoldsTheLastCheckpoints() throws InterruptedException {
        FakeCluster.assertAllFinal(FakeCluster.submitPayloads(cluster.openGateway(0), 0, 1));
        cluster.getValidators().subList(0, 9).forEach(validator -> validator.setBehavior(Behavior.CUT_OFF));
        FakeCluster.waitUntil(() -> requestSurveyHeight() > 0);
        long height = requestSurveyHeight();
        FakeCluster.waitUntil(() -> requestSurveyHeight() > height);
        cluster.getValidator(9).setBehavior(Behavior.CUT_OFF);
        TimeUnit.NANOSECONDS.sleep(2 * cluster.getContext().getProgress().getTimeoutNanos());
        assertThat(IntStream.range(0, 10)).noneMatch(index -> getHealth(index).isLagging(System.nanoTime()));
    }

    @Test
    void avoidsOnlyAValidatorThatMoreThanTheFaultBoundHaveMuted() {
        cluster.getValidators()
                .subList(3, 6)
                .forEach(validator -> validator.setMutedValidators(List.of(-1, 0, 0, 1, 10)));
        cluster.getValidator(6).setMutedValidators(List.of(1));
        FakeCluster.waitUntil(() -> requestSurveyHeight() > 0 && getHealth(1).isFaulty(System.nanoTime()));
        assertThat(getHealth(0).isFaulty(System.nanoTime())).isFalse();
    }

    @Test
    void firstReceiptAfterAStallClearsTheUnreachableValidators() {
        FailoverPolicy policy =
                new FailoverPolicy(cluster.getContext(), cluster.getGatewayCredentials(0), System.nanoTime());
        long startNanos = System.nanoTime();
        PendingEnvelope envelope = new PendingEnvelope(
                Envelope.createUnsigned(EntryKind.INSTRUCTION, false, Digest.ZERO, 0, List.of(Bytes.EMPTY)),
                startNanos);
        getHealth(5).markUnreachable(startNanos);
        policy.recordReceipt(envelope, startNanos);
        assertThat(getHealth(5).hasPenalty(startNanos)).isTrue();

        long endNanos = startNanos + TimeUnit.SECONDS.toNanos(10);
        cluster.getContext().getProgress().recordWait(endNanos - startNanos, endNanos);
        getHealth(5).markUnreachable(endNanos);
        policy.recordReceipt(envelope, endNanos);
        assertThat(getHealth(5).hasPenalty(endNanos)).isFalse();
    }

    @Test
    void racesADistantValidatorAndThenOnlyDistantOnes() {
        ValidatorSelector selector = new ValidatorSelector(cluster.getContext(), cluster.getGatewayCredentials(0));
        long nowNanos = System.nanoTime();
        selector.avoidValidator(0, nowNanos);
        assertThat(selector.selectReplacements(2, false, nowNanos)).containsExactly(1, 2);
        assertThat(selector.selectReplacements(2, true, nowNanos))
                .hasSize(2)
                .startsWith(1)
                .doesNotContain(0, 2);
        selector.avoidValidator(1, nowNanos);
        assertThat(selector.selectReplacements(3, true, nowNanos))
                .hasSize(3)
                .doesNotContainAnyElementsOf(NEAR_VALIDATORS);
    }

    @Test
    void prefersAValidatorThatIncludedALaterEnvelopeToARace() {
        ValidatorSelector selector = new ValidatorSelector(cluster.getContext(), cluster.getGatewayCredentials(0));
        long nowNanos = System.nanoTime();
        long halfTimeoutNanos = cluster.getContext().getProgress().getTimeoutNanos() / 2;
        selector.avoidValidator(0, nowNanos);
        // Validator 1 has included only an envelope that is older than the late one.
        getHealth(1).recordInclusion(nowNanos - 3 * halfTimeoutNanos, nowNanos - halfTimeoutNanos);
        getHealth(2).recordInclusion(nowNanos - halfTimeoutNanos - 1, nowNanos - halfTimeoutNanos);
        List.of(1, 2).forEach(index -> getHealth(index).recordDelivery(nowNanos));
        assertThat(selector.selectReplacements(3, true, nowNanos)).containsExactly(2);
    }

    private void submitThroughFault(Behavior behavior) {
        List<Gateway> gateways =
                IntStream.range(0, GATEWAY_COUNT).mapToObj(cluster::openGateway).toList();
        gateways.forEach(gateway -> gateway.waitForConnection().join());
        FakeCluster.assertAllFinal(submitToAll(gateways));
        NEAR_VALIDATORS.forEach(index -> cluster.getValidator(index).setBehavior(behavior));
        FakeCluster.assertAllFinal(submitToAll(gateways));
        assertThat(cluster.getLedger().getEntries()).hasSize(2 * GATEWAY_COUNT);
    }

    private long requestSurveyHeight() {
        return cluster.getContext()
                .requestSurvey(cluster.getGatewayCredentials(0), System.nanoTime())
                .getHighestHeight();
    }

    private ValidatorHealth getHealth(int validatorIndex) {
        return cluster.getContext().getDirectory().getHealth(validatorIndex);
    }

    private static List<Submission> submitToAll(List<Gateway> gateways) {
        return gateways.stream()
                .map(gateway -> gateway.submit(FakeCluster.createPayload(0)))
                .toList();
    }
}
