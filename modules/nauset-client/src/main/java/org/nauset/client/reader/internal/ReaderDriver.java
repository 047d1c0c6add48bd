package org.nauset.client.reader.internal;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.ClusterClient;
import org.nauset.client.Credentials;
import org.nauset.client.internal.routing.ValidatorDirectory;
import org.nauset.client.internal.transport.ErrorTally;
import org.nauset.client.internal.transport.ValidatorConnection;
import org.nauset.client.reader.ReaderStatistics;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.block.BlockAgeLimit;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.BlockTimes;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.grpc.ErrorCode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link SourceSelector} on one event loop, and hands its blocks and errors to the application's thread. */
@SuppressWarnings("FutureReturnValueIgnored") // Each callback reads the result of its future.
public final class ReaderDriver implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReaderDriver.class);
    private static final long TICK_MILLIS = 25;
    /** Covers a TLS handshake between continents in a JVM that has just started. */
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);

    /** The newest verified status, which may be that of a block that adds nothing. */
    private record Tip(long height, long endPosition, long timestampMillis) {
        static final Tip NONE = new Tip(0, 0, 0);

        boolean isBelow(BlockHeader header, long otherEndPosition) {
            return header.height() > height || otherEndPosition > endPosition;
        }
    }

    private final ClientContext context;
    private final Credentials credentials;
    private final ReaderProtocol protocol;
    private final EventLoop eventLoop;
    private final @Nullable Integer pinnedIndex;
    private final boolean usesObserver;
    private final long fromPosition;
    private final long startNanos = System.nanoTime();

    // Only the event loop uses these fields.
    private final SourceSelector selector;
    private final PositionSearch search;
    private final StartCheck startCheck;
    private final ErrorTally errors;
    private ValidatorDirectory directory;
    private final Map<Integer, ValidatorConnection> connections = new HashMap<>();
    private final Map<Integer, EntryCall<?, ?>> calls = new HashMap<>();

    /** The selector bounds its size in bytes. */
    private final BlockingQueue<VerifiedBlock> blocks = new LinkedBlockingQueue<>();
    /** Thrown once, after the blocks before it; the reader keeps trying. */
    private final AtomicReference<@Nullable ClientException> conclusiveError = new AtomicReference<>();

    private volatile @Nullable ClientException lastError;
    private volatile @Nullable RuntimeException closeReason;
    private volatile ReaderStatistics statistics;

    /** Whether checkpoints advance, and the sources have supplied every entry that they cover. */
    private volatile boolean isUpToDate;

    private volatile Tip tip = Tip.NONE;

    private long tipArrivalMillis;

    /** When tip was last replaced by one that may be recent. The first one may have any age. */
    private volatile long advanceMillis = -BlockTimes.CHECKPOINT_TIMEOUT_MILLIS;

    private final BlockAgeLimit blockAgeLimit = new BlockAgeLimit();

    private boolean isStarted;

    /** @param pinnedIndex the only validator to read from, or null. For a validator of an unknown epoch, this call blocks to fetch the proofs. */
    public ReaderDriver(
            ClientContext context,
            Credentials credentials,
            ReaderProtocol protocol,
            long fromPosition,
            @Nullable Integer pinnedIndex) {
        credentials.checkRole(CallerRole.READER);
        if (fromPosition < 0 || fromPosition > ByteReader.MAX_COUNTER) {
            throw new IllegalArgumentException(
                    protocol.getPositionName() + "=" + fromPosition + "; expected 0 to " + ByteReader.MAX_COUNTER);
        }
        usesObserver = context.getDirectory().usesObserver();
        if (pinnedIndex != null && !usesObserver) {
            try (ClusterClient client = new ClusterClient(context, credentials)) {
                client.discoverValidator(pinnedIndex);
            }
        }
        if (usesObserver && pinnedIndex == null) {
            pinnedIndex = Member.OBSERVER_INDEX;
        }
        this.protocol = protocol;
        this.fromPosition = fromPosition;
        startCheck = new StartCheck(context, credentials);
        this.context = context;
        this.credentials = credentials;
        eventLoop = context.selectEventLoop();
        this.pinnedIndex = pinnedIndex;
        directory = context.getDirectory();
        errors = new ErrorTally(context::getCommittee, this::getNowMillis);
        selector = pinnedIndex != null
                ? SourceSelector.createPinned(fromPosition, new Port(), new SplittableRandom())
                : new SourceSelector(
                        listHolders(),
                        countPreferred(),
                        directory.getCommittee().getFaultBound(),
                        fromPosition,
                        new Port(),
                        new SplittableRandom());
        search = new PositionSearch(selector, () -> directory.getCommittee(), this::getNowMillis);
        statistics = selector.createStatistics(pinnedIndex, 0);
    }

    /** The first call connects. Returns null if no block arrives within timeoutNanos. */
    public @Nullable VerifiedBlock takeBlock(long timeoutNanos) throws InterruptedException {
        if (!isStarted) {
            isStarted = true;
            scheduleTick();
        }
        long callNanos = System.nanoTime();
        long waitNanos = 0;
        do {
            checkOpen();
            VerifiedBlock block = recordConsumption(blocks.poll(waitNanos, TimeUnit.NANOSECONDS));
            if (block != null) {
                return block;
            }
            ClientException error = conclusiveError.get();
            if (error != null && blocks.isEmpty()) {
                conclusiveError.set(null);
                throw error;
            }
            waitNanos = Math.min(
                    TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS), timeoutNanos - (System.nanoTime() - callNanos));
        } while (waitNanos > 0);
        return null;
    }

    /** Returns a block that has arrived, or null. An error stays for {@link #takeBlock}. */
    public @Nullable VerifiedBlock pollBlock() {
        return recordConsumption(blocks.poll());
    }

    /** The most recent failure since the last block, or else why a read has timed out; null if the cluster is only idle. */
    public @Nullable ClientException findLastError(boolean hasTimedOut, long nextPosition) {
        ClientException error = lastError;
        if (error != null || !hasTimedOut || isUpToDate) {
            return error;
        }
        if (isObserverBehind() && !tip.equals(Tip.NONE)) {
            return new ClientException(
                    ErrorCode.UNAVAILABLE,
                    "the observer's newest block has time=%s, so the observer is behind or cut off, the cluster has paused, or this host's clock is ahead"
                            .formatted(Instant.ofEpochMilli(tip.timestampMillis())));
        }
        if (statistics.certifiedPosition() < fromPosition && !tip.equals(Tip.NONE)) {
            return new ClientException(
                    ErrorCode.UNAVAILABLE, describeExcessiveStart() + ", which no quorum has confirmed as current");
        }
        return new ClientException(
                ErrorCode.UNAVAILABLE,
                (hasRecentCheckpoint()
                                ? "no source has answered for " + protocol.getPositionName() + "=" + nextPosition
                                        + " yet"
                                : "no connected validator has shown a new checkpoint recently")
                        + ": certifiedPosition=" + statistics.certifiedPosition() + ", connectionCount="
                        + statistics.connectionCount());
    }

    /** The time of the newest verified status if it ends at nextPosition, and otherwise 0. */
    public long findWatermarkMillis(long nextPosition) {
        Tip newest = tip;
        return newest.endPosition() == nextPosition ? newest.timestampMillis() : 0;
    }

    /** True if a verified status proves that no entry will ever have nextPosition, as in a removed member's inbox. */
    public boolean isFinalEnd(long nextPosition) {
        Tip newest = tip;
        return newest.endPosition() == nextPosition && protocol.isFinalHeight(context.getEpochChain(), newest.height());
    }

    public ReaderStatistics getStatistics() {
        return statistics;
    }

    @Override
    public void close() {
        closeReader(new ClientException(ErrorCode.UNAVAILABLE, "the reader is closed"));
    }

    private void closeReader(RuntimeException reason) {
        closeReason = reason;
        startCheck.close();
        executeTask(() -> {
            connections.values().forEach(ValidatorConnection::close);
            blocks.clear();
        });
    }

    /** @throws ClientException if the reader or its context is closed */
    public void checkOpen() {
        RuntimeException reason = closeReason;
        if (reason != null) {
            throw reason;
        }
        if (eventLoop.isShuttingDown()) {
            throw new ClientException(ErrorCode.UNAVAILABLE, "the reader's context is closed");
        }
    }

    private @Nullable VerifiedBlock recordConsumption(@Nullable VerifiedBlock block) {
        if (block != null) {
            scheduleEvent(() -> selector.handleConsumption(block));
        }
        return block;
    }

    /** False if the cluster has stopped, or the reader reaches only validators that are cut off from it. */
    private boolean hasRecentCheckpoint() {
        return getNowMillis() - advanceMillis < BlockTimes.CHECKPOINT_TIMEOUT_MILLIS;
    }

    /** The checkpoints of an observer that is catching up advance too, and no other server can show newer ones. */
    private boolean isObserverBehind() {
        return usesObserver
                && System.currentTimeMillis() - tip.timestampMillis()
                        >= blockAgeLimit.computeMaxAgeMillis(getNowMillis());
    }

    private void scheduleTick() {
        scheduleEvent(() -> eventLoop.schedule(this::scheduleTick, TICK_MILLIS, TimeUnit.MILLISECONDS));
    }

    /** Every event passes through here, so none runs inside another or after the close. */
    private void scheduleEvent(Runnable event) {
        executeTask(() -> {
            if (closeReason != null) {
                return;
            }
            try {
                checkOpen();
                event.run();
                updateValidators();
                if (pinnedIndex == null) {
                    advanceSearch();
                }
                selector.advanceTime(getNowMillis());
                isUpToDate = selector.isUpToDate() && hasRecentCheckpoint() && !isObserverBehind();
                if (isUpToDate) {
                    lastError = null;
                }
                statistics = selector.createStatistics(pinnedIndex, getNowMillis());
                checkEnd();
            } catch (RuntimeException exception) {
                closeReader(exception);
            }
        });
    }

    /** Compares the reader's position with the newest verified end. */
    private void checkEnd() {
        if (tip.equals(Tip.NONE)) {
            return;
        }
        boolean isFinal = protocol.isFinalHeight(context.getEpochChain(), tip.height());
        if (statistics.certifiedPosition() >= fromPosition) {
            startCheck.close();
            if (isFinal && selector.getReceivedPosition() >= tip.endPosition()) {
                // Fewer than f + 1 validators may retain the removal, and so report it.
                reportConclusion(new ClientException(
                        ErrorCode.REVOKED,
                        "memberIndex=%s is removed, and its inbox has no entry from ordinal=%s on"
                                .formatted(credentials.getCaller().memberIndex(), tip.endPosition())));
            }
        } else if (isFinal || (!usesObserver && startCheck.coversStart(tip.height(), getNowMillis()))) {
            // The reader must not continue once the sequence has grown to its position.
            closeReader(new ClientException(
                    ErrorCode.NOT_FOUND, describeExcessiveStart() + ", so it may come from another cluster or member"));
        }
    }

    private String describeExcessiveStart() {
        return "the first %1$s=%2$s exceeds the end at %1$s=%3$s"
                .formatted(protocol.getPositionName(), fromPosition, tip.endPosition());
    }

    private void updateValidators() {
        ValidatorDirectory previous = directory;
        directory = context.getDirectory();
        if (pinnedIndex == null && !directory.equals(previous)) {
            search.reset();
            selector.changeValidators(
                    listHolders(),
                    countPreferred(),
                    directory.getCommittee().getFaultBound(),
                    index -> directory.isUnchanged(index, previous));
        }
    }

    private void advanceSearch() {
        calls.forEach((index, call) -> {
            if (call.takeProgress()) {
                search.recordProgress(index);
            }
        });
        reportConclusion(search.runStep());
    }

    private List<Integer> listHolders() {
        return directory.listHolders(credentials.getCaller().memberIndex(), ThreadLocalRandom.current());
    }

    private int countPreferred() {
        return directory.listPreferred(credentials.getCaller().memberIndex()).size();
    }

    private void executeTask(Runnable task) {
        try {
            eventLoop.execute(task);
        } catch (RejectedExecutionException exception) {
            LOGGER.debug("The reader's context is closed", exception);
        }
    }

    private int getValidatorIndex(int linkIndex) {
        return pinnedIndex == null ? linkIndex : pinnedIndex;
    }

    private long getNowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }

    private void handleStatusReply(int linkIndex, CompletableFuture<Supplier<ReaderProtocol.Status>> reply) {
        try {
            Supplier<ReaderProtocol.Status> decoder = ClientException.joinCall(reply);
            errors.recordAuthentication(getValidatorIndex(linkIndex));
            verifyStatus(linkIndex, decoder.get(), () -> {});
        } catch (ClientException error) {
            if (selector.handleStatusFailure(linkIndex, getNowMillis())) {
                recordError(linkIndex, error, false);
            }
        } catch (MalformedException exception) {
            handleInvalidReply(linkIndex, exception);
        }
    }

    /** Only a checkpoint above all known ones is worth a pairing check. continuation follows unless the link has failed. */
    private void verifyStatus(int linkIndex, ReaderProtocol.Status status, Runnable continuation) {
        selector.addReceivedBytes(status.replyBytes());
        Checkpoint checkpoint = status.checkpoint();
        if (checkpoint == null || !tip.isBelow(checkpoint.header(), status.endPosition())) {
            selector.handleStatus(linkIndex, Math.min(status.endPosition(), tip.endPosition()), getNowMillis());
            continuation.run();
            return;
        }
        CompletableFuture<Boolean> verdict = context.verifyCheckpoint(checkpoint);
        runWhenDone(linkIndex, verdict, () -> {
            if (!verdict.join()) {
                handleInvalidReply(linkIndex, new MalformedException("the status has a forged checkpoint"));
                return;
            }
            BlockHeader header = checkpoint.header();
            if (tip.isBelow(header, status.endPosition())) {
                if (!tip.equals(Tip.NONE)) {
                    long gainMillis = header.timestampMillis() - tip.timestampMillis();
                    if (BlockTimes.mayBeRecent(getNowMillis() - tipArrivalMillis, gainMillis)) {
                        advanceMillis = getNowMillis();
                    }
                    blockAgeLimit.recordAdvance(header.height() - tip.height(), gainMillis);
                }
                tipArrivalMillis = getNowMillis();
                blockAgeLimit.recordArrival(header.height() - tip.height(), getNowMillis());
                tip = new Tip(header.height(), status.endPosition(), header.timestampMillis());
            }
            selector.handleStatus(linkIndex, status.endPosition(), getNowMillis());
            continuation.run();
        });
    }

    /** Skips handler if the connection has been closed meanwhile. */
    private void runWhenDone(int linkIndex, CompletableFuture<?> future, Runnable handler) {
        ValidatorConnection connection = Objects.requireNonNull(connections.get(linkIndex));
        future.whenComplete((result, failure) -> scheduleEvent(() -> {
            if (connection.equals(connections.get(linkIndex))) {
                handler.run();
            }
        }));
    }

    private void handleInvalidReply(int linkIndex, MalformedException cause) {
        ClientException error = ClientException.createForInvalidReply(getValidatorIndex(linkIndex), cause);
        closeFailedLink(linkIndex, error);
        recordError(linkIndex, error, true);
    }

    /** A validator also ends a removed member's inbox with REVOKED. Its status proves that end, so it is read before the refusal counts. */
    private void handleStreamEnd(int linkIndex, ClientException error) {
        EntryCall<?, ?> call = calls.get(linkIndex);
        if (error.getCode() != ErrorCode.REVOKED) {
            failStream(linkIndex, error);
            return;
        }
        Runnable failure = () -> scheduleEvent(() -> {
            if (Objects.equals(call, calls.get(linkIndex))) {
                failStream(linkIndex, error);
            }
        });
        CompletableFuture<Supplier<ReaderProtocol.Status>> reply = protocol.requestStatus(
                Objects.requireNonNull(connections.get(linkIndex)), tip.height(), STATUS_TIMEOUT);
        runWhenDone(linkIndex, reply, () -> {
            try {
                verifyStatus(linkIndex, ClientException.joinCall(reply).get(), failure);
            } catch (ClientException | MalformedException statusError) {
                failure.run();
            }
        });
    }

    private void failStream(int linkIndex, ClientException error) {
        closeFailedLink(linkIndex, error);
        recordError(
                linkIndex,
                error,
                error.isObserverClaim()
                        || (error.getCode() != ErrorCode.UNAVAILABLE && error.getCode() != ErrorCode.OVERLOADED));
    }

    private void closeFailedLink(int linkIndex, ClientException error) {
        if (pinnedIndex == null) {
            search.recordStreamError(linkIndex, error);
        }
        selector.handleFailure(linkIndex, getNowMillis());
    }

    private void recordError(int linkIndex, ClientException error, boolean isConclusiveIfPinned) {
        LOGGER.debug("A reader's call failed: {}", error.getMessage());
        // One validator's PRUNED says nothing about the others.
        lastError = pinnedIndex == null && error.getCode() == ErrorCode.PRUNED
                ? new ClientException(
                        ErrorCode.UNAVAILABLE,
                        "no validator has supplied %s=%s yet (%s)"
                                .formatted(
                                        protocol.getPositionName(),
                                        selector.getReceivedPosition(),
                                        error.getError().getMessage()))
                : error;
        errors.addError(getValidatorIndex(linkIndex), error);
        // On a slow link, status calls time out behind the entries of a working stream.
        calls.forEach((index, call) -> {
            if (call.hasDelivered()) {
                errors.removeError(index);
            }
        });
        reportConclusion(pinnedIndex != null && isConclusiveIfPinned ? error : errors.findConclusiveError());
    }

    private void reportConclusion(@Nullable ClientException conclusive) {
        if (conclusive != null) {
            conclusiveError.set(conclusive);
            errors.clear();
        }
    }

    private final class Port implements ReaderPort {
        @Override
        public void requestStatus(int linkIndex) {
            ValidatorConnection connection = getConnection(linkIndex);
            CompletableFuture<Supplier<ReaderProtocol.Status>> reply =
                    protocol.requestStatus(connection, tip.height(), STATUS_TIMEOUT);
            runWhenDone(linkIndex, reply, () -> handleStatusReply(linkIndex, reply));
        }

        @Override
        public void openStream(int linkIndex, long fromPosition) {
            calls.put(
                    linkIndex,
                    new EntryCall<>(
                            context,
                            ReaderDriver.this::scheduleEvent,
                            getConnection(linkIndex),
                            protocol.createAssembler(fromPosition),
                            selector::addReceivedBytes,
                            block -> selector.handleBlock(linkIndex, block, getNowMillis()),
                            error -> handleStreamEnd(linkIndex, error),
                            cause -> handleInvalidReply(linkIndex, cause)));
        }

        @Override
        public void setStreamPaused(int linkIndex, boolean isPaused) {
            Objects.requireNonNull(calls.get(linkIndex)).setPaused(isPaused);
        }

        @Override
        public void closeStream(int linkIndex) {
            Objects.requireNonNull(calls.remove(linkIndex)).close();
        }

        @Override
        public void closeConnection(int linkIndex) {
            // A standby has no connection before its first status request.
            ValidatorConnection connection = connections.remove(linkIndex);
            if (connection != null) {
                connection.close();
            }
        }

        @Override
        public void deliverBlock(VerifiedBlock block) {
            errors.clear();
            search.reset();
            lastError = null;
            conclusiveError.set(null);
            blocks.add(block);
        }

        private ValidatorConnection getConnection(int linkIndex) {
            return connections.computeIfAbsent(
                    linkIndex, index -> context.openConnection(credentials, getValidatorIndex(index), eventLoop));
        }
    }
}
