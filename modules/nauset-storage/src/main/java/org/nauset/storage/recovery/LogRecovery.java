package org.nauset.storage.recovery;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.recovery.SigningState;
import org.nauset.protocol.block.Snapshot;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.DiskFile;
import org.nauset.storage.file.FileGroup;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.FileListing;
import org.nauset.storage.file.Locations;
import org.nauset.storage.file.LogDirectory;
import org.nauset.storage.file.RecordFile;
import org.nauset.storage.file.RecordType;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.file.StoredRecord;
import org.nauset.storage.index.LogBlocks;
import org.nauset.storage.log.BlockRecords;
import org.nauset.storage.log.FileScan;
import org.nauset.storage.log.FileTable;
import org.nauset.storage.log.LogCursor;
import org.nauset.storage.log.LogState;
import org.nauset.storage.log.ReplayWindow;
import org.nauset.storage.log.SegmentFormat;
import org.nauset.storage.snapshot.SnapshotFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns the directory that any crash left into a durable log that ends in a new segment. A further crash at any step
 * leaves a directory that recovers to the same content. Damaged files stay as they are, so that crash hides no damage.
 */
public final class LogRecovery {
    /**
     * @param state its required height is what the snapshot and the blocks after it reach
     * @param endLocation where the next record goes
     * @param replayWindow starts at the state's replay location
     */
    public record RecoveredLog(
            LogState state,
            long endLocation,
            ReplayWindow replayWindow,
            @Nullable Snapshot snapshot,
            boolean isLiveDataLost) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(LogRecovery.class);
    private static final int REWRITE_BUFFER_BYTES = 1 << 20;
    private static final int CHECK_BUFFER_BYTES = 16 << 10;

    private final LogDirectory directory;
    private final StoreFiles files;
    private final LogBlocks blocks;
    private final LogTail tail;
    private LogState state;
    private boolean isLiveDataLost;

    private LogRecovery(LogDirectory directory, LogBlocks blocks) throws IOException {
        this.directory = directory;
        this.blocks = blocks;
        files = directory.files().maskBadSectors();
        tail = LogTail.findTail(new LogDirectory(files, directory.listing()));
        state = tail.state();
    }

    /** Also loads blocks, which must be empty. */
    public static RecoveredLog recoverLog(LogDirectory directory, LogBlocks blocks, SnapshotFiles snapshots)
            throws IOException {
        return new LogRecovery(directory, blocks).runRecovery(snapshots);
    }

    private RecoveredLog runRecovery(SnapshotFiles snapshots) throws IOException {
        cutTail();
        loadBlocks();
        SnapshotFiles.LoadedSnapshot loaded = snapshots.loadNewestSnapshot();
        Snapshot snapshot = loaded.snapshot();
        long reachableHeight = checkReplayBlocks(snapshot == null ? 0 : snapshot.getHeight());
        if (loaded.unreadable() != null && reachableHeight < loaded.unreadable().height()) {
            throw loaded.unreadable().error();
        }
        ReplayWindow replayWindow = scanReplayWindow(
                Math.max(1, reachableHeight + 1 - files.getParameters().gcDepth()));

        long newSegment = tail.getLastSegment() + 1;
        if (isLiveDataLost) {
            LOGGER.warn(
                    "Damage in directory={} may have removed safety records or recent units; the validator recovers from its peers",
                    files.getDisk());
            // With the record and the intact units, an operator can remove the mark if too many validators recover at
            // once.
            Bytes markedRecord = SigningState.createMarkedRecord(tail.findProvenSigningRecord());
            state.safetyRecords().compute(SigningState.RECORD_KEY, (_, _) -> markedRecord);
            state = state.withCheckedLocation(SegmentFormat.getFirstLocation(newSegment));
            if (markedRecord == null) {
                state = state.withReplayLocation(state.checkedLocation());
                replayWindow = new ReplayWindow(state.replayLocation());
            }
        }
        state = state.withRequiredHeight(reachableHeight);
        long endLocation = startSegment(newSegment);
        blocks.updateSegment(newSegment, Locations.getOffset(endLocation), 0);
        FileTable previousTable = tail.findOpenTable();
        if (previousTable != null && (previousTable.blocks().isEmpty() || previousTable.hasDamage())) {
            blocks.buildDeferredIndex();
        }
        return new RecoveredLog(state, endLocation, replayWindow, snapshot, isLiveDataLost);
    }

    private void loadBlocks() throws IOException {
        FileTable openTable = tail.findOpenTable();
        long firstSegment = state.retained().firstSegment();
        long lastSealedSegment = tail.getLastSegment() - (openTable == null ? 0 : 1);
        LongRanges numbers = LongRanges.of(firstSegment, lastSealedSegment).subtract(state.droppedSegments());
        blocks.getIndex().setRetained(state.retained());
        blocks.getIndex().loadFiles((_, _) -> numbers, firstSegment, lastSealedSegment);
        if (openTable != null) {
            blocks.deferIndex(openTable);
        }
    }

