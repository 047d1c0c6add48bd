package org.nauset.storage.file;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.nauset.consensus.port.LongRanges;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.SubdirectoryDisk;

/**
 * A directory of segments. The first 10,000, and all that format 1 wrote, lie in its root; later ones in subdirectories.
 *
 * @param listing covers the root, the oldest subdirectory and the newest two
 */
public record LogDirectory(StoreFiles files, FileListing listing) {
    /** The newest subdirectory may hold only a prepared segment. */
    private static final int NEWEST_SUBDIRECTORY_COUNT = 2;

    public static LogDirectory read(Disk disk, Genesis genesis, int validatorIndex) throws IOException {
        FileListing listing = FileListing.listRoot(disk);
        long firstNestedNumber = Math.max(
                FileListing.NUMBERS_PER_SUBDIRECTORY,
                listing.getNumbers(FileKind.SEGMENT).getLast() + 1);
        List<Long> subdirectories =
                listing.subdirectories().streamValues().boxed().toList();
        List<FileListing> nestedListings = listSubdirectories(disk, subdirectories, 1);
        nestedListings.addAll(listSubdirectories(disk, subdirectories.reversed(), NEWEST_SUBDIRECTORY_COUNT));
        for (FileListing nested : nestedListings) {
            firstNestedNumber = Math.min(
                    firstNestedNumber, nested.getNumbers(FileKind.SEGMENT).getFirst());
            listing = listing.addFiles(nested);
        }
        return new LogDirectory(StoreFiles.createForLog(disk, genesis, validatorIndex, firstNestedNumber), listing);
    }

    /** The block files of backfilled and repaired blocks. */
    public StoreFiles createHistoryFiles(StoreSettings settings) {
        return StoreFiles.createForBlockFiles(new SubdirectoryDisk(files.getDisk(), "history"), settings);
    }

    public LongRanges getSegments() {
        return listing.getNumbers(FileKind.SEGMENT);
    }

    /** Lists the first maxCount of subdirectories that hold a segment. */
    private static List<FileListing> listSubdirectories(Disk disk, List<Long> subdirectories, int maxCount)
            throws IOException {
        List<FileListing> listings = new ArrayList<>();
        for (int index = 0; index < subdirectories.size() && listings.size() < maxCount; index++) {
            FileListing listing = FileListing.listSubdirectory(disk, subdirectories.get(index));
            if (!listing.getNumbers(FileKind.SEGMENT).isEmpty()) {
                listings.add(listing);
            }
        }
        return listings;
    }
}
