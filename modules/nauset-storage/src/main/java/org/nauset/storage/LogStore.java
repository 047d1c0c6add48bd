package org.nauset.storage;

import com.google.common.io.Closer;
import com.google.common.math.LongMath;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.consensus.port.HistoryGaps;
import org.nauset.consensus.port.SafetyRecordKeys;
import org.nauset.consensus.port.ValidatorStore;
import org.nauset.consensus.port.ValidatorStore.EntrySource;
import org.nauset.consensus.port.ValidatorStore.LoggedUnit;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Snapshot;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitReference;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.SpaceCheckedDisk;
import org.nauset.storage.file.Locations;
import org.nauset.storage.file.LogDirectory;
import org.nauset.storage.file.RecordType;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.file.StoreTasks;
import org.nauset.storage.file.StoredRecord;
import org.nauset.storage.history.ArchiveMarker;
import org.nauset.storage.history.DataBlocks;
import org.nauset.storage.history.History;
import org.nauset.storage.history.HistoryStatus;
import org.nauset.storage.history.IntegrityTracker;
import org.nauset.storage.index.LogBlocks;
import org.nauset.storage.log.BlockRecords;
import org.nauset.storage.log.BlockRecords.BlockContent;
import org.nauset.storage.log.BlockRow;
import org.nauset.storage.log.EpochRules;
import org.nauset.storage.log.LogCursor;
import org.nauset.storage.log.LogState;
import org.nauset.storage.log.LogWriter;
import org.nauset.storage.log.ReplayWindow;
import org.nauset.storage.log.RetainedRange;
import org.nauset.storage.log.SegmentFormat;
import org.nauset.storage.log.UnitRecords;
import org.nauset.storage.recovery.LogRecovery;
import org.nauset.storage.snapshot.SnapshotFiles;

/**
 * The validator's durable state; docs/storage.md describes its files and its recovery. The store has no threads, clock or
 * randomness of its own.
 *
 * <p>One exception to the write order keeps snapshots off the latency path: a snapshot that the previous one and the
 * stored blocks reproduce may become durable after later records.
 */
public final class LogStore implements ValidatorStore, AutoCloseable {
    /** With tiny payloads or none, these bound a segment's index in memory: about 5 MB of postings and 2.5 MB of rows. */
    private static final int MAX_SEGMENT_ENTRY_COUNT = 1 << 20;

    private static final int MAX_SEGMENT_BLOCK_COUNT = 1 << 14;
    private static final long MAINTENANCE_INTERVAL_MILLIS = 100;

    private final StoreSettings settings;
    private final StoreFiles files;
    private final StoreTasks tasks;
    private final Closeable lock;
    private final LogBlocks logBlocks;
    private final SnapshotFiles snapshots;
    private final ReplayWindow replayWindow;
    private final DiskSpace diskSpace;
    private final History history;
    private final StoredBlocks storedBlocks;
    private final LogWriter log;

    /** As last appended to the log, except for later safety records. */
    private LogState state;

    private EpochRules rules;
    private long rollLocation;
    private long segmentEntryCount;
    private int segmentBlockCount;

    /** The height that the newest snapshot and the blocks after it reach, unless they have been damaged since. */
    private long reachedHeight;

    private long savedSnapshotHeight;
    private volatile long durableSnapshotHeight;
    private long retentionLimit = Long.MAX_VALUE;
    private long maintenanceMillis = Long.MIN_VALUE;

    private LogStore(Disk disk, StoreSettings settings, StoreTasks tasks, Closeable lock) throws IOException {
        this.settings = settings;
        this.tasks = tasks;
        this.lock = lock;
        rules = EpochRules.create(settings.genesis().createCommittee());
        LogDirectory directory =
                LogDirectory.readEnds(new SpaceCheckedDisk(disk), settings.genesis(), settings.validatorIndex());
        files = directory.files();
        IntegrityTracker integrity = new IntegrityTracker(disk);
        logBlocks = new LogBlocks(files, integrity::recordLoss);
        snapshots = new SnapshotFiles(directory);
        LogRecovery.RecoveredLog recovered = LogRecovery.recoverLog(directory, logBlocks, snapshots);
        state = recovered.state();
        if (recovered.isLiveDataLost()) {
            integrity.recordReplayDamage();
        }
        reachedHeight = state.requiredHeight();
        savedSnapshotHeight =
                recovered.snapshot() == null ? 0 : recovered.snapshot().getHeight();
        durableSnapshotHeight = savedSnapshotHeight;
        rollLocation = recovered.endLocation() + settings.segmentBytes();
        replayWindow = recovered.replayWindow();
        diskSpace = new DiskSpace(disk, tasks, settings.getReserveBytes());
        BlockCache cache = new BlockCache(settings.blockCacheBytes());
        history = new History(
                settings, tasks, new History.RecoveredData(directory, logBlocks, integrity, state), cache::findBlock);
        storedBlocks = new StoredBlocks(tasks, logBlocks, history, cache);
        storedBlocks.setNewestSnapshot(recovered.snapshot());
        log = new LogWriter(files, tasks, recovered.endLocation());
        logBlocks.attachWriter(log);
    }

