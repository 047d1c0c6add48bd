package org.nauset.client.internal.query;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.internal.routing.ValidatorDirectory;
import org.nauset.client.internal.transport.ValidatorConnection;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.grpc.ErrorCode;

/** Runs the {@link QuorumQuery queries} of one blocking call in one epoch, on the caller's thread and over connections of its own. */
public final class QueryRunner {
    /** Bounds the time until the caller's thread notices a cancellation or a new epoch. */
    private static final long MAX_WAIT_MILLIS = 100;

    private final ClientContext context;
    private final Credentials credentials;
    private final ValidatorDirectory directory;
    private final long deadlineNanos;
    private final Runnable cancellationCheck;
    private final Map<Integer, ValidatorConnection> connections = new HashMap<>();

    private QueryRunner(
            ClientContext context, Credentials credentials, long deadlineNanos, Runnable cancellationCheck) {
        this.context = context;
        this.credentials = credentials;
        this.deadlineNanos = deadlineNanos;
        this.cancellationCheck = cancellationCheck;
        directory = context.getDirectory();
    }

    /**
     * Repeats call if it fails after the epoch has changed, because it has then asked the wrong validators.
     *
     * @param cancellationCheck runs before each step, and ends the call by throwing
     */
    public static <T> T runCall(
            ClientContext context,
            Credentials credentials,
            Duration timeout,
            Runnable cancellationCheck,
            Function<QueryRunner, T> call) {
        // The sum may overflow; only differences are used.
        long deadlineNanos = System.nanoTime() + TimeUnit.NANOSECONDS.convert(timeout);
        while (true) {
            QueryRunner runner = new QueryRunner(context, credentials, deadlineNanos, cancellationCheck);
            try {
                return call.apply(runner);
            } catch (ClientException error) {
                if (!runner.hasEpochEnded()) {
                    throw error;
                }
            } finally {
                runner.connections.values().forEach(ValidatorConnection::close);
            }
        }
    }

    public Committee getCommittee() {
        return directory.getCommittee();
    }

    public Duration computeRemainingTime() {
        return Duration.ofNanos(deadlineNanos - System.nanoTime());
    }

    /** Connects if necessary. The connection is closed when the call ends. */
    public ValidatorConnection getConnection(int validatorIndex) {
        return connections.computeIfAbsent(
                validatorIndex, index -> context.openConnection(credentials, index, context.selectEventLoop()));
    }

    /**
     * Returns the value that rule derives from the replies to request.
     *
     * @throws ClientException the error of any other {@link QueryResult}; if too few validators answer in time, with failureMessage
     */
    public <R, T> T runQuery(
            Function<ValidatorConnection, CompletableFuture<R>> request,
            CompletionRule<R, T> rule,
            QuerySchedule schedule,
            Supplier<String> failureMessage) {
        NetworkTransport<R> transport = new NetworkTransport<>(request);
        int memberIndex = credentials.getCaller().memberIndex();
        QuorumQuery<R, T> query = new QuorumQuery<>(
                getCommittee(),
                // An absent validator can supply a reply that proves itself, but belongs to no quorum.
                rule.minReplyCount() == 1
                        ? directory.listHolders(memberIndex, ThreadLocalRandom.current())
                        : directory.listValidators(memberIndex, ThreadLocalRandom.current()),
                rule,
                schedule,
                transport,
                QueryRunner::getMillis);
        while (true) {
            cancellationCheck.run();
            if (hasEpochEnded()) {
                throw new ClientException(
                        ErrorCode.UNAVAILABLE, "epoch=" + getCommittee().epoch() + " has ended");
            }
            QueryResult<T> result = query.findResult();
            if (result instanceof QueryResult.Found<T> found) {
                return found.value();
            }
            if (result instanceof QueryResult.Failure<T> failure
                    && (failure.error().getCode() != ErrorCode.UNAVAILABLE
                            || failure.error().isPrunedAtQuorum())) {
                throw failure.error();
            }
            if (result != null
                    || computeRemainingTime().isNegative()
                    || Thread.currentThread().isInterrupted()) {
                throw query.createFailure(context.addRoute(failureMessage.get()
                        + (directory.usesObserver()
                                ? "; this reader uses only an observer, which counts towards no quorum"
                                : "")));
            }
            transport.deliverReply(query, Math.min(query.runStep() - getMillis(), MAX_WAIT_MILLIS));
        }
    }

    private boolean hasEpochEnded() {
        return context.getCommittee().epoch() != getCommittee().epoch();
    }

    private static long getMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    private record Reply<R>(ValidatorConnection connection, CompletableFuture<R> result) {}

    private final class NetworkTransport<R> implements QuorumQuery.Transport {
        private final Function<ValidatorConnection, CompletableFuture<R>> request;
        /** At most one per connection. */
        private final BlockingQueue<Reply<R>> replies = new LinkedBlockingQueue<>();

        NetworkTransport(Function<ValidatorConnection, CompletableFuture<R>> request) {
            this.request = request;
        }

        @Override
        @SuppressWarnings("FutureReturnValueIgnored") // The callback queues both results and failures.
        public boolean trySendRequest(int validatorIndex) {
            ValidatorConnection connection = getConnection(validatorIndex);
            CompletableFuture<R> result = request.apply(connection);
            result.whenComplete((reply, failure) -> replies.add(new Reply<>(connection, result)));
            return true;
        }

        @Override
        public void abortRequest(int validatorIndex) {
            ValidatorConnection connection = connections.remove(validatorIndex);
            if (connection != null) {
                connection.close();
            }
        }

        void deliverReply(QuorumQuery<R, ?> query, long timeoutMillis) {
            Reply<R> reply;
            try {
                reply = replies.poll(timeoutMillis, TimeUnit.MILLISECONDS);
            } catch (InterruptedException exception) {
                Thread.currentThread().interrupt();
                return;
            }
            if (reply == null || !connections.containsValue(reply.connection())) {
                return;
            }
            int validatorIndex = reply.connection().getValidatorIndex();
            try {
                query.recordReply(validatorIndex, ClientException.joinCall(reply.result()));
            } catch (ClientException error) {
                if (directory.usesObserver() && (error.getCode() != ErrorCode.UNAVAILABLE || error.isObserverClaim())) {
                    throw error;
                }
                abortRequest(validatorIndex);
                query.recordError(validatorIndex, error);
            }
        }
    }
}
