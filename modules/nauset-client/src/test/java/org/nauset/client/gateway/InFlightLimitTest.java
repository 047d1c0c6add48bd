package org.nauset.client.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.nauset.client.ClientException;
import org.nauset.client.fake.FakeCluster;
import org.nauset.protocol.grpc.ErrorCode;

/** The limits for an old backlog and for a late event loop. The backlog tests use simulated times. */
final class InFlightLimitTest {
    private static final int STALLED_LIMIT = 4;
    private static final int UNLIMITED = Integer.MAX_VALUE;
    private static final long MAX_FLUSH_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    @AutoClose
    private final FakeCluster cluster;

    /** Has no link, so no send window reduces the limit. */
    private final LinkSet links;

    private final InFlightLimit limit = new InFlightLimit(0);

    InFlightLimitTest() throws IOException {
        cluster = new FakeCluster(4, 1);
        links = new LinkSet(
                cluster.getContext(),
                new ValidatorSelector(cluster.getContext(), cluster.getGatewayCredentials(0)),
                validatorIndex -> {
                    throw new AssertionError("unexpected link to validatorIndex=" + validatorIndex);
                },
                false,
                0);
    }

    @Test
    void limitsRefusedBacklogOnceItIsOlderThanFourSeconds() {
        limit.recordRefusal(toNanos(1_500));
        assertThat(computeLimit(1_000, 5_000)).isEqualTo(UNLIMITED);
        assertThat(computeLimit(1_000, 5_001)).isEqualTo(STALLED_LIMIT);
    }

    @Test
    void keepsLimitDespiteReceiptsUntilTheRefusedBacklogHasDrained() {
        limit.recordRefusal(toNanos(1_500));
        limit.recordReceipts(1_000, toNanos(19_000));
        assertThat(computeLimit(1_499, 20_000)).isEqualTo(STALLED_LIMIT);
        assertThat(computeLimit(1_501, 20_000)).isEqualTo(UNLIMITED);
    }

    @Test
    void limitsBacklogWithoutRefusalOnlyAfterTenSecondsWithoutReceipt() {
        assertThat(computeLimit(1_000, 11_000)).isEqualTo(UNLIMITED);
        assertThat(computeLimit(1_000, 11_001)).isEqualTo(STALLED_LIMIT);
        limit.recordReceipts(1, toNanos(11_001));
        assertThat(computeLimit(1_000, 11_002)).isEqualTo(UNLIMITED);
    }

    @Test
    void refusesInstructionsWhileTheEventLoopIsLateAndLosesNone() throws Exception {
        CompletableFuture<Void> loopBlocked = new CompletableFuture<>();
        CompletableFuture<Void> loopReleased = new CompletableFuture<>();
        // The receipt listener runs on the gateway's event loop.
        Gateway gateway = cluster.openGateway(0, GatewaySettings.DEFAULTS, GatewayStart.FIRST_USE, receipt -> {
            loopBlocked.complete(null);
            loopReleased.join();
        });
        List<Submission> submissions = new ArrayList<>(FakeCluster.submitPayloads(gateway, 0, 1));
        CompletableFuture<Void> capacity;
        try {
            loopBlocked.get(FakeCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            long startNanos = System.nanoTime();
            submissions.add(gateway.submit(FakeCluster.createPayload(submissions.size())));
            long queuedNanos = System.nanoTime();
            // The gateway's delay began between startNanos and queuedNanos, so both bounds hold at any speed.
            FakeCluster.waitUntil(() -> {
                boolean isLate = System.nanoTime() - queuedNanos > MAX_FLUSH_DELAY_NANOS;
                submissions.add(gateway.submit(FakeCluster.createPayload(submissions.size())));
                return isLate || gateway.getStatistics().inFlightLimit() == 0;
            });
            assertThat(gateway.getStatistics().inFlightLimit()).isZero();
            assertThat(System.nanoTime() - startNanos).isGreaterThan(MAX_FLUSH_DELAY_NANOS);
            assertThatThrownBy(() -> gateway.submit(FakeCluster.createPayload(submissions.size())))
                    .isInstanceOfSatisfying(
                            ClientException.class,
                            exception -> assertThat(exception.getCode()).isEqualTo(ErrorCode.OVERLOADED));
            capacity = gateway.waitForCapacity();
            assertThat(capacity).isNotDone();
        } finally {
            loopReleased.complete(null);
        }
        assertThat(capacity).succeedsWithin(FakeCluster.TIMEOUT);
        FakeCluster.assertAllFinal(submissions);
        Submission next = gateway.submit(FakeCluster.createPayload(submissions.size()));
        assertThat(next.sequence()).isEqualTo(submissions.size());
        FakeCluster.assertAllFinal(List.of(next));
        assertThat(cluster.getLedger().getEntries()).hasSize(submissions.size() + 1);
    }

    private int computeLimit(long oldestCreationMillis, long nowMillis) {
        return limit.computeLimit(links, toNanos(nowMillis - oldestCreationMillis), toNanos(nowMillis));
    }

    private static long toNanos(long millis) {
        return TimeUnit.MILLISECONDS.toNanos(millis);
    }
}
