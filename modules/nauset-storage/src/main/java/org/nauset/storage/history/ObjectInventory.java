package org.nauset.storage.history;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.FileListing;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.object.PartialObject;

/**
 * Which of the archive's files have left its directory, and what this process has seen of their objects. Thread-safe; a getter never
 * blocks.
 */
final class ObjectInventory {
    /** The archive without its released files. */
    private final StoreFiles localFiles;

    private final int fileBlockCount;

    /** The files that have a release record and no local copy. */
    private volatile LongRanges releasedNumbers = LongRanges.EMPTY;

    private volatile boolean hasReleaseRecords;

    /** The complete objects that the latest listing has shown, or that were uploaded or read since. */
    private volatile LongRanges objectNumbers = LongRanges.EMPTY;

    private volatile List<PartialObject> partialObjects = List.of();

    /** The files whose object is missing, damaged or unreadable, and has not been read back since. */
    private volatile LongRanges damagedNumbers = LongRanges.EMPTY;

    /** The damaged files that have a mark in the directory. No listing clears their damage. */
    private LongRanges markedNumbers = LongRanges.EMPTY;

    /** The files among markedNumbers whose mark is not durable yet, as on a full volume. */
    private LongRanges unwrittenMarks = LongRanges.EMPTY;

    /** The files that were uploaded or read since the running listing began, which may omit them. */
    private LongRanges recentNumbers = LongRanges.EMPTY;

    ObjectInventory(StoreFiles localFiles, int fileBlockCount) {
        this.localFiles = localFiles;
        this.fileBlockCount = fileBlockCount;
    }

    LongRanges getReleasedNumbers() {
        return releasedNumbers;
    }

    LongRanges getObjectNumbers() {
        return objectNumbers;
    }

    LongRanges getDamagedNumbers() {
        return damagedNumbers;
    }

    List<PartialObject> getPartialObjects() {
        return partialObjects;
    }

    boolean hasReleaseRecords() {
        return hasReleaseRecords;
    }

    LongRanges getReleasedHeights() {
        return expandNumbers(releasedNumbers);
    }

    /** The released heights whose object has failed. Some may be readable, but all are fetched again. */
    LongRanges getLostHeights() {
        return expandNumbers(releasedNumbers.intersect(damagedNumbers));
    }

    /** The released heights whose object has failed, is among failedNumbers, or has not been listed yet. */
    LongRanges getUnverifiedHeights(LongRanges failedNumbers) {
        return expandNumbers(
                releasedNumbers.subtract(objectNumbers.subtract(damagedNumbers).subtract(failedNumbers)));
    }

    /** The heights that the objects' names promise. */
    LongRanges getBucketHeights() {
        return expandNumbers(objectNumbers).unite(getPartialHeights());
    }

    LongRanges getPartialHeights() {
        return partialObjects.stream()
                .map(object -> object.getHeights(fileBlockCount))
                .reduce(LongRanges.EMPTY, LongRanges::unite);
    }

    /** The files that have an object with exactly their part of archiveHeights. */
    LongRanges findUploadedNumbers(LongRanges archiveHeights) {
        LongRanges partialNumbers = LongRanges.ofValues(partialObjects.stream()
                .filter(object -> object.getHeights(fileBlockCount)
                        .equals(archiveHeights.intersect(localFiles.getFileHeights(object.number()))))
                .mapToLong(PartialObject::number));
        return objectNumbers.intersect(findCompleteNumbers(archiveHeights)).unite(partialNumbers);
    }

    LongRanges findCompleteNumbers(LongRanges heights) {
        LongRanges numbers = heights.divideValues(fileBlockCount);
        return numbers.subtract(expandNumbers(numbers).subtract(heights).divideValues(fileBlockCount));
    }

    /**
     * Reads the release records of a newly mounted directory.
     *
     * @param expectsRecords if false, only the two oldest subdirectories are listed unless they have one, because releases begin there
     */
    synchronized void loadDirectory(boolean expectsRecords) throws IOException {
        releasedNumbers = LongRanges.EMPTY;
        markedNumbers = unwrittenMarks;
        hasReleaseRecords = false;
        int listedCount = 0;
        for (long subdirectory : FileListing.listRoot(localFiles.getDisk()).subdirectories()) {
            if (expectsRecords || hasReleaseRecords || listedCount++ < 2) {
                refreshSubdirectory(subdirectory);
            }
        }
    }

    /** Finds the files that an import has added. */
    synchronized void refreshSubdirectory(long subdirectory) throws IOException {
        FileListing listing = FileListing.listSubdirectory(localFiles.getDisk(), subdirectory);
        LongRanges recordNumbers = listing.getNumbers(FileKind.RELEASE_RECORD);
        hasReleaseRecords |= !recordNumbers.isEmpty();
        releasedNumbers = releasedNumbers
                .subtract(expandSubdirectories(LongRanges.of(subdirectory)))
                .unite(recordNumbers.subtract(listing.getNumbers(FileKind.BLOCKS)));
        markedNumbers = markedNumbers.unite(listing.getNumbers(FileKind.DAMAGE_MARK));
        damagedNumbers = damagedNumbers.unite(markedNumbers);
    }

