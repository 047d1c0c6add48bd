package org.nauset.storage.offline;

import java.io.IOException;
import java.util.stream.Stream;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.LogDirectory;
import org.nauset.storage.log.BlockRow;
import org.nauset.storage.log.FileScan;
import org.nauset.storage.log.FileTable;
import org.nauset.storage.log.RetainedRange;
import org.nauset.storage.recovery.LogTail;

/**
 * What the end of a directory of segments says about the blocks that it should hold.
 *
 * @param isArchive the directory is an archive of format 1, whose newest state describes the data directory that it came from
 */
public record OfflineLog(LogDirectory root, LogTail tail, boolean isArchive) {
    public static OfflineLog readLog(LogDirectory root) throws IOException {
        // Retention removes nothing from a data directory that has no snapshot.
        boolean isArchive = root.listing().getNumbers(FileKind.SNAPSHOT).isEmpty()
                && root.findFormat1Segments().equals(root.getSegments());
        return new OfflineLog(root, LogTail.findTail(root), isArchive);
    }

    /** Includes the segments that a running validator has begun between the listing and the scan. */
    public LongRanges getSegments() {
        return root.getSegments()
                .intersect(LongRanges.of(0, tail.getLastSegment()))
                .unite(LongRanges.ofValues(tail.scans().values().stream()
                        .map(FileScan::getTable)
                        .filter(table -> !table.blocks().isEmpty())
                        .mapToLong(FileTable::number)));
    }

    public RetainedRange getExpectedRange() {
        return isArchive ? RetainedRange.EVERYTHING : tail.state().retained();
    }

    /** The log has reached at least this height. */
    public long getLastHeight() {
        return streamTailRows().mapToLong(BlockRow::height).reduce(tail.state().requiredHeight(), Math::max);
    }

    /** True if records that were durable are damaged or missing after the last block, so that later blocks may be lost. */
    public boolean hasDamagedEnd() {
        long location = streamTailRows().mapToLong(BlockRow::location).max().orElse(0);
        // The successor of an archive's last segment is in the data directory.
        long lastSegment = isArchive ? root.getSegments().getLast() : Long.MAX_VALUE;
        return tail.scans().headMap(lastSegment, true).values().stream().anyMatch(scan -> scan.hasDamageFrom(location));
    }

    private Stream<BlockRow> streamTailRows() {
        return tail.scans().values().stream().flatMap(scan -> scan.getTable().blocks().stream());
    }
}
