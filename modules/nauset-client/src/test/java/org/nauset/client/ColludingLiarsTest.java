package org.nauset.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nauset.client.fake.Behavior;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.fake.FakeValidator;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.client.reader.HistoryClient;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.grpc.GatewayStatus;

/** Queries while the first f validators, which include the client's own, tell the same lie. */
class ColludingLiarsTest {
    /** That of a validator that has only the numbers 0 and 1. */
    private static final GatewayStatus STALE_STATUS = GatewayStatus.newBuilder()
            .setLowestOpenSequence(2)
            .setNextOrdinal(2)
            .build();

    @AutoClose
    private FakeCluster cluster;

    @ParameterizedTest
    @EnumSource(names = {"SILENT", "LOW_HINT", "HIGH_HINT", "FALSE_NOT_ENROLLED", "FORGE_CHECKPOINT"})
    void answersEveryQueryCorrectly(Behavior behavior) throws IOException {
        startCluster(10, 0, 1, 3);
        for (FakeValidator liar : listValidators(0, 3)) {
            liar.setBehavior(behavior);
            liar.setStatusFilter(
                    status -> status.clearCheckpoint().setLastSignedRound(0).setCertifiedHeight(1000));
            liar.setStaleEnvelopeFilter(registration -> registration.clearIdentity());
        }
        Credentials gateway = cluster.getGatewayCredentials(0);

        try (ClusterClient gatewayClient = new ClusterClient(cluster.getContext(), gateway);
                ClusterClient readerClient = new ClusterClient(cluster.getContext(), cluster.getReaderCredentials());
                HistoryClient history = new HistoryClient(cluster.getContext(), cluster.getReaderCredentials())) {
            assertThat(gatewayClient.findReceipt(3)).isPresent();
            assertThat(gatewayClient.findReceipt(2)).isEmpty();
            assertThat(readerClient.findClient(gateway.getClientId()))
                    .contains(gateway.getCaller().toIdentity());
            assertThat(readerClient.findClient(Digest.ZERO)).isEmpty();
            assertThat(history.findEndPosition()).isEqualTo(3);
        }
        assertThat(discoverStart(FakeCluster.TIMEOUT)).isEqualTo(new GatewayStart(3, 4, Map.of(), Set.of(2L)));
    }

    @Test
    void findsAReceiptThatLiarsReportAsPruned() throws IOException {
        startCluster(10, 0);
        listValidators(0, 9).forEach(validator -> validator.setFirstRetainedPosition(1));

        try (ClusterClient client = new ClusterClient(cluster.getContext(), cluster.getGatewayCredentials(0))) {
            assertThat(client.findReceipt(0)).isPresent();
        }
    }

    /** The quorum has f liars, f validators that lag, and one signer of the newest block. The others are slow. */
    @Test
    void discoversANumberAboveAGapThatOneValidatorOfTheQuorumHas() throws IOException {
        startCluster(7, 0, 1, 3);
        listValidators(0, 4).forEach(validator -> validator.gatewayStatusFilter = status -> STALE_STATUS);
        listValidators(5, 7).forEach(validator -> validator.setBehavior(Behavior.SILENT));

        assertThat(discoverStart(FakeCluster.TIMEOUT)).isEqualTo(new GatewayStart(2, 4, Map.of(), Set.of(2L)));
    }

    /** As above, but the liars admit the further entry. Their 21 lookups would time out in turn after 42 s. */
    @Test
    void discoversTheStartAlthoughLiarsWithholdTheReceiptsThatTheyClaim() throws IOException {
        startCluster(64, 0, 1, 3);
        FakeValidator signer = cluster.getValidator(42);
        signer.setBehavior(Behavior.FALSE_NOT_ENROLLED);
        AtomicInteger lieCount = new AtomicInteger();
        for (FakeValidator liar : listValidators(0, 21)) {
            liar.answersLookups = false;
            liar.gatewayStatusFilter = status -> {
                // The signer answers after all liars.
                if (lieCount.incrementAndGet() == 21) {
                    signer.setBehavior(Behavior.HONEST);
                }
                return status.toBuilder().clearFinalSequences().build();
            };
        }
        listValidators(21, 42).forEach(validator -> validator.gatewayStatusFilter = status -> STALE_STATUS);
        listValidators(43, 64).forEach(validator -> validator.setBehavior(Behavior.SILENT));

        assertThat(discoverStart(Duration.ofSeconds(40))).isEqualTo(new GatewayStart(3, 4, Map.of(), Set.of(2L)));
    }

    private void startCluster(int validatorCount, long... finalSequences) throws IOException {
        cluster = new FakeCluster(validatorCount, 1);
        try (Gateway gateway = cluster.openGateway(0)) {
            FakeCluster.assertAllFinal(LongStream.of(finalSequences)
                    .mapToObj(sequence -> gateway.submit(sequence, Bytes.EMPTY))
                    .toList());
        }
    }

    private List<FakeValidator> listValidators(int firstIndex, int endIndex) {
        return cluster.getValidators().subList(firstIndex, endIndex);
    }

    private GatewayStart discoverStart(Duration timeout) {
        return GatewayStart.discover(cluster.getContext(), cluster.getGatewayCredentials(0), timeout);
    }
}
