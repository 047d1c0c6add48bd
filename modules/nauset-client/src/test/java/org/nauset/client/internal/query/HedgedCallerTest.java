package org.nauset.client.internal.query;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.nauset.client.ClientException;
import org.nauset.client.fake.FakeCluster;
import org.nauset.protocol.grpc.ErrorCode;

class HedgedCallerTest {
    @Test
    void reportsPrunedAlthoughOneCallDoesNotEnd() throws IOException {
        try (FakeCluster cluster = new FakeCluster(4, 1);
                HedgedCaller caller = new HedgedCaller(cluster.getContext(), cluster.getReaderCredentials())) {
            assertThatThrownBy(() -> caller.callAnyValidator(
                            connection -> connection.getValidatorIndex() == 0
                                    ? new CompletableFuture<>()
                                    : CompletableFuture.failedFuture(new ClientException(ErrorCode.PRUNED, "test")),
                            FakeCluster.TIMEOUT,
                            "no answer"))
                    .hasMessageStartingWith("PRUNED");
        }
    }
}
