package org.nauset.client.internal.query;

import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.concurrent.CallbackGuard;
import org.nauset.client.internal.transport.ValidatorConnection;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.GatewayStatus;
import org.nauset.protocol.grpc.GetGatewayStatusRequest;
import org.nauset.protocol.grpc.NausetGrpc;

/** Blocking lookups in which an absence counts only from validators that have every block from before the call. Thread-safe. */
public final class HistoryCaller implements AutoCloseable {
    /** Enough to ask each of 150 validators. */
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);
    /** Each has a connection of its own, and a validator accepts 32 per key, closing ones included. */
    private static final int MAX_CONCURRENT_QUERY_COUNT = 8;

    private final ClientContext context;
    private final Credentials credentials;
    private final HedgedCaller caller;
    private final Semaphore querySlots = new Semaphore(MAX_CONCURRENT_QUERY_COUNT, true);
    /** Guards lastEnd, and the writes of endQueryCount. */
    private final Object endQueryLock = new Object();

    private volatile long endQueryCount;
    private @Nullable CompletableFuture<EndPositionQuery.OrderEnd> lastEnd;

    public HistoryCaller(ClientContext context, Credentials credentials) {
        this.context = context;
        this.credentials = credentials;
        caller = new HedgedCaller(context, credentials);
    }

    /** Every entry that was final before this call is below the result. */
    public EndPositionQuery.OrderEnd findEnd() {
        CallbackGuard.checkMayBlock("A history query");
        long callIndex = endQueryCount;
        synchronized (endQueryLock) {
            // A query that has started since this call answers it too, so concurrent threads share the connections.
            if (endQueryCount == callIndex) {
                endQueryCount = callIndex + 1;
                try {
                    lastEnd = CompletableFuture.completedFuture(EndPositionQuery.findEnd(
                            context, credentials, QUERY_TIMEOUT, Long.MAX_VALUE, caller::checkOpen));
                } catch (RuntimeException error) {
                    lastEnd = CompletableFuture.failedFuture(error);
                }
            }
            return ClientException.joinCall(Objects.requireNonNull(lastEnd));
        }
    }

    /** See {@link EndPositionQuery#findEnd}. */
    public EndPositionQuery.OrderEnd findEnd(long sufficientPosition, Duration timeout) {
        CallbackGuard.checkMayBlock("A history query");
        return EndPositionQuery.findEnd(context, credentials, timeout, sufficientPosition, caller::checkOpen);
    }

    /** Any validator can prove a value, but only those that are up to date show its absence, as NOT_FOUND. */
    public <T> T findValue(Function<ValidatorConnection, CompletableFuture<T>> query) {
        try {
            return callAnyValidator(query);
        } catch (ClientException error) {
            if (error.getCode() != ErrorCode.NOT_FOUND) {
                throw error;
            }
        }
        try {
            return callCurrentValidator(query);
        } catch (ClientException error) {
            if (error.getCode() != ErrorCode.REVOKED || credentials.getCaller().role() != CallerRole.GATEWAY) {
                throw error;
            }
            // Such a key cannot ask for the end of the order, but its revocation is its last entry.
            return callAnyValidator(
                    connection -> checkRevocation(connection).thenCompose(status -> query.apply(connection)));
        }
    }

    /** Asks only validators that have reached {@link #findEnd}. */
    public <T> T callCurrentValidator(Function<ValidatorConnection, CompletableFuture<T>> query) {
        return callAnyValidator(EndPositionQuery.delayQuery(context, findEnd(), query));
    }

    /** Ends the lookups in progress. */
    @Override
    public void close() {
        caller.close();
    }

    /** Fails unless the validator has the revocation of the caller, which is a gateway. */
    private static CompletableFuture<GatewayStatus> checkRevocation(ValidatorConnection connection) {
        return connection
                .callUnary(
                        NausetGrpc.getGetGatewayStatusMethod(),
                        GetGatewayStatusRequest.getDefaultInstance(),
                        STATUS_TIMEOUT)
                .thenApply(status -> {
                    if (!status.getIsRevoked()) {
                        throw EndPositionQuery.createUnavailableError(connection, "it lacks the gateway's revocation");
                    }
                    return status;
                });
    }

    private <T> T callAnyValidator(Function<ValidatorConnection, CompletableFuture<T>> query) {
        CallbackGuard.checkMayBlock("A history query");
        querySlots.acquireUninterruptibly();
        try {
            return caller.callAnyValidator(query, QUERY_TIMEOUT, "no validator answered the query");
        } finally {
            querySlots.release();
        }
    }
}
