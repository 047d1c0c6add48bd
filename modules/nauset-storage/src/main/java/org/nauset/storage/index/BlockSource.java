package org.nauset.storage.index;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.nauset.storage.log.BlockReader;

/**
 * Reads the blocks of one log or one set of block files. Thread-safe. A read that finds damage removes the block from
 * the coverage and misses. An IOException is a read error, which says nothing about the data.
 */
public interface BlockSource {
    /** Does not block. */
    Coverage getCoverage();

    /** Returns null if the block is not stored. */
    <T> @Nullable T readBlock(long height, BlockReader<T> reader) throws IOException;

    /** The height of the block that holds position, or NOT_FOUND. */
    long findHeight(long position) throws IOException;

    /** Returns NOT_FOUND or a position, whose block may have been lost or removed. */
    long findPosition(EntryKey key) throws IOException;
}
