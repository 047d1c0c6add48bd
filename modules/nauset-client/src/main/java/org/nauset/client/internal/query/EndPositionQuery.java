package org.nauset.client.internal.query;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.internal.routing.Backoff;
import org.nauset.client.internal.transport.ErrorTally;
import org.nauset.client.internal.transport.ValidatorConnection;
import org.nauset.protocol.api.ApiErrors;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.ValidatorStatus;

/**
 * Finds a verified checkpoint that is no older than the call, whatever f validators say. For one thread.
 *
 * <p>Block h is decided only after q validators have durably signed a round above h, and any two quorums share an honest
 * validator. So if q validators report, after the call, that they have signed no round above h, block h did not exist at
 * the call. The query waits for such a block. It must also belong to the epoch of those validators, so f + 1 of them have to
 * report that they have certified it.
 */
public final class EndPositionQuery {
    /** A certified height, and the position after its entries. */
    public record OrderEnd(long height, long position) {}

    /** Four polls per idle round. */
    private static final long POLL_INTERVAL_MILLIS = 125;

    /** How long a validator may take to certify a block that f + 1 others have. */
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(3);

    /** A validator that has failed this often in a row, over about a second, no longer counts towards a possible quorum. */
    private static final int MAX_FAILURE_COUNT = 4;

    private static final long INITIAL_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(125);
    private static final long MAX_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final Set<ValidatorStatus.Role> SIGNING_ROLES = Set.of(
            ValidatorStatus.Role.VOTING,
            ValidatorStatus.Role.LEAVING,
            // Release 0.1.0 has no roles.
            ValidatorStatus.Role.ROLE_UNSPECIFIED);

    private record Reply(ValidatorConnection connection, CompletableFuture<ValidatorStatus> status) {}

    private final ClientContext context;
    private final Credentials credentials;
    private final Committee committee;
    private final long deadlineNanos;
    private final ErrorTally errors;

    /** At most one per validator. */
    private final BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();

    // By validator index.
    private final Map<Integer, Long> firstSignedRounds = new HashMap<>();
    private final Map<Integer, Long> certifiedHeights = new HashMap<>();
    private final Set<Integer> unansweredValidators = new HashSet<>();
    private final Map<Integer, ValidatorConnection> connections = new HashMap<>();
    /** Since the last valid status. */
    private final Map<Integer, Integer> failureCounts = new HashMap<>();
    /** When to connect again after a failure. */
    private final Map<Integer, Long> retryNanos = new HashMap<>();

    private OrderEnd newestEnd = new OrderEnd(0, 0);

    private EndPositionQuery(ClientContext context, Credentials credentials, Committee committee, long deadlineNanos) {
        this.context = context;
        this.credentials = credentials;
        this.committee = committee;
        this.deadlineNanos = deadlineNanos;
        errors = new ErrorTally(() -> committee);
    }

    /**
     * Every entry that was final before this call is below the result.
     *
     * @throws ClientException UNAVAILABLE unless a quorum certifies a block within timeout
     */
    public static OrderEnd findEnd(ClientContext context, Credentials credentials, Duration timeout) {
        return findEnd(context, credentials, timeout, Long.MAX_VALUE);
    }

    /** Also returns, even without a quorum, once a verified checkpoint reaches sufficientPosition. */
    public static OrderEnd findEnd(
            ClientContext context, Credentials credentials, Duration timeout, long sufficientPosition) {
        return findEnd(context, credentials, timeout, sufficientPosition, () -> {});
    }

    /** @param cancellationCheck runs before each poll, and ends the query by throwing */
    static OrderEnd findEnd(
            ClientContext context,
            Credentials credentials,
            Duration timeout,
            long sufficientPosition,
            Runnable cancellationCheck) {
        cancellationCheck.run();
        // The sum may overflow; only differences are used.
        long deadlineNanos = System.nanoTime() + TimeUnit.NANOSECONDS.convert(timeout);
        return HedgedCaller.repeatInNewEpochs(
                context,
                committee -> new EndPositionQuery(context, credentials, committee, deadlineNanos)
                        .askValidators(sufficientPosition, cancellationCheck));
    }

    /** Returns a query that runs only once its validator has certified the block at end, so that an absence is current. */
    public static <T> Function<ValidatorConnection, CompletableFuture<T>> delayQuery(
            ClientContext context, OrderEnd end, Function<ValidatorConnection, CompletableFuture<T>> query) {
        return connection -> waitForHeight(
                        context, connection, end.height(), System.nanoTime() + CATCH_UP_TIMEOUT.toNanos())
                .thenCompose(status -> query.apply(connection));
    }

    private static CompletableFuture<ValidatorStatus> waitForHeight(
            ClientContext context, ValidatorConnection connection, long height, long deadlineNanos) {
        return connection.requestStatus(CATCH_UP_TIMEOUT).thenCompose(status -> {
            if (status.getCertifiedHeight() >= height) {
                return CompletableFuture.completedFuture(status);
            }
            if (System.nanoTime() - deadlineNanos >= 0) {
                throw createUnavailableError(
                        connection, "certifiedHeight=" + status.getCertifiedHeight() + "; expected at least " + height);
            }
            return waitForNextPoll(context)
                    .thenCompose(elapsed -> waitForHeight(context, connection, height, deadlineNanos));
        });
    }

    private static CompletableFuture<Void> waitForNextPoll(ClientContext context) {
        Executor executor = CompletableFuture.delayedExecutor(
                POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS, context.selectEventLoop());
        return CompletableFuture.runAsync(() -> {}, executor);
    }

