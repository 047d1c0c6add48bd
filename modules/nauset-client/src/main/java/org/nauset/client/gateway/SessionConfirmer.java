package org.nauset.client.gateway;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientContext;
import org.nauset.client.Credentials;
import org.nauset.client.concurrent.CallbackGuard;
import org.nauset.client.internal.routing.ValidatorDirectory;
import org.nauset.client.internal.transport.ValidatorConnection;
import org.nauset.protocol.grpc.GetGatewayStatusRequest;
import org.nauset.protocol.grpc.NausetGrpc;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the validators whether a gateway's session is still its newest. A quorum has certified the start of any later session, so
 * every quorum includes an honest validator that reports it. Thread-safe; no method blocks.
 */
public final class SessionConfirmer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SessionConfirmer.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** Bounds the validators' work for one gateway. */
    private static final long MIN_QUERY_INTERVAL_MILLIS = 20;

    /** A connection is replaced after a failed call, but not before this age. */
    private static final Duration MIN_CONNECTION_AGE = Duration.ofSeconds(1);

    private static final long IDLE_TIMEOUT_MILLIS = 30_000;

    /** A connection with at most one open call, so that a silent validator accumulates none. */
    private static final class Link {
        final ValidatorConnection connection;
        CompletableFuture<?> lastCall = CompletableFuture.completedFuture(null);
        final long openedNanos = System.nanoTime();
        volatile boolean hasFailed;

        Link(ValidatorConnection connection) {
            this.connection = connection;
        }
    }

    private record Query(long sessionNumber, LongSupplier maxNextOrdinal, CompletableFuture<Boolean> result) {}

    private final ClientContext context;
    private final Credentials credentials;

    /** A thread of its own, because opening a connection signs a token, which a custom key may do slowly. */
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            CallbackGuard.createThreadFactory("nauset-session-confirmation"));

    // Only that thread uses these two.
    private final Map<Integer, Link> linksByValidator = new HashMap<>();
    private long queryNanos;

    /** The query that has not started yet. Guarded by this. */
    private @Nullable Query nextQuery;

    @SuppressWarnings("FutureReturnValueIgnored") // The task ends with its executor.
    public SessionConfirmer(ClientContext context, Credentials credentials) {
        this.context = context;
        this.credentials = credentials;
        executor.scheduleWithFixedDelay(
                this::closeIdleLinks, IDLE_TIMEOUT_MILLIS, IDLE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }

    /**
     * Completes with true once a quorum has reported no session after sessionNumber since this call, and otherwise with false.
     *
     * @param maxNextOrdinal is called on any thread after each reply. A reply with a higher next_ordinal confirms nothing. Calls with
     *     one sessionNumber may use each other's.
     */
    public synchronized CompletableFuture<Boolean> confirmSession(long sessionNumber, LongSupplier maxNextOrdinal) {
        if (executor.isShutdown()) {
            return CompletableFuture.completedFuture(false);
        }
        if (nextQuery == null || nextQuery.sessionNumber() != sessionNumber) {
            Query query = new Query(
                    sessionNumber,
                    maxNextOrdinal,
                    new CompletableFuture<Boolean>()
                            .completeOnTimeout(false, TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
            nextQuery = query;
            executor.execute(() -> runQuery(query));
        }
        return nextQuery.result().copy();
    }

    @Override
    public synchronized void close() {
        if (!executor.isShutdown()) {
            executor.execute(this::closeLinks);
            executor.shutdown();
        }
    }

    private void runQuery(Query query) {
        synchronized (this) {
            nextQuery = query.equals(nextQuery) ? null : nextQuery;
        }
        queryNanos = System.nanoTime();
        try {
            ValidatorDirectory directory = context.getDirectory();
            List<Integer> validatorIndexes =
                    directory.listValidators(credentials.getCaller().memberIndex(), ThreadLocalRandom.current());
            int quorumSize = directory.getCommittee().getQuorumSize();
            AtomicInteger confirmationCount = new AtomicInteger();
            AtomicInteger failureCount = new AtomicInteger();
            for (int validatorIndex : validatorIndexes) {
                Link link = getLink(validatorIndex);
                link.lastCall = link.lastCall
                        .thenCompose(unused -> askValidator(link, query))
                        .thenAccept(isConfirmed -> {
                            if (isConfirmed
                                    ? confirmationCount.incrementAndGet() == quorumSize
                                    : failureCount.incrementAndGet() > validatorIndexes.size() - quorumSize) {
                                // A reply is delayed until its validator's epoch is fetched. A quorum of an ended epoch
                                // proves nothing.
                                query.result()
                                        .complete(isConfirmed
                                                && context.getCommittee().epoch()
                                                        == directory
                                                                .getCommittee()
                                                                .epoch());
                            }
                        });
            }
        } catch (RuntimeException exception) { // The context may be closing, or the key may have failed to sign.
            LOGGER.debug("Confirming the session failed: {}", exception.toString());
            query.result().complete(false);
        }
        query.result().join();
        LockSupport.parkNanos(
                queryNanos + TimeUnit.MILLISECONDS.toNanos(MIN_QUERY_INTERVAL_MILLIS) - System.nanoTime());
    }

    private static CompletableFuture<Boolean> askValidator(Link link, Query query) {
        if (query.result().isDone()) {
            return CompletableFuture.completedFuture(false);
        }
        return link.connection
                .callUnary(
                        NausetGrpc.getGetGatewayStatusMethod(), GetGatewayStatusRequest.getDefaultInstance(), TIMEOUT)
                .handle((status, failure) -> {
                    link.hasFailed = failure != null;
                    return failure == null
                            && status.getSessionNumber() <= query.sessionNumber()
                            && status.getNextOrdinal() <= query.maxNextOrdinal().getAsLong();
                });
    }

    private Link getLink(int validatorIndex) {
        Link link = linksByValidator.get(validatorIndex);
        if (link == null || (link.hasFailed && System.nanoTime() - link.openedNanos > MIN_CONNECTION_AGE.toNanos())) {
            if (link != null) {
                link.connection.close();
            }
            link = new Link(context.openConnection(credentials, validatorIndex, context.selectEventLoop()));
            linksByValidator.put(validatorIndex, link);
        }
        return link;
    }

    private void closeIdleLinks() {
        if (System.nanoTime() - queryNanos > TimeUnit.MILLISECONDS.toNanos(IDLE_TIMEOUT_MILLIS)) {
            closeLinks();
        }
    }

    private void closeLinks() {
        linksByValidator.values().forEach(link -> link.connection.close());
        linksByValidator.clear();
    }
}
