package org.nauset.storage.history;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.protocol.rate.TokenBucket;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.file.DamageException;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.LogDirectory;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.file.StoreTasks;
import org.nauset.storage.index.BlockIndex;
import org.nauset.storage.log.BlockRecords.BlockContent;
import org.nauset.storage.log.HistoryProgress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The archive directory. It is either unmounted, or mounted from the moment that its marker is found until a check misses
 * it. All access runs on the archive's own executors, so that no failure or delay of its volume reaches ordering.
 */
public final class Archive {
    /** @param lock the directory's lock */
    private record Mount(
            Closeable lock, BlockFiles files, ArchiveSupply supply, BlockFiller filler, BlockTiers timedTiers) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(Archive.class);

    /** Checks blocks this far ahead of retention, so that it rarely waits. */
    private static final int CHECK_AHEAD_BLOCK_COUNT = 256;

    private static final int MAX_CHECKS_PER_STEP = 32;

    /** The lowest rate of the checks before retention: twice the growth of the log under the standard load. */
    private static final long MIN_CHECK_BYTES_PER_SECOND = 32L << 20;

    /** The rate rises to cover the bytes above retention_bytes in this time, so retention keeps up with any load. */
    private static final long EXCESS_CHECK_SECONDS = 2;

    private final HistoryContext context;
    private final StoreFiles files;
    private final DataBlocks data;
    private final LongRanges requiredHeights;
    private final IntegrityTracker integrity;
    private final Scrubber scrubber;
    private final TokenBucket checkRateLimiter;
    private final TimedReads timedReads;
    private final MaintenanceLoop loop;

    /** Held during a step. Closing does not wait for it. */
    private final Lock stepLock = new ReentrantLock();

    private volatile @Nullable Mount mount;
    private volatile boolean isExpected;
    private volatile boolean isClosed;
    private volatile long freeBytes = -1;

    /** The height up to which retention intends to remove blocks. */
    private volatile long requestedHeight;

    /** The archive's copies of the data directory's blocks up to this height have been read again, and are intact. */
    private volatile long checkedHeight;

    private boolean isConverting;

    Archive(HistoryContext context, DataBlocks data, StoreTasks tasks, HistoryProgress progress) {
        this.context = context;
        this.data = data;
        files = createFiles(context.settings);
        requiredHeights = LongRanges.from(context.settings.archiveFirstHeight());
        integrity = new IntegrityTracker(files.getDisk());
        scrubber = new Scrubber(context, integrity, progress.archiveScrubHeight());
        checkRateLimiter = context.createReadTimeBucket();
        timedReads = new TimedReads(tasks.getArchiveReadExecutor());
        loop = new MaintenanceLoop(context, files.getDisk(), tasks::submitArchive, this::runStep);
        isExpected = progress.expectsArchive();
    }

    /** Creates the directory and its marker, unless it is an archive of this cluster already. */
    public static void initializeArchive(StoreSettings settings) throws IOException {
        StoreFiles files = createFiles(settings);
        if (!files.hasFile(FileKind.ARCHIVE_MARKER, 0)) {
            try (Closeable _ = files.getDisk().acquireLock()) {
                files.publishFile(files.createBuilder(FileKind.ARCHIVE_MARKER, 0));
            }
        }
        checkMarker(files);
    }

    /** The archive as a tier with timeouts, or no tier while it is unmounted or hung. */
    BlockTiers getTiers() {
        Mount current = mount;
        return current == null || timedReads.hasAbandonedRead() || loop.isStalled()
                ? BlockTiers.EMPTY
                : current.timedTiers();
    }

    /** The heights that only a peer can add. Empty while the archive is unmounted, because its content is then unknown. */
    LongRanges getLackingHeights() {
        Mount current = mount;
        return current == null
                ? LongRanges.EMPTY
                : requiredHeights
                        .subtract(current.supply().getHeights())
                        .subtract(current.timedTiers().getHeights());
    }

    LongRanges selectRequests(LongRanges missingHeights) {
        Mount current = mount;
        return current == null || loop.findProblem() != null
                ? LongRanges.EMPTY
                : current.filler().selectRequests(missingHeights);
    }

    void offerFetchedBlock(BlockContent block) {
        Mount current = mount;
        if (current != null && current.filler().offerFetchedBlock(block)) {
            loop.scheduleStep();
        }
    }

    /**
     * True if retention may remove the data directory's blocks up to height. The archive must list them, and must have read
     * them again since retention came near: until now, a lost or damaged copy can still be replaced.
     */
    boolean requestRelease(long height) {
        requestedHeight = height;
        Mount current = mount;
        return current != null
                && height <= checkedHeight
                && !findUnarchivedHeights(current).containsAny(1, height);
    }

    void scheduleStep() {
        loop.scheduleStep();
    }

    boolean isExpected() {
        return isExpected;
    }

    long getScrubbedHeight() {
        return scrubber.getScrubbedHeight();
    }

