package org.nauset.consensus.port;

import org.jspecify.annotations.Nullable;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Snapshot;
import org.nauset.protocol.encoding.Digest;

/**
 * Reads of stored blocks and snapshots. Thread-safe; calls may block on the disk. A block becomes visible shortly after
 * it is appended, without waiting for a sync. Stored heights may have gaps until backfill has finished.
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

    /** The lowest height >= max(fromHeight, first retained height) that is not stored. Does not block. */
    long findMissingHeight(long fromHeight);

    /** 1 unless retention has deleted blocks. Does not block. */
    long getFirstRetainedHeight();

    /** 0 unless retention has deleted entries. Does not block. */
    long getFirstRetainedPosition();
}
