package org.nauset.consensus.port;

import org.nauset.consensus.collection.LongRanges;

/**
 * The state of the stored history.
 *
 * @param storedHeights the blocks in the log or the archive
 * @param missingHeights the blocks that backfill has yet to fetch
 * @param unobtainableHeights the blocks that this validator should hold and that no connected peer supplies
 */
public record BackfillStatus(LongRanges storedHeights, LongRanges missingHeights, LongRanges unobtainableHeights) {
    public static final BackfillStatus EMPTY = new BackfillStatus(LongRanges.EMPTY, LongRanges.EMPTY, LongRanges.EMPTY);
}