    /**
     * Locks and recovers the data directory on the calling thread. It does not touch the archive.
     *
     * @throws StorageException if the directory cannot be used, after reporting that to the fatal-error handler
     */
    public static LogStore open(Disk disk, StoreSettings settings, StoreExecutors executors) {
        return open(disk, settings, executors, () -> {});
    }

    /** @param onRecovered runs before the first background task */
    static LogStore open(Disk disk, StoreSettings settings, StoreExecutors executors, Runnable onRecovered) {
        StoreTasks tasks = new StoreTasks(disk, executors);
        Closer closer = Closer.create();
        try {
            LogStore store =
                    tasks.runQuery(() -> new LogStore(disk, settings, tasks, closer.register(disk.acquireLock())));
            onRecovered.run();
            long nextSegment = Locations.getSegment(store.log.getEndLocation()) + 1;
            tasks.submitBackground(() -> store.log.prepareSegment(nextSegment));
            return store;
        } catch (RuntimeException exception) {
            tasks.closeWith(closer::close);
            throw exception;
        }
    }

    /**
     * Marks the archive disk of settings as an archive, unless it is one. A running store then starts to fill it.
     *
     * @throws StorageException if the directory cannot be written, or is the archive of another cluster
     */
    public static void initializeArchive(StoreSettings settings) {
        try {
            ArchiveMarker.initializeMarker(settings);
        } catch (IOException exception) {
            throw new StorageException(
                    "cannot initialize archive_directory=" + settings.archiveDisk() + ": " + exception, exception);
        }
    }

    @Override
    public void selectEpoch(Committee committee) {
        rules = new EpochRules(committee.epoch(), committee.protocolVersion(), committee.parameters());
        state.safetyRecords().keySet().removeIf(key -> SafetyRecordKeys.isObsolete(key, committee.epoch()));
        if (committee.getRules().hasAttributes()) {
            log.upgradeFormat();
        }
    }

    @Override
    public Map<String, Bytes> getSafetyRecords() {
        return SafetyRecordKeys.selectRecords(state.safetyRecords(), rules.epoch());
    }

    @Override
    public void putSafetyRecord(String key, Bytes value) {
        String storedKey = SafetyRecordKeys.createStoredKey(rules.epoch(), key);
        state.putSafetyRecord(storedKey, value);
        log.appendRecord(
                RecordType.SAFETY,
                2 * Integer.BYTES + storedKey.length() + value.getLength(),
                writer -> LogState.writeSafetyRecord(storedKey, value, writer));
        updateSegment(0);
    }

    @Override
    public void replayBlocks(Consumer<CertifiedBlock> consumer) {
        for (long height : LongRanges.of(savedSnapshotHeight + 1, reachedHeight)) {
            consumer.accept(tasks.runQuery(() -> readReplayBlock(height)));
        }
    }

    @Override
    public void replayUnits(long lowestRound, Consumer<LoggedUnit> consumer) {
        LongRanges segments =
                LongRanges.of(Locations.getSegment(state.replayLocation()), Locations.getSegment(log.getEndLocation()));
        for (long segment : segments.subtract(state.droppedSegments())) {
            // All units are read first, so that an exception from consumer is not taken for a failure of the store.
            tasks.runQuery(() -> readSegmentUnits(segment, lowestRound)).forEach(consumer);
        }
    }

