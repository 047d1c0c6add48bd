package org.nauset.storage.history;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.MountedDisk;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.LogDirectory;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.file.StoreTasks;
import org.nauset.storage.index.BlockIndex;
import org.nauset.storage.log.BlockRecords.BlockContent;
import org.nauset.storage.log.HistoryProgress;
import org.nauset.storage.object.ObjectStorage;
import org.nauset.storage.object.ObjectStore;
import org.nauset.storage.object.ReleasedFileDisk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The archive directory. It is either unmounted, or mounted from the moment that its marker is found until a check misses
 * it. All access runs on the archive's own executors, so that no failure or delay of its volume reaches ordering.
 */
public final class Archive {
    /** @param lock the directory's lock */
    private record Mount(
            Closeable lock,
            BlockFiles files,
            ArchiveSupply supply,
            BlockFiller filler,
            ReleaseCheck releaseCheck,
            BlockTiers timedTiers) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(Archive.class);

    private static final int MAX_ABANDONED_FILES_PER_STEP = 64;

    private final HistoryContext context;
    private final MountedDisk disk;
    private final StoreFiles files;
    private final DataBlocks data;
    private final LongRanges requiredHeights;
    private final IntegrityTracker integrity;
    private final Scrubber scrubber;

    private final ObjectInventory inventory;
    private final @Nullable ObjectArchiver archiver;
    private final TimedReads timedReads;
    private final MaintenanceLoop loop;

    /** Held during a step. Closing does not wait for it. */
    private final Lock stepLock = new ReentrantLock();

    private volatile @Nullable Mount mount;
    private volatile boolean isExpected;
    private volatile boolean isClosed;
    private volatile long freeBytes = -1;

    /** While it is set, peers are asked to complete local files only, so that a store slower than they does not fill the volume. */
    private volatile boolean hasBacklog;

    Archive(HistoryContext context, DataBlocks data, StoreTasks tasks, HistoryProgress progress) {
        this.context = context;
        this.data = data;
        disk = createMountedDisk(context.settings);
        StoreFiles localFiles = StoreFiles.createForBlockFiles(disk, context.settings);
        ObjectStorage storage = context.settings.objectStorage();
        inventory = new ObjectInventory(localFiles, context.settings.fileBlockCount());
        integrity = new IntegrityTracker(disk);
        archiver = storage == null
                ? null
                : new ObjectArchiver(context, storage, localFiles, inventory, integrity, this::findArchiverSource);
        if (archiver != null) {
            archiver.getScrubber().resumePass(progress.archiveScrubHeight());
        }
        files = localFiles.withDisk(
                addReleasedFiles(disk, context.settings, archiver == null ? null : archiver.getReaderStore()));
        requiredHeights = LongRanges.from(context.settings.archiveFirstHeight());
        scrubber = new Scrubber(context, integrity, progress.archiveScrubHeight());

        timedReads = new TimedReads(tasks.getArchiveReadExecutor());
        loop = new MaintenanceLoop(context, files.getDisk(), step -> tasks.submitArchive(step::run), this::runStep);
        isExpected = progress.expectsArchive();
    }

    /** The archive as a tier with timeouts, or no tier while it is unmounted or hung. */
    BlockTiers getTiers() {
        Mount current = mount;
        return current == null || timedReads.hasAbandonedRead() || loop.isStalled()
                ? BlockTiers.EMPTY
                : current.timedTiers();
    }

    /** The readable heights, without the released ones whose object is not known to be readable now. */
    LongRanges getVerifiedHeights() {
        return getTiers()
                .getHeights()
                .subtract(
                        archiver != null && archiver.isStoreVerified()
                                ? inventory.getUnverifiedHeights(archiver.getFailedNumbers())
                                : inventory.getReleasedHeights());
    }

    /** The heights that only a peer can add. Empty while the archive is unmounted, because its content is then unknown. */
    LongRanges getLackingHeights() {
        Mount current = mount;
        return current == null
                ? LongRanges.EMPTY
                : requiredHeights
                        .subtract(current.supply().getHeights())
                        .subtract(current.files().getIntactHeights());
    }

    LongRanges selectRequests(LongRanges missingHeights) {
        Mount current = mount;
        return current == null || loop.findProblem() != null
                ? LongRanges.EMPTY
                : current.filler().selectRequests(missingHeights.subtract(getPausedHeights()));
    }

    /** The heights that no directory may request from peers now, because they would add files to a backlog. */
    LongRanges getPausedHeights() {
        Mount current = mount;
        return current != null && hasBacklog
                ? requiredHeights.subtract(findLocalFileHeights(current.files()))
                : LongRanges.EMPTY;
    }

    void offerFetchedBlock(BlockContent block) {
        Mount current = mount;
        if (current != null && current.filler().offerFetchedBlock(block)) {
            loop.scheduleStep();
        }
    }

