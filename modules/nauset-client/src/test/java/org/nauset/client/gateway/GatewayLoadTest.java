package org.nauset.client.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nauset.client.ClientException;
import org.nauset.client.fake.Behavior;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.fake.FakeValidator;
import org.nauset.protocol.grpc.ErrorCode;

/** Many gateways in one context. The assertions count messages and connections; none depends on speed. */
class GatewayLoadTest {
    private static final int VALIDATOR_COUNT = 7;
    private static final int GATEWAY_COUNT = 140;

    private final Random random = new Random(1);
    private final List<Submission> submissions = new ArrayList<>();
    private FakeCluster cluster;
    private List<Gateway> gateways;
    private int refusedCount;

    @BeforeEach
    void startGateways() throws IOException, InterruptedException {
        cluster = new FakeCluster(VALIDATOR_COUNT, GATEWAY_COUNT);
        gateways =
                IntStream.range(0, GATEWAY_COUNT).mapToObj(cluster::openGateway).toList();
        gateways.forEach(gateway -> gateway.waitForConnection().join());
        offerLoad(gateways, 300, 1000);
        FakeCluster.assertAllFinal(submissions);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void finalizesEverythingOnceWhenValidatorsCrashAndCensor() throws InterruptedException {
        cluster.getValidator(0).crash();
        cluster.getValidator(1).setBehavior(Behavior.CENSOR);
        offerLoad(gateways, 300, 2500);
        FakeCluster.assertAllFinal(submissions);
        assertThat(cluster.getLedger().getEntries()).hasSameSizeAs(submissions);
        assertThat(cluster.getContext().getDirectory().getHealth(1).isFaulty(System.nanoTime()))
                .isTrue();
    }

    @Test
    void opensFewConnectionsWhileTheClusterPauses() throws InterruptedException {
        int callCount = countSubmitCalls();
        long startNanos = System.nanoTime();
        cluster.setMaxBlockEnvelopes(0);
        offerLoad(gateways, 300, 3000);
        // The budget allows a burst of 5 failovers and 5 more per second, each to 3 validators.
        double allowedCount = 15 + 15 * (System.nanoTime() - startNanos) / 1e9;
        assertThat(countSubmitCalls() - callCount).isLessThanOrEqualTo((int) allowedCount);
        cluster.setMaxBlockEnvelopes(Integer.MAX_VALUE);
        FakeCluster.assertAllFinal(submissions);
    }

    @Test
    void keepsItsConnectionsWhileEveryValidatorLacksAQuorum() throws InterruptedException {
        int callCount = countSubmitCalls();
        long startNanos = System.nanoTime();
        cluster.setMaxBlockEnvelopes(0);
        offerLoad(gateways, 300, 500);
        FakeCluster.waitUntil(() -> cluster.getContext().getProgress().isStalled(System.nanoTime()));
        cluster.getValidators().forEach(validator -> validator.setBehavior(Behavior.UNAVAILABLE));
        offerLoad(gateways, 300, 1500);
        // Only a gateway with one of the 5 tokens per second moves, to at most 3 validators.
        double allowedCount = 15 + 15 * (System.nanoTime() - startNanos) / 1e9;
        assertThat(countSubmitCalls() - callCount).isLessThanOrEqualTo((int) allowedCount);
        cluster.getValidators().forEach(validator -> validator.setBehavior(Behavior.HONEST));
        cluster.setMaxBlockEnvelopes(Integer.MAX_VALUE);
        FakeCluster.assertAllFinal(submissions);
        assertThat(refusedCount).isZero();
        assertThat(cluster.getLedger().getEntries()).hasSameSizeAs(submissions);
    }

    @Test
    void refusesTheExcessWithoutARetryStorm() throws InterruptedException {
        cluster.setMaxBlockEnvelopes(20);
        cluster.getValidators().forEach(validator -> validator.setMaxQueuedCount(60));
        offerLoad(gateways.subList(0, 28), 3 * 20 * 1000 / FakeCluster.BLOCK_INTERVAL_MILLIS, 4000);
        cluster.setMaxBlockEnvelopes(Integer.MAX_VALUE);
        FakeCluster.assertAllFinal(submissions);
        assertThat(refusedCount).isPositive();
        assertThat(cluster.getLedger().getEntries()).hasSameSizeAs(submissions);
        assertThat(cluster.getValidators().stream()
                        .mapToInt(FakeValidator::getEnvelopeCount)
                        .sum())
                .isLessThan(3 * submissions.size());
    }

    @Test
    void spreadsAHeavyGatewayAndClosesTheExtraConnectionsWhenIdle() throws InterruptedException {
        int callCount = countSubmitCalls();
        offerLoad(gateways.subList(0, 1), 2000, 2000);
        FakeCluster.assertAllFinal(submissions);
        assertThat(countSubmitCalls()).isGreaterThan(callCount);
        FakeCluster.waitUntil(() -> cluster.getContext().getConnectionBudget().getConnectionCount() == GATEWAY_COUNT);
    }

    private int countSubmitCalls() {
        return cluster.getValidators().stream()
                .mapToInt(FakeValidator::getSubmitCallCount)
                .sum();
    }

    private void offerLoad(List<Gateway> senders, int ratePerSecond, int durationMillis) throws InterruptedException {
        long startNanos = System.nanoTime();
        for (int index = 0; index < ratePerSecond * durationMillis / 1000; index++) {
            TimeUnit.NANOSECONDS.sleep(startNanos + index * 1_000_000_000L / ratePerSecond - System.nanoTime());
            try {
                submissions.add(senders.get(random.nextInt(senders.size())).submit(FakeCluster.createPayload(index)));
            } catch (ClientException exception) {
                assertThat(exception.getCode()).isEqualTo(ErrorCode.OVERLOADED);
                refusedCount++;
            }
        }
    }
}
