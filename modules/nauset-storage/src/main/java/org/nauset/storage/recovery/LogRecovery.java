package org.nauset.storage.recovery;

import java.io.IOException;
import java.util.HashSet;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.recovery.SigningState;
import org.nauset.protocol.block.Snapshot;
import org.nauset.storage.disk.DiskFile;
import org.nauset.storage.file.DamageException;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.Locations;
import org.nauset.storage.file.RecordFile;
import org.nauset.storage.file.RecordType;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.file.StoredRecord;
import org.nauset.storage.index.BlockTables;
import org.nauset.storage.index.Catalog;
import org.nauset.storage.index.EntryIndex;
import org.nauset.storage.index.SegmentIndexes;
import org.nauset.storage.log.LogState;
import org.nauset.storage.log.SegmentFormat;
import org.nauset.storage.log.SegmentScan;
import org.nauset.storage.log.SegmentTable;
import org.nauset.storage.snapshot.SnapshotFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns the directory that any crash left into a durable, indexed log that ends in a new segment. A further crash at any
 * step leaves a directory that recovers to the same content.
 */
public final class LogRecovery {
    /**
     * @param endLocation where the next record goes
     * @param deferredTable the previous segment, if its index remains to be built
     */
    public record RecoveredLog(
            Catalog catalog,
            LogState state,
            long endLocation,
            @Nullable Snapshot snapshot,
            @Nullable SegmentTable deferredTable) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(LogRecovery.class);
    private static final int REWRITE_BUFFER_BYTES = 1 << 20;

    private final StoreFiles files;
    private final long lowestNewSegment;
    private final NavigableSet<Long> damageMarkers;
    private final LoadedLog log;

    private LogRecovery(StoreFiles files, long lowestNewSegment) throws IOException {
        this.files = files;
        this.lowestNewSegment = lowestNewSegment;
        damageMarkers = files.listNumbers(FileKind.DAMAGE_MARKER);
        log = LoadedLog.loadLog(files);
    }

    /**
     * @param lowestNewSegment keeps new segment numbers above those in the archive directory
     * @throws DamageException for new damage, unless this start is already repairing some: then it repairs all
     */
    public static RecoveredLog recoverLog(StoreFiles files, long lowestNewSegment) throws IOException {
        // A killed process may have left directory operations only in the page cache.
        files.getDisk().syncDirectory();
        boolean isRepairing = !files.listNumbers(FileKind.DAMAGE_MARKER).isEmpty();
        Set<Long> furtherDamage = new HashSet<>();
        while (true) {
            try {
                return new LogRecovery(files, lowestNewSegment).runRecovery();
            } catch (DamageException damage) {
                if (!isRepairing || !furtherDamage.add(damage.getNumber())) {
                    throw damage;
                }
                LOGGER.warn("Found further damage: {}", damage.getMessage());
                files.createDamageMarker(damage);
            }
        }
    }

    private RecoveredLog runRecovery() throws IOException {
        LogState state = log.state() != null ? log.state() : LogState.createEmpty(findLowestSegment());
        Catalog catalog = log.catalog();
        catalog.setRetained(state.retained());
        Snapshot snapshot = SnapshotFiles.loadNewestSnapshot(files);
        long snapshotHeight = snapshot == null ? 0 : snapshot.getHeight();
        long reachableHeight = catalog.findReachableHeight(snapshotHeight);
        NavigableSet<Long> lostSegments = findLostSegments(state);
        if (damageMarkers.isEmpty()) {
            checkCompleteness(state, lostSegments, reachableHeight);
        }

        long newSegment = Math.max(Math.max(lowestNewSegment, state.retained().firstSegment()), log.lastSegment() + 1);
        newSegment = lostSegments.isEmpty() ? newSegment : Math.max(newSegment, lostSegments.last() + 1);
        if (reachableHeight < state.requiredHeight() || mayHoldLiveData(lostSegments, reachableHeight)) {
            LOGGER.warn(
                    "Damage in directory={} may have removed safety records or recent units; the validator recovers as if its disk were empty",
                    files.getDisk());
            state.safetyRecords().remove(SigningState.RECORD_KEY);
            state = state.withFirstReplaySegment(newSegment);
        }
        state = state.withRequiredHeight(snapshotHeight);
        state.droppedSegments().addAll(lostSegments);
        LongStream.range(Math.max(log.lastSegment() + 1, state.retained().firstSegment()), newSegment)
                .forEach(state.droppedSegments()::add);

        cutTail();
        long endLocation = startSegment(newSegment, state);
        catalog.putSegment(newSegment, Locations.getOffset(endLocation), 0);
        quarantineDamagedSegments();
        return new RecoveredLog(catalog, state, endLocation, snapshot, rebuildIndexes());
    }

