package org.nauset.storage.history;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.FileListing;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.object.CircuitBreaker;
import org.nauset.storage.object.ObjectDamageException;
import org.nauset.storage.object.ObjectNames;
import org.nauset.storage.object.ObjectStore;
import org.nauset.storage.object.PartialObject;

/**
 * Finds out whether the object store works, and what it lists. Every subdirectory is listed after a start, and then one in turn with
 * each probe, so the requests do not grow with the history. Belongs to the transfer executor, which never waits for a subdirectory's listing.
 */
final class BucketProbe {
    private static final long INTERVAL_MILLIS = 10_000;

    /** A full subdirectory has about 20 pages, so this allows 15 s for each. */
    private static final long LISTING_TIMEOUT_MILLIS = 300_000;

    private record Listing(long subdirectory, Future<List<String>> fileNames, long startMillis) {}

    private final HistoryContext context;
    private final ObjectStore store;
    private final Executor listingExecutor;
    private final CircuitBreaker breaker;
    private final StoreFiles localFiles;
    private final ObjectInventory inventory;
    private final ObjectNames names;

    private LongRanges subdirectories = LongRanges.EMPTY;
    private LongRanges endHeights = LongRanges.EMPTY;
    private LongRanges listedSubdirectories = LongRanges.EMPTY;
    private LongRanges dueSubdirectories = LongRanges.EMPTY;
    private LongRanges failedSubdirectories = LongRanges.EMPTY;
    private LongRanges failedNumbers = LongRanges.EMPTY;
    private long relistedSubdirectory = LongRanges.NONE;
    private volatile @Nullable Listing runningListing;
    private long probeMillis = Long.MIN_VALUE;
    private boolean isRelistingDue;
    private boolean hasReadOutage;
    private boolean hasProbedReads;
    private volatile boolean hasVerifiedReads;
    private volatile @Nullable String listingFailure;

    BucketProbe(
            HistoryContext context,
            ObjectStore store,
            Executor listingExecutor,
            CircuitBreaker breaker,
            StoreFiles localFiles,
            ObjectInventory inventory) {
        this.context = context;
        this.store = store;
        this.listingExecutor = listingExecutor;
        this.breaker = breaker;
        this.localFiles = localFiles;
        this.inventory = inventory;
        names = new ObjectNames(context.settings.genesis());
    }

    /** Thread-safe. */
    @Nullable
    String findProblem() {
        IOException outage = breaker.getOutage();
        Listing listing = findOverdueListing();
        if (outage == null && listing != null) {
            return "the listing of subdirectory=" + listing.subdirectory() + " has not ended within timeoutMillis="
                    + LISTING_TIMEOUT_MILLIS;
        }
        return outage != null ? outage.getMessage() : listingFailure;
    }

    /** The heights of the bucket's end marks. */
    LongRanges getEndHeights() {
        return endHeights;
    }

    /** The files of which it is unknown whether they have an object. */
    LongRanges getUnlistedNumbers() {
        return ObjectInventory.expandSubdirectories(subdirectories.subtract(listedSubdirectories));
    }

    /** The files whose object has failed a probe since the last call. */
    LongRanges takeFailedNumbers() {
        LongRanges numbers = failedNumbers;
        failedNumbers = LongRanges.EMPTY;
        return numbers;
    }

    /**
     * Returns true if further listings are due.
     *
     * @throws IOException if the store does not list its root
     */
    boolean runStep() throws IOException {
        if (context.nowMillis >= probeMillis || (breaker.getOutage() != null && !hasReadOutage)) {
            probeStore();
            breaker.clearFailedRanges();
            probeMillis = context.nowMillis + INTERVAL_MILLIS;
            isRelistingDue = true;
        }
        if (runningListing == null && isRelistingDue) {
            isRelistingDue = false;
            relistedSubdirectory =
                    Math.max(subdirectories.findNext(relistedSubdirectory + 1), subdirectories.getFirst());
            dueSubdirectories = subdirectories.subtract(
                    listedSubdirectories.subtract(failedSubdirectories).subtract(LongRanges.of(relistedSubdirectory)));
        }
        if (runningListing == null && !dueSubdirectories.isEmpty()) {
            startListing(dueSubdirectories.getLast());
        }
        if (runningListing != null && runningListing.fileNames().isDone()) {
            finishListing(runningListing);
        }
        if (!hasProbedReads && !hasReadOutage && !getIntactNumbers().isEmpty()) {
            probeStore();
        }
        return runningListing == null && !dueSubdirectories.isEmpty();
    }

