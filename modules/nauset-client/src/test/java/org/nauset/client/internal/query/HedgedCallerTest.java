package org.nauset.client.internal.query;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.nauset.client.ClientException;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.internal.transport.ValidatorConnection;
import org.nauset.protocol.grpc.ErrorCode;

class HedgedCallerTest {
    /** Each call of validators 0 and 1 fails when the other one is asked, or after 5 s, so their repeated calls overlap. */
    @Test
    void namesTwoValidatorsThatFailInTurn() throws IOException {
        AtomicReference<CompletableFuture<Object>> openCall = new AtomicReference<>(new CompletableFuture<>());
        Function<ValidatorConnection, CompletableFuture<Object>> query = connection -> {
            if (connection.getValidatorIndex() >= 2) {
                return CompletableFuture.failedFuture(new ClientException(ErrorCode.PRUNED, "test"));
            }
            CompletableFuture<Object> call = new CompletableFuture<>().completeOnTimeout("", 5, TimeUnit.SECONDS);
            openCall.getAndSet(call).complete("");
            return call.thenCompose(
                    ended -> CompletableFuture.failedFuture(new ClientException(ErrorCode.UNAVAILABLE, "test")));
        };

        try (FakeCluster cluster = new FakeCluster(7, 1);
                HedgedCaller caller = new HedgedCaller(cluster.getContext(), cluster.getReaderCredentials())) {
            assertThatThrownBy(() -> caller.callAnyValidator(query, FakeCluster.TIMEOUT, "no answer"))
                    .hasMessageStartingWith("UNAVAILABLE")
                    .hasMessageContaining("validatorIndexes=[0, 1] have not answered");
        }
    }

    @Test
    void namesAValidatorWhoseCallDoesNotEnd() throws IOException {
        try (FakeCluster cluster = new FakeCluster(4, 1);
                HedgedCaller caller = new HedgedCaller(cluster.getContext(), cluster.getReaderCredentials())) {
            assertThatThrownBy(() -> caller.callAnyValidator(
                            connection -> connection.getValidatorIndex() == 0
                                    ? new CompletableFuture<>()
                                    : CompletableFuture.failedFuture(new ClientException(ErrorCode.PRUNED, "test")),
                            FakeCluster.TIMEOUT,
                            "no answer"))
                    .hasMessageStartingWith("UNAVAILABLE")
                    .hasMessageContaining("validatorIndexes=[0] have not answered");
        }
    }
}
