package org.nauset.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.ClientCall;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.internal.transport.ValidatorConnection;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.grpc.EntryChunk;
import org.nauset.protocol.grpc.NausetGrpc;
import org.nauset.protocol.grpc.ReadEntriesRequest;

class ValidatorConnectionTest {
    /** gRPC reports the end of a call only after it has released the buffers of the call's unread messages. */
    @Test
    void releasesTheUnreadMessagesOfACallThatTheValidatorHasEnded() throws IOException {
        try (FakeCluster cluster = new FakeCluster(4, 2)) {
            Gateway gateway = cluster.openGateway(1);
            for (int index = 0; index < 10; index++) {
                FakeCluster.waitForOutcome(gateway.submit(Bytes.wrap(new byte[32 << 10])));
            }
            ClientContext context = cluster.getContext();
            ValidatorConnection connection =
                    context.openConnection(cluster.getReaderCredentials(), 0, context.selectEventLoop());
            AtomicInteger chunkCount = new AtomicInteger();
            CompletableFuture<ClientException> end = new CompletableFuture<>();
            ClientCall<ReadEntriesRequest, EntryChunk> call = connection.startStream(
                    NausetGrpc.getReadEntriesMethod(), chunk -> chunkCount.incrementAndGet(), end::complete);
            call.sendMessage(ReadEntriesRequest.getDefaultInstance());
            call.halfClose();
            FakeCluster.waitUntil(() -> chunkCount.get() == 1);
            // The reply follows the stream's data on the same connection.
            connection.requestStatus(FakeCluster.TIMEOUT).join();
            cluster.getValidator(0).crash();
            FakeCluster.waitUntil(() -> connection
                    .requestStatus(Duration.ofSeconds(1))
                    .handle((status, failure) -> failure != null)
                    .join());

            connection.close();

            assertThat(end).succeedsWithin(Duration.ofSeconds(10));
            assertThat(chunkCount).hasValue(1);
        }
    }
}
