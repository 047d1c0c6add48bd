package org.nauset.consensus.port;

import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.InboxSlice;
import org.nauset.protocol.block.Snapshot;
import org.nauset.protocol.encoding.Digest;

/**
 * Reads of snapshots, and of the blocks in the data and archive directories. Thread-safe; calls may block on the data disk,
 * and on the archive until a timeout. A block is visible once it is appended, without waiting for a sync.
 *
 * <p>Damage, a read error and a timeout throw nothing: the lookup misses, and {@link #findMissingHeight} reports a gap.
 */
public interface BlockArchive {
    long NOT_FOUND = -1;

    /** Returns null if the block is not stored. Recently used blocks are cached. */
    @Nullable
    CertifiedBlock readBlock(long height);

    /** Does not block. */
    @Nullable
    Snapshot readNewestSnapshot();

    /** The height of the stored block that holds position, or NOT_FOUND. */
    long findHeight(long position);

    /** The position of the stored entry with this ordinal, or NOT_FOUND. */
    long findPositionByOrdinal(Digest clientId, long ordinal);

    /** The position of the stored instruction or cancellation with this sequence number, or NOT_FOUND. */
    long findPositionBySequence(Digest clientId, long sequence);

    /** What the stored block that holds this ordinal adds to the member's inbox, or null. */
    @Nullable
    InboxSlice readInboxSlice(int memberIndex, long ordinal);

    /**
     * The heights that can be read now, without those of an object that is unlisted or damaged, or in a failing store. After a wipe, the
     * archive's may exceed the certified height. Does not block.
     */
    LongRanges getStoredHeights();

    /** The stored heights in the data directory alone. Does not block. */
    LongRanges getLogHeights();

    /** The stored heights that a configured archive or its object store must hold, and lacks. Does not block. */
    LongRanges getUnarchivedHeights();

    /**
     * The lowest height >= max(fromHeight, first retained height) that is not stored, or that a failed lookup has recently
     * been unable to search. Does not block.
     */
    long findMissingHeight(long fromHeight);

    /** The heights that are neither stored nor expected from backfill. They may lie between stored ones. Does not block. */
    LongRanges getAbandonedHeights();

    /** Whether a miss may be due to a read error, or to an archive that is hung or unavailable. Does not block. */
    boolean hasUnreadableBlocks();

    /** Whether no peer supplies some blocks, and the object store does not list them, but may hide them. Does not block. */
    boolean awaitsObjectListing();

    /** 1 unless the oldest blocks are neither stored nor expected from backfill. Does not block. */
    long getFirstRetainedHeight();

    /** The first position of the first retained height, or 0 if that is unknown. Does not block. */
    long getFirstRetainedPosition();
}
