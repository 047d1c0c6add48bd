package org.nauset.storage;

import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.consensus.port.ValidatorStore;
import org.nauset.consensus.port.ValidatorStore.EntrySource;
import org.nauset.consensus.port.ValidatorStore.LoggedUnit;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Snapshot;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitReference;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.file.DamageException;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.Locations;
import org.nauset.storage.file.RecordType;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.file.StoreTasks;
import org.nauset.storage.file.StoredRecord;
import org.nauset.storage.index.Catalog;
import org.nauset.storage.log.BlockRecords;
import org.nauset.storage.log.BlockRow;
import org.nauset.storage.log.LogCursor;
import org.nauset.storage.log.LogState;
import org.nauset.storage.log.LogWriter;
import org.nauset.storage.log.RetainedRange;
import org.nauset.storage.log.SegmentFormat;
import org.nauset.storage.log.UnitRecords;
import org.nauset.storage.recovery.LogRecovery;
import org.nauset.storage.snapshot.SnapshotFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The validator's durable state in one directory; docs/storage.md describes its files and its recovery. The store has no
 * threads, clock or randomness of its own.
 *
 * <p>One exception to the write order keeps snapshots off the latency path: a snapshot that the previous one and the
 * stored blocks reproduce may become durable after later records.
 */
public final class LogStore implements ValidatorStore, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogStore.class);

    /** With tiny payloads or none, these bound a segment's index in memory: about 5 MB of postings and 2.5 MB of rows. */
    private static final int MAX_SEGMENT_ENTRY_COUNT = 1 << 20;

    private static final int MAX_SEGMENT_BLOCK_COUNT = 1 << 14;

    private final StoreSettings settings;
    private final StoreFiles files;
    private final StoreTasks tasks;
    private final Closeable locks;
    private final Catalog catalog;
    private final LogWriter log;
    private final LogArchive archive;
    private final SegmentRemover segmentRemover;

    private LogState state;
    private long rollLocation;
    private long segmentEntryCount;
    private int segmentBlockCount;
    private long savedSnapshotHeight;
    private volatile long durableSnapshotHeight;
    private volatile long freeDiskBytes;

    private LogStore(StoreSettings settings, StoreFiles files, StoreTasks tasks, Closeable locks) throws IOException {
        this.settings = settings;
        this.files = files;
        this.tasks = tasks;
        this.locks = locks;
        LogRecovery.RecoveredLog recovered = LogRecovery.recoverLog(files, findLastArchivedSegment(settings) + 1);
        catalog = recovered.catalog();
        state = recovered.state();
        savedSnapshotHeight = state.requiredHeight();
        durableSnapshotHeight = savedSnapshotHeight;
        freeDiskBytes = files.getDisk().getFreeBytes();
        rollLocation = recovered.endLocation() + settings.segmentBytes();
        segmentRemover = new SegmentRemover(files, tasks, settings.archiveDisk());
        log = new LogWriter(files, tasks, recovered.endLocation());
        archive = new LogArchive(files, tasks, log, recovered, settings.blockCacheBytes());
    }

    /**
     * Locks and recovers the directory on the calling thread.
     *
     * @throws StorageException if it cannot be used, after reporting that to the fatal-error handler; if the cause is
     *     damage, the next call repairs it
     */
    public static LogStore open(Disk disk, StoreSettings settings, StoreExecutors executors) {
        StoreFiles files = new StoreFiles(disk, settings.genesis(), settings.validatorIndex());
        StoreTasks tasks = new StoreTasks(files, executors);
        Closer locks = Closer.create();
        try {
            LogStore store = tasks.runQuery(() -> {
                locks.register(disk.acquireLock());
                if (settings.archiveDisk() != null) {
                    locks.register(settings.archiveDisk().acquireLock());
                }
                return new LogStore(settings, files, tasks, locks);
            });
            store.startBackgroundWork();
            return store;
        } catch (RuntimeException exception) {
            tasks.closeWith(locks::close);
            throw exception;
        }
    }

    @Override
    public Map<String, Bytes> getSafetyRecords() {
        return Collections.unmodifiableMap(new TreeMap<>(state.safetyRecords()));
    }

    @Override
    public void putSafetyRecord(String key, Bytes value) {
        state.putSafetyRecord(key, value);
        log.appendRecord(
                RecordType.SAFETY,
                2 * Integer.BYTES + key.length() + value.getLength(),
                writer -> LogState.writeSafetyRecord(key, value, writer));
        updateCatalog(0);
    }

    @Override
    public void replayUnits(long lowestRound, Consumer<LoggedUnit> consumer) {
        for (Catalog.SegmentExtent segment : catalog.findUnitSegments(state.firstReplaySegment(), lowestRound)) {
            // All units are read first, so that an exception from consumer is not taken for a failure of the store.
            tasks.runQuery(() -> readSegmentUnits(segment, lowestRound)).forEach(consumer);
        }
    }

    @Override
    public long appendUnit(Unit unit, List<UnitReference> parentHints) {
        rollSegmentIfFull();
        long location = UnitRecords.appendUnit(log, unit, parentHints);
        updateCatalog(unit.getHeader().round());
        return location;
    }

    @Override
    public Unit readUnit(long location) {
        return tasks.runQuery(() -> {
            try (LogCursor cursor = log.openCursor()) {
                return UnitRecords.readUnit(cursor.readRecord(location)).unit();
            }
        });
    }

    @Override
    public void appendBuiltBlock(CertifiedBlock block, List<EntrySource> sources) {
        if (catalog.isMissing(block.getHeight())) {
            rollSegmentIfFull();
            List<EntrySource> usedSources = sources.stream()
                    .filter(source -> !source.includedInstructions().isEmpty())
                    .toList();
            publishBlock(block, BlockRecords.appendBuiltBlock(log, block, usedSources), usedSources);
        }
    }

    @Override
    public void appendFetchedBlock(CertifiedBlock block) {
        if (catalog.isMissing(block.getHeight())) {
            rollSegmentIfFull();
            publishBlock(block, BlockRecords.appendFetchedBlock(log, block), List.of());
        }
    }

    @Override
    public void saveSnapshot(Snapshot snapshot) {
        long height = snapshot.getHeight();
        if (height <= savedSnapshotHeight) {
            return;
        }
        boolean isReproducible = catalog.findReachableHeight(savedSnapshotHeight) >= height;
        savedSnapshotHeight = height;
        archive.setNewestSnapshot(snapshot);
        Runnable releaseWrites = isReproducible ? () -> {} : log.holdLaterWrites();
        log.submitWhenDurable(() -> {
            SnapshotFiles.saveSnapshot(files, snapshot);
            durableSnapshotHeight = height;
            releaseWrites.run();
        });
        if (!isReproducible) {
            appendState(state.withRequiredHeight(height));
        }
    }

    @Override
    public void setFloor(long floorRound, long replicatedHeight) {
        long snapshotHeight = durableSnapshotHeight;
        RetainedRange retained = catalog.planRetention(
                state.retained(), settings.retentionBytes(), floorRound, Math.min(snapshotHeight, replicatedHeight));
        if (!retained.equals(state.retained())) {
            appendState(
                    state.withRetained(retained).withRequiredHeight(Math.max(state.requiredHeight(), snapshotHeight)));
            // Indexes and summaries omit what the catalog has forgotten, so it forgets only what a crash cannot
            // restore.
            log.submitWhenDurable(() -> {
                catalog.setRetained(retained);
                segmentRemover.removeSegmentsBelow(retained.firstSegment());
            });
        }
    }

    @Override
    public void requestSync(Runnable onDurable) {
        log.requestSync(onDurable);
    }

    /** Thread-safe. Also counts the blocks that wait for the index executor. */
    @Override
    public long getBacklogBytes() {
        return Math.max(log.getBacklogBytes(), archive.getUnindexedBytes());
    }

    @Override
    public BlockArchive getArchive() {
        return archive;
    }

    /** The size of the retained segments and their indexes. Thread-safe, without disk access. */
    public long getUsedBytes() {
        return catalog.getUsedBytes();
    }

    /** Measures the free space in the background. */
    public void refreshFreeDiskBytes() {
        tasks.submitBackground(() -> freeDiskBytes = files.getDisk().getFreeBytes());
    }

    /** The free space at the latest measurement. Thread-safe, without disk access. */
    public long getFreeDiskBytes() {
        return freeDiskBytes;
    }

    /** True if the validator should refuse submissions. Thread-safe, without disk access. */
    public boolean isNearlyFull() {
        return freeDiskBytes < settings.minFreeDiskBytes();
    }

    /**
     * Writes and syncs the queued records on the calling thread, and releases the lock. Queued tasks and callbacks no
     * longer run. The consensus thread must have stopped using the store.
     */
    @Override
    public void close() {
        tasks.closeWith(() -> {
            try (locks) {
                log.close();
            }
        });
    }

    /** Also rejects an archive directory of another cluster or validator. */
    private static long findLastArchivedSegment(StoreSettings settings) throws IOException {
        if (settings.archiveDisk() == null) {
            return 0;
        }
        StoreFiles archiveFiles = new StoreFiles(settings.archiveDisk(), settings.genesis(), settings.validatorIndex());
        NavigableSet<Long> numbers = archiveFiles.listNumbers(FileKind.SEGMENT);
        if (numbers.isEmpty()) {
            return 0;
        }
        try {
            archiveFiles.openFile(FileKind.SEGMENT, numbers.last()).close();
        } catch (DamageException damage) {
            LOGGER.warn("In archive_directory={}, {}", settings.archiveDisk(), damage.getMessage());
        }
        return numbers.last();
    }

    private void startBackgroundWork() {
        long firstSegment = state.retained().firstSegment();
        long nextSegment = Locations.getSegment(log.getEndLocation()) + 1;
        tasks.submitBackground(() -> log.prepareSegment(nextSegment));
        tasks.submitBackground(() -> segmentRemover.removeSegmentsBelow(firstSegment));
        archive.scheduleSummaryUpdate();
    }

    private List<LoggedUnit> readSegmentUnits(Catalog.SegmentExtent segment, long lowestRound) throws IOException {
        List<LoggedUnit> units = new ArrayList<>();
        try (LogCursor cursor = log.openCursor()) {
            long location = Locations.createLocation(segment.number(), SegmentFormat.FIRST_RECORD_OFFSET);
            while (Locations.getOffset(location) < segment.sizeBytes()) {
                StoredRecord record = cursor.scanRecord(location);
                if (record.getType() == RecordType.UNIT && UnitRecords.readRound(record) >= lowestRound) {
                    units.add(UnitRecords.readUnit(record.copyRecord()));
                }
                location = record.getEndLocation();
            }
        }
        return units;
    }

    private void publishBlock(CertifiedBlock block, long location, List<EntrySource> sources) {
        updateCatalog(0);
        segmentEntryCount += block.entries().size();
        segmentBlockCount++;
        archive.addBlock(block, BlockRow.create(block.getHeader(), location, sources));
    }

    private void appendState(LogState newState) {
        state = newState;
        log.appendRecord(RecordType.STATE, 0, newState::write);
        updateCatalog(0);
    }

    private void updateCatalog(long unitRound) {
        long endLocation = log.getEndLocation();
        catalog.putSegment(Locations.getSegment(endLocation), Locations.getOffset(endLocation), unitRound);
    }

    /** A full segment keeps growing until the next one is ready, so an append never waits. */
    private void rollSegmentIfFull() {
        boolean isFull = log.getEndLocation() >= rollLocation
                || segmentEntryCount >= MAX_SEGMENT_ENTRY_COUNT
                || segmentBlockCount >= MAX_SEGMENT_BLOCK_COUNT;
        if (!isFull || !log.isNextSegmentReady()) {
            return;
        }
        long number = Locations.getSegment(log.getEndLocation());
        long sizeBytes = log.rollSegment();
        catalog.putSegment(number, sizeBytes, 0);
        appendState(state);
        rollLocation = log.getEndLocation() + settings.segmentBytes();
        segmentEntryCount = 0;
        segmentBlockCount = 0;
        log.submitWhenDurable(() -> {
            archive.indexSegment(number, sizeBytes);
            log.prepareSegment(number + 2);
        });
    }
}
