package org.nauset.validator.api;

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
    /**
     * The largest burst of blocks that one late decision releases is about this long. On overflow the oldest block is
     * dropped, and the streams read it from the archive.
     */
    private static final int MAX_QUEUED_BLOCKS = 32;

    private final ApiContext context;
    private final ExecutorService executor;
    private final RecentBlocks recentBlocks = new RecentBlocks();
    private final Set<ReceiptStream> receiptStreams = ConcurrentHashMap.newKeySet();
    private final Set<EntryStream> entryStreams = ConcurrentHashMap.newKeySet();
    private volatile @Nullable CertifiedBlock newestBlock;

    /** Used only by the feed thread. The first block always counts as a jump, since replayed blocks are not reported. */
    private long distributedHeight = -1;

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

    /** Every later block has yet to reach the streams. */
    RecentBlocks getRecentBlocks() {
        return recentBlocks;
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
        ReceiptBlock receipts = new ReceiptBlock(block, block.tree());
        int streamCount = 0;
        for (ReceiptStream stream : receiptStreams) {
            streamCount += stream.tryReplayBlock(receipts) ? 1 : 0;
        }
        return streamCount;
    }

    private void distributeBlock(CertifiedBlock block) {
        boolean isJump = block.getHeight() != distributedHeight + 1;
        distributedHeight = block.getHeight();
        ReceiptBlock receipts = recentBlocks.addBlock(block);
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
