package org.nauset.client.internal.query;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.internal.transport.ErrorTally;
import org.nauset.client.internal.transport.ValidatorConnection;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.grpc.ErrorCode;

/**
 * Asks validators in order of preference until one gives a verified answer. Each failure adds two validators, and each
 * second without a reply doubles their number, so that f silent validators cost a few seconds. Thread-safe.
 */
public final class HedgedCaller implements AutoCloseable {
    private static final long HEDGE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ClientContext context;
    private final Credentials credentials;
    private final Set<ValidatorConnection> openConnections = ConcurrentHashMap.newKeySet();
    private volatile boolean isClosed;

    public HedgedCaller(ClientContext context, Credentials credentials) {
        this.context = context;
        this.credentials = credentials;
    }

    /** Asks one validator, over a connection of its own. */
    public <T> T callValidator(int validatorIndex, Function<ValidatorConnection, CompletableFuture<T>> query) {
        return repeatInNewEpochs(context, committee -> {
            ValidatorConnection connection = openConnection(validatorIndex);
            try {
                return ClientException.joinCall(query.apply(connection));
            } finally {
                closeConnection(connection);
            }
        });
    }

    /**
     * Asks each validator at most once per epoch.
     *
     * @throws ClientException with a code that f + 1 validators report, or else UNAVAILABLE with failureMessage
     */
    public <T> T callAnyValidator(
            Function<ValidatorConnection, CompletableFuture<T>> query, Duration timeout, String failureMessage) {
        long startNanos = System.nanoTime();
        return repeatInNewEpochs(
                context, committee -> callCommittee(committee, query, startNanos, timeout, failureMessage));
    }

    /** Repeats attempt if it fails after the epoch has changed, because it has then asked the wrong validators. */
    public static <T> T repeatInNewEpochs(ClientContext context, Function<Committee, T> attempt) {
        while (true) {
            Committee committee = context.getCommittee();
            try {
                return attempt.apply(committee);
            } catch (ClientException error) {
                if (context.getCommittee().epoch() == committee.epoch()) {
                    throw error;
                }
            }
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback queues both results and failures.
    private <T> T callCommittee(
            Committee committee,
            Function<ValidatorConnection, CompletableFuture<T>> query,
            long startNanos,
            Duration timeout,
            String failureMessage) {
        ErrorTally errors = new ErrorTally(context::getCommittee);
        List<Integer> validators = context.listValidators(credentials);
        List<ValidatorConnection> connections = new ArrayList<>();
        BlockingQueue<Map.Entry<Integer, CompletableFuture<T>>> replies = new LinkedBlockingQueue<>();
        try {
            int targetCount = 1;
            int notFoundCount = 0;
            int failureCount = 0;
            while (failureCount < validators.size()
                    && errors.findConclusiveError() == null
                    && context.getCommittee().epoch() == committee.epoch()) {
                long remainingNanos = TimeUnit.NANOSECONDS.convert(timeout) - (System.nanoTime() - startNanos);
                if (remainingNanos <= 0) {
                    break;
                }
                while (connections.size() < Math.min(targetCount, validators.size())) {
                    ValidatorConnection connection = openConnection(validators.get(connections.size()));
                    connections.add(connection);
                    CompletableFuture<T> reply = query.apply(connection);
                    reply.whenComplete(
                            (result, failure) -> replies.add(Map.entry(connection.getValidatorIndex(), reply)));
                }
                Map.Entry<Integer, CompletableFuture<T>> reply =
                        replies.poll(Math.min(HEDGE_DELAY_NANOS, remainingNanos), TimeUnit.NANOSECONDS);
                targetCount = reply == null ? 2 * connections.size() : connections.size() + 2;
                if (reply == null) {
                    continue;
                }
                try {
                    return ClientException.joinCall(reply.getValue());
                } catch (ClientException error) {
                    if (error.getCode() == ErrorCode.NOT_FOUND && ++notFoundCount > committee.getFaultBound()) {
                        throw error;
                    }
                    failureCount++;
                    errors.addError(reply.getKey(), error);
                }
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        } finally {
            connections.forEach(this::closeConnection);
        }
        throw errors.createFailure(failureMessage);
    }

    /** Ends the calls in progress, and refuses further ones. */
    @Override
    public void close() {
        isClosed = true;
        openConnections.forEach(ValidatorConnection::close);
    }

    private ValidatorConnection openConnection(int validatorIndex) {
        if (isClosed) {
            throw new ClientException(ErrorCode.UNAVAILABLE, "the client is closed");
        }
        ValidatorConnection connection = context.openConnection(credentials, validatorIndex, context.selectEventLoop());
        openConnections.add(connection);
        return connection;
    }

    private void closeConnection(ValidatorConnection connection) {
        openConnections.remove(connection);
        connection.close();
    }
}
