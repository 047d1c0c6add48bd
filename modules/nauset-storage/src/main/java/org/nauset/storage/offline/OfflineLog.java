package org.nauset.storage.offline;

import java.io.IOException;
import java.util.List;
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
 * @param hasDamagedEnd records that were durable are damaged or missing after the last block, so later blocks may be lost
 */
public record OfflineLog(LogDirectory root, LogTail tail, boolean isArchive, boolean hasDamagedEnd) {
    public static OfflineLog readLog(LogDirectory root) throws IOException {
        // Retention removes nothing from a data directory that has no snapshot.
        boolean isArchive = root.listing().getNumbers(FileKind.SNAPSHOT).isEmpty()
                && root.findFormat1Segments().equals(root.getSegments());
        LogTail tail = LogTail.findTail(root);
        // The successor of an archive's last segment is in the data directory.
        long lastSegment = isArchive ? root.getSegments().getLast() : tail.getLastSegment();
        return new OfflineLog(root, tail, isArchive, findDamagedEnd(root, tail, lastSegment));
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
        return tail.scans().values().stream()
                .flatMap(scan -> scan.getTable().blocks().stream())
                .mapToLong(BlockRow::height)
                .reduce(tail.state().requiredHeight(), Math::max);
    }

    /** Each start begins a segment, so the last block may precede the tail. */
    private static boolean findDamagedEnd(LogDirectory root, LogTail tail, long lastSegment) throws IOException {
        LongRanges numbers = LongRanges.of(tail.state().retained().firstSegment(), lastSegment)
                .subtract(tail.state().droppedSegments());
        for (long number = numbers.getLast(); number != LongRanges.NONE; number = numbers.findPrevious(number - 1)) {
            FileScan scan = tail.getScan(root.files(), number);
            List<BlockRow> rows = scan.getTable().blocks();
            if (scan.hasDamageFrom(rows.isEmpty() ? 0 : rows.getLast().location())) {
                return true;
            }
            if (!rows.isEmpty()) {
                break;
            }
        }
        return false;
    }
}
