package org.nauset.consensus.sync;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.nauset.consensus.block.CertifiedChain;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.sync.PeerPool.Candidate;
import org.nauset.protocol.block.CertifiedBlock;

/** Requests the blocks above the certified height from several peers, and applies them in order. */
final class BlockSynchronizer {
    /** Eight replies of 2 MiB per round trip of 100 ms exceed the disk's rate. */
    static final int MAX_DOWNLOADS = 8;

    /** Bounds the blocks that wait for a lower one, and pauses downloads while the disk is behind. */
    static final long WINDOW_BYTES = 48L << 20;

    /** The next block is requested from a second peer once the first has sent nothing for about this long. */
    private static final long HEDGE_MILLIS = 600;

    private final CoreContext context;
    private final CertifiedChain chain;
    private final PeerPool sources;
    private final CatchUpPolicy policy;
    private final BlockDownloads blockDownloads;
    private final Backfill backfill;
    private final NavigableMap<Long, CertifiedBlock> waitingBlocks = new TreeMap<>();
    private long replayedHeight;

    BlockSynchronizer(
            CoreContext context,
            CertifiedChain chain,
            PeerPool sources,
            CatchUpPolicy policy,
            BlockDownloads blockDownloads,
            Backfill backfill) {
        this.context = context;
        this.chain = chain;
        this.sources = sources;
        this.policy = policy;
        this.blockDownloads = blockDownloads;
        this.backfill = backfill;
    }

    void start() {
        replayedHeight = chain.getCertifiedHeight();
    }

    void addBlock(CertifiedBlock block) {
        waitingBlocks.put(block.getHeight(), block);
    }

    boolean hasBlock(long height) {
        return waitingBlocks.containsKey(height);
    }

    /**
     * Applies about as many blocks as one reply holds. More would starve other input, and fewer would let that input starve a
     * slow validator's blocks. Returns true if it has stopped at that limit.
     */
    boolean applyBlocks() {
        for (int count = blockDownloads.getMaxBlockCount(); count > 0; count--) {
            if (!applyNextBlock()) {
                return false;
            }
        }
        return true;
    }

    /** Passes the blocks up to the certified height to backfill. Returns true if it has applied the block above them. */
    private boolean applyNextBlock() {
        while (!waitingBlocks.isEmpty() && waitingBlocks.firstKey() <= chain.getCertifiedHeight()) {
            backfill.storeBlock(waitingBlocks.pollFirstEntry().getValue());
        }
        CertifiedBlock next = waitingBlocks.get(chain.getCertifiedHeight() + 1);
        if (next == null
                || context.ports().store().isFull()
                || !chain.offerFetchedBlock(next, policy.isRecent(next.getHeight()))) {
            return false;
        }
        waitingBlocks.remove(next.getHeight());
        return true;
    }

    void requestBlocks(Candidate candidate) {
        if (candidate.hasRemovedBlock(chain.getCertifiedHeight() + 1)) {
            return;
        }
        List<BlockDownload> running = sources.listDownloads(BlockDownload.class);
        long nextHeight = chain.getCertifiedHeight() + 1;
        long windowBlocks = Math.clamp(WINDOW_BYTES / blockDownloads.getRecentBlockBytes(), 2, 1024);
        // The next block may exceed MAX_DOWNLOADS, so that stalling sources cannot hold every download.
        long lastHeight = Math.min(
                Math.min(policy.getLastHeight(), candidate.status().certifiedHeight()),
                nextHeight + (running.size() < MAX_DOWNLOADS ? windowBlocks : 0));
        if (policy.isAwaitingSnapshot()) {
            // Only the successor of the own log's last block shows whether that log is of the peers' chain.
            lastHeight = replayedHeight == 0 ? 0 : Math.min(lastHeight, replayedHeight + 1);
        }
        LongPredicate isNeeded = height -> !waitingBlocks.containsKey(height)
                && running.stream()
                        .noneMatch(download -> download.coversHeight(height) && !needsHedge(download, height));
        long[] heights = LongStream.rangeClosed(nextHeight, lastHeight)
                .dropWhile(isNeeded.negate())
                .takeWhile(isNeeded)
                .limit(blockDownloads.getMaxBlockCount())
                .toArray();
        if (heights.length > 0) {
            blockDownloads.sendRequest(
                    new BlockDownload(candidate.peer(), heights[0], heights.length, /* isBackfill= */ false));
        }
    }

    /**
     * The cluster may be waiting for a validator that is not far behind, so a slow reply earns its source little time. Beyond the
     * next block, only a reply that has not begun to arrive is replaced, because a slow link would carry both.
     */
    private boolean needsHedge(BlockDownload download, long height) {
        long nextHeight = chain.getCertifiedHeight() + 1;
        return (height == nextHeight || (download.coversHeight(nextHeight) && download.progressBytes == 0))
                && download.state == Download.State.AWAITING_REPLY
                && sources.computeWaitMillis(download, policy.isFarBehind()) >= HEDGE_MILLIS;
    }
}
