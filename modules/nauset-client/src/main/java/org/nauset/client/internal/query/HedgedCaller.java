package org.nauset.client.internal.query;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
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
     * Asks each validator at most once per epoch, unless a quorum of the others has answered PRUNED.
     *
     * @throws ClientException NOT_FOUND from a quorum, which may lag (see {@link HistoryCaller}), a conclusive error of {@link ErrorTally}, or else UNAVAILABLE with
     *     failureMessage
     */
    public <T> T callAnyValidator(
            Function<ValidatorConnection, CompletableFuture<T>> query, Duration timeout, String failureMessage) {
        long startNanos = System.nanoTime();
        return repeatInNewEpochs(
                context, committee -> callCommittee(committee, query, startNanos, timeout, failureMessage));
    }

    /**
     * Asks every validator, and returns once a quorum of the newest epoch has answered, or all calls have ended.
     *
     * @param query must end by itself
     * @throws ClientException if no validator answers
     */
    public void callQuorum(Function<ValidatorConnection, CompletableFuture<?>> query, String failureMessage) {
        Committee committee;
        boolean hasAnswer = false;
        ErrorTally errors = new ErrorTally(context::getCommittee);
        do {
            committee = context.getCommittee();
            hasAnswer |= countAnswers(committee, query, errors) > 0;
        } while (context.getCommittee().epoch() != committee.epoch());
        if (!hasAnswer) {
            throw errors.createFailure(failureMessage);
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback queues both results and failures.
    private int countAnswers(
            Committee committee, Function<ValidatorConnection, CompletableFuture<?>> query, ErrorTally errors) {
        List<ValidatorConnection> connections = new ArrayList<>();
        BlockingQueue<Map.Entry<Integer, CompletableFuture<?>>> replies = new LinkedBlockingQueue<>();
        int answerCount = 0;
        try {
            for (int validatorIndex : context.listValidators(credentials)) {
                ValidatorConnection connection = openConnection(validatorIndex);
                connections.add(connection);
                CompletableFuture<?> reply = query.apply(connection);
                reply.whenComplete((result, failure) -> replies.add(Map.entry(validatorIndex, reply)));
            }
            for (int replyCount = 0;
                    replyCount < connections.size()
                            && answerCount < committee.getQuorumSize()
                            && context.getCommittee().epoch() == committee.epoch();
                    replyCount++) {
                Map.Entry<Integer, CompletableFuture<?>> reply = replies.take();
                try {
                    ClientException.joinCall(reply.getValue());
                    answerCount++;
                } catch (ClientException error) {
                    errors.addError(reply.getKey(), error);
                }
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        } finally {
            connections.forEach(this::closeConnection);
        }
        return answerCount;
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
        // By validator index, when its open call began.
        Map<Integer, Long> callStartMillis = new HashMap<>();
        ErrorTally errors = new ErrorTally(
                context::getCommittee,
                HedgedCaller::getMillis,
                index -> callStartMillis.containsKey(index) ? getMillis() - callStartMillis.get(index) : -1);
        Queue<Integer> unaskedValidators = new ArrayDeque<>(context.listValidators(credentials));
        Set<Integer> failedValidators = new HashSet<>();
        Set<Integer> denyingValidators = new HashSet<>();
        Map<Integer, ValidatorConnection> connections = new HashMap<>();
        BlockingQueue<Map.Entry<Integer, CompletableFuture<T>>> replies = new LinkedBlockingQueue<>();
        try {
            int addedCount = 1;
            long repeatNanos = System.nanoTime();
            while ((!unaskedValidators.isEmpty() || !connections.isEmpty() || errors.hasPrunedQuorum())
                    && errors.findConclusiveError() == null
                    && context.getCommittee().epoch() == committee.epoch()) {
                long remainingNanos = TimeUnit.NANOSECONDS.convert(timeout) - (System.nanoTime() - startNanos);
                if (remainingNanos <= 0) {
                    break;
                }
                for (; addedCount > 0 && !unaskedValidators.isEmpty(); addedCount--) {
                    int validatorIndex = unaskedValidators.remove();
                    ValidatorConnection connection = openConnection(validatorIndex);
                    connections.put(validatorIndex, connection);
                    callStartMillis.put(validatorIndex, getMillis());
                    CompletableFuture<T> reply = query.apply(connection);
                    reply.whenComplete((result, failure) -> replies.add(Map.entry(validatorIndex, reply)));
                }
                Map.Entry<Integer, CompletableFuture<T>> reply =
                        replies.poll(Math.min(HEDGE_DELAY_NANOS, remainingNanos), TimeUnit.NANOSECONDS);
                errors.recordStep();
                addedCount = reply == null ? connections.size() + failedValidators.size() : 2;
                if (errors.hasPrunedQuorum() && System.nanoTime() - repeatNanos >= HEDGE_DELAY_NANOS) {
                    repeatNanos = System.nanoTime();
                    failedValidators.stream()
                            .filter(index -> !errors.lacksData(index)
                                    && !connections.containsKey(index)
                                    && !unaskedValidators.contains(index))
                            .toList()
                            .forEach(unaskedValidators::add);
                    addedCount = unaskedValidators.size();
                }
                if (reply == null) {
                    continue;
                }
                int validatorIndex = reply.getKey();
                try {
                    return ClientException.joinCall(reply.getValue());
                } catch (ClientException error) {
                    if (error.getCode() == ErrorCode.NOT_FOUND
                            && denyingValidators.add(validatorIndex)
                            && denyingValidators.size() >= committee.getQuorumSize()) {
                        throw error;
                    }
                    closeConnection(Objects.requireNonNull(connections.remove(validatorIndex)));
                    callStartMillis.remove(validatorIndex);
                    failedValidators.add(validatorIndex);
                    errors.addError(validatorIndex, error);
                }
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        } finally {
            connections.values().forEach(this::closeConnection);
        }
        throw errors.createFailure(failureMessage);
    }

    /** Ends the calls in progress, and refuses further ones. */
    @Override
    public void close() {
        isClosed = true;
        openConnections.forEach(ValidatorConnection::close);
    }

    void checkOpen() {
        if (isClosed) {
            throw new ClientException(ErrorCode.UNAVAILABLE, "the client is closed");
        }
    }

    private static long getMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    private ValidatorConnection openConnection(int validatorIndex) {
        checkOpen();
        ValidatorConnection connection = context.openConnection(credentials, validatorIndex, context.selectEventLoop());
        openConnections.add(connection);
        return connection;
    }

    private void closeConnection(ValidatorConnection connection) {
        openConnections.remove(connection);
        connection.close();
    }
}
