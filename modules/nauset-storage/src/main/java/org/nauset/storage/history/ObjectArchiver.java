package org.nauset.storage.history;

import java.io.IOException;
import java.util.Objects;
import java.util.Random;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.file.DamageException;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.file.TreeListing;
import org.nauset.storage.log.BlockRecords;
import org.nauset.storage.object.BucketDisk;
import org.nauset.storage.object.CircuitBreaker;
import org.nauset.storage.object.ObjectDamageException;
import org.nauset.storage.object.ObjectStorage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the transfers between the archive and its object store, on an executor of its own. A complete file is uploaded at once. It is
 * released when the data directory has none of its blocks, so retention never waits for the store. A file that only the store has is restored.
 */
final class ObjectArchiver {
    /**
     * The mounted archive.
     *
     * @param dataHeights the blocks that the data directory holds
     */
    record Source(BlockFiles files, LongRanges dataHeights) {}

    private interface Transfer {
        void transferFile(long number) throws IOException;
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(ObjectArchiver.class);

    private static final long PROBE_INTERVAL_MILLIS = 10_000;

    /** Finds what operators and other writers have changed. */
    private static final long LISTING_INTERVAL_MILLIS = 600_000;

    /** A file whose transfer has failed waits this long, so that the others advance. */
    private static final long DEFERRAL_MILLIS = 10_000;

    private final HistoryContext context;
    private final CircuitBreaker store;
    private final StoreFiles localFiles;
    private final Disk bucket;
    private final ObjectTransfers transfers;
    private final Supplier<@Nullable Source> sourceSupplier;
    private final MaintenanceLoop loop;
    private final Random sampleRandom = new Random();

    /** The files that exist only as objects. Changes hold the monitor. */
    private volatile LongRanges releasedNumbers = LongRanges.EMPTY;

    /** The files that have an object, as far as is known. Null until the store has been listed. */
    private volatile @Nullable LongRanges storedNumbers;

    /** The heights that no peer supplied when the latest listing began, if that listing was evidence of what the store lacks. */
    private volatile LongRanges checkedHeights = LongRanges.EMPTY;

    private volatile boolean isListingEmpty;

    /** The released files that have failed a check, and have neither passed one nor been replaced since. Changes hold the monitor. */
    private volatile LongRanges damagedNumbers = LongRanges.EMPTY;

    /** The files whose latest transfer has failed, with the latest cause. */
    private volatile LongRanges failedNumbers = LongRanges.EMPTY;

    private volatile @Nullable String failure;

    // These belong to the transfer executor.
    private @Nullable BlockFiles listedFiles;
    private LongRanges deferredNumbers = LongRanges.EMPTY;
    private long deferralEndMillis;
    private long probeMillis = Long.MIN_VALUE;
    private long listedMillis;
    private long sampleMillis;

    ObjectArchiver(
            HistoryContext context,
            ObjectStorage storage,
            CircuitBreaker store,
            StoreFiles localFiles,
            Supplier<@Nullable Source> sourceSupplier) {
        this.context = context;
        this.store = store;
        this.localFiles = localFiles;
        this.sourceSupplier = sourceSupplier;
        bucket = new BucketDisk(store, context.settings.genesis(), storage.readAheadExecutor());
        transfers = new ObjectTransfers(context.settings, storage, store, localFiles);
        loop = new MaintenanceLoop(context, bucket, storage.transferExecutor(), this::runGuardedStep);
    }

    void scheduleStep() {
        loop.scheduleStep();
    }

    boolean isStoreAbsent() {
        return store.isOpen();
    }

    /** The heights that the store may supply: all but those that a listing has shown it to lack. */
    LongRanges getPossibleHeights() {
        // A listing writes these two fields in the opposite order.
        LongRanges checked = checkedHeights;
        return LongRanges.from(1).subtract(checked).unite(getStoredHeights());
    }

    /** The required heights that no peer supplies, and that the store has neither listed nor been shown to lack. */
    LongRanges findUnconfirmedHeights() {
        return context.unobtainableHeights
                .intersect(LongRanges.from(context.settings.archiveFirstHeight()))
                .subtract(checkedHeights)
                .subtract(getStoredHeights());
    }

    LongRanges getReleasedHeights() {
        return expandNumbers(releasedNumbers);
    }

    /** Call it when a repair has published a local file. */
    synchronized void markLocal(long number) {
        releasedNumbers = releasedNumbers.subtract(LongRanges.of(number));
    }