    private long findLowestSegment() throws IOException {
        NavigableSet<Long> numbers = files.listNumbers(FileKind.SEGMENT);
        return numbers.isEmpty() ? lowestNewSegment : numbers.first();
    }

    /** The damaged or missing segments that state does not know as dropped. */
    private NavigableSet<Long> findLostSegments(LogState state) {
        long firstSegment = state.retained().firstSegment();
        NavigableSet<Long> lostSegments = new TreeSet<>(damageMarkers.tailSet(firstSegment));
        // A segment is sealed only after its successor exists.
        boolean isLastSealed = log.lastSegment() > 0 && log.findUnsealedScan() == null;
        LongStream.rangeClosed(firstSegment, log.lastSegment() + (isLastSealed ? 1 : 0))
                .filter(number -> !log.catalog().hasSegment(number))
                .forEach(lostSegments::add);
        lostSegments.removeAll(state.droppedSegments());
        return lostSegments;
    }

    private static void checkCompleteness(LogState state, NavigableSet<Long> lostSegments, long reachableHeight)
            throws DamageException {
        if (!lostSegments.isEmpty()) {
            throw new DamageException(FileKind.SEGMENT, lostSegments.first(), "the file is missing");
        }
        if (reachableHeight < state.requiredHeight()) {
            throw new DamageException(
                    FileKind.SNAPSHOT,
                    state.requiredHeight(),
                    "it is missing or invalid, and the older snapshots and blocks reach only height="
                            + reachableHeight);
        }
    }

    /** False only if the indexes prove that the segments held no newest safety record and nothing at or above the floor. */
    private boolean mayHoldLiveData(Set<Long> lostSegments, long reachableHeight) throws IOException {
        long floorRound =
                Math.max(1, reachableHeight + 1 - files.getParameters().gcDepth());
        for (long number : lostSegments) {
            BlockTables.IndexedTable indexed = BlockTables.findIndexedTable(files, number);
            if (number > log.stateSegment()
                    || indexed == null
                    || indexed.table().maxUnitRound() >= floorRound
                    || indexed.table().blocks().stream().anyMatch(row -> row.height() > reachableHeight)) {
                return true;
            }
        }
        return false;
    }

    /** Removes the tail durably before anything is appended, so that none of its bytes can reappear behind new records. */
    private void cutTail() throws IOException {
        for (long number : log.tailSegments()) {
            files.deleteFile(FileKind.SEGMENT, number);
        }
        files.deleteTemporaryFiles();
        if (!damageMarkers.isEmpty()) {
            // The damage may have removed a retention record, which restores segments that the summaries omit.
            for (long number : files.listNumbers(FileKind.SUMMARY)) {
                files.deleteFile(FileKind.SUMMARY, number);
            }
        }
        EntryIndex.deleteSummariesOutside(files, log.catalog().getRetained().firstSegment(), log.lastSegment());
        for (long number : files.listNumbers(FileKind.INDEX).tailSet(log.lastSegment(), false)) {
            files.deleteFile(FileKind.INDEX, number);
        }
        files.getDisk().syncDirectory();
        for (SegmentScan scan : log.unindexedScans()) {
            try (DiskFile file =
                    SegmentFormat.openForWriting(files, scan.table().number())) {
                file.truncate(scan.table().sizeBytes());
                rewriteAfterSyncPoint(file, scan.table());
                file.sync();
            }
        }
    }

