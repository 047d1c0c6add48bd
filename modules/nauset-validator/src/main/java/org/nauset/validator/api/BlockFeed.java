package org.nauset.validator.api;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.block.CertifiedBlock;

/** Distributes certified blocks to the open streams on a thread of its own, and keeps the recent ones' receipts. */
final class BlockFeed implements AutoCloseable {
    /** 13 s of the shortest rounds. A gateway fails over within about 2 s. */
    static final int MAX_RECENT_BLOCK_COUNT = 256;

    /** An entry takes 133 bytes, so this holds 10 s up to 125,000 entries per second. */
    private static final long MAX_RECENT_BYTES = 160 << 20;

    /**
     * The largest burst of blocks that one late decision releases is about this long. On overflow the oldest block is
     * dropped, and the streams read it from the archive.
     */
    private static final int MAX_QUEUED_BLOCKS = 32;

    private final ApiContext context;
    private final ExecutorService executor;
    private final long maxRecentBytes =
            Math.min(MAX_RECENT_BYTES, Runtime.getRuntime().maxMemory() / 8);
    private final Set<ReceiptStream> receiptStreams = ConcurrentHashMap.newKeySet();
    private final Set<EntryStream> entryStreams = ConcurrentHashMap.newKeySet();
    private volatile @Nullable CertifiedBlock newestBlock;
    private volatile List<ReceiptBlock> publishedBlocks = List.of();

    // Only the feed thread uses these fields.
    private final Deque<ReceiptBlock> recentBlocks = new ArrayDeque<>();
    private long recentBytes;

    BlockFeed(ApiContext context) {
        this.context = context;
        executor = new ThreadPoolExecutor(
                1,
                1,
                0,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(MAX_QUEUED_BLOCKS),
                Thread.ofPlatform()
                        .name("nauset-feed-", 0)
                        .daemon()
                        .uncaughtExceptionHandler(
                                (_, failure) -> context.failureHandler().accept(failure))
                        .factory(),
                new ThreadPoolExecutor.DiscardOldestPolicy());
    }

    void publishBlock(CertifiedBlock block) {
        newestBlock = block;
        executor.execute(() -> distributeBlock(block));
    }

    /** Null until the first block after the start. */
    @Nullable
    CertifiedBlock getNewestBlock() {
        return newestBlock;
    }

    /** The position after the last certified entry. */
    long getEndPosition() {
        CertifiedBlock newest = newestBlock;
        return newest == null
                ? context.getStatus().core().nextPosition()
                : newest.getHeader().getEndPosition();
    }

    /** Consecutive blocks, oldest first. Every later block has yet to reach the streams. */
    List<ReceiptBlock> getRecentBlocks() {
        return publishedBlocks;
    }

    /** Long.MAX_VALUE if there is no recent block. */
    long getFirstRecentHeight() {
        List<ReceiptBlock> blocks = publishedBlocks;
        return blocks.isEmpty() ? Long.MAX_VALUE : blocks.getFirst().getHeight();
    }

    void addReceiptStream(ReceiptStream stream) {
        receiptStreams.add(stream);
    }

    void removeReceiptStream(ReceiptStream stream) {
        receiptStreams.remove(stream);
    }

    void addEntryStream(EntryStream stream) {
        entryStreams.add(stream);
    }

    void removeEntryStream(EntryStream stream) {
        entryStreams.remove(stream);
    }

    int getReceiptStreamCount() {
        return receiptStreams.size();
    }

    int getEntryStreamCount() {
        return entryStreams.size();
    }

    /** The certified entries that the member's slowest entry stream has yet to send. */
    long computeReaderLag(int memberIndex) {
        long endPosition = getEndPosition();
        return entryStreams.stream()
                .filter(stream -> stream.getMemberIndex() == memberIndex)
                .mapToLong(stream -> endPosition - stream.getNextPosition())
                .reduce(0, Math::max);
    }

    @Override
    public void close() {
        executor.close();
    }

    /** Gives an old block to every stream that is behind and needs it next, and returns their number. Any thread. */
    int shareReplayedBlock(CertifiedBlock block) {
        ReceiptBlock receipts = new ReceiptBlock(block);
        int streamCount = 0;
        for (ReceiptStream stream : receiptStreams) {
            streamCount += stream.tryReplayBlock(receipts) ? 1 : 0;
        }
        return streamCount;
    }

    private void distributeBlock(CertifiedBlock block) {
        // The first block counts as a jump too, since replayed blocks are not reported.
        boolean isJump = recentBlocks.isEmpty() || recentBlocks.getLast().getHeight() + 1 != block.getHeight();
        ReceiptBlock receipts = new ReceiptBlock(block);
        recentBytes += receipts.getSizeBytes();
        while (!recentBlocks.isEmpty()
                && (isJump || recentBlocks.size() == MAX_RECENT_BLOCK_COUNT || recentBytes > maxRecentBytes)) {
            recentBytes -= recentBlocks.removeFirst().getSizeBytes();
        }
        recentBlocks.add(receipts);
        publishedBlocks = List.copyOf(recentBlocks);
        for (ReceiptStream stream : receiptStreams) {
            stream.deliverLiveBlock(receipts);
            if (isJump) {
                stream.resynchronizeStream();
            }
        }
        entryStreams.forEach(EntryStream::requestStep);
        context.submissionQueue().recordFinalEntries(block.entries());
    }
}