    @Override
    public long appendUnit(Unit unit, List<UnitReference> parentHints) {
        rollSegmentIfFull();
        long location = UnitRecords.appendUnit(log, unit, parentHints, rules.epoch());
        replayWindow.addUnit(unit.getHeader().round());
        updateSegment(unit.getHeader().round());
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
        List<EntrySource> usedSources = sources.stream()
                .filter(source -> !source.includedInstructions().isEmpty())
                .toList();
        appendBlock(block, usedSources, content -> BlockRecords.appendBuiltBlock(log, content, usedSources, rules));
    }

    @Override
    public void appendFetchedBlock(CertifiedBlock block) {
        appendBlock(block, List.of(), content -> BlockRecords.appendWholeBlock(log, content));
    }

    @Override
    public HistoryGaps getHistoryGaps() {
        return history.getGaps();
    }

    @Override
    public void storeBackfilledBlock(CertifiedBlock block) {
        history.storeFetchedBlock(new BlockContent(block));
    }

    @Override
    public void setUnobtainableHeights(LongRanges heights) {
        history.setUnobtainableHeights(heights);
    }

    @Override
    public void setOfferedHeights(LongRanges heights) {
        history.setOfferedHeights(heights);
    }

    @Override
    public void saveSnapshot(Snapshot snapshot) {
        long height = snapshot.getHeight();
        if (height <= savedSnapshotHeight) {
            return;
        }
        boolean isReproducible = logBlocks.getCoverage().heights().findAbsent(savedSnapshotHeight + 1) > height;
        savedSnapshotHeight = height;
        storedBlocks.setNewestSnapshot(snapshot);
        Runnable releaseWrites = isReproducible ? () -> {} : log.holdLaterWrites();
        log.submitWhenDurable(() -> {
            snapshots.saveSnapshot(snapshot);
            durableSnapshotHeight = height;
            releaseWrites.run();
        });
        advanceReachedHeight(height);
        if (!isReproducible) {
            appendState();
            // Retention can remove the blocks below the gap only if their segment holds no later ones.
            if (segmentBlockCount > 0) {
                rollLocation = log.getEndLocation();
            }
        }
    }

    @Override
    public void setFloor(long floorRound, long replicatedHeight) {
        replayWindow.advanceFloor(floorRound, log.getEndLocation());
        if (replayWindow.getStartLocation() != state.replayLocation()) {
            appendState();
        }
        boolean isLimited = retentionLimit < replicatedHeight && !isNearlyFull();
        history.setRetentionLimits(
                Locations.getSegment(state.replayLocation()),
                Math.min(
                        Math.min(durableSnapshotHeight, replicatedHeight),
                        isLimited ? retentionLimit : Long.MAX_VALUE));
    }

    @Override
    public void limitRetention(long height) {
        retentionLimit = height;
    }

    @Override
    public void requestSync(Runnable onDurable) {
        log.requestSync(onDurable);
    }

    /** Thread-safe. Also counts the blocks that wait for the index executor. */
    @Override
    public long getBacklogBytes() {
        return Math.max(log.getBacklogBytes(), storedBlocks.getUnindexedBytes());
    }

    @Override
    public boolean isFull() {
        return diskSpace.isFull();
    }

    @Override
    public void runMaintenance(long nowMillis) {
        if (nowMillis < maintenanceMillis) {
            return;
        }
        maintenanceMillis = nowMillis + MAINTENANCE_INTERVAL_MILLIS;
        diskSpace.refreshState();
        if (!history.getPlannedRetention().equals(state.retained())
                || history.getProgress().needsRecord(state.progress())) {
            appendState();
        }
        log.writeQueuedRecords();
        history.startSteps(nowMillis, isFull(), diskSpace.getFreeBytes());
    }

    @Override
    public BlockArchive getArchive() {
        return storedBlocks;
    }

    /** Thread-safe, without disk access. */
    public HistoryStatus getHistoryStatus() {
        return history.getStatus();
    }

    /** The size of the data directory's segments, block files and indexes. Thread-safe, without disk access. */
    public long getUsedBytes() {
        return history.getUsedBytes();
    }

    /** The free space at the latest maintenance. Thread-safe, without disk access. */
    public long getFreeDiskBytes() {
        return diskSpace.getFreeBytes();
    }