    static ClientException createUnavailableError(ValidatorConnection connection, String message) {
        return ClientException.createForValidator(
                connection.getValidatorIndex(), ApiErrors.createError(ErrorCode.UNAVAILABLE, message));
    }

    private OrderEnd askValidators(long sufficientPosition, Runnable cancellationCheck) {
        try {
            unansweredValidators.addAll(context.listValidators(credentials));
            unansweredValidators.forEach(this::connectValidator);
            // The last reply may be the one that reveals a new epoch, or the cause of the failure.
            while (!isKeyRevoked() && (!unansweredValidators.isEmpty() || isQuorumPossible())) {
                cancellationCheck.run();
                Reply reply = replies.poll(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
                if (computeRemainingTime().isNegative()
                        || context.getCommittee().epoch() != committee.epoch()) {
                    break;
                }
                if (reply != null) {
                    addReply(reply);
                    if (newestEnd.position() >= sufficientPosition || isNewestEndCurrent()) {
                        return newestEnd;
                    }
                }
                retryFailedValidators();
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        } finally {
            connections.values().forEach(ValidatorConnection::close);
        }
        throw errors.createFailure(
                "the end of the order is unknown, because no block after height=%s is certified: activeCount=%s, quorumSize=%s"
                        .formatted(newestEnd.height(), firstSignedRounds.size(), committee.getQuorumSize()));
    }

    private void connectValidator(int index) {
        ValidatorConnection connection = context.openConnection(credentials, index, context.selectEventLoop());
        connections.put(index, connection);
        queueReply(connection, connection.requestStatus(computeRemainingTime()));
    }

    private void retryFailedValidators() {
        for (int index : List.copyOf(retryNanos.keySet())) {
            if (System.nanoTime() - Objects.requireNonNull(retryNanos.get(index)) >= 0) {
                retryNanos.remove(index);
                connectValidator(index);
            }
        }
    }

    /** No later epoch undoes that. */
    private boolean isKeyRevoked() {
        ClientException conclusive = errors.findConclusiveError();
        return conclusive != null && conclusive.getCode() == ErrorCode.REVOKED;
    }

    private boolean isQuorumPossible() {
        long failedCount = failureCounts.values().stream()
                .filter(failureCount -> failureCount >= MAX_FAILURE_COUNT)
                .count();
        return connections.size() - failedCount >= committee.getQuorumSize();
    }

    private Duration computeRemainingTime() {
        return Duration.ofNanos(deadlineNanos - System.nanoTime());
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback queues both results and failures.
    private void queueReply(ValidatorConnection connection, CompletableFuture<ValidatorStatus> status) {
        status.whenComplete((result, failure) -> replies.add(new Reply(connection, status)));
    }

    private void addReply(Reply reply) {
        ValidatorConnection connection = reply.connection();
        int index = connection.getValidatorIndex();
        unansweredValidators.remove(index);
        try {
            addStatus(connection, ClientException.joinCall(reply.status()));
            failureCounts.remove(index);
            queueReply(
                    connection,
                    waitForNextPoll(context).thenCompose(elapsed -> connection.requestStatus(computeRemainingTime())));
        } catch (ClientException error) {
            recordFailure(connection, error);
        } catch (MalformedException exception) {
            recordFailure(connection, ClientException.createForInvalidReply(index, exception));
        }
    }

    private void recordFailure(ValidatorConnection connection, ClientException error) {
        int index = connection.getValidatorIndex();
        connection.close();
        errors.addError(index, error);
        int attemptIndex = failureCounts.merge(index, 1, Integer::sum) - 1;
        retryNanos.put(
                index,
                System.nanoTime() + Backoff.computeDelayNanos(INITIAL_RETRY_NANOS, attemptIndex, MAX_RETRY_NANOS));
    }

    private void addStatus(ValidatorConnection connection, ValidatorStatus status) {
        if (!status.getCheckpoint().isEmpty()) {
            Checkpoint checkpoint = ApiMessages.decodeCheckpoint(status.getCheckpoint());
            if (checkpoint.header().height() > newestEnd.height()) {
                context.getVerifier().verifyCheckpoint(checkpoint);
                newestEnd = new OrderEnd(
                        checkpoint.header().height(), checkpoint.header().getEndPosition());
            }
        }
        int index = connection.getValidatorIndex();
        // Before it is active, a validator with a restored disk does not know its last round.
        if (status.getPhase() == ValidatorStatus.Phase.ACTIVE
                && SIGNING_ROLES.contains(status.getRole())
                && status.getEpoch() == committee.epoch()) {
            firstSignedRounds.putIfAbsent(index, Math.max(status.getLastSignedRound(), status.getQuorumRound()));
            certifiedHeights.put(index, status.getCertifiedHeight());
            errors.removeError(index);
        } else {
            errors.addError(
                    index,
                    createUnavailableError(
                            connection,
                            "phase=%s, role=%s, epoch=%s"
                                    .formatted(status.getPhase(), status.getRole(), status.getEpoch())));
        }
    }

    private boolean isNewestEndCurrent() {
        long minHeight = firstSignedRounds.values().stream()
                .sorted()
                .skip(committee.getQuorumSize() - 1)
                .findFirst()
                .orElse(Long.MAX_VALUE);
        long certifiedCount = certifiedHeights.values().stream()
                .filter(height -> height >= minHeight)
                .count();
        return newestEnd.height() >= minHeight && certifiedCount > committee.getFaultBound();
    }
}
