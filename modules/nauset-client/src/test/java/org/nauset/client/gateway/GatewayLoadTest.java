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
import org.nauset.protocol.grpc.ErrorCode;

/** Many gateways over real connections. GatewayRoutingTest checks latencies and message counts, in simulated time. */
class GatewayLoadTest {
    private static final int VALIDATOR_COUNT = 7;
    private static final int GATEWAY_COUNT = 140;
    /**
     * The fake validators grant no credit, so this is the only bound that does not depend on when receipts arrive. FullClusterRefusalTest
     * and SlowClusterRefusalTest check the earlier refusals, in simulated time.
     */
    private static final GatewaySettings SETTINGS = GatewaySettings.DEFAULTS.withMaxInFlightInstructions(200);

    private final Random random = new Random(1);
    private final List<Submission> submissions = new ArrayList<>();
    private FakeCluster cluster;
    private List<Gateway> gateways;
    private int refusedCount;

    @BeforeEach
    void startGateways() throws IOException, InterruptedException {
        cluster = new FakeCluster(VALIDATOR_COUNT, GATEWAY_COUNT);
        gateways = IntStream.range(0, GATEWAY_COUNT)
                .mapToObj(index -> cluster.openGateway(index, SETTINGS, GatewayStart.FIRST_USE, receipt -> {}))
                .toList();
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
    }

    @Test
    void refusesTheExcessAndFinalizesTheRest() throws InterruptedException {
        cluster.setMaxBlockEnvelopes(20);
        cluster.getValidators().forEach(validator -> validator.setMaxQueuedCount(60));
        for (int second = 0; second < 4 || (refusedCount == 0 && second < 30); second++) {
            offerLoad(gateways.subList(0, 28), 3 * 20 * 1000 / FakeCluster.BLOCK_INTERVAL_MILLIS, 1000);
        }
        cluster.setMaxBlockEnvelopes(Integer.MAX_VALUE);
        FakeCluster.assertAllFinal(submissions);
        assertThat(refusedCount).isPositive();
        assertThat(cluster.getLedger().getEntries()).hasSameSizeAs(submissions);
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