    /**
     * True if retention may remove the data directory's blocks up to height now. The archive must list them, and must just have
     * read them again.
     */
    boolean requestRelease(long height) {
        Mount current = mount;
        return current != null
                && !findUnarchivedHeights(current).containsAny(1, height)
                && current.releaseCheck().requestRelease(height);
    }

    /** The heights that the archive may hold although its index omits them. No listing proves that a store lacks an object. */
    LongRanges getPossibleHeights() {
        return archiver != null || inventory.hasReleaseRecords()
                ? getUnexaminedHeights().unite(requiredHeights)
                : getUnexaminedHeights();
    }

    /** The heights that may be in a file whose index is missing. */
    LongRanges getUnexaminedHeights() {
        Mount current = mount;
        return current == null ? LongRanges.from(1) : current.filler().getUnexaminedHeights();
    }

    boolean awaitsObjectListing() {
        return archiver != null && !archiver.findUnconfirmedHeights().isEmpty();
    }

    HistoryStatus.@Nullable ObjectStatus getObjectStatus() {
        return archiver == null ? null : archiver.getStatus();
    }

    void scheduleStep() {
        loop.scheduleStep();
        if (archiver != null) {
            archiver.scheduleStep();
        }
    }

    boolean isExpected() {
        return isExpected;
    }

    /** With an object store, its pass is the longer one. */
    long getScrubbedHeight() {
        return archiver == null
                ? scrubber.getScrubbedHeight()
                : archiver.getScrubber().getScrubbedHeight();
    }

    /** The blocks that have not reached the archive, or its object store if it has one. */
    LongRanges getUnarchivedHeights() {
        return archiver == null ? findUncopiedHeights() : findUncopiedHeights().unite(archiver.findLaggingHeights());
    }

    /** The data directory's blocks that the archive is not known to hold. */
    private LongRanges findUncopiedHeights() {
        Mount current = mount;
        return current == null ? data.getTiers().getHeights() : findUnarchivedHeights(current);
    }

    HistoryStatus.ArchiveStatus getStatus() {
        Mount current = mount;
        String problem = timedReads.hasAbandonedRead()
                ? "a read has not returned within timeoutMillis=" + TimedReads.TIMEOUT_MILLIS
                : loop.findProblem();
        if (problem == null && current != null) {
            problem = current.releaseCheck().findProblem();
        }
        return new HistoryStatus.ArchiveStatus(
                problem,
                findUncopiedHeights().countValues(),
                freeBytes,
                integrity.getStatus(
                        archiver == null
                                ? Long.MAX_VALUE
                                : archiver.getScrubber().getPassCount()));
    }

    /** Releases the lock, now or at the end of a running step. */
    void close() {
        isClosed = true;
        if (stepLock.tryLock()) {
            try {
                closeMount();
            } finally {
                stepLock.unlock();
            }
        }
    }

    /** The archive directory, which refuses writes while it lacks its marker. */
    public static MountedDisk createMountedDisk(StoreSettings settings) {
        return new MountedDisk(Objects.requireNonNull(settings.archiveDisk()), FileKind.ARCHIVE_MARKER.formatName(0));
    }

    /** Shows the files that have moved to the object store in the place of their release records. */
    public static Disk addReleasedFiles(Disk disk, StoreSettings settings) {
        ObjectStorage storage = settings.objectStorage();
        return addReleasedFiles(disk, settings, storage == null ? null : storage.store());
    }

    private static Disk addReleasedFiles(Disk disk, StoreSettings settings, @Nullable ObjectStore store) {
        ObjectStorage storage = settings.objectStorage();
        return new ReleasedFileDisk(
                disk, settings.genesis(), store, storage == null ? Runnable::run : storage.readAheadExecutor());
    }

    private ObjectArchiver.@Nullable Source findArchiverSource() {
        Mount current = mount;
        return current == null || isClosed
                ? null
                : new ObjectArchiver.Source(current.files(), current.supply().getDataHeights());
    }

    /** During an outage of the object store, its blocks are not fetched again: they are probably intact, and no merge could succeed. */
    private LongRanges findFillableHeights(BlockFiles blockFiles) {
        return archiver != null && archiver.isStoreAbsent()
                ? requiredHeights.subtract(blockFiles
                        .getTier()
                        .getReadErrors()
                        .getUnreadableHeights()
                        .intersect(inventory.getReleasedHeights())
                        .subtract(inventory.getLostHeights()))
                : requiredHeights;
    }

    /** All heights of the files that are staged or published on the archive's volume. */
    private LongRanges findLocalFileHeights(BlockFiles blockFiles) {
        return blockFiles.getFileHeights(blockFiles
                .getFileNumbers(blockFiles.getStagedHeights())
                .unite(blockFiles.getIndex().getCoverage().fileNumbers().subtract(inventory.getReleasedNumbers())));
    }

    /** Also rejects the archive of another cluster. */
    private void checkMarker() throws IOException {
        disk.checkMarker();
        files.openFile(FileKind.ARCHIVE_MARKER, 0).close();
    }

