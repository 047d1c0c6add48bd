package org.nauset.client;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.nauset.client.concurrent.CallbackGuard;
import org.nauset.client.internal.query.HedgedCaller;
import org.nauset.client.internal.transport.ValidatorConnection;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.grpc.ValidatorStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the verified committee and height current, for a process that may receive no receipts, such as a standby. It polls one
 * validator for as long as that delivers higher checkpoints, and otherwise tries the others in random order. Thread-safe; no
 * method blocks.
 */
public final class ClusterWatcher implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterWatcher.class);
    private static final long POLL_INTERVAL_MILLIS = 1000;
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(30);
    private static final int MAX_SOURCE_COUNT = 4;

    /** If this many validators in a row had nothing new, the cluster is probably down, and must not restart into a flood of handshakes. */
    private static final int FAST_ATTEMPT_COUNT = 10;

    private static final int POLLS_PER_SLOW_ATTEMPT = 3;

    /** A source can deliver current checkpoints and still conceal an epoch, so another validator is asked now and then. */
    private static final int POLLS_PER_EPOCH_CHECK = 20;

    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(5);
    /** Each confirmation connects to every validator. */
    private static final long MIN_CONFIRMATION_INTERVAL_MILLIS = 250;

    private static final class Source {
        final ValidatorConnection connection;
        /** Whether the last reply had a checkpoint above the one that was known at the previous poll. */
        CompletableFuture<Boolean> progress = CompletableFuture.completedFuture(false);

        Source(ValidatorConnection connection) {
            this.connection = connection;
        }
    }

    private final ClientContext context;
    private final Credentials credentials;
    private final HedgedCaller caller;
    // Threads of their own, because opening a connection signs a token, which a custom key may do slowly.
    private final ScheduledExecutorService pollExecutor = createExecutor("nauset-cluster-poll");
    private final ScheduledExecutorService confirmationExecutor = createExecutor("nauset-cluster-confirmation");
    private final AtomicReference<@Nullable BlockHeader> verifiedHeader = new AtomicReference<>();

    /** Oldest first. */
    private final Deque<Source> sources = new ConcurrentLinkedDeque<>();

    // Only the poll's thread uses these three.
    private final Queue<Integer> unaskedValidators = new ArrayDeque<>();
    private long stalledPollCount;
    private long advancingPollCount;

    /** The confirmation that has not started yet. Guarded by this. */
    private @Nullable CompletableFuture<Boolean> nextConfirmation;

    @SuppressWarnings("FutureReturnValueIgnored") // The poll handles its failures, and ends with its executor.
    public ClusterWatcher(ClientContext context, Credentials credentials) {
        this.context = context;
        this.credentials = credentials;
        caller = new HedgedCaller(context, credentials);
        pollExecutor.scheduleWithFixedDelay(this::pollSources, 0, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** The highest block whose checkpoint a poll has verified, or null before the first. */
    public @Nullable BlockHeader getVerifiedHeader() {
        return verifiedHeader.get();
    }

    /**
     * Completes with true once a quorum has reported its epoch after this call, so that {@link ClientContext#getCommittee} can
     * justify a permanent refusal, and otherwise with false.
     */
    public synchronized CompletableFuture<Boolean> confirmCommittee() {
        if (confirmationExecutor.isShutdown()) {
            return CompletableFuture.completedFuture(false);
        }
        if (nextConfirmation == null) {
            nextConfirmation = new CompletableFuture<>();
            confirmationExecutor.execute(this::runConfirmation);
        }
        return nextConfirmation.copy();
    }

    @Override
    public synchronized void close() {
        pollExecutor.shutdown();
        sources.forEach(this::closeSource);
        caller.close();
        // A queued confirmation still runs, and fails at once.
        confirmationExecutor.shutdown();
    }

    private static ScheduledExecutorService createExecutor(String threadName) {
        return Executors.newSingleThreadScheduledExecutor(CallbackGuard.createThreadFactory(threadName));
    }

    private void pollSources() {
        try {
            replaceSources();
            BlockHeader previous = verifiedHeader.get();
            for (Source source : sources) {
                if (source.progress.isDone()) {
                    // The reply is delayed until the context has verified the validator's epoch.
                    source.progress = source.connection
                            .requestStatus(POLL_TIMEOUT)
                            .thenCompose(status -> verifyProgress(status, previous));
                }
            }
        } catch (RuntimeException exception) { // The context may be closing, or the key may have failed to sign.
            LOGGER.debug("Polling the cluster failed: {}", exception.toString());
        }
        if (pollExecutor.isShutdown()) {
            sources.forEach(this::closeSource);
        }
    }

    private void replaceSources() {
        sources.stream()
                .filter(source -> source.progress.isCompletedExceptionally())
                .forEach(this::closeSource);
        Source advancing = sources.stream()
                .filter(source ->
                        source.progress.exceptionally(failure -> false).getNow(false))
                .findFirst()
                .orElse(null);
        if (advancing != null) {
            stalledPollCount = 0;
            sources.stream().filter(source -> !source.equals(advancing)).forEach(this::closeSource);
        }
        boolean needsSource = advancing == null
                ? ++stalledPollCount <= FAST_ATTEMPT_COUNT || stalledPollCount % POLLS_PER_SLOW_ATTEMPT == 0
                : ++advancingPollCount % POLLS_PER_EPOCH_CHECK == 0;
        if (needsSource) {
            sources.stream()
                    .limit(Math.max(0, sources.size() + 1 - MAX_SOURCE_COUNT))
                    .forEach(this::closeSource);
            unaskedValidators.removeIf(index -> !context.getDirectory().hasValidator(index));
            if (unaskedValidators.isEmpty()) {
                unaskedValidators.addAll(context.listValidators(credentials));
            }
            sources.add(new Source(
                    context.openConnection(credentials, unaskedValidators.remove(), context.selectEventLoop())));
        }
    }

    private void closeSource(Source source) {
        sources.remove(source);
        source.connection.close();
    }

    /** Block time must keep pace too, or a liar could remain the source by releasing one old block per poll. */
    private CompletableFuture<Boolean> verifyProgress(ValidatorStatus status, @Nullable BlockHeader previous) {
        Checkpoint checkpoint = status.getCheckpoint().isEmpty()
                ? null
                : ByteReader.decode(ApiMessages.toBytes(status.getCheckpoint()), Checkpoint::read);
        if (checkpoint == null || (previous != null && checkpoint.header().height() <= previous.height())) {
            return CompletableFuture.completedFuture(false);
        }
        BlockHeader header = checkpoint.header();
        return context.verifyCheckpoint(checkpoint).thenApply(isValid -> {
            verifiedHeader.updateAndGet(
                    known -> isValid && (known == null || header.height() > known.height()) ? header : known);
            return isValid
                    && (previous == null
                            || header.timestampMillis() - previous.timestampMillis() >= POLL_INTERVAL_MILLIS / 2);
        });
    }

    private void runConfirmation() {
        CompletableFuture<Boolean> confirmation;
        synchronized (this) {
            confirmation = Objects.requireNonNull(nextConfirmation);
            nextConfirmation = null;
        }
        try {
            confirmation.complete(askQuorum());
        } finally {
            confirmation.complete(false);
        }
        // Unlike a sleep, join ignores an interrupt and keeps its flag.
        new CompletableFuture<Boolean>()
                .completeOnTimeout(true, MIN_CONFIRMATION_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)
                .join();
    }

    private boolean askQuorum() {
        try {
            caller.confirmEpoch(CONFIRMATION_TIMEOUT);
            return true;
        } catch (ClientException | RejectedExecutionException error) {
            LOGGER.debug("Confirming the epoch failed: {}", error.getMessage());
            return false;
        }
    }
}
