package org.nauset.storage.history;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.storage.file.DamageException;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.FileListing;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.log.BlockRecords;
import org.nauset.storage.object.CircuitBreaker;
import org.nauset.storage.object.ConfirmingStore;
import org.nauset.storage.object.MeteredStore;
import org.nauset.storage.object.ObjectConflictException;
import org.nauset.storage.object.ObjectDamageException;
import org.nauset.storage.object.ObjectNames;
import org.nauset.storage.object.ObjectStorage;
import org.nauset.storage.object.ObjectStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the transfers between the archive and its object store, on an executor of its own. A file is uploaded once it has all the
 * blocks that it can get. A complete one is released when the data directory has none of its blocks, so retention never waits for the
 * store. Blocks that only the store has are restored.
 */
final class ObjectArchiver {
    /**
     * The mounted archive.
     *
     * @param dataHeights the blocks that the data directory holds
     */
    record Source(BlockFiles files, LongRanges dataHeights) {
        LongRanges getArchiveHeights() {
            return files.getIndex().getCoverage().heights();
        }
    }

    private interface Transfer {
        void transferFile(long number, BlockFiles files) throws IOException;
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(ObjectArchiver.class);

    /** A file whose transfer has failed waits this long, so that the others advance. */
    private static final long DEFERRAL_MILLIS = 10_000;

    /** About 2 GB under the standard load. */
    private static final int MAX_BACKLOG_FILE_COUNT = 32;

    /** The unfinished last file is uploaded after this long without a block. Its objects stay for ever, so a short pause adds none. */
    private static final long CHAIN_END_TIMEOUT_MILLIS = 300_000;

    private final HistoryContext context;
    private final MeteredStore store;
    private final CircuitBreaker breaker;
    private final StoreFiles localFiles;
    private final ObjectInventory inventory;
    private final ObjectTransfers transfers;
    private final BucketProbe probe;
    private final ObjectScrubber scrubber;
    private final Supplier<@Nullable Source> sourceSupplier;
    private final MaintenanceLoop loop;
    private final LongRanges requiredHeights;

    /** The files whose latest transfer has failed, with the latest cause. */
    private volatile LongRanges failedNumbers = LongRanges.EMPTY;

    private volatile @Nullable String failure;

    // These belong to the transfer executor.
    private LongRanges deferredNumbers = LongRanges.EMPTY;
    private long deferralEndMillis;
    private long observedTipHeight = LongRanges.NONE;
    private long tipChangeMillis;

    /** The files whose key has held an intact object with other content. No later failure to read it permits its replacement. */
    private LongRanges conflictingNumbers = LongRanges.EMPTY;

    private @Nullable String loggedProblem;
    private long loggingMillis = Long.MIN_VALUE;

    ObjectArchiver(
            HistoryContext context,
            ObjectStorage storage,
            StoreFiles localFiles,
            ObjectInventory inventory,
            IntegrityTracker integrity,
            Supplier<@Nullable Source> sourceSupplier) {
        this.context = context;
        this.localFiles = localFiles;
        this.inventory = inventory;
        this.sourceSupplier = sourceSupplier;
        store = new MeteredStore(storage.store());
        breaker = new CircuitBreaker(store, new ObjectNames(context.settings.genesis()));
        probe = new BucketProbe(context, store, storage.listingExecutor(), breaker, localFiles, inventory);
        transfers = new ObjectTransfers(
                context.settings, storage, new ConfirmingStore(store, probe::listReferenceKeys), localFiles);
        scrubber = new ObjectScrubber(context, inventory, transfers, probe, breaker, integrity);
        loop = new MaintenanceLoop(context, store, storage.transferExecutor(), this::runGuardedStep);
        requiredHeights = LongRanges.from(context.settings.archiveFirstHeight());
    }

    /** The store for readers, whose requests fail at once during an outage. */
    ObjectStore getReaderStore() {
        return breaker;
    }

    ObjectScrubber getScrubber() {
        return scrubber;
    }

