package org.nauset.client.internal.epoch;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.client.Credentials;
import org.nauset.client.ObserverEndpoint;
import org.nauset.client.internal.routing.ValidatorDirectory;
import org.nauset.client.internal.transport.ClientRuntime;
import org.nauset.client.internal.transport.ServerIdentity;
import org.nauset.client.internal.transport.ValidatorConnection;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Member;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a client's committee current. It opens the client's connections, and fetches proofs from each validator that
 * reports a later epoch. Fetches from different validators overlap, so a false report delays no other for long. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each callback handles the failure.
public final class EpochFollower {
    private static final Logger LOGGER = LoggerFactory.getLogger(EpochFollower.class);
    private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(5);

    /** Each open fetch delays the next by this much, so that an honest source makes the others unnecessary. */
    private static final long HEDGE_DELAY_MILLIS = 250;

    /** The least time between the starts of two fetches from one validator, unless the first one succeeds. */
    private static final long RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** @param completion ends when reportedEpoch is known, or the fetch has failed */
    private record Fetch(int reportedEpoch, long startNanos, CompletableFuture<@Nullable Void> completion) {}

    private final ClientRuntime runtime;
    private final EpochStore store;
    private final List<Integer> preferredValidators;
    private final @Nullable ObserverEndpoint observer;
    private final long maxDelayMillis;
    private final long startNanos = System.nanoTime();

    /** By validator index, the fetches of epochs that are still unknown. Guarded by this. */
    private final Map<Integer, Fetch> fetches = new HashMap<>();

    private volatile ValidatorDirectory directory;

    /** @param maxDelay of a fetch after a successful call. It spreads the load of clients that learn of an epoch together. */
    public EpochFollower(
            ClientRuntime runtime,
            EpochStore store,
            List<Integer> preferredValidators,
            @Nullable ObserverEndpoint observer,
            Duration maxDelay) {
        this.observer = observer;
        this.runtime = runtime;
        this.store = store;
        this.preferredValidators = preferredValidators;
        maxDelayMillis = maxDelay.toMillis();
        directory =
                new ValidatorDirectory(store.getChain().getNewest().committee(), preferredValidators, observer != null);
    }

    /** The copy shares the verified epochs, and has fetches of its own. */
    public EpochFollower createCopy(Duration maxDelay) {
        return new EpochFollower(runtime, store, preferredValidators, observer, maxDelay);
    }

    /** That of the newest epoch that any client of the context has verified. The same object until the epoch changes. */
    public ValidatorDirectory getDirectory() {
        Committee newest = store.getChain().getNewest().committee();
        if (newest.epoch() > directory.getCommittee().epoch()) {
            adoptCommittee(newest);
        }
        return directory;
    }

    /** @throws ConfigException if validatorIndex belongs to no current or former member */
    public ValidatorConnection openConnection(Credentials credentials, int validatorIndex, EventLoop eventLoop) {
        int epoch = getEpoch();
        ServerIdentity server = findServer(credentials, validatorIndex, epoch);
        return new ValidatorConnection(
                validatorIndex,
                runtime.openChannel(server, eventLoop),
                runtime.createHeaders(credentials, server, epoch),
                (connection, reportedEpoch, isRefusal) -> reportedEpoch <= getEpoch()
                        ? CompletableFuture.completedFuture(null)
                        : scheduleFetch(
                                validatorIndex,
                                reportedEpoch,
                                isRefusal,
                                eventLoop,
                                () ->
                                        // The owner of a connection closes it after a refusal.
                                        !isRefusal && connection.isConnected()
                                                ? fetchEpochs(connection, reportedEpoch)
                                                : fetchAndClose(
                                                        openConnection(credentials, validatorIndex, eventLoop),
                                                        reportedEpoch)));
    }

    /** Fetches without a delay, for a client that cannot continue in the epoch that it knows. */
    public CompletableFuture<?> fetchLaterEpochs(ValidatorConnection connection) {
        return fetchEpochs(connection, Integer.MAX_VALUE);
    }

