package org.nauset.client.sealing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.sealing.KeyDirectory;

class SharedFetchTest extends SealingFixture {
    @ParameterizedTest
    @EnumSource(names = {"REVOKED", "NOT_ENROLLED"})
    void aRefusalOfTheCredentialsReachesOnlyTheirCaller(ErrorCode code) {
        Credentials refusedCredentials = cluster.getGatewayCredentials(0);
        CompletableFuture<Void> firstRunStart = new CompletableFuture<>();
        CompletableFuture<Void> firstRunEnd = new CompletableFuture<>();
        try (SharedFetch fetch = new SharedFetch(credentials -> {
            firstRunStart.complete(null);
            firstRunEnd.join();
            if (credentials.getClientId().equals(refusedCredentials.getClientId())) {
                throw new ClientException(code, "the validators refuse the credentials");
            }
            return KeyDirectory.EMPTY;
        })) {
            CompletableFuture<KeyDirectory> firstResult = fetch.requestRun(cluster.getReaderCredentials());
            firstRunStart.join();
            CompletableFuture<KeyDirectory> refusedResult = fetch.requestRun(refusedCredentials);
            CompletableFuture<KeyDirectory> otherResult = fetch.requestRun(cluster.getGatewayCredentials(1));
            firstRunEnd.complete(null);

            assertThat(firstResult.join()).isSameAs(KeyDirectory.EMPTY);
            assertThatThrownBy(() -> ClientException.joinCall(refusedResult)).hasMessageContaining(code.name());
            assertThat(otherResult.join()).isSameAs(KeyDirectory.EMPTY);
        }
    }
}
