package org.nauset.client.internal.query;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.internal.transport.ValidatorConnection;
import org.nauset.protocol.api.ApiErrors;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.block.Checkpoint;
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

    private static final Set<ValidatorStatus.Role> SIGNING_ROLES =
            Set.of(ValidatorStatus.Role.VOTING, ValidatorStatus.Role.LEAVING);

    private final ClientContext context;
    private final Committee committee;
    private final long sufficientPosition;

    // By validator index.
    private final Map<Integer, Long> firstSignedRounds = new HashMap<>();
    private final Map<Integer, Long> certifiedHeights = new HashMap<>();
    private final Map<Integer, String> inactiveStates = new HashMap<>();

    private OrderEnd newestEnd = new OrderEnd(0, 0);

    private EndPositionQuery(ClientContext context, Committee committee, long sufficientPosition) {
        this.context = context;
        this.committee = committee;
        this.sufficientPosition = sufficientPosition;
    }

    /**
     * Every entry that was final before this call is below the result.
     *
     * @throws ClientException UNAVAILABLE unless a quorum certifies a block within timeout
     */
    public static OrderEnd findEnd(ClientContext context, Credentials credentials, Duration timeout) {
        return findEnd(context, credentials, timeout, Long.MAX_VALUE, () -> {});
    }

    /**
     * Also returns, even without a quorum, once a verified checkpoint reaches sufficientPosition.
     *
     * @param cancellationCheck runs before each poll, and ends the query by throwing
     */
    static OrderEnd findEnd(
            ClientContext context,
            Credentials credentials,
            Duration timeout,
            long sufficientPosition,
            Runnable cancellationCheck) {
        return QueryRunner.runCall(context, credentials, timeout, cancellationCheck, runner -> {
            EndPositionQuery query = new EndPositionQuery(context, runner.getCommittee(), sufficientPosition);
            return runner.<ValidatorStatus, OrderEnd>runQuery(
                    connection -> connection.requestStatus(runner.computeRemainingTime()),
                    CompletionRule.combineQuorum(runner.getCommittee(), query::addStatus),
                    QuerySchedule.createBroadcast(POLL_INTERVAL_MILLIS, MAX_FAILURE_COUNT),
                    query::describeFailure);
        });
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

    private String describeFailure() {
        if (context.getDirectory().usesObserver()) {
            return "the end of the order is unknown, although it is at least position=" + newestEnd.position();
        }
        return "the end of the order is unknown, because no quorum confirms a block after height=%s: activeCount=%s, quorumSize=%s%s"
                .formatted(
                        newestEnd.height(),
                        firstSignedRounds.size(),
                        committee.getQuorumSize(),
                        inactiveStates.values().stream().findFirst().orElse(""));
    }

    private @Nullable OrderEnd addStatus(int index, ValidatorStatus status) {
        if (!status.getCheckpoint().isEmpty()) {
            Checkpoint checkpoint = ApiMessages.decodeCheckpoint(status.getCheckpoint());
            if (checkpoint.header().height() > newestEnd.height()) {
                context.getVerifier().verifyCheckpoint(checkpoint);
                newestEnd = new OrderEnd(
                        checkpoint.header().height(), checkpoint.header().getEndPosition());
            }
        }
        // Before it is active, a validator with a restored disk does not know its last round.
        if (status.getPhase() == ValidatorStatus.Phase.ACTIVE
                && SIGNING_ROLES.contains(status.getRole())
                && status.getEpoch() == committee.epoch()) {
            firstSignedRounds.putIfAbsent(index, Math.max(status.getLastSignedRound(), status.getQuorumRound()));
            certifiedHeights.put(index, status.getCertifiedHeight());
            inactiveStates.remove(index);
        } else {
            inactiveStates.put(
                    index,
                    "; validatorIndex=%s has phase=%s, role=%s, epoch=%s"
                            .formatted(index, status.getPhase(), status.getRole(), status.getEpoch()));
        }
        return newestEnd.position() >= sufficientPosition || isNewestEndCurrent() ? newestEnd : null;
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
