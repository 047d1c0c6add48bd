package org.nauset.client.internal.transport;

import com.google.common.base.Throwables;
import io.grpc.CallCredentials;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.api.AuthenticationToken;

/** A remote key's token for one validator. Calls wait while it is signed; once it is, they no longer depend on the key. */
final class RemoteToken extends CallCredentials {
    private final Supplier<AuthenticationToken> signer;
    private final Executor signerExecutor;
    private @Nullable CompletableFuture<AuthenticationToken> token;

    RemoteToken(Supplier<AuthenticationToken> signer, Executor signerExecutor) {
        this.signer = signer;
        this.signerExecutor = signerExecutor;
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The callback passes the failure on.
    public void applyRequestMetadata(RequestInfo request, Executor callExecutor, MetadataApplier applier) {
        requestToken().whenComplete((signed, failure) -> {
            if (failure == null) {
                Metadata headers = new Metadata();
                headers.put(AuthenticationToken.METADATA_KEY, signed.encode());
                applier.apply(headers);
            } else {
                applier.fail(Status.UNAVAILABLE.withDescription("cannot sign the token: "
                        + Throwables.getCausalChain(failure).get(1).getMessage()));
            }
        });
    }

    private synchronized CompletableFuture<AuthenticationToken> requestToken() {
        if (token == null || token.isCompletedExceptionally()) {
            token = CompletableFuture.supplyAsync(signer, signerExecutor);
        }
        return token;
    }
}