    private ServerIdentity findServer(Credentials credentials, int validatorIndex, int epoch) {
        if (observer != null) {
            credentials.checkRole(CallerRole.READER);
            if (validatorIndex != Member.OBSERVER_INDEX) {
                throw new ConfigException(
                        "this call needs validatorIndex=%s, but the configuration uses only observer_address=%s"
                                .formatted(validatorIndex, observer.address()));
            }
            return new ServerIdentity(validatorIndex, observer.address().toString(), observer.publicKey());
        }
        Member member = store.getChain().findMember(validatorIndex, epoch);
        if (member == null) {
            throw new ConfigException("validatorIndex=%s; expected 0 to %s"
                    .formatted(validatorIndex, directory.getCommittee().nextMemberIndex() - 1));
        }
        return ServerIdentity.fromMember(member);
    }

    private int getEpoch() {
        return getDirectory().getCommittee().epoch();
    }

    private synchronized CompletableFuture<?> scheduleFetch(
            int validatorIndex,
            int reportedEpoch,
            boolean isRefusal,
            EventLoop eventLoop,
            Supplier<CompletableFuture<?>> fetcher) {
        long nowNanos = System.nanoTime();
        Fetch previous = fetches.get(validatorIndex);
        if (previous != null && nowNanos - previous.startNanos() < RETRY_INTERVAL_NANOS) {
            return previous.completion();
        }
        // A client that has just started may be many epochs behind.
        long spreadMillis =
                isRefusal ? 0 : Math.min(maxDelayMillis, TimeUnit.NANOSECONDS.toMillis(nowNanos - startNanos));
        long delayMillis = ThreadLocalRandom.current().nextLong(spreadMillis + 1)
                + HEDGE_DELAY_MILLIS
                        * fetches.values().stream()
                                .filter(fetch -> !fetch.completion().isDone())
                                .count();
        CompletableFuture<@Nullable Void> completion = new CompletableFuture<>();
        // The timeout also covers an event loop that is shut down before it runs the task.
        completion.completeOnTimeout(null, delayMillis + FETCH_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        fetches.put(validatorIndex, new Fetch(reportedEpoch, nowNanos, completion));
        CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS, eventLoop)
                .execute(() -> {
                    completeFetches();
                    if (!completion.isDone() && !eventLoop.isShuttingDown()) {
                        fetcher.get().whenComplete((result, failure) -> {
                            LOGGER.debug(
                                    "The fetch of epoch={} from validatorIndex={} has ended",
                                    reportedEpoch,
                                    validatorIndex,
                                    failure);
                            completion.complete(null);
                        });
                    }
                });
        return completion;
    }

    private CompletableFuture<?> fetchAndClose(ValidatorConnection connection, int reportedEpoch) {
        return fetchEpochs(connection, reportedEpoch).whenComplete((result, failure) -> connection.close());
    }

    private CompletableFuture<@Nullable Void> fetchEpochs(ValidatorConnection connection, int reportedEpoch) {
        int knownEpoch = getEpoch();
        return connection
                .requestEpochs(knownEpoch, FETCH_TIMEOUT)
                .thenComposeAsync(
                        reply -> {
                            store.addProofs(knownEpoch, reply.getProofsList());
                            completeFetches();
                            return getEpoch() > knownEpoch && getEpoch() < reportedEpoch
                                    ? fetchEpochs(connection, reportedEpoch)
                                    : CompletableFuture.completedFuture(null);
                        },
                        runtime.getWorkerExecutor());
    }

    private synchronized void adoptCommittee(Committee committee) {
        if (committee.epoch() > directory.getCommittee().epoch()) {
            directory = new ValidatorDirectory(committee, preferredValidators, observer != null);
        }
    }

    /** Ends the fetches of the epochs that are known by now. */
    private void completeFetches() {
        int epoch = getEpoch();
        List<Fetch> finishedFetches;
        synchronized (this) {
            finishedFetches = fetches.values().stream()
                    .filter(fetch -> fetch.reportedEpoch() <= epoch)
                    .toList();
            fetches.values().removeAll(finishedFetches);
        }
        finishedFetches.forEach(fetch -> fetch.completion().complete(null));
    }
}