    HistoryStatus.ArchiveStatus getStatus() {
        Mount current = mount;
        String problem = timedReads.hasAbandonedRead()
                ? "a read has not returned within timeoutMillis=" + TimedReads.TIMEOUT_MILLIS
                : loop.findProblem();
        LongRanges unarchivedHeights = current == null ? data.getTiers().getHeights() : findUnarchivedHeights(current);
        return new HistoryStatus.ArchiveStatus(
                problem, unarchivedHeights.countValues(), freeBytes, integrity.getStatus());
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

    private static StoreFiles createFiles(StoreSettings settings) {
        return StoreFiles.createForBlockFiles(Objects.requireNonNull(settings.archiveDisk()), settings);
    }

    private static void checkMarker(StoreFiles files) throws IOException {
        try {
            files.openFile(FileKind.ARCHIVE_MARKER, 0).close();
        } catch (DamageException missingFile) {
            throw new IOException(
                    "the marker file=" + FileKind.ARCHIVE_MARKER.formatName(0)
                            + " is missing; mount the archive volume, or run `nauset validator init-archive` for a new one",
                    missingFile);
        }
    }

    private LongRanges findUnarchivedHeights(Mount current) {
        return current.supply()
                .getDataHeights()
                .intersect(requiredHeights)
                .subtract(current.timedTiers().getHeights());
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
        scrubber.runStep(tiers);
        boolean hasChecks = checkReleasedBlocks(current);
        tiers.updateIntegrity(integrity, requiredHeights);
        current.supply().expireReadErrors();
        reportConversion(!tiers.getHeights()
                .containsAll(current.supply().getFormat1Heights().intersect(requiredHeights)));
        freeBytes = files.getDisk().getFreeBytes();
        if (freeBytes < context.settings.getReserveBytes()) {
            throw new IOException(
                    "the disk is full: less than reserveBytes=" + context.settings.getReserveBytes() + " is free");
        }
        return current.filler().runStep() || hasChecks;
    }

    /** Returns true if further checks are due now. It stops at a block that the archive lacks. */
    private boolean checkReleasedBlocks(Mount current) {
        long lastHeight =
                requestedHeight == 0 ? 0 : Math.min(requestedHeight + CHECK_AHEAD_BLOCK_COUNT, context.tipHeight);
        LongRanges heights = current.supply().getDataHeights().intersect(requiredHeights);
        long stepNanos = context.getNowNanos();
        long excessBytes = data.getUsedBytes() - context.settings.retentionBytes();
        long bytesPerSecond = Math.max(MIN_CHECK_BYTES_PER_SECOND, excessBytes / EXCESS_CHECK_SECONDS);
        for (int checkCount = 0; checkCount < MAX_CHECKS_PER_STEP; checkCount++) {
            long height = heights.findNext(checkedHeight + 1);
            if (height == LongRanges.NONE || height > lastHeight) {
                checkedHeight = Math.max(checkedHeight, lastHeight);
                return false;
            }
            checkedHeight = height - 1;
            if (!checkRateLimiter.hasTokens(stepNanos)) {
                return false;
            }
            BlockTier.CheckedBlock block = current.files().getTier().checkBlock(height);
            if (block == null) {
                return false;
            }
            checkRateLimiter.consumeTokens(
                    TimeUnit.SECONDS.toMicros(block.sizeBytes()) / bytesPerSecond, context.getNowNanos());
            checkedHeight = height;
            if (current.files().getFileNumber(height + 1) != current.files().getFileNumber(height)) {
                files.evictDataFile(current.files().getFileNumber(height));
            }
        }
        return true;
    }

    private void reportConversion(boolean hasUnconvertedBlocks) {
        if (hasUnconvertedBlocks && !isConverting) {
            LOGGER.info("Converting the segments of format 1 in archive_directory={}", files.getDisk());
        } else if (isConverting && !hasUnconvertedBlocks) {
            LOGGER.info("Converted the segments of format 1 in archive_directory={}", files.getDisk());
        }
        isConverting = hasUnconvertedBlocks;
    }

    private Mount checkMount() throws IOException {
        Mount current = mount;
        if (current == null) {
            current = openMount();
            mount = current;
            return current;
        }
        try {
            checkMarker(files);
            return current;
        } catch (IOException exception) {
            closeMount();
            throw exception;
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
        if (!isExpected || !root.getSegments().isEmpty()) {
            initializeArchive(context.settings);
        }
        checkMarker(files);
        isExpected = true;
        Closeable lock = files.getDisk().acquireLock();
        try {
            BlockIndex index = new BlockIndex(files, () -> checkMarker(files), integrity::recordLoss);
            BlockFiles blockFiles = new BlockFiles(context, index, integrity, BlockFiles.BlockOrder.CANONICAL, 0);
            ArchiveSupply supply = new ArchiveSupply(context, data, root);
            return new Mount(
                    lock,
                    blockFiles,
                    supply,
                    new BlockFiller(context, blockFiles, supply, () -> requiredHeights),
                    new BlockTiers(List.of(blockFiles.getTier().decorateSource(timedReads::decorateSource))));
        } catch (IOException | RuntimeException exception) {
            lock.close();
            throw exception;
        }
    }

    private void closeMount() {
        Mount current = mount;
        mount = null;
        checkedHeight = 0;
        if (current != null) {
            try (Closeable _ = current.lock()) {
                current.files().close();
            } catch (IOException exception) {
                LOGGER.debug("Cannot delete the temporary files in archive_directory={}", files.getDisk(), exception);
            }
        }
    }
}
