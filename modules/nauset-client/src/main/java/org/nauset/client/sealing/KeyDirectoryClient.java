package org.nauset.client.sealing;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientContext;
import org.nauset.client.Credentials;
import org.nauset.client.internal.query.CompletionRule;
import org.nauset.client.internal.query.EndPositionQuery;
import org.nauset.client.internal.query.QueryRunner;
import org.nauset.client.internal.query.QuerySchedule;
import org.nauset.client.internal.transport.ValidatorConnection;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.sealing.KeyDirectory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The verified key directory of one ClientContext. A sender must learn of a retired key before it seals for it, although f
 * validators lie, and must not resolve a name in an old epoch. So a quorum confirms a new block before the first sealing or name. After
 * that, verified checkpoints extend the {@link DirectoryLease}, and a process without recent ones asks a random validator every few
 * seconds. Once the lease has expired, or a poll's credentials are refused, the next sender asks a quorum again with its own credentials.
 *
 * <p>Thread-safe; no method blocks. A future fails with a ClientException, and its dependents must not block.
 */
public final class KeyDirectoryClient {
    private static final Logger LOGGER = LoggerFactory.getLogger(KeyDirectoryClient.class);
    private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(8);
    private static final int MAX_FAILURE_COUNT = 4;
    private static final long POLL_INTERVAL_MILLIS = 5000;

    /** Several polls, so that one to a crashed validator delays no sender. */
    static final Duration MAX_AGE = Duration.ofMillis(4 * POLL_INTERVAL_MILLIS);

    /** The validator that has sent a checkpoint may be a few milliseconds ahead of the others, so each is asked repeatedly. */
    private static final QuerySchedule FETCH_SCHEDULE =
            new QuerySchedule(500, QuerySchedule.NEVER, 100, MAX_FAILURE_COUNT);

    private final ClientContext context;
    private final LongSupplier nanoClock;
    private final AtomicReference<KeyDirectory> directory = new AtomicReference<>(KeyDirectory.EMPTY);
    private final AtomicInteger requestedVersion = new AtomicInteger();
    private final SharedFetch versionFetch = new SharedFetch(this::runVersionFetch);
    private final SharedFetch currentFetch = new SharedFetch(this::runCurrentFetch);
    private final SharedFetch confirmedFetch = new SharedFetch(this::runConfirmedFetch);
    private final SharedFetch poll = new SharedFetch(this::runPoll);

    /** Those of a sender since the last poll was due, or null if there is none. An earlier sender may be revoked by now. */
    private final AtomicReference<@Nullable Credentials> recentSender = new AtomicReference<>();

    private final DirectoryLease lease;

    private final AtomicBoolean isPolling = new AtomicBoolean();
    private volatile boolean isClosed;

    /** Use {@link ClientContext#getKeyDirectoryClient}. */
    public KeyDirectoryClient(ClientContext context) {
        this(context, System::nanoTime);
    }

    KeyDirectoryClient(ClientContext context, LongSupplier nanoClock) {
        this.context = context;
        this.nanoClock = nanoClock;
        lease = new DirectoryLease(nanoClock, MAX_AGE);
    }

    /** The longest verified prefix, which may be old. */
    public KeyDirectory getDirectory() {
        return directory.get();
    }

    /**
     * For a reader. The result is already complete if minVersion is known.
     *
     * @param minVersion the directory version of a verified entry, which therefore exists
     */
    public CompletableFuture<KeyDirectory> fetchVersion(Credentials credentials, int minVersion) {
        KeyDirectory known = getDirectory();
        if (known.getVersion() >= minVersion) {
            return CompletableFuture.completedFuture(known);
        }
        requestedVersion.accumulateAndGet(minVersion, Math::max);
        return versionFetch.requestRun(credentials);
    }

    /**
     * For a sender. The result has the keys of every checkpoint that the context had verified before the call, and the context's
     * committee has been confirmed under a lease that is still valid.
     */
    public CompletableFuture<KeyDirectory> fetchCurrentDirectory(Credentials credentials) {
        KeyDirectory current = findCurrentDirectory(credentials);
        return current != null ? CompletableFuture.completedFuture(current) : currentFetch.requestRun(credentials);
    }

    /**
     * The result, and the context's committee, include everything that was final before the call, so an absence is certain. It
     * needs a quorum and the next block.
     */
    public CompletableFuture<KeyDirectory> fetchConfirmedDirectory(Credentials credentials) {
        return confirmedFetch.requestRun(credentials);
    }

    /** The ClientContext calls this. */
    public void close() {
        isClosed = true;
        List.of(versionFetch, currentFetch, confirmedFetch, poll).forEach(SharedFetch::close);
    }

    /** Null if {@link #fetchCurrentDirectory} has to ask a validator. */
    @Nullable
    KeyDirectory findCurrentDirectory(Credentials credentials) {
        if (recentSender.get() == null) {
            recentSender.set(credentials);
        }
        BlockHeader header = context.getVerifier().getNewestHeader();
        KeyDirectory known = getDirectory();
        return !lease.isExpired() && coversHeader(known, header) ? known : null;
    }

