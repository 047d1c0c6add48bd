package org.nauset.storage.file;

import java.io.IOException;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.storage.disk.Disk;

/** The files of one kind in the subdirectories of a disk. It lists a subdirectory only when a query needs it, and once. */
public final class TreeListing {
    private final Disk disk;
    private final FileKind kind;
    private final FileListing root;
    private LongRanges unlistedSubdirectories;
    private LongRanges listedNumbers = LongRanges.EMPTY;

    public TreeListing(Disk disk, FileKind kind) throws IOException {
        this.disk = disk;
        this.kind = kind;
        root = FileListing.listRoot(disk);
        unlistedSubdirectories = root.subdirectories();
    }

    public FileListing getRoot() {
        return root;
    }

    /** Those of numbers that have a file. */
    public LongRanges findNumbers(LongRanges numbers) throws IOException {
        for (long subdirectory :
                numbers.divideValues(FileListing.NUMBERS_PER_SUBDIRECTORY).intersect(unlistedSubdirectories)) {
            listSubdirectory(subdirectory);
        }
        return listedNumbers.intersect(numbers);
    }

    /** Exact for a range shorter than a subdirectory's. For a longer one, every number of an existing subdirectory. */
    public LongRanges estimateNumbers(long firstNumber, long lastNumber) throws IOException {
        return lastNumber - firstNumber < FileListing.NUMBERS_PER_SUBDIRECTORY
                ? findNumbers(LongRanges.of(firstNumber, lastNumber))
                : root.subdirectories().expandValues(FileListing.NUMBERS_PER_SUBDIRECTORY);
    }

    /** The highest number that has a file, or NONE. */
    public long findLastNumber() throws IOException {
        while (unlistedSubdirectories.getLast() * FileListing.NUMBERS_PER_SUBDIRECTORY > listedNumbers.getLast()) {
            listSubdirectory(unlistedSubdirectories.getLast());
        }
        return listedNumbers.getLast();
    }

    private void listSubdirectory(long subdirectory) throws IOException {
        listedNumbers = listedNumbers.unite(
                FileListing.listSubdirectory(disk, subdirectory).getNumbers(kind));
        unlistedSubdirectories = unlistedSubdirectories.subtract(LongRanges.of(subdirectory));
    }
}