    /** Returns the height to which intact blocks advance the snapshot. */
    private long checkReplayBlocks(long snapshotHeight) throws IOException {
        long storedHeight = blocks.getCoverage().heights().findAbsent(snapshotHeight + 1) - 1;
        byte[] buffer = new byte[CHECK_BUFFER_BYTES];
        long height = snapshotHeight;
        try (LogCursor cursor = new LogCursor(files)) {
            while (height < storedHeight
                    && blocks.readBlock(height + 1, (_, row) -> BlockRecords.checkRecords(cursor, row, buffer))
                            != null) {
                height++;
            }
        }
        isLiveDataLost |= height < Math.max(storedHeight, state.requiredHeight());
        return height;
    }

    /** Checks every record from the replay location on. These include the newest state and the safety records after it. */
    private ReplayWindow scanReplayWindow(long floorRound) throws IOException {
        long number = Math.max(
                Locations.getSegment(state.replayLocation()), state.retained().firstSegment());
        while (number < tail.stateSegment() && isBelowFloor(number, floorRound)) {
            number++;
        }
        state = state.withReplayLocation(Math.max(state.replayLocation(), SegmentFormat.getFirstLocation(number)));
        ReplayWindow window = new ReplayWindow(state.replayLocation());
        for (long segment : LongRanges.of(number, tail.getLastSegment()).subtract(state.droppedSegments())) {
            FileScan scan = tail.getScan(files, segment);
            window.addUnit(scan.getTable().maxUnitRound());
            window.markSegmentEnd(segment);
            if (scan.hasDamageFrom(Math.max(state.replayLocation(), state.checkedLocation()))) {
                isLiveDataLost = true;
                if (scan.getEnd() != FileScan.End.TAIL) {
                    blocks.getIndex().indexFile(segment, BlockRecords::readContent);
                }
            }
        }
        return window;
    }

    private boolean isBelowFloor(long segment, long floorRound) throws IOException {
        FileTable table = blocks.findTable(segment);
        return table == null
                ? state.droppedSegments().contains(segment)
                : !table.hasDamage() && table.maxUnitRound() < floorRound;
    }

    /** Removes the tail durably before anything is appended, so that none of its bytes can reappear behind new records. */
    private void cutTail() throws IOException {
        // A killed process may have left directory operations only in the page cache.
        files.getDisk().syncDirectory(Disk.ROOT);
        files.syncDirectoryOf(FileKind.SEGMENT, tail.getLastSegment());
        FileListing listing = directory.listing();
        files.deleteTemporaryFiles(listing);
        for (long number : listing.getNumbers(FileKind.SUMMARY)) {
            if (FileGroup.decodeSummaryNumber(number).getLastNumber() >= tail.getLastSegment()) {
                files.deleteFileDurably(FileKind.SUMMARY, number);
            }
        }
        for (FileKind kind : List.of(FileKind.INDEX, FileKind.SEGMENT)) {
            for (long number : listing.getNumbers(kind).intersect(LongRanges.from(tail.getLastSegment() + 1))) {
                files.deleteFileDurably(kind, number);
            }
        }
        for (FileScan scan : tail.scans().values()) {
            FileTable table = scan.getTable();
            if (directory.getSegments().contains(table.number())) {
                try (DiskFile file = SegmentFormat.openForWriting(files, table.number())) {
                    file.truncate(table.sizeBytes());
                    rewriteAfterSyncPoint(file, table);
                    file.sync();
                }
            }
        }
    }

    /**
     * After a failed fsync, Linux may mark the unwritten pages clean: they stay readable, and a later fsync succeeds
     * without writing them. Writing the same bytes again marks them dirty.
     */
    private void rewriteAfterSyncPoint(DiskFile file, FileTable table) throws IOException {
        long offset;
        try (RecordFile records = files.openFile(FileKind.SEGMENT, table.number())) {
            offset = Math.max(SegmentFormat.readSyncPoint(records), SegmentFormat.FIRST_RECORD_OFFSET);
        }
        for (; offset < table.sizeBytes(); offset += REWRITE_BUFFER_BYTES) {
            file.write(offset, file.read(offset, (int) Math.min(REWRITE_BUFFER_BYTES, table.sizeBytes() - offset)));
        }
    }

    /** The new segment counts as tail until its predecessor has a seal, and by then its state record is durable. */
    private long startSegment(long number) throws IOException {
        SegmentFormat.createSegment(files, number, SegmentFormat.readSuccessorVersion(files, number - 1));
        long location = SegmentFormat.getFirstLocation(number);
        StoredRecord stateRecord = StoredRecord.encode(RecordType.STATE, location, 0, state::write);
        try (DiskFile file = SegmentFormat.openForWriting(files, number)) {
            SegmentFormat.writeRecord(file, stateRecord);
            file.sync();
            sealLastSegment();
            SegmentFormat.writeSyncPoint(file, stateRecord.getEndLocation());
            file.sync();
        }
        return stateRecord.getEndLocation();
    }

    private void sealLastSegment() throws IOException {
        FileTable table = tail.findOpenTable();
        if (table != null) {
            long location = Locations.createLocation(table.number(), table.sizeBytes());
            try (DiskFile file = SegmentFormat.openForWriting(files, table.number())) {
                SegmentFormat.writeRecord(file, StoredRecord.encode(RecordType.SEAL, location, 0, writer -> {}));
                file.sync();
            }
        }
    }
}