    void scheduleStep() {
        loop.scheduleStep();
    }

    boolean isStoreAbsent() {
        return breaker.getOutage() != null;
    }

    /** The files whose readers fail until the next probe, because a request has just failed. */
    LongRanges getFailedNumbers() {
        return FileListing.parseNames(breaker.listFailedKeys().stream()
                        .map(ObjectNames::parseFileName)
                        .toList())
                .getNumbers(FileKind.BLOCKS);
    }

    /** True if a probe has recently read from the store. A stalled step prevents the probes. */
    boolean isStoreVerified() {
        return probe.hasVerifiedReads() && !loop.isStalled();
    }

    /**
     * True if the files that wait for their release are too many, or take half of the space above min_free_disk_bytes that they could.
     * Only the store can end that state. Reads the archive directory on the calling thread.
     */
    boolean detectBacklog(long freeBytes) throws IOException {
        Source source = sourceSupplier.get();
        LongRanges numbers = source == null ? LongRanges.EMPTY : findReleasableNumbers(source);
        if (numbers.isEmpty() || localFiles.hasOutdatedArchiveMarker()) {
            return false;
        }
        if (numbers.countValues() >= MAX_BACKLOG_FILE_COUNT) {
            return true;
        }
        long backlogBytes = 0;
        for (long number : numbers) {
            backlogBytes += localFiles.readFileSize(FileKind.BLOCKS, number);
        }
        return backlogBytes >= freeBytes - context.settings.minFreeDiskBytes();
    }

    /** The required heights that neither the archive, a peer nor a listing has. A store may hide objects, so they may still exist. */
    LongRanges findUnconfirmedHeights() {
        Source source = sourceSupplier.get();
        return context.unobtainableHeights
                .intersect(requiredHeights)
                .subtract(inventory.getBucketHeights())
                .subtract(source == null ? LongRanges.EMPTY : source.getArchiveHeights());
    }

    /** The archive's heights whose local file lacks an intact object. */
    LongRanges findLaggingHeights() {
        Source source = sourceSupplier.get();
        return source == null
                ? LongRanges.EMPTY
                : source.files().getFileHeights(findLaggingNumbers(source)).intersect(source.getArchiveHeights());
    }

    HistoryStatus.ObjectStatus getStatus() {
        Source source = sourceSupplier.get();
        long lagFileCount = source == null ? 0 : findLaggingNumbers(source).countValues();
        String problem = loop.findProblem();
        return new HistoryStatus.ObjectStatus(
                problem != null || source == null ? problem : findProblem(source),
                lagFileCount,
                inventory.getReleasedNumbers().countValues(),
                store.getUploadedBytes(),
                store.getDownloadedBytes());
    }

    private @Nullable String findProblem(Source source) {
        String problem = probe.findProblem();
        if (problem != null || !failedNumbers.isEmpty()) {
            return problem != null ? problem : failure;
        }
        LongRanges damagedNumbers = inventory
                .getDamagedNumbers()
                .intersect(source.files()
                        .getFileNumbers(source.getArchiveHeights())
                        .unite(inventory
                                .getReleasedNumbers()
                                .intersect(source.files().getFileNumbers(requiredHeights))));
        if (!damagedNumbers.isEmpty()) {
            return "the objects of fileCount=" + damagedNumbers.countValues() + " from fileNumber="
                    + damagedNumbers.getFirst() + " to " + damagedNumbers.getLast() + " are missing or damaged";
        }
        LongRanges heights = findUnconfirmedHeights();
        return heights.isEmpty()
                ? null
                : "the bucket lists no block file, and no peer supplies the blocks, for heights=" + heights
                        + ". Restore the objects or import a copy. If those blocks are lost, set archive_first_height="
                        + (heights.getLast() + 1);
    }

    /** No failure here may stop the validator. */
    private boolean runGuardedStep() throws IOException {
        try {
            Source source = sourceSupplier.get();
            return source != null && runStep(source);
        } catch (RuntimeException | LinkageError exception) {
            throw new IOException(exception.toString(), exception);
        }
    }

