package org.nauset.client.internal.query;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.internal.transport.ValidatorConnection;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.grpc.ErrorCode;

/** Blocking calls to one validator, to any, or to a quorum, which a close ends. Thread-safe. */
public final class HedgedCaller implements AutoCloseable {
    /** With this delay, f silent validators cost a few seconds. */
    private static final QuerySchedule HEDGED_SCHEDULE = QuerySchedule.createHedged(1000, QuerySchedule.NEVER);

    private final ClientContext context;
    private final Credentials credentials;
    private final Set<ValidatorConnection> directConnections = ConcurrentHashMap.newKeySet();
    private volatile boolean isClosed;

    public HedgedCaller(ClientContext context, Credentials credentials) {
        this.context = context;
        this.credentials = credentials;
    }

    /** Asks one validator, over a connection of its own. */
    public <T> T callValidator(int validatorIndex, Function<ValidatorConnection, CompletableFuture<T>> query) {
        return runCall(ChronoUnit.FOREVER.getDuration(), runner -> {
            checkOpen();
            ValidatorConnection connection = runner.getConnection(validatorIndex);
            directConnections.add(connection);
            try {
                return ClientException.joinCall(query.apply(connection));
            } finally {
                directConnections.remove(connection);
            }
        });
    }

    /**
     * Asks validators in order of preference until one gives a verified answer.
     *
     * @throws ClientException NOT_FOUND from a quorum, which may lag (see {@link HistoryCaller}), or another error of {@link
     *     QueryRunner#runQuery}
     */
    public <T> T callAnyValidator(
            Function<ValidatorConnection, CompletableFuture<T>> query, Duration timeout, String failureMessage) {
        return runCall(
                timeout,
                runner -> runner.runQuery(
                        query,
                        CompletionRule.acceptFirstReply(runner.getCommittee().getQuorumSize()),
                        HEDGED_SCHEDULE,
                        () -> failureMessage));
    }

    /**
     * Asks every validator, and returns once a quorum of the newest epoch has answered, or all calls have ended.
     *
     * @param query must end by itself
     * @throws ClientException if no validator answers
     */
    public void callQuorum(Function<ValidatorConnection, CompletableFuture<?>> query, String failureMessage) {
        AtomicBoolean hasAnswer = new AtomicBoolean();
        try {
            runCall(ChronoUnit.FOREVER.getDuration(), runner -> {
                Committee committee = runner.getCommittee();
                Set<Integer> answeringIndexes = new HashSet<>();
                return runner.<Boolean, Set<Integer>>runQuery(
                        connection -> query.apply(connection).thenApply(reply -> hasAnswer.getAndSet(true)),
                        CompletionRule.combineQuorum(committee, (validatorIndex, reply) -> {
                            answeringIndexes.add(validatorIndex);
                            return answeringIndexes.size() < committee.getQuorumSize() ? null : answeringIndexes;
                        }),
                        QuerySchedule.createBroadcast(QuerySchedule.NEVER, 1),
                        () -> failureMessage);
            });
        } catch (ClientException error) {
            if (!hasAnswer.get()) {
                throw error;
            }
        }
    }

    /** Ends the calls in progress, and refuses further ones. */
    @Override
    public void close() {
        isClosed = true;
        directConnections.forEach(ValidatorConnection::close);
    }

    void checkOpen() {
        if (isClosed) {
            throw new ClientException(ErrorCode.UNAVAILABLE, "the client is closed");
        }
    }

    private <T> T runCall(Duration timeout, Function<QueryRunner, T> call) {
        return QueryRunner.runCall(context, credentials, timeout, this::checkOpen, call);
    }
}
