package org.nauset.client.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nauset.client.fake.Behavior;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.receipt.ReceiptVerifier;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.grpc.TimeBoundary;

class HistoryClientTest {
    @Test
    void acceptsOnlyAdjacentCertifiedBlocksAroundTheTime() throws IOException {
        try (FakeCluster cluster = new FakeCluster(4, 1);
                HistoryClient history = new HistoryClient(cluster.getContext(), cluster.getReaderCredentials())) {
            Gateway gateway = cluster.openGateway(0);
            // Supplied numbers need no history check, whose repeated request would add a block between these.
            List<Checkpoint> checkpoints = IntStream.range(0, 3)
                    .mapToObj(
                            index -> FakeCluster.waitForOutcome(gateway.submit(index, FakeCluster.createPayload(index)))
                                    .receipt()
                                    .checkpoint())
                    .toList();
            List<Bytes> blocks = checkpoints.stream().map(Checkpoint::encode).toList();
            long timestampMillis = checkpoints.get(1).header().timestampMillis();
            ReceiptVerifier verifier = cluster.getContext().getVerifier();
            Bytes forged = new Checkpoint(
                            checkpoints.get(1).header(), checkpoints.get(0).signature())
                    .encode();

            assertThat(HistoryClient.verifyBoundary(
                            verifier, createBoundary(blocks.get(0), blocks.get(1)), timestampMillis))
                    .isOne();
            for (TimeBoundary invalid : List.of(
                    createBoundary(blocks.get(0), blocks.get(2)),
                    createBoundary(blocks.get(1), blocks.get(2)),
                    createBoundary(Bytes.EMPTY, blocks.get(0)),
                    createBoundary(Bytes.EMPTY, blocks.get(1)),
                    createBoundary(blocks.get(0), forged))) {
                assertThatThrownBy(() -> HistoryClient.verifyBoundary(verifier, invalid, timestampMillis))
                        .isInstanceOf(MalformedException.class);
            }

            cluster.getValidator(0).setBehavior(Behavior.CUT_OFF);
            FakeCluster.assertAllFinal(FakeCluster.submitPayloads(gateway, 3, 1));
            assertThat(history.findEndPosition()).isEqualTo(4);
        }
    }

    private static TimeBoundary createBoundary(Bytes earlier, Bytes later) {
        return TimeBoundary.newBuilder()
                .setEarlierCheckpoint(ApiMessages.toByteString(earlier))
                .setLaterCheckpoint(ApiMessages.toByteString(later))
                .build();
    }
}
