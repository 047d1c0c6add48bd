package org.nauset.consensus.port;

import org.nauset.consensus.collection.LongRanges;

/**
 * The old blocks that the store needs from peers.
 *
 * @param missingHeights the heights that this validator should hold, and can read from neither its data directory nor its
 *     archive. Backfill is complete when only unobtainable ones remain.
 * @param archiveHeights the missing heights to fetch now for the archive: oldest first, because peers prune those first
 * @param logHeights the missing heights to fetch now for the data directory: newest first, because retention ends the
 *     backfill when the directory reaches its limit. Both sets omit the blocks that are being written, and are empty while
 *     their destination accepts no more.
 */
public record HistoryGaps(LongRanges missingHeights, LongRanges archiveHeights, LongRanges logHeights) {}
