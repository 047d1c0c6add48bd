package org.nauset.client.reader.internal;

import java.util.List;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Entry;

/**
 * What one block adds to the sequence that a reader follows. Never empty.
 *
 * @param firstPosition that of the first of entries; see {@link ReaderProtocol}
 * @param sizeBytes see {@link #computeSizeBytes}
 */
public record VerifiedBlock(Checkpoint checkpoint, long firstPosition, List<Entry> entries, long sizeBytes) {
    /** A decoded entry has about 190 bytes of objects, so a block's heap is at most about 1.6 times its size. */
    private static final long MIN_ENTRY_BYTES = 320;

    /** Covers the checkpoint and the buffers' nodes. */
    private static final long MIN_BLOCK_BYTES = 2048;

    /** What a block counts against the reader's limits: its entries' encoded size, unless their objects would outweigh that. */
    static long computeSizeBytes(long encodedBytes, long entryCount) {
        return Math.max(encodedBytes, Math.max(MIN_BLOCK_BYTES, entryCount * MIN_ENTRY_BYTES));
    }

    public long getEndPosition() {
        return firstPosition + entries.size();
    }

    public long getTimestampMillis() {
        return checkpoint.header().timestampMillis();
    }

    VerifiedBlock dropEntriesBelow(long position) {
        return new VerifiedBlock(
                checkpoint, position, entries.subList((int) (position - firstPosition), entries.size()), sizeBytes);
    }
}