    /** Call before each listing of the bucket's subdirectory. */
    synchronized void beginListing(long subdirectory) throws IOException {
        refreshSubdirectory(subdirectory);
        recentNumbers = LongRanges.EMPTY;
    }

    /** Records the listing that {@link #beginListing} has announced. */
    synchronized void finishListing(
            long subdirectory, LongRanges listedNumbers, List<PartialObject> listedPartialObjects) {
        recordListing(
                expandSubdirectories(LongRanges.of(subdirectory)).subtract(recentNumbers),
                listedNumbers,
                listedPartialObjects);
    }

    synchronized void recordMissingSubdirectories(LongRanges subdirectories) {
        recordListing(expandSubdirectories(subdirectories), LongRanges.EMPTY, List.of());
    }

    /** Returns true if the file is released. Call it also after each publication and release. */
    synchronized boolean refreshFile(long number) throws IOException {
        boolean isReleased =
                !localFiles.hasFile(FileKind.BLOCKS, number) && localFiles.hasFile(FileKind.RELEASE_RECORD, number);
        releasedNumbers = isReleased
                ? releasedNumbers.unite(LongRanges.of(number))
                : releasedNumbers.subtract(LongRanges.of(number));
        return isReleased;
    }

    /** Replaces what is known of the objects of numbers. One that reappears counts as intact until it is read. */
    private void recordListing(
            LongRanges numbers, LongRanges allListedNumbers, List<PartialObject> listedPartialObjects) {
        LongRanges listedNumbers = allListedNumbers.intersect(numbers);
        LongRanges missingNumbers =
                releasedNumbers.unite(objectNumbers).intersect(numbers).subtract(listedNumbers);
        damagedNumbers = damagedNumbers
                .subtract(listedNumbers.subtract(objectNumbers))
                .unite(missingNumbers)
                .unite(markedNumbers);
        objectNumbers = objectNumbers.subtract(numbers).unite(listedNumbers);
        partialObjects = Stream.concat(
                        partialObjects.stream().filter(object -> !numbers.contains(object.number())),
                        listedPartialObjects.stream().filter(object -> numbers.contains(object.number())))
                .toList();
    }

    /** The subdirectories in which an object is expected. */
    LongRanges findUsedSubdirectories() {
        return releasedNumbers
                .unite(getBucketHeights().divideValues(fileBlockCount))
                .divideValues(FileListing.NUMBERS_PER_SUBDIRECTORY);
    }

    /** @param heights those of the file whose object was uploaded or read */
    synchronized void markIntact(LongRanges heights) throws IOException {
        PartialObject object = PartialObject.create(heights, fileBlockCount);
        if (heights.equals(localFiles.getFileHeights(object.number()))) {
            objectNumbers = objectNumbers.unite(LongRanges.of(object.number()));
        } else if (!partialObjects.contains(object)) {
            partialObjects =
                    Stream.concat(partialObjects.stream(), Stream.of(object)).toList();
        }
        recentNumbers = recentNumbers.unite(LongRanges.of(object.number()));
        if (markedNumbers.contains(object.number())) {
            localFiles.deleteFileDurably(FileKind.DAMAGE_MARK, object.number());
            markedNumbers = markedNumbers.subtract(LongRanges.of(object.number()));
            unwrittenMarks = unwrittenMarks.subtract(LongRanges.of(object.number()));
        }
        damagedNumbers = damagedNumbers.subtract(LongRanges.of(object.number()));
    }

    /** The bucket still lists the object, so only the mark keeps a later process from claiming its blocks. */
    synchronized void markDamaged(long number) throws IOException {
        damagedNumbers = damagedNumbers.unite(LongRanges.of(number));
        markedNumbers = markedNumbers.unite(LongRanges.of(number));
        unwrittenMarks = unwrittenMarks.unite(LongRanges.of(number));
        writeMarks();
    }

    /** Writes the marks that are not durable yet. */
    synchronized void writeMarks() throws IOException {
        for (long number : unwrittenMarks) {
            localFiles.publishFile(localFiles.createBuilder(FileKind.DAMAGE_MARK, number));
            unwrittenMarks = unwrittenMarks.subtract(LongRanges.of(number));
        }
    }

    static LongRanges expandSubdirectories(LongRanges subdirectories) {
        return subdirectories.expandValues(FileListing.NUMBERS_PER_SUBDIRECTORY);
    }

    private LongRanges expandNumbers(LongRanges numbers) {
        return numbers.expandValues(fileBlockCount).intersect(LongRanges.from(1));
    }
}
