package org.nauset.storage.history;

import java.util.HashMap;
import java.util.Map;
import org.nauset.consensus.collection.LongRanges;

/**
 * Checks every stored block against its checksums at a bounded rate. A pass runs from the newest height down, so it ends
 * although the history grows, and does not follow retention through blocks that are about to be removed.
 */
final class Scrubber {
    /** Bounds the system calls and seeks for small blocks: 512 blocks per second at the default rate. */
    private static final long MIN_BLOCK_COST_BYTES = 64 << 10;

    /** While the whole disk fails, each further block would only be marked and fetched again. */
    private static final long READ_ERROR_PAUSE_MILLIS = 5000;

    private final HistoryContext context;
    private final IntegrityTracker integrity;
    private final ScrubRateLimiter rateLimiter;

    /** By tier, the file whose blocks are being checked. */
    private final Map<BlockTier, Long> currentFiles = new HashMap<>();

    private volatile long scrubbedHeight;

    Scrubber(HistoryContext context, IntegrityTracker integrity, long scrubbedHeight) {
        this.context = context;
        this.integrity = integrity;
        this.scrubbedHeight = scrubbedHeight;
        rateLimiter = new ScrubRateLimiter(context, integrity, MIN_BLOCK_COST_BYTES);
    }

    /** The height that was checked last, or 0 between passes. */
    long getScrubbedHeight() {
        return scrubbedHeight;
    }

    void runStep(BlockTiers tiers, LongRanges skippedHeights) {
        currentFiles.keySet().retainAll(tiers.listTiers());
        long stepNanos = context.getNowNanos();
        while (rateLimiter.permitsCheck(stepNanos)) {
            LongRanges heights = tiers.getHeights().subtract(skippedHeights);
            scrubbedHeight =
                    Math.max(0, scrubbedHeight == 0 ? heights.getLast() : heights.findPrevious(scrubbedHeight - 1));
            if (scrubbedHeight == 0) {
                tiers.listTiers().forEach(this::finishFile);
                integrity.recordScrubPass();
                rateLimiter.pauseChecks(context.settings.scrubPauseMillis());
            } else {
                tiers.listTiers().forEach(this::checkBlock);
            }
        }
    }

    private void checkBlock(BlockTier tier) {
        if (!tier.getHeights().contains(scrubbedHeight)) {
            return;
        }
        BlockTier.CheckedBlock block = tier.checkBlock(scrubbedHeight);
        rateLimiter.chargeBytes(block == null ? 0 : block.sizeBytes());
        if (block != null && block.fileNumber() != currentFiles.getOrDefault(tier, LongRanges.NONE)) {
            finishFile(tier);
            currentFiles.put(tier, block.fileNumber());
        } else if (tier.getReadErrors().getUnreadableHeights().contains(scrubbedHeight)) {
            rateLimiter.pauseChecks(READ_ERROR_PAUSE_MILLIS);
        }
    }

    private void finishFile(BlockTier tier) {
        Long number = currentFiles.remove(tier);
        if (number != null) {
            rateLimiter.chargeBytes(tier.checkFile(number));
        }
    }
}