    /** The pass of the scrub waits for the transfers, on which the space of the archive depends. */
    private boolean runStep(Source source) throws IOException {
        boolean hasWork = probe.runStep();
        hasWork |= runTransfers(source);
        if (!isStoreAbsent()) {
            hasWork |= scrubber.checkSuspectedObject(source.files());
            hasWork = hasWork || scrubber.scrubNextObject(source.files());
        }
        logProblem(findProblem(source));
        // After the transfers, because they free the space that a mark needs.
        inventory.writeMarks();
        return hasWork;
    }

    /** Logs each change, at most once per deferral. */
    private void logProblem(@Nullable String problem) {
        if (!Objects.equals(problem, loggedProblem) && context.nowMillis >= loggingMillis) {
            loggedProblem = problem;
            loggingMillis = context.nowMillis + DEFERRAL_MILLIS;
            if (problem == null) {
                LOGGER.info("The failure of archive_url={} has ended", store);
            } else {
                LOGGER.warn("An operation on archive_url={} has failed, and will be retried: {}", store, problem);
            }
        }
    }

    /** The local files that lack an intact object. */
    private LongRanges findLaggingNumbers(Source source) {
        LongRanges heights = source.getArchiveHeights();
        return source.files()
                .getFileNumbers(heights)
                .subtract(inventory.getReleasedNumbers())
                .subtract(inventory.findUploadedNumbers(heights).subtract(inventory.getDamagedNumbers()));
    }

    /** The complete local files whose blocks have left the data directory. */
    private LongRanges findReleasableNumbers(Source source) {
        return inventory
                .findCompleteNumbers(source.getArchiveHeights())
                .subtract(inventory.getReleasedNumbers())
                .subtract(source.files().getFileNumbers(source.dataHeights()));
    }

    /** The heights that no upload waits for: those that no peer supplies, and all that a chain lacks once it has ended. */
    private LongRanges findUnexpectedHeights(Source source) {
        if (context.tipHeight != observedTipHeight) {
            observedTipHeight = context.tipHeight;
            tipChangeMillis = context.nowMillis;
        }
        return context.nowMillis - tipChangeMillis >= CHAIN_END_TIMEOUT_MILLIS
                ? context.unobtainableHeights.unite(LongRanges.from(1).subtract(source.dataHeights()))
                : context.unobtainableHeights;
    }

    /** Runs at most one transfer of each kind. Returns true if there was one. */
    private boolean runTransfers(Source source) throws IOException {
        if (context.nowMillis >= deferralEndMillis) {
            deferredNumbers = LongRanges.EMPTY;
        }
        BlockFiles files = source.files();
        LongRanges heights = source.getArchiveHeights();
        conflictingNumbers = conflictingNumbers.intersect(
                files.getFileNumbers(inventory.getBucketHeights()).unite(probe.getUnlistedNumbers()));
        LongRanges restorations = files.getFileNumbers(inventory
                        .getBucketHeights()
                        .subtract(heights)
                        .unite(inventory.getPartialHeights().intersect(inventory.getLostHeights()))
                        .subtract(source.dataHeights()))
                .intersect(files.getFileNumbers(requiredHeights));
        LongRanges awaitedNumbers = files.getFileNumbers(
                        requiredHeights.subtract(heights).subtract(findUnexpectedHeights(source)))
                .unite(restorations.subtract(failedNumbers));
        LongRanges uploads = findLaggingNumbers(source).subtract(awaitedNumbers).subtract(probe.getUnlistedNumbers());
        LongRanges releases = findReleasableNumbers(source)
                .intersect(inventory.getObjectNumbers())
                .subtract(inventory.getDamagedNumbers());
        failedNumbers = failedNumbers.intersect(uploads.unite(releases).unite(restorations));
        // A new object may end an outage of reads that only the old ones have.
        boolean hasActed = runTransfer(uploads, files, this::uploadFile);
        // Release 0.3.0 would take a released file for lost, and a validator may return to it while it accepts the
        // marker.
        if (!isStoreAbsent() && !releases.isEmpty() && !localFiles.hasOutdatedArchiveMarker()) {
            hasActed |= runTransfer(releases, files, (number, _) -> releaseFile(number));
        }
        if (!isStoreAbsent() && localFiles.getDisk().getFreeBytes() >= context.settings.minFreeDiskBytes()) {
            hasActed |= runTransfer(restorations, files, this::restoreFile);
        }
        return hasActed;
    }