    /**
     * Opens or closes the breaker.
     *
     * @throws IOException if the store does not list its root
     */
    void probeStore() throws IOException {
        hasReadOutage = false;
        LongRanges previousSubdirectories = subdirectories;
        try {
            FileListing root = FileListing.parseNames(names.listFiles(store, Disk.ROOT));
            subdirectories = root.subdirectories();
            endHeights = root.getNumbers(FileKind.END_MARK);
        } catch (IOException exception) {
            breaker.setOutage(exception);
            throw exception;
        }
        listedSubdirectories = listedSubdirectories.intersect(subdirectories);
        dueSubdirectories = dueSubdirectories.unite(subdirectories.subtract(previousSubdirectories));
        inventory.recordMissingSubdirectories(inventory.findUsedSubdirectories().subtract(subdirectories));
        IOException outage = probeReads();
        hasReadOutage = outage != null;
        breaker.setOutage(outage);
    }

    /** Objects that are probably readable. Thread-safe. */
    List<String> listReferenceKeys() {
        LongRanges numbers = getIntactNumbers();
        return numbers.isEmpty()
                ? List.of()
                : List.of(
                        formatKey(FileKind.BLOCKS, numbers.getLast()),
                        formatKey(FileKind.INDEX, numbers.getLast()),
                        formatKey(FileKind.BLOCKS, numbers.getFirst()));
    }

    /** True if the latest probe had an object to read, the store answered, and no listing is overdue. Thread-safe. */
    boolean hasVerifiedReads() {
        return hasVerifiedReads && breaker.getOutage() == null && findOverdueListing() == null;
    }

    private @Nullable Listing findOverdueListing() {
        Listing listing = runningListing;
        return listing != null && context.nowMillis - listing.startMillis() > LISTING_TIMEOUT_MILLIS ? listing : null;
    }

    /** A store may list its objects although it has lost their content. Returns null if it answers for any of three. */
    private @Nullable IOException probeReads() {
        LongRanges numbers = getIntactNumbers();
        IOException firstFailure = numbers.isEmpty() ? null : readFirstByte(FileKind.BLOCKS, numbers.getFirst());
        IOException failure = isAnswer(firstFailure) ? firstFailure : readFirstByte(FileKind.BLOCKS, numbers.getLast());
        failure = isAnswer(failure) ? failure : readFirstByte(FileKind.INDEX, numbers.getLast());
        hasProbedReads = !numbers.isEmpty() && isAnswer(failure);
        // That one object is missing does not show that the others, whose reads have failed, are readable.
        hasVerifiedReads = hasProbedReads && (failure == null || isAnswer(firstFailure));
        return isAnswer(failure) ? null : failure;
    }

    private static boolean isAnswer(@Nullable IOException failure) {
        return failure == null || failure instanceof ObjectDamageException;
    }

    private @Nullable IOException readFirstByte(FileKind kind, long number) {
        try {
            store.readRange(formatKey(kind, number), 0, 1);
            return null;
        } catch (IOException exception) {
            failedNumbers = failedNumbers.unite(LongRanges.of(number));
            return exception;
        }
    }

    private LongRanges getIntactNumbers() {
        return inventory.getObjectNumbers().subtract(inventory.getDamagedNumbers());
    }

    private String formatKey(FileKind kind, long number) {
        return names.formatKey(localFiles.formatPath(kind, number));
    }

    private void startListing(long subdirectory) throws IOException {
        dueSubdirectories = dueSubdirectories.subtract(LongRanges.of(subdirectory));
        inventory.beginListing(subdirectory);
        FutureTask<List<String>> task =
                new FutureTask<>(() -> names.listFiles(store, FileListing.formatSubdirectory(subdirectory)));
        listingExecutor.execute(task);
        runningListing = new Listing(subdirectory, task, context.nowMillis);
    }

    private void finishListing(Listing listing) throws IOException {
        runningListing = null;
        long subdirectory = listing.subdirectory();
        LongRanges listed = LongRanges.of(subdirectory);
        if (!subdirectories.contains(subdirectory)) {
            // A probe has found it missing since.
            return;
        }
        if (listing.fileNames().state() == Future.State.FAILED) {
            if (failedSubdirectories.isEmpty()) {
                listingFailure = "cannot list subdirectory=" + subdirectory + ": "
                        + listing.fileNames().exceptionNow().getMessage();
            }
            failedSubdirectories = failedSubdirectories.unite(listed);
            probeStore();
            return;
        }
        List<String> fileNames = listing.fileNames().resultNow();
        inventory.finishListing(
                subdirectory,
                FileListing.parseNames(fileNames).getNumbers(FileKind.BLOCKS),
                fileNames.stream()
                        .map(PartialObject::parseName)
                        .filter(Objects::nonNull)
                        .toList());
        listedSubdirectories = listedSubdirectories.unite(listed);
        failedSubdirectories = failedSubdirectories.subtract(listed).intersect(subdirectories);
        if (failedSubdirectories.isEmpty()) {
            listingFailure = null;
        }
    }
}