    HistoryStatus.ObjectStatus getStatus() {
        LongRanges damaged = damagedNumbers.intersect(releasedNumbers);
        String problem = loop.findProblem();
        if (problem == null && !failedNumbers.isEmpty()) {
            problem = failure;
        }
        if (problem == null && !damaged.isEmpty()) {
            problem = "the objects of fileNumbers=" + damaged + " are missing or damaged";
        }
        if (problem == null && isListingEmpty && !findUnconfirmedHeights().isEmpty()) {
            problem = "the bucket lists no block file, and no peer supplies heights=" + findUnconfirmedHeights();
        }
        Source source = sourceSupplier.get();
        long lagFileCount = source == null
                ? 0
                : findCompleteNumbers(source)
                        .subtract(releasedNumbers)
                        .subtract(Objects.requireNonNullElse(storedNumbers, LongRanges.EMPTY))
                        .countValues();
        return new HistoryStatus.ObjectStatus(
                problem,
                lagFileCount,
                releasedNumbers.countValues(),
                transfers.getUploadedBytes(),
                store.getDownloadedBytes());
    }

    /** No failure here may stop the validator. */
    private boolean runGuardedStep() throws IOException {
        try {
            return runStep();
        } catch (RuntimeException | LinkageError exception) {
            throw new IOException(exception.toString(), exception);
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean runStep() throws IOException {
        Source source = sourceSupplier.get();
        long intervalMillis = findUnconfirmedHeights().isEmpty() ? LISTING_INTERVAL_MILLIS : PROBE_INTERVAL_MILLIS;
        if (source != null && (source.files() != listedFiles || context.nowMillis - listedMillis >= intervalMillis)) {
            listFiles(source);
        }
        if (store.isOpen() || context.nowMillis >= probeMillis) {
            bucket.listFiles(Disk.ROOT);
            probeMillis = context.nowMillis + PROBE_INTERVAL_MILLIS;
        }
        return source != null && runTransfers(source);
    }

    /**
     * Lists only those subdirectories of the store that are not wholly released. A store that has temporarily lost its metadata lists
     * nothing too, so a new bucket proves an absence only from its first upload on.
     */
    private void listFiles(Source source) throws IOException {
        LongRanges unobtainableHeights = context.unobtainableHeights;
        LongRanges allNumbers = LongRanges.from(0);
        synchronized (this) {
            // In this order, a file that is published meanwhile counts as local.
            releasedNumbers = new TreeListing(localFiles.getDisk(), FileKind.RELEASE_RECORD)
                    .findNumbers(allNumbers)
                    .subtract(new TreeListing(localFiles.getDisk(), FileKind.BLOCKS).findNumbers(allNumbers));
        }
        LongRanges released = releasedNumbers;
        TreeListing listing = new TreeListing(bucket, FileKind.BLOCKS);
        LongRanges listedNumbers = listing.findNumbers(allNumbers.subtract(released));
        isListingEmpty = listing.findLastNumber() == LongRanges.NONE;
        storedNumbers = listedNumbers.unite(released);
        checkedHeights = isListingEmpty ? LongRanges.EMPTY : unobtainableHeights;
        listedFiles = source.files();
        listedMillis = context.nowMillis;
        sampleMillis = context.nowMillis + context.settings.scrubPauseMillis();
    }

    /** Runs at most one transfer of each kind. Returns true if there was one. */
    private boolean runTransfers(Source source) throws IOException {
        if (context.nowMillis >= deferralEndMillis) {
            deferredNumbers = LongRanges.EMPTY;
        }
        BlockFiles files = source.files();
        LongRanges stored = Objects.requireNonNull(storedNumbers);
        LongRanges complete = findCompleteNumbers(source);
        LongRanges local = complete.subtract(releasedNumbers);
        LongRanges dataNumbers = files.getFileNumbers(source.dataHeights());
        LongRanges uploads = local.subtract(stored);
        LongRanges releases = local.intersect(stored).subtract(dataNumbers);
        LongRanges restorations = stored.subtract(complete)
                .intersect(files.getFileNumbers(
                        LongRanges.from(context.settings.archiveFirstHeight()).subtract(source.dataHeights())));
        failedNumbers = failedNumbers.intersect(uploads.unite(releases).unite(restorations));
        boolean hasActed = runTransfer(uploads, number -> uploadFile(number, files));
        hasActed |= runTransfer(releases, this::releaseFile);
        if (localFiles.getDisk().getFreeBytes() >= context.settings.minFreeDiskBytes()) {
            hasActed |= runTransfer(restorations, number -> restoreFile(number, files));
        }
        return checkSample(files) || hasActed;
    }

    private boolean runTransfer(LongRanges numbers, Transfer transfer) throws IOException {
        long number = numbers.subtract(deferredNumbers).getFirst();
        if (number == LongRanges.NONE) {
            return false;
        }
        try {
            transfer.transferFile(number);
        } catch (IOException | MalformedException exception) {
            deferFile(number);
            if (store.isOpen()) {
                throw exception;
            }
            String message =
                    "cannot transfer file=" + FileKind.BLOCKS.formatName(number) + ": " + exception.getMessage();
            if (failedNumbers.isEmpty()) {
                LOGGER.warn("A transfer of archive_url={} has failed, and will be retried: {}", store, message);
            }
            failure = message;
            failedNumbers = failedNumbers.unite(LongRanges.of(number));
        }
        return true;
    }

    private void uploadFile(long number, BlockFiles files) throws IOException {
        try {
            transfers.uploadFile(number);
        } catch (DamageException damage) {
            // Starts the repair of the local file.
            files.getIndex().indexFile(number, BlockRecords::readVerifiedContent);
            throw damage;
        }
        storedNumbers = Objects.requireNonNull(storedNumbers).unite(LongRanges.of(number));
    }

    private void releaseFile(long number) throws IOException {
        try {
            transfers.releaseFile(number);
        } catch (ObjectDamageException damage) {
            // The upload verifies the local file again, and replaces the object.
            storedNumbers = Objects.requireNonNull(storedNumbers).subtract(LongRanges.of(number));
            throw damage;
        }
        synchronized (this) {
            if (!localFiles.hasFile(FileKind.BLOCKS, number)) {
                releasedNumbers = releasedNumbers.unite(LongRanges.of(number));
            }
        }
        damagedNumbers = damagedNumbers.subtract(LongRanges.of(number));
    }

    private void restoreFile(long number, BlockFiles files) throws IOException {
        transfers.restoreFile(number, bucket, files.getIndex());
        markLocal(number);
    }

    /**
     * Checks a released file of which a read has failed, or else a random one after each pause. If its object is damaged, all of its
     * blocks count as unreadable until a retry, so that the archive fetches the lost ones from peers.
     */
    private boolean checkSample(BlockFiles files) throws IOException {
        ReadErrors readErrors = files.getTier().getReadErrors();
        LongRanges released = releasedNumbers;
        LongRanges unreadableNumbers = files.getFileNumbers(readErrors.getUnreadableHeights());
        damagedNumbers = damagedNumbers.intersect(unreadableNumbers);
        long number = unreadableNumbers
                .intersect(released)
                .subtract(damagedNumbers)
                .subtract(deferredNumbers)
                .getFirst();
        if (number == LongRanges.NONE) {
            if (context.nowMillis < sampleMillis || released.isEmpty()) {
                return false;
            }
            sampleMillis = context.nowMillis + context.settings.scrubPauseMillis();
            number = released.findNext(sampleRandom.nextLong(released.getFirst(), released.getLast() + 1));
        }
        try {
            transfers.checkObject(number);
            deferFile(number);
        } catch (ObjectDamageException damage) {
            LOGGER.warn("The blocks of a damaged object will be fetched from peers: {}", damage.getMessage());
            damagedNumbers = damagedNumbers.unite(LongRanges.of(number));
            for (long height : expandNumbers(LongRanges.of(number))) {
                readErrors.recordFailedRead(height, damage);
            }
        }
        return false;
    }

    private void deferFile(long number) {
        deferralEndMillis = context.nowMillis + DEFERRAL_MILLIS;
        deferredNumbers = deferredNumbers.unite(LongRanges.of(number));
    }

    private static LongRanges findCompleteNumbers(Source source) {
        BlockFiles files = source.files();
        LongRanges heights = files.getIndex().getCoverage().heights();
        LongRanges numbers = files.getFileNumbers(heights);
        return numbers.subtract(
                files.getFileNumbers(files.getFileHeights(numbers).subtract(heights)));
    }

    private LongRanges getStoredHeights() {
        return expandNumbers(Objects.requireNonNullElse(storedNumbers, LongRanges.EMPTY));
    }

    private LongRanges expandNumbers(LongRanges numbers) {
        return numbers.expandValues(context.settings.fileBlockCount()).intersect(LongRanges.from(1));
    }
}