    /** Runs action now, or later on the index executor, when spareBytes more than min_free_disk_bytes are free. */
    void runOnceWithFreeSpace(long spareBytes, Runnable action) {
        diskSpace.runOnceWithFreeSpace(LongMath.saturatedAdd(settings.minFreeDiskBytes(), spareBytes), action);
    }

    /** True if the validator should refuse submissions. Thread-safe, without disk access. */
    public boolean isNearlyFull() {
        return isFull() || diskSpace.getFreeBytes() < settings.minFreeDiskBytes();
    }

    /**
     * Writes and syncs the queued records on the calling thread, and releases the locks. Queued tasks and callbacks no
     * longer run. The consensus thread must have stopped using the store.
     */
    @Override
    public void close() {
        tasks.closeWith(() -> {
            try (lock;
                    Closeable _ = history::close) {
                log.close();
            }
        });
    }

    /** Unlike a read of old history, a failure here is fatal: the logged units may depend on the block. */
    private CertifiedBlock readReplayBlock(long height) throws IOException {
        CertifiedBlock block = logBlocks.readBlock(height, BlockRecords::readBlock);
        if (block == null) {
            throw new IOException("the block at height=" + height + " is needed for replay, and is damaged");
        }
        return block;
    }

    private List<LoggedUnit> readSegmentUnits(long segment, long lowestRound) throws IOException {
        List<LoggedUnit> units = new ArrayList<>();
        Consumer<StoredRecord> collector = record -> {
            if (record.getType() == RecordType.UNIT && UnitRecords.readRound(record) >= lowestRound) {
                units.add(UnitRecords.readUnit(record.copyRecord()));
            }
        };
        long location = Math.max(state.replayLocation(), SegmentFormat.getFirstLocation(segment));
        if (location < state.checkedLocation()) {
            SegmentFormat.readIntactRecords(files, location, collector);
        } else {
            log.readSegmentRecords(location, collector);
        }
        units.removeIf(unit -> unit.epoch() != rules.epoch());
        return units;
    }

    /** After damage the core may certify heights again that the log still holds or has removed; those are ignored. */
    private void appendBlock(
            CertifiedBlock block, List<EntrySource> sources, ToLongFunction<BlockContent> recordAppender) {
        if (block.getHeight() >= state.retained().firstHeight()
                && !logBlocks.getCoverage().heights().contains(block.getHeight())) {
            rollSegmentIfFull();
            long location = recordAppender.applyAsLong(new BlockContent(block));
            updateSegment(0);
            segmentEntryCount += block.entries().size();
            segmentBlockCount++;
            storedBlocks.addBlock(block, BlockRow.create(block.getHeader(), location, sources));
        }
        if (block.getHeight() == reachedHeight + 1) {
            advanceReachedHeight(block.getHeight());
        }
    }

    private void advanceReachedHeight(long height) {
        reachedHeight = Math.max(reachedHeight, height);
        history.setTipHeight(reachedHeight);
    }

    private void appendState() {
        RetainedRange retained = history.getPlannedRetention();
        boolean hasNewRetention = !retained.equals(state.retained());
        state = state.withHistory(retained, history.getProgress())
                .withReplayLocation(replayWindow.getStartLocation())
                .withRequiredHeight(reachedHeight);
        log.appendRecord(RecordType.STATE, 0, state::write);
        updateSegment(0);
        if (hasNewRetention) {
            log.requestSync(() -> history.markRetentionRecorded(retained));
        }
    }

    private void updateSegment(long unitRound) {
        long endLocation = log.getEndLocation();
        logBlocks.updateSegment(Locations.getSegment(endLocation), Locations.getOffset(endLocation), unitRound);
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
        logBlocks.updateSegment(number, log.rollSegment(), 0);
        replayWindow.markSegmentEnd(number);
        appendState();
        rollLocation = log.getEndLocation() + settings.segmentBytes();
        segmentEntryCount = 0;
        segmentBlockCount = 0;
        log.requestSync(() -> {
            tasks.submitBackground(() -> logBlocks.indexSegment(number));
            tasks.submitBackground(() -> log.prepareSegment(number + 2));
            // The kernel would otherwise fill all memory with the log, and a virtual machine's first use of a page is
            // slow.
            tasks.submitHistory(() -> files.evictDataFile(Math.max(0, number - DataBlocks.CACHED_SEGMENT_COUNT)));
        });
    }
}
