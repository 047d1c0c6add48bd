package org.nauset.storage.file;

import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.SubdirectoryDisk;

/**
 * A directory of segments. The first 10,000, and all that format 1 wrote, lie in its root; later ones in subdirectories.
 *
 * @param listing covers the root, and the subdirectories that the factory method names
 */
public record LogDirectory(StoreFiles files, FileListing listing) {
    /** The newest subdirectory may hold only a prepared segment. */
    private static final int NEWEST_SUBDIRECTORY_COUNT = 2;

    /** An empty file, because the log itself may be locked by a running validator. */
    private static final String ARCHIVE_FLAG_NAME = "has-archive";

    /** Lists no subdirectory, which suffices for format 1. */
    public static LogDirectory readRoot(Disk disk, Genesis genesis, int validatorIndex) throws IOException {
        FileListing root = FileListing.listRoot(disk);
        long firstNestedNumber = Math.max(
                FileListing.NUMBERS_PER_SUBDIRECTORY,
                root.getNumbers(FileKind.SEGMENT).getLast() + 1);
        return new LogDirectory(StoreFiles.createForLog(disk, genesis, validatorIndex, firstNestedNumber), root);
    }

    /** Lists the oldest subdirectory and the newest two. */
    public static LogDirectory readEnds(Disk disk, Genesis genesis, int validatorIndex) throws IOException {
        LogDirectory root = readRoot(disk, genesis, validatorIndex);
        List<Long> subdirectories =
                root.listing.subdirectories().streamValues().boxed().toList();
        return root.addSubdirectories(subdirectories, 1)
                .addSubdirectories(subdirectories.reversed(), NEWEST_SUBDIRECTORY_COUNT);
    }

    /** Lists every subdirectory, of any validator. The cost grows with the history, so only offline readers use it. */
    public static LogDirectory readTree(Disk disk, Genesis genesis) throws IOException {
        LogDirectory root = readRoot(disk, genesis, StoreFiles.ANY_VALIDATOR);
        return root.addSubdirectories(root.listing.subdirectories(), Integer.MAX_VALUE);
    }

    /** The block files of backfilled and repaired blocks. */
    public StoreFiles createHistoryFiles(StoreSettings settings) {
        return StoreFiles.createForBlockFiles(new SubdirectoryDisk(files.getDisk(), "history"), settings);
    }

    /** Records that an operator has initialized an archive for this log. */
    public void writeArchiveFlag() throws IOException {
        files.getDisk().openForWriting(ARCHIVE_FLAG_NAME).close();
        files.getDisk().syncDirectory(Disk.ROOT);
    }

    public boolean hasArchiveFlag() throws IOException {
        return files.getDisk().hasFile(ARCHIVE_FLAG_NAME);
    }

    /** For an archive directory: true if release 0.1.0, which writes no marker, has copied or begun to copy a segment to it. */
    public boolean hasFormat1Archive() {
        return !getSegments().isEmpty()
                || listing.temporaryNames().stream().anyMatch(name -> name.contains(FileKind.SEGMENT.getSuffix()));
    }

    /** The segments before the first one that has a readable header of a later format. */
    public LongRanges findFormat1Segments() throws IOException {
        for (long number : getSegments()) {
            if (files.readSegmentVersion(number) > 1) {
                return getSegments().intersect(LongRanges.of(0, number - 1));
            }
        }
        return getSegments();
    }

    public LongRanges getSegments() {
        return listing.getNumbers(FileKind.SEGMENT);
    }

    /** Lists subdirectories until maxCount of them have held a segment. */
    private LogDirectory addSubdirectories(Iterable<Long> subdirectories, int maxCount) throws IOException {
        StoreFiles nestedFiles = files;
        FileListing combined = listing;
        int remainingCount = maxCount;
        for (Iterator<Long> remaining = subdirectories.iterator(); remainingCount > 0 && remaining.hasNext(); ) {
            FileListing nested = FileListing.listSubdirectory(files.getDisk(), remaining.next());
            combined = combined.addFiles(nested);
            LongRanges segments = nested.getNumbers(FileKind.SEGMENT);
            if (!segments.isEmpty()) {
                nestedFiles = nestedFiles.withNestedNumber(segments.getFirst());
                remainingCount--;
            }
        }
        return new LogDirectory(nestedFiles, combined);
    }
}