    /**
     * After a failed fsync, Linux may mark the unwritten pages clean: they stay readable, and a later fsync succeeds
     * without writing them. Writing the same bytes again marks them dirty.
     */
    private void rewriteAfterSyncPoint(DiskFile file, SegmentTable table) throws IOException {
        long offset;
        try (RecordFile records = files.openFile(FileKind.SEGMENT, table.number())) {
            offset = Math.max(SegmentFormat.readSyncPoint(records), SegmentFormat.FIRST_RECORD_OFFSET);
        }
        for (; offset < table.sizeBytes(); offset += REWRITE_BUFFER_BYTES) {
            file.write(offset, file.read(offset, (int) Math.min(REWRITE_BUFFER_BYTES, table.sizeBytes() - offset)));
        }
    }

    /** The new segment counts as tail until its predecessor has a seal, and by then its state record is durable. */
    private long startSegment(long number, LogState state) throws IOException {
        SegmentFormat.createSegment(files, number);
        long location = Locations.createLocation(number, SegmentFormat.FIRST_RECORD_OFFSET);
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
        SegmentScan scan = log.findUnsealedScan();
        if (scan != null) {
            long location =
                    Locations.createLocation(log.lastSegment(), scan.table().sizeBytes());
            try (DiskFile file = SegmentFormat.openForWriting(files, log.lastSegment())) {
                SegmentFormat.writeRecord(file, StoredRecord.encode(RecordType.SEAL, location, 0, writer -> {}));
                file.sync();
            }
        }
    }

    /** Runs once the state lists the segments as dropped. Each marker outlasts its segment's name. */
    private void quarantineDamagedSegments() throws IOException {
        if (damageMarkers.isEmpty()) {
            return;
        }
        for (long number : files.listNumbers(FileKind.SEGMENT)) {
            if (damageMarkers.contains(number)) {
                String quarantineName = FileKind.QUARANTINE.formatName(number);
                files.getDisk().renameFile(FileKind.SEGMENT.formatName(number), quarantineName);
                LOGGER.warn("Moved a damaged segment to file={}; peers will supply its blocks", quarantineName);
            }
        }
        files.getDisk().syncDirectory();
        for (long number : damageMarkers) {
            files.deleteFile(FileKind.DAMAGE_MARKER, number);
        }
        files.getDisk().syncDirectory();
    }

    /**
     * Returns the segment that was open, without building its index, which voting does not need. A repair builds every
     * index, so that it finds all damage.
     */
    private @Nullable SegmentTable rebuildIndexes() throws IOException {
        Catalog catalog = log.catalog();
        for (long number :
                files.listNumbers(FileKind.INDEX).tailSet(catalog.getRetained().firstSegment())) {
            if (!catalog.hasSegment(number)) {
                files.deleteFile(FileKind.INDEX, number);
            }
        }
        SegmentIndexes indexes = new SegmentIndexes(files, catalog);
        for (SegmentScan scan : log.unindexedScans()) {
            SegmentTable table = scan.table();
            if (catalog.hasSegment(table.number())) {
                long sizeBytes = table.sizeBytes() + (scan.isSealed() ? 0 : StoredRecord.OVERHEAD_BYTES);
                catalog.putSegment(table.number(), sizeBytes, 0);
                SegmentTable sealedTable =
                        new SegmentTable(table.number(), sizeBytes, table.maxUnitRound(), table.blocks());
                if (!scan.isSealed()
                        && damageMarkers.isEmpty()
                        && !table.blocks().isEmpty()) {
                    return sealedTable;
                }
                indexes.rebuildIndex(sealedTable);
            }
        }
        return null;
    }
}
