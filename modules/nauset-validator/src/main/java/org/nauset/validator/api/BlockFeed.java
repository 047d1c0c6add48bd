package org.nauset.validator.api;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.encoding.Digest;

/** Distributes certified blocks to the open streams on a thread of its own, and keeps the recent ones' receipts. */
final class BlockFeed implements AutoCloseable {
    /**
     * The largest burst of blocks that one late decision releases is about this long. On overflow the oldest block is
     * dropped, and the streams read it from the archive.
     */
    private static final int MAX_QUEUED_BLOCKS = 32;

    /**
     * Enough for a gateway and its successor. A key's older streams are surplus: they get their receipts by replay, which is
     * divided among members, so that copies delay no other member.
     */
    private static final int MAX_LIVE_STREAMS_PER_GATEWAY = 2;

    private final ApiContext context;
    private final ThreadPoolExecutor executor;
    private final RecentBlocks recentBlocks = new RecentBlocks();
    private final Set<ReceiptStream> receiptStreams = ConcurrentHashMap.newKeySet();
    private final Set<ReaderStream<?>> entryStreams = ConcurrentHashMap.newKeySet();
    private final Set<SyncCall> syncCalls = ConcurrentHashMap.newKeySet();
    private final Set<ReceiptStream> surplusStreams = ConcurrentHashMap.newKeySet();
    /** Oldest first. Guarded by the monitor of this object. */
    private final ListMultimap<Digest, ReceiptStream> streamsByGateway = ArrayListMultimap.create();

    private volatile @Nullable CertifiedBlock newestBlock;

    /** The surplus streams whose replay has yet to be requested. Used only by the feed thread. */
    private final Set<ReceiptStream> skippedStreams = new HashSet<>();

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

    /** Until the first block after the start, this reads the archive. Null if that block is not stored. */
    @Nullable
    CertifiedBlock readNewestBlock() {
        CertifiedBlock newest = newestBlock;
        return newest != null
                ? newest
                : context.archive().readBlock(context.getStatus().core().certifiedHeight());
    }

    /** The feed has a block before the status does, but it misses a snapshot. */
    long getCertifiedHeight() {
        CertifiedBlock newest = newestBlock;
        return Math.max(
                newest == null ? 0 : newest.getHeight(),
                context.getStatus().core().certifiedHeight());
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

    synchronized void addReceiptStream(ReceiptStream stream) {
        List<ReceiptStream> gatewayStreams = streamsByGateway.get(stream.getGatewayId());
        findOldestLiveStream(gatewayStreams).ifPresent(surplusStreams::add);
        gatewayStreams.add(stream);
        receiptStreams.add(stream);
    }

    synchronized void removeReceiptStream(ReceiptStream stream) {
        receiptStreams.remove(stream);
        surplusStreams.remove(stream);
        List<ReceiptStream> gatewayStreams = streamsByGateway.get(stream.getGatewayId());
        gatewayStreams.remove(stream);
        findOldestLiveStream(gatewayStreams).ifPresent(surplusStreams::remove);
    }

    void addEntryStream(ReaderStream<?> stream) {
        entryStreams.add(stream);
    }

    void removeEntryStream(ReaderStream<?> stream) {
        entryStreams.remove(stream);
    }

    void addSyncCall(SyncCall call) {
        syncCalls.add(call);
    }

    void removeSyncCall(SyncCall call) {
        syncCalls.remove(call);
    }

    int getSyncCallCount() {
        return syncCalls.size();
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

    /** Empty while the gateway may have a further live stream. */
    private static Optional<ReceiptStream> findOldestLiveStream(List<ReceiptStream> gatewayStreams) {
        int index = gatewayStreams.size() - MAX_LIVE_STREAMS_PER_GATEWAY;
        return index < 0 ? Optional.empty() : Optional.of(gatewayStreams.get(index));
    }

    private void distributeBlock(CertifiedBlock block) {
        boolean isJump = block.getHeight() != distributedHeight + 1;
        distributedHeight = block.getHeight();
        ReceiptBlock receipts = recentBlocks.addBlock(block);
        for (ReceiptStream stream : receiptStreams) {
            if (!surplusStreams.contains(stream)) {
                stream.deliverLiveBlock(receipts);
            } else if (receipts.findFirstIndex(stream.getGatewayId()) != ReceiptBlock.NO_INDEX) {
                skippedStreams.add(stream);
            }
            if (isJump) {
                stream.resynchronizeStream();
            }
        }
        // A replay locks recentBlocks, so the queued blocks come first.
        if (executor.getQueue().isEmpty()) {
            skippedStreams.forEach(ReceiptStream::resynchronizeStream);
            skippedStreams.clear();
        }
        entryStreams.forEach(ReaderStream::requestStep);
        if (!context.isObserver()) {
            context.nonceQueue().handleCertifiedBlock(block);
            context.submissionQueue().recordFinalEntries(block.entries());
            syncCalls.forEach(call -> call.announceBlock(block.getHeight()));
        }
    }
}