    private LongRanges findUnarchivedHeights(Mount current) {
        return current.supply()
                .getDataHeights()
                .intersect(requiredHeights)
                .subtract(current.files().getIntactHeights());
    }

    private boolean runStep() throws IOException {
        stepLock.lock();
        try {
            return !isClosed && maintainMount(checkMount());
        } finally {
            stepLock.unlock();
            if (isClosed) {
                close();
            }
        }
    }

    private boolean maintainMount(Mount current) throws IOException {
        BlockTiers tiers = new BlockTiers(List.of(current.files().getTier()));
        scrubber.runStep(tiers, archiver == null ? LongRanges.EMPTY : inventory.getReleasedHeights());
        boolean hasWork =
                current.releaseCheck().runStep(current.supply().getDataHeights().intersect(requiredHeights));
        tiers.updateIntegrity(integrity, requiredHeights);
        hasWork |= abandonLostFiles(current.files());
        current.supply().expireReadErrors();
        current.supply().reportConversion(requiredHeights.subtract(tiers.getHeights()));
        freeBytes = files.getDisk().getFreeBytes();
        if (freeBytes < context.settings.getReserveBytes()) {
            throw new IOException(
                    "the disk is full: less than reserveBytes=" + context.settings.getReserveBytes() + " is free");
        }
        hasWork |= current.filler().runStep();
        hasBacklog = archiver != null && archiver.detectBacklog(freeBytes);
        return hasWork;
    }

    /** Gives up lost objects below archive_first_height. Their release records stay, so one that returns is indexed again. */
    private boolean abandonLostFiles(BlockFiles blockFiles) throws IOException {
        LongRanges numbers = blockFiles
                .getFileNumbers(inventory.getLostHeights())
                .subtract(blockFiles.getFileNumbers(requiredHeights))
                .intersect(blockFiles.getIndex().getCoverage().fileNumbers());
        if (!numbers.isEmpty()) {
            blockFiles
                    .getIndex()
                    .removeIndexes(LongRanges.ofValues(numbers.streamValues().limit(MAX_ABANDONED_FILES_PER_STEP)));
        }
        return !numbers.isEmpty();
    }

    private Mount checkMount() throws IOException {
        Mount current = mount;
        if (current == null) {
            current = openMount();
            mount = current;
            return current;
        }
        try {
            checkMarker();
            checkNewestFile(current);
            return current;
        } catch (IOException exception) {
            closeMount();
            throw exception;
        }
    }

    /** A volume that has been reverted to a snapshot keeps its marker, but no longer has what its index in memory lists. */
    private void checkNewestFile(Mount current) throws IOException {
        long number = current.files().getIndex().getCoverage().fileNumbers().getLast();
        if (number != LongRanges.NONE
                && !files.hasFile(FileKind.INDEX, number)
                && !files.hasFile(FileKind.BLOCKS, number)) {
            throw new IOException("the newest file=" + FileKind.BLOCKS.formatName(number)
                    + " has disappeared, so the archive is opened again");
        }
    }

    private Mount openMount() throws IOException {
        LogDirectory root =
                LogDirectory.readRoot(files.getDisk(), context.settings.genesis(), StoreFiles.ANY_VALIDATOR);
        if (!root.getSegments().isEmpty()) {
            // An archive of format 1 has no marker. Opening a segment rejects that of another cluster.
            root.files()
                    .openFile(FileKind.SEGMENT, root.getSegments().getLast())
                    .close();
        }
        if (root.hasFormat1Archive()) {
            ArchiveMarker.initializeMarker(context.settings);
        }
        checkMarker();
        isExpected = true;
        Closeable lock = files.getDisk().acquireLock();
        try {
            BlockIndex index = new BlockIndex(files, this::checkMarker, integrity::recordLoss);
            BlockFiles blockFiles = new BlockFiles(context, index, integrity, BlockFiles.BlockOrder.CANONICAL, 0);
            inventory.loadDirectory(archiver != null);
            blockFiles.setInventory(inventory);
            ArchiveSupply supply = new ArchiveSupply(context, data, root);
            return new Mount(
                    lock,
                    blockFiles,
                    supply,
                    new BlockFiller(
                            context,
                            blockFiles,
                            supply,
                            () -> findFillableHeights(blockFiles),
                            LongRanges.from(1).subtract(requiredHeights)),
                    new ReleaseCheck(context, data, blockFiles),
                    new BlockTiers(List.of(blockFiles.getTier().decorateSource(timedReads::decorateSource))));
        } catch (IOException | RuntimeException exception) {
            lock.close();
            throw exception;
        }
    }

    private void closeMount() {
        Mount current = mount;
        mount = null;

        if (current != null) {
            try (Closeable _ = current.lock()) {
                current.files().close();
            } catch (IOException exception) {
                LOGGER.debug("Cannot delete the temporary files in archive_directory={}", files.getDisk(), exception);
            }
        }
    }
}