    private boolean runTransfer(LongRanges numbers, BlockFiles files, Transfer transfer) throws IOException {
        long number = numbers.subtract(deferredNumbers).getFirst();
        if (number == LongRanges.NONE) {
            return false;
        }
        try {
            transfer.transferFile(number, files);
        } catch (IOException | MalformedException exception) {
            deferralEndMillis = context.nowMillis + DEFERRAL_MILLIS;
            deferredNumbers = deferredNumbers.unite(LongRanges.of(number));
            failure = "cannot transfer file=" + FileKind.BLOCKS.formatName(number) + ": " + exception.getMessage();
            failedNumbers = failedNumbers.unite(LongRanges.of(number));
            // An outage ends the step, so that it does not fail every other file too.
            probe.probeStore();
        }
        return true;
    }

    private void uploadFile(long number, BlockFiles files) throws IOException {
        LongRanges heights = files.getIndexedHeights(number);
        try {
            transfers.uploadFile(heights, conflictingNumbers.contains(number));
        } catch (DamageException damage) {
            // Starts the repair of the local file.
            files.getIndex().indexFile(number, BlockRecords::readVerifiedContent);
            throw damage;
        } catch (ObjectConflictException conflict) {
            conflictingNumbers = conflictingNumbers.unite(LongRanges.of(number));
            throw conflict;
        }
        if (inventory.getDamagedNumbers().contains(number)) {
            transfers.checkObject(heights, /* isReleased= */ false);
            breaker.clearFailedRanges();
        }
        conflictingNumbers = conflictingNumbers.subtract(LongRanges.of(number));
        inventory.markIntact(heights);
    }

    private void releaseFile(long number) throws IOException {
        try {
            transfers.releaseFile(number);
        } catch (ObjectDamageException | ObjectConflictException exception) {
            // The upload verifies the local file again, and replaces the object.
            scrubber.recordDamage(number, exception);
            throw exception;
        } finally {
            inventory.refreshFile(number);
        }
    }

    /** Precedes the restoration of the file that ends at height, which is not repeated after a crash. */
    private void restoreEndMark(long height, BlockFiles files) throws IOException {
        if (probe.getEndHeights().contains(height)
                && height > files.getIndex().getCoverage().heights().getLast()) {
            files.writeEndMark(height);
        }
    }

    /** Tries every object that has a lacking block, because any of them may be damaged. */
    private void restoreFile(long number, BlockFiles files) throws IOException {
        LongRanges fileHeights = files.getFileHeights(LongRanges.of(number));
        List<LongRanges> candidates = Stream.concat(
                        inventory.getObjectNumbers().contains(number) ? Stream.of(fileHeights) : Stream.empty(),
                        inventory.getPartialObjects().stream()
                                .filter(object -> object.number() == number)
                                .map(object -> object.getHeights(context.settings.fileBlockCount())))
                .toList();
        IOException firstFailure = null;
        for (LongRanges heights : candidates) {
            try {
                if (!files.getIndexedHeights(number)
                        .subtract(inventory.getLostHeights())
                        .containsAll(heights)) {
                    restoreEndMark(heights.getLast(), files);
                    transfers.restoreBlocks(heights, files);
                    inventory.refreshFile(number);
                    inventory.markIntact(heights);
                }
            } catch (IOException exception) {
                firstFailure = firstFailure != null ? firstFailure : exception;
            }
        }
        if (firstFailure != null) {
            throw firstFailure;
        }
    }
}
