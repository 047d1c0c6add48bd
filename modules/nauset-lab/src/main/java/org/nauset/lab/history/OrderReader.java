package org.nauset.lab.history;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.ClusterClient;
import org.nauset.client.Credentials;
import org.nauset.client.reader.EntryBlock;
import org.nauset.client.reader.EntryReader;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.ValidatorStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads one validator's order through the reader library and writes its digest. */
public final class OrderReader implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(OrderReader.class);
    /** A validator of a large cluster serves two entry streams per member. */
    private static final int MAX_RANGE_COUNT = 2;
    /** A shorter range takes less time to read than its connection takes to open. */
    private static final long MIN_RANGE_ENTRIES = 100_000;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    /** A range is abandoned, and reported as unread, after this time without a block. */
    private static final Duration BLOCK_TIMEOUT = Duration.ofSeconds(30);
    /** Longer than two rounds of a collapsed cluster. */
    private static final Duration SETTLING_TIMEOUT = Duration.ofSeconds(6);

    private static final Executor THREAD_PER_TASK =
            task -> Thread.ofPlatform().daemon().name("order-reader").start(task);

    private final int validatorIndex;
    private final int threadCount =
            Math.min(MAX_RANGE_COUNT, Runtime.getRuntime().availableProcessors());
    private final ClientContext context;
    private final Credentials credentials;
    private final GatewayDirectory gateways;
    private final OrderRecorder recorder;
    private final AtomicBoolean isFollowing = new AtomicBoolean();
    /** Completes with the position after the blocks that were read so far. */
    private CompletableFuture<Long> followedPosition = CompletableFuture.completedFuture(0L);

    private volatile Consumer<EntryBlock> blockObserver = _ -> {};

    public OrderReader(DealtCluster cluster, int validatorIndex, NetworkAddress clientAddress) {
        this(cluster, validatorIndex, clientAddress, null);
    }

    /** @param epochFile without it, the key of an added validator has to come from a running validator of the genesis */
    public OrderReader(
            DealtCluster cluster, int validatorIndex, NetworkAddress clientAddress, @Nullable Path epochFile) {
        this.validatorIndex = validatorIndex;
        context = ClientContext.open(
                cluster.genesis(), Map.of(validatorIndex, clientAddress), List.of(), threadCount, epochFile);
        credentials = createCredentials(cluster);
        gateways = new GatewayDirectory(cluster.genesis());
        recorder = new OrderRecorder(validatorIndex, gateways);
    }

    public static Credentials createCredentials(DealtCluster cluster) {
        return Credentials.create(
                CallerRole.READER,
                cluster.genesis()
                        .initialClients()
                        .get(cluster.getGatewayCount())
                        .memberIndex(),
                cluster.getReaderSeed().toByteArray());
    }

    /** The observer gets each block of the order once, from several threads. */
    public void setBlockObserver(Consumer<EntryBlock> observer) {
        blockObserver = observer;
    }

    private void recordBlock(EntryBlock block) {
        recorder.recordBlock(block.entries());
        blockObserver.accept(block);
    }

    /** Reads blocks as they become final, before retention can delete them, until {@link #writeResults}. */
    public void startFollowing() {
        isFollowing.set(true);
        followedPosition = CompletableFuture.supplyAsync(
                () -> readRange(0, Long.MAX_VALUE, 0, this::recordBlock), THREAD_PER_TASK);
    }

    /**
     * Reads the order up to the validator's current end and writes its {@link OrderDigest}. Parts that the validator
     * does not serve remain gaps, which the checker reports.
     *
     * @param timeout the longest wait for the validator to answer and to complete its history
     * @throws ClientException if the validator does not answer
     */
    public void writeResults(Path resultsDirectory, Duration timeout) {
        ValidatorStatus status = waitForHistory(timeout);
        long checkpointUnixMillis = status.getPhase() == ValidatorStatus.Phase.ACTIVE
                ? System.currentTimeMillis() - status.getMillisSinceCheckpoint()
                : 0;
        readNewBlocks(status);
        String name = Integer.toString(validatorIndex);
        OrderDigest.FILES.writeResult(
                resultsDirectory, name, recorder.createDigest(status.getNextPosition(), checkpointUnixMillis));
        writeUnreceiptedEntries(resultsDirectory, name, ShardHistory.FILES.readResults(resultsDirectory), status);
    }

    /** Like {@link #writeResults}, but writes nothing. It leaves no connection open. */
    public void readNewBlocks(Duration timeout) {
        readNewBlocks(waitForHistory(timeout));
    }

    private void readNewBlocks(ValidatorStatus status) {
        isFollowing.set(false);
        long firstPosition = Math.max(followedPosition.join(), status.getFirstRetainedPosition());
        if (firstPosition < status.getNextPosition()) {
            readInParallel(firstPosition, status.getNextPosition(), this::recordBlock);
            followedPosition = CompletableFuture.completedFuture(status.getNextPosition());
        }
    }

    /** Lists the unfinished instructions of shard until the order stops growing. Its stream keeps the host running. */
    public void followUnreceiptedEntries(Path resultsDirectory, String name, ShardHistory shard) {
        UnreceiptedRecorder unreceipted = new UnreceiptedRecorder(gateways, List.of(shard));
        long firstPosition = unreceipted.getFirstPosition();
        AtomicLong lastBlockNanos = new AtomicLong(System.nanoTime());
        isFollowing.set(true);
        followedPosition = CompletableFuture.supplyAsync(
                () -> readRange(firstPosition, Long.MAX_VALUE, firstPosition, block -> {
                    unreceipted.recordBlock(block.entries());
                    lastBlockNanos.set(System.nanoTime());
                }),
                THREAD_PER_TASK);
        while (System.nanoTime() - lastBlockNanos.get() < SETTLING_TIMEOUT.toNanos()) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
        isFollowing.set(false);
        UnreceiptedEntries.FILES.writeResult(resultsDirectory, name, unreceipted.createResult(followedPosition.join()));
    }

    /** Lists which unfinished instructions of shards are in the order. Reads nothing if there is none. */
    private void writeUnreceiptedEntries(
            Path resultsDirectory, String name, List<ShardHistory> shards, ValidatorStatus status) {
        UnreceiptedRecorder unreceipted = new UnreceiptedRecorder(gateways, shards);
        if (unreceipted.hasUnfinishedInstructions()) {
            long firstPosition = Math.max(unreceipted.getFirstPosition(), status.getFirstRetainedPosition());
            long endPosition = readInParallel(
                    firstPosition, status.getNextPosition(), block -> unreceipted.recordBlock(block.entries()));
            UnreceiptedEntries.FILES.writeResult(resultsDirectory, name, unreceipted.createResult(endPosition));
        }
    }

    private ValidatorStatus waitForHistory(Duration timeout) {
        Instant deadline = Instant.now().plus(timeout);
        try (ClusterClient client = new ClusterClient(context, credentials)) {
            while (Instant.now().isBefore(deadline)) {
                try {
                    ValidatorStatus status = client.getStatus(validatorIndex);
                    if (status.getMissingBlockHeight() == 0 && status.getPhase() != ValidatorStatus.Phase.CATCHING_UP) {
                        return status;
                    }
                } catch (ClientException exception) {
                    LOGGER.debug("No status yet: {}", exception.getMessage());
                }
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            }
            return client.getStatus(validatorIndex);
        }
    }

    /**
     * A range ends with the block that holds its last position, and the next range omits that block.
     *
     * @return the first position that was not read
     */
    private long readInParallel(long firstPosition, long endPosition, Consumer<EntryBlock> blockConsumer) {
        long entryCount = endPosition - firstPosition;
        int rangeCount = Math.clamp(entryCount / MIN_RANGE_ENTRIES, 1, threadCount);
        List<CompletableFuture<Long>> ranges = new ArrayList<>();
        for (int i = 0; i < rangeCount; i++) {
            long fromPosition = firstPosition + entryCount * i / rangeCount;
            long untilPosition = firstPosition + entryCount * (i + 1) / rangeCount;
            ranges.add(CompletableFuture.supplyAsync(
                    () -> readRange(fromPosition, untilPosition, firstPosition, blockConsumer), THREAD_PER_TASK));
        }
        ranges.forEach(CompletableFuture::join);
        for (int i = 0; i < rangeCount; i++) {
            if (ranges.get(i).join() < firstPosition + entryCount * (i + 1) / rangeCount) {
                return ranges.get(i).join();
            }
        }
        return endPosition;
    }

    /**
     * Passes on the blocks that have entries from fromPosition to before untilPosition, except one that an earlier range
     * has passed on. Without an end, it reads while isFollowing is set.
     *
     * @param firstRangePosition the start of the first range
     * @return the position after the last block read
     */
    private long readRange(
            long fromPosition, long untilPosition, long firstRangePosition, Consumer<EntryBlock> blockConsumer) {
        boolean hasEnd = untilPosition != Long.MAX_VALUE;
        long position = fromPosition;
        EntryReader reader = EntryReader.openPinned(context, credentials, position, validatorIndex);
        try {
            while (hasEnd ? position < untilPosition : isFollowing.get()) {
                try {
                    EntryBlock block = reader.readBlock(hasEnd ? BLOCK_TIMEOUT : POLL_INTERVAL);
                    if (block != null) {
                        if (position == firstRangePosition
                                || position <= block.checkpoint().header().firstPosition()) {
                            blockConsumer.accept(block);
                        }
                        position = reader.getNextPosition();
                    } else if (hasEnd) {
                        LOGGER.warn(
                                "Timeout at validator={} position={}", validatorIndex, position, reader.getLastError());
                        break;
                    }
                } catch (ClientException exception) {
                    long retainedPosition = exception.getError().getFirstRetainedPosition();
                    if (exception.getCode() != ErrorCode.PRUNED || retainedPosition <= position) {
                        recorder.getViolationLog().addViolation("read at position=%d failed: %s", position, exception);
                        break;
                    }
                    position = retainedPosition;
                    reader.close();
                    reader = EntryReader.openPinned(context, credentials, position, validatorIndex);
                }
            }
            return position;
        } finally {
            reader.close();
        }
    }

    @Override
    public void close() {
        isFollowing.set(false);
        followedPosition.join();
        context.close();
    }
}
