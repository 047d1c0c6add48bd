package org.nauset.client.gateway;

import io.netty.channel.EventLoop;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.internal.query.CompletionRule;
import org.nauset.client.internal.query.QuerySchedule;
import org.nauset.client.internal.query.QuorumQuery;
import org.nauset.client.internal.routing.Backoff;
import org.nauset.client.internal.routing.ValidatorDirectory;
import org.nauset.client.internal.transport.ValidatorConnection;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.GatewayStatus;
import org.nauset.protocol.grpc.GetGatewayStatusRequest;
import org.nauset.protocol.grpc.NausetGrpc;

/**
 * One process's exclusive use of a gateway key, for tools without saved state. Each validator grants a key to one claim at a
 * time, and a claim needs a quorum. In protocol version 3, two processes that sign equal payloads under one sequence number get the
 * same receipt, so there a quorum must also assign each entry to the claim for good. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The callback reads both results and failures.
public final class GatewayClaim implements AutoCloseable {
    private static final long RENEWAL_MILLIS = 1000;
    /** The interval of calls to a validator that has yet to confirm an entry. */
    private static final long CONFIRMATION_POLL_MILLIS = 20;

    /** From the request, and below the 10 s for which a validator keeps a grant. */
    private static final Duration GRANT_VALIDITY = Duration.ofSeconds(8);

    private static final long INITIAL_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MAX_RETRY_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A validator has assigned the entries from firstOrdinal to endOrdinal, exclusive, and earlier ones perhaps to others. */
    private record Assignment(long firstOrdinal, long endOrdinal) {}

    private final ClientContext context;
    private final Credentials credentials;
    private final EventLoop eventLoop;
    /** Never 0, which means no claim. */
    private final long claimId = new SecureRandom().nextLong() | 1;

    /** The ordinal after the last entry with a payload that this process has signed. */
    private final AtomicLong ownEndOrdinal = new AtomicLong();

    // The monitor of this object guards these fields. The keys are validator indexes.
    private final Map<Integer, ValidatorConnection> connections = new HashMap<>();
    private final Map<Integer, Long> grantNanos = new HashMap<>();
    private final Set<Integer> denyingValidators = new HashSet<>();
    private final Map<Integer, Assignment> assignments = new HashMap<>();

    /** The last ordinal whose ownership has been in question, or -1. */
    private long awaitedOrdinal = -1;

    private Renewals renewals;
    private @Nullable ScheduledFuture<?> nextStep;
    private boolean isClosed;

    private GatewayClaim(ClientContext context, Credentials credentials) {
        this.context = context;
        this.credentials = credentials;
        eventLoop = context.selectEventLoop();
        renewals = new Renewals(context.getDirectory());
    }

    /**
     * Waits until no other process holds the key, and a quorum has granted it.
     *
     * @throws ClientException if that takes longer than timeout, or the key is not enrolled
     */
    public static GatewayClaim acquire(ClientContext context, Credentials credentials, Duration timeout)
            throws InterruptedException {
        credentials.checkRole(CallerRole.GATEWAY);
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (int attemptIndex = 0; ; attemptIndex++) {
            GatewayClaim claim = new GatewayClaim(context, credentials);
            boolean isGranted = false;
            try {
                claim.runStep();
                isGranted = claim.waitForQuorum(deadlineNanos);
            } finally {
                if (!isGranted) {
                    // Contenders may have split the validators, so each releases its grants.
                    claim.close();
                }
            }
            if (isGranted) {
                return claim;
            }
            long delayNanos = Backoff.computeDelayNanos(INITIAL_RETRY_NANOS, attemptIndex, MAX_RETRY_NANOS);
            if (deadlineNanos - System.nanoTime() < 2 * delayNanos) {
                throw createContentionError();
            }
            TimeUnit.NANOSECONDS.sleep(delayNanos);
        }
    }

    /**
     * Returns at once while a quorum's grants are recent, and otherwise waits for their renewal.
     *
     * @throws ClientException if another process has taken the key, or no quorum answers within timeout
     */
    public void waitUntilHeld(Duration timeout) throws InterruptedException {
        if (!waitForQuorum(System.nanoTime() + timeout.toNanos())) {
            throw createContentionError();
        }
    }

    /** Lets the next confirmation cover this FINAL outcome's entry too. Does not block. */
    public void recordFinalEntry(EntryLeaf leaf) {
        if (!hasRequestDigest(leaf)) {
            ownEndOrdinal.accumulateAndGet(leaf.ordinal() + 1, Math::max);
        }
    }

    /**
     * Unless the entry of a FINAL outcome has a request digest, waits until a quorum has assigned it to this claim.
     * Two quorums share an honest validator, so no other process reports that entry as its own.
     *
     * @throws ClientException if another process may have submitted the entry, or no quorum confirms it within timeout
     */
    public synchronized void confirmOwnership(EntryLeaf leaf, Duration timeout) throws InterruptedException {
        if (hasRequestDigest(leaf)) {
            return;
        }
        long ordinal = leaf.ordinal();
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        long noQuorumNanos = System.nanoTime();
        recordFinalEntry(leaf);
        awaitedOrdinal = ordinal;
        while (!isAssigned(ordinal)) {
            Committee committee = renewals.directory.getCommittee();
            long contestedCount = countAssignments(assignment -> assignment.firstOrdinal() > ordinal);
            if (countAssignments(assignment -> assignment.endOrdinal() > ordinal) < committee.getQuorumSize()) {
                noQuorumNanos = System.nanoTime();
            }
            // Up to f contests may be lies, but the validators that could outvote them may be down for long.
            if (contestedCount > committee.getFaultBound()
                    || System.nanoTime() - noQuorumNanos >= GRANT_VALIDITY.toNanos()) {
                throw createContentionError();
            }
            if (System.nanoTime() - deadlineNanos >= 0) {
                throw renewals.query.createFailure(context.addRoute("quorumSize=" + committee.getQuorumSize()
                        + " validators have not confirmed the claim on the gateway key within the timeout"));
            }
            runStep();
            wait(RENEWAL_MILLIS);
        }
    }

    /** Whether {@link #confirmOwnership} would return at once. */
    public boolean isOwned(EntryLeaf leaf) {
        return hasRequestDigest(leaf) || isAssigned(leaf.ordinal());
    }

    /** Gateway.submit reports such an entry as FINAL only if it has drawn the digest. */
    private static boolean hasRequestDigest(EntryLeaf leaf) {
        return !leaf.attributes().getRequestDigest().isEmpty();
    }

    private synchronized boolean isAssigned(long ordinal) {
        return countAssignments(assignment -> assignment.firstOrdinal() <= ordinal && ordinal < assignment.endOrdinal())
                >= renewals.directory.getCommittee().getQuorumSize();
    }

    /** A validator releases the key when the connection closes. */
    @Override
    public synchronized void close() {
        isClosed = true;
        connections.values().forEach(ValidatorConnection::close);
    }

    private static ClientException createContentionError() {
        return new ClientException(ErrorCode.UNAVAILABLE, "another process is submitting with this gateway key");
    }

    /** Returns false if another process contends for the key. */
    private synchronized boolean waitForQuorum(long deadlineNanos) throws InterruptedException {
        long startNanos = System.nanoTime();
        if (!context.getDirectory().equals(renewals.directory)) {
            runStep();
        }
        for (long nowNanos = startNanos;
                countGrants(nowNanos) < renewals.directory.getCommittee().getQuorumSize();
                nowNanos = System.nanoTime()) {
            // Up to f denials may be lies, so they count only once all other validators have had time to answer.
            int toleratedCount = nowNanos - startNanos < GRANT_VALIDITY.toNanos()
                    ? renewals.directory.getCommittee().getFaultBound()
                    : 0;
            if (denyingValidators.size() > toleratedCount) {
                return false;
            }
            if (nowNanos - deadlineNanos >= 0 || renewals.query.findResult() != null) {
                throw renewals.query.createFailure(context.addRoute(
                        "replyCount=" + countGrants(nowNanos) + " within the timeout; expected quorumSize="
                                + renewals.directory.getCommittee().getQuorumSize()));
            }
            wait(RENEWAL_MILLIS);
        }
        return true;
    }

    /** Sends the requests that are due, and schedules the next step. */
    private synchronized void runStep() {
        if (isClosed) {
            return;
        }
        updateEpoch();
        connections.keySet().stream()
                .filter(this::lacksAssignment)
                .forEach(index -> renewals.query.limitPollDelay(index, CONFIRMATION_POLL_MILLIS));
        long delayMillis = renewals.query.runStep() - getMillis();
        if (nextStep != null) {
            nextStep.cancel(false);
        }
        nextStep = eventLoop.schedule(this::runStep, delayMillis, TimeUnit.MILLISECONDS);
    }

    /** Discards the replies of validators that a new epoch has removed or changed. The others keep their connections, and so their grants. */
    private void updateEpoch() {
        ValidatorDirectory directory = context.getDirectory();
        if (!directory.equals(renewals.directory)) {
            for (ValidatorConnection connection : List.copyOf(connections.values())) {
                if (!directory.isUnchanged(connection.getValidatorIndex(), renewals.directory)) {
                    closeConnection(connection);
                }
            }
            renewals = new Renewals(directory);
        }
    }

    private void closeConnection(ValidatorConnection connection) {
        int validatorIndex = connection.getValidatorIndex();
        denyingValidators.remove(validatorIndex);
        grantNanos.remove(validatorIndex);
        connections.remove(validatorIndex);
        connection.close();
    }

    private long countAssignments(Predicate<Assignment> filter) {
        return assignments.entrySet().stream()
                .filter(entry -> renewals.directory.hasValidator(entry.getKey()) && filter.test(entry.getValue()))
                .count();
    }

    private boolean lacksAssignment(int validatorIndex) {
        Assignment assignment = assignments.get(validatorIndex);
        return (assignment == null ? 0 : assignment.endOrdinal()) <= awaitedOrdinal && !isAssigned(awaitedOrdinal);
    }

    private int countGrants(long nowNanos) {
        int grantCount = 0;
        for (long requestNanos : grantNanos.values()) {
            grantCount += nowNanos - requestNanos < GRANT_VALIDITY.toNanos() ? 1 : 0;
        }
        return grantCount;
    }

    private static long getMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    /** The poll of one epoch's validators. It ends only with a refusal of the key. The claim's monitor guards it. */
    private final class Renewals implements QuorumQuery.Transport {
        final ValidatorDirectory directory;
        final QuorumQuery<GatewayStatus, GatewayStatus> query;

        Renewals(ValidatorDirectory directory) {
            this.directory = directory;
            query = new QuorumQuery<>(
                    directory.getCommittee(),
                    directory.listValidators(credentials.getCaller().memberIndex(), ThreadLocalRandom.current()),
                    CompletionRule.combineQuorum(directory.getCommittee(), (validatorIndex, status) -> null),
                    QuerySchedule.createBroadcast(RENEWAL_MILLIS, Integer.MAX_VALUE),
                    this,
                    GatewayClaim::getMillis);
        }

        @Override
        public boolean trySendRequest(int validatorIndex) {
            ValidatorConnection connection = connections.computeIfAbsent(
                    validatorIndex, index -> context.openConnection(credentials, index, context.selectEventLoop()));
            long requestNanos = System.nanoTime();
            GetGatewayStatusRequest request = GetGatewayStatusRequest.newBuilder()
                    .setClaimId(claimId)
                    .setOwnEndOrdinal(lacksAssignment(validatorIndex) ? ownEndOrdinal.get() : 0)
                    .build();
            CompletableFuture<GatewayStatus> reply =
                    connection.callUnary(NausetGrpc.getGetGatewayStatusMethod(), request, GRANT_VALIDITY);
            reply.whenCompleteAsync(
                    (result, failure) -> {
                        synchronized (GatewayClaim.this) {
                            handleReply(connection, request, requestNanos, reply);
                            runStep();
                            GatewayClaim.this.notifyAll();
                        }
                    },
                    eventLoop);
            return true;
        }

        /** Each request ends by itself. */
        @Override
        public void abortRequest(int validatorIndex) {}

        private void handleReply(
                ValidatorConnection connection,
                GetGatewayStatusRequest request,
                long requestNanos,
                CompletableFuture<GatewayStatus> reply) {
            if (isClosed || !equals(renewals)) {
                return;
            }
            int validatorIndex = connection.getValidatorIndex();
            denyingValidators.remove(validatorIndex);
            grantNanos.remove(validatorIndex);
            try {
                GatewayStatus status = ClientException.joinCall(reply);
                if (status.getIsClaimedByOther()) {
                    denyingValidators.add(validatorIndex);
                } else {
                    grantNanos.put(validatorIndex, requestNanos);
                }
                if (request.getOwnEndOrdinal() > 0 && status.getHasAssignedEntries()) {
                    assignments.put(
                            validatorIndex,
                            new Assignment(
                                    status.getContestedEndOrdinal(),
                                    Math.min(request.getOwnEndOrdinal(), status.getNextOrdinal())));
                }
                query.recordReply(validatorIndex, status);
            } catch (ClientException error) {
                closeConnection(connection);
                query.recordError(validatorIndex, error);
            }
        }
    }
}