    private KeyDirectory runVersionFetch(Credentials credentials) {
        int minVersion = requestedVersion.get();
        Predicate<KeyDirectory> isSufficient = candidate -> candidate.getVersion() >= minVersion;
        return isSufficient.test(getDirectory()) ? getDirectory() : downloadUntil(credentials, isSufficient);
    }

    private KeyDirectory runCurrentFetch(Credentials credentials) {
        return lease.isExpired() ? runConfirmedFetch(credentials) : downloadCurrentDirectory(credentials);
    }

    /** The directories of a quorum would not suffice: its honest validators may all lag behind a certified retirement. */
    private KeyDirectory runConfirmedFetch(Credentials credentials) {
        long startNanos = nanoClock.getAsLong();
        checkOpen();
        EndPositionQuery.findEnd(context, credentials, FETCH_TIMEOUT);
        BlockHeader header = context.getVerifier().getNewestHeader();
        KeyDirectory confirmed = downloadCurrentDirectory(credentials);
        if (header != null) {
            lease.recordConfirmation(header, startNanos);
        }
        if (!isPolling.getAndSet(true)) {
            schedulePoll(credentials);
        }
        return confirmed;
    }

    /** Like {@link #fetchConfirmedDirectory}, but it blocks, and starts no lease. */
    KeyDirectory confirmDirectory(Credentials credentials, Duration timeout) {
        checkOpen();
        EndPositionQuery.findEnd(context, credentials, timeout);
        return downloadCurrentDirectory(credentials);
    }

    /** Blocks until the directory has the keys of every verified checkpoint. */
    KeyDirectory downloadCurrentDirectory(Credentials credentials) {
        BlockHeader header = context.getVerifier().getNewestHeader();
        return coversHeader(getDirectory(), header)
                ? getDirectory()
                : downloadUntil(credentials, candidate -> coversHeader(candidate, header));
    }

    private KeyDirectory downloadUntil(Credentials credentials, Predicate<KeyDirectory> isSufficient) {
        checkOpen();
        return QueryRunner.runCall(
                context,
                credentials,
                FETCH_TIMEOUT,
                this::checkOpen,
                runner -> runner.runQuery(
                        this::downloadDirectory,
                        new CompletionRule<KeyDirectory, KeyDirectory>(
                                1,
                                Integer.MAX_VALUE,
                                (validatorIndex, reply) -> isSufficient.test(reply) ? reply : null),
                        FETCH_SCHEDULE,
                        () -> "no validator has supplied the current encryption keys"));
    }

    /** Of two verified directories, one is a prefix of the other. */
    CompletableFuture<KeyDirectory> downloadDirectory(ValidatorConnection connection) {
        return new DirectoryDownload(context, connection, getDirectory())
                .requestPages()
                .thenApply(downloaded -> directory.updateAndGet(
                        known -> known.getVersion() < downloaded.getVersion() ? downloaded : known));
    }

    private void schedulePoll(Credentials credentials) {
        // The jitter separates processes that start together.
        long delayMillis = ThreadLocalRandom.current().nextLong(POLL_INTERVAL_MILLIS * 4 / 5, POLL_INTERVAL_MILLIS);
        CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS, Runnable::run)
                .execute(() -> pollUnlessCurrent(credentials));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback handles the failure.
    private void pollUnlessCurrent(Credentials earlierCredentials) {
        if (isClosed) {
            return;
        }
        Credentials credentials = Objects.requireNonNullElse(recentSender.getAndSet(null), earlierCredentials);
        extendLease();
        if (lease.getAgeNanos() < TimeUnit.MILLISECONDS.toNanos(POLL_INTERVAL_MILLIS * 4 / 5)) {
            schedulePoll(credentials);
            return;
        }
        pollValidator(credentials).whenComplete((result, failure) -> schedulePoll(credentials));
    }

    /** Completes once the reply of one random validator has been applied to the lease. */
    CompletableFuture<KeyDirectory> pollValidator(Credentials credentials) {
        return poll.requestRun(credentials).whenComplete((result, failure) -> {
            if (failure == null) {
                extendLease();
            } else {
                LOGGER.debug("A poll of the key directory has failed", failure);
                if (SharedFetch.isCredentialsError(failure)) {
                    lease.endLease();
                }
            }
        });
    }

    private KeyDirectory runPoll(Credentials credentials) {
        List<Member> validators = context.getCommittee().listRecipients();
        Member validator = validators.get(ThreadLocalRandom.current().nextInt(validators.size()));
        try (ValidatorConnection connection =
                context.openConnection(credentials, validator.memberIndex(), context.selectEventLoop())) {
            // A validator could prolong a download with small pages.
            return downloadDirectory(connection)
                    .orTimeout(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)
                    .join();
        }
    }

    private void extendLease() {
        BlockHeader header = context.getVerifier().getNewestHeader();
        if (header != null && coversHeader(getDirectory(), header)) {
            lease.recordBlock(header);
        }
    }

    private void checkOpen() {
        if (isClosed) {
            throw SharedFetch.createClosedError();
        }
    }

    private static boolean coversHeader(KeyDirectory candidate, @Nullable BlockHeader header) {
        return header == null || candidate.findVersion(header.directoryDigest()) >= 0;
    }
}
