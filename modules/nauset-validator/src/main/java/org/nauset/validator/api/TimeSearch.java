package org.nauset.validator.api;

import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.protocol.block.Checkpoint;

/** The stored blocks on both sides of a timestamp. Either is null if no stored block is on its side. */
public record TimeSearch(
        @Nullable Checkpoint earlier, @Nullable Checkpoint later) {
    /** A binary search, because block time never decreases. later is the first block whose time is at least timestampMillis. */
    public static TimeSearch searchBlocks(
            LongRanges heights, LongFunction<Checkpoint> checkpointReader, long timestampMillis) {
        Checkpoint earlier = null;
        Checkpoint later = null;
        long lowHeight = Math.max(1, heights.getFirst());
        long highHeight = heights.getLast();
        while (lowHeight <= highHeight) {
            long middleHeight = (lowHeight + highHeight) >>> 1;
            Checkpoint checkpoint = checkpointReader.apply(heights.findNext(middleHeight));
            if (checkpoint.header().timestampMillis() < timestampMillis) {
                earlier = checkpoint;
                lowHeight = checkpoint.header().height() + 1;
            } else {
                later = checkpoint;
                highHeight = middleHeight - 1;
            }
        }
        return new TimeSearch(earlier, later);
    }

    /** Whether entries between the two blocks are not stored, so that the timestamp's position is unknown. */
    public boolean hasGap() {
        return later != null
                && later.header().firstPosition()
                        != (earlier == null ? 0 : earlier.header().getEndPosition());
    }
}
