package org.nauset.storage.history;

import java.io.Closeable;
import java.io.IOException;
import java.util.Objects;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.file.TreeListing;
import org.nauset.storage.log.BlockRecords;
import org.nauset.storage.log.BlockRow;
import org.nauset.storage.log.FileScan;
import org.nauset.storage.log.FileTable;
import org.nauset.storage.log.LogCursor;

/** The file that tells an archive from an empty mount point, and whose version keeps release 0.3.0 away from newer blocks. */
public final class ArchiveMarker {
    private ArchiveMarker() {}

    /** Creates the directory and its marker, or raises the marker's version to what the directory's blocks need. */
    public static void initializeMarker(StoreSettings settings) throws IOException {
        StoreFiles files = StoreFiles.createForBlockFiles(Objects.requireNonNull(settings.archiveDisk()), settings);
        long lastNumber = new TreeListing(files.getDisk(), FileKind.BLOCKS).findLastNumber();
        long releasedNumber = new TreeListing(files.getDisk(), FileKind.RELEASE_RECORD).findLastNumber();
        boolean needsFormat4 = releasedNumber != LongRanges.NONE
                || (lastNumber != LongRanges.NONE && mayHoldVersion4Block(files, lastNumber));
        if (!files.hasFile(FileKind.ARCHIVE_MARKER, 0)) {
            try (Closeable _ = files.getDisk().acquireLock()) {
                files.publishFile(
                        needsFormat4
                                ? files.createBuilder(FileKind.ARCHIVE_MARKER, 0, StoreFiles.FORMAT_VERSION)
                                : files.createBuilder(FileKind.ARCHIVE_MARKER, 0));
            }
        } else if (needsFormat4 && files.hasOutdatedArchiveMarker()) {
            long lockedNumber = Math.max(lastNumber, releasedNumber);
            try (Closeable _ = files.getDisk().acquireFileLock(lockedNumber)) {
                files.upgradeArchiveMarker(lockedNumber);
            }
        }
        files.openFile(FileKind.ARCHIVE_MARKER, 0).close();
    }

    /** The protocol version never falls, so the last block decides. If that block may be damaged, the version is unknown. */
    private static boolean mayHoldVersion4Block(StoreFiles files, long lastNumber) throws IOException {
        FileTable table = FileScan.scanFile(files.maskBadSectors(), lastNumber).getTable();
        if (table.hasDamage() || table.blocks().isEmpty()) {
            return true;
        }
        BlockRow lastRow = table.blocks().getLast();
        try (LogCursor cursor = new LogCursor(files)) {
            return BlockRecords.readCheckpoint(cursor, lastRow).header().format() != WireFormat.V1;
        }
    }
}
