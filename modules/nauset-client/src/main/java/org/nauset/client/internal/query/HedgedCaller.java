package org.nauset.client.internal.query;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.internal.transport.ValidatorConnection;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.ValidatorStatus;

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
     * Returns once the context has verified the newest epoch that a quorum knows of. A quorum includes an honest validator that took
     * part in the latest change; fewer validators, or an observer, may be cut off from it or conceal it.
     *
     * @throws ClientException if no quorum answers
     */
    public void confirmEpoch(Duration requestTimeout) {
        runCall(ChronoUnit.FOREVER.getDuration(), runner -> {
            Committee committee = runner.getCommittee();
            Set<Integer> answeringIndexes = new HashSet<>();
            return runner.<ValidatorStatus, Set<Integer>>runQuery(
                    // The reply is delayed until the fetch of the validator's epoch has succeeded or failed.
                    connection -> connection.requestStatus(requestTimeout),
                    CompletionRule.combineQuorum(committee, (validatorIndex, status) -> {
                        if (status.getEpoch() > context.getCommittee().epoch()) {
                            throw new MalformedException("it has supplied no proof of epoch=" + status.getEpoch());
                        }
                        answeringIndexes.add(validatorIndex);
                        return answeringIndexes.size() < committee.getQuorumSize() ? null : answeringIndexes;
                    }),
                    QuerySchedule.createBroadcast(QuerySchedule.NEVER, 1),
                    () ->
                            "the newest epoch is unknown, because fewer than quorumSize=%s validators have confirmed epoch=%s"
                                    .formatted(committee.getQuorumSize(), committee.epoch()));
        });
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
