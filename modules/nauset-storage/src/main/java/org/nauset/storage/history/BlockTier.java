package org.nauset.storage.history;

import com.google.common.base.Suppliers;
import java.io.IOException;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.storage.file.StoreTasks;
import org.nauset.storage.index.BlockSource;
import org.nauset.storage.index.Coverage;
import org.nauset.storage.index.EntryKey;
import org.nauset.storage.log.BlockReader;
import org.nauset.storage.log.BlockRecords;
import org.nauset.storage.log.BlockRow;
import org.nauset.storage.log.LogCursor;

/**
 * One of the three locations of blocks: the log, the data directory's block files, or the archive. A read error makes a
 * lookup miss, so that the next tier is tried. Lookups are thread-safe; checks belong to the tier's maintenance executor.
 */
final class BlockTier {
    record CheckedBlock(long fileNumber, long sizeBytes) {}

    interface FileCheck {
        long checkFile(long number) throws IOException;
    }

    private static final int CHECK_BUFFER_BYTES = 64 << 10;

    private final BlockSource source;
    private final ReadErrors readErrors;
    private final FileCheck fileCheck;
    private final Supplier<byte[]> checkBuffer = Suppliers.memoize(() -> new byte[CHECK_BUFFER_BYTES]);

    BlockTier(BlockSource source, ReadErrors readErrors, FileCheck fileCheck) {
        this.source = source;
        this.readErrors = readErrors;
        this.fileCheck = fileCheck;
    }

    /** The same tier, read through a decorator of its source. */
    BlockTier decorateSource(UnaryOperator<BlockSource> decorator) {
        return new BlockTier(decorator.apply(source), readErrors, fileCheck);
    }

    /** Includes the unreadable blocks. */
    Coverage getCoverage() {
        return source.getCoverage();
    }

    /** The readable blocks. */
    LongRanges getHeights() {
        return source.getCoverage().heights().subtract(readErrors.getUnreadableHeights());
    }

    ReadErrors getReadErrors() {
        return readErrors;
    }

    <T> @Nullable T readBlock(long height, BlockReader<T> reader) {
        try {
            return getHeights().contains(height) ? source.readBlock(height, reader) : null;
        } catch (IOException error) {
            readErrors.recordFailedRead(height, error);
            return null;
        }
    }

    long findHeight(long position) {
        return getCoverage().positions().contains(position)
                ? runLookup(() -> source.findHeight(position))
                : BlockArchive.NOT_FOUND;
    }

    long findPosition(EntryKey key) {
        long position = runLookup(() -> source.findPosition(key));
        return getCoverage().positions().contains(position) ? position : BlockArchive.NOT_FOUND;
    }

    /** Compares a block's records with their checksums. Returns null if the block is not intact. */
    @Nullable
    CheckedBlock checkBlock(long height) {
        return readBlock(height, this::checkRecords);
    }

    /** Checks what a file holds besides its blocks, and frees its page cache. Returns the bytes read. */
    long checkFile(long number) {
        return Math.max(0, runLookup(() -> fileCheck.checkFile(number)));
    }

    void retryReads() {
        readErrors.retryReads(source, this::checkRecords);
    }

    private CheckedBlock checkRecords(LogCursor cursor, BlockRow row) throws IOException {
        return new CheckedBlock(row.getFileNumber(), BlockRecords.checkRecords(cursor, row, checkBuffer.get()));
    }

    private long runLookup(StoreTasks.DiskQuery<Long> lookup) {
        try {
            return lookup.run();
        } catch (IOException error) {
            readErrors.recordFailedLookup(error);
            return BlockArchive.NOT_FOUND;
        }
    }
}
