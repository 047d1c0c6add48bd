package org.nauset.storage.history;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.storage.log.BlockRecords.BlockContent;

/** Passes blocks from peers to a maintenance executor. Thread-safe. */
final class FetchedBlockQueue {
    /** Above this size no further block is requested. */
    private static final long PAUSE_BYTES = 16 << 20;

    /** Leaves room for the replies that are on their way. Beyond it, a block is dropped and requested again later. */
    private static final long MAX_BYTES = 48 << 20;

    private final Queue<BlockContent> blocks = new ArrayDeque<>();
    private LongRanges heights = LongRanges.EMPTY;
    private long totalBytes;

    /** The part of neededHeights that should be requested now. */
    synchronized LongRanges selectRequests(LongRanges neededHeights) {
        return totalBytes > PAUSE_BYTES ? LongRanges.EMPTY : neededHeights.subtract(heights);
    }

    synchronized void addBlock(BlockContent block) {
        if (totalBytes <= MAX_BYTES && !heights.contains(block.getHeight())) {
            blocks.add(block);
            heights = heights.unite(LongRanges.of(block.getHeight()));
            totalBytes += block.estimateBytes();
        }
    }

    synchronized @Nullable BlockContent peekBlock() {
        return blocks.peek();
    }

    synchronized void removeBlock() {
        BlockContent block = blocks.remove();
        heights = heights.subtract(LongRanges.of(block.getHeight()));
        totalBytes -= block.estimateBytes();
    }
}
