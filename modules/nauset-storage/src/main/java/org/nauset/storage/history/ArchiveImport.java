package org.nauset.storage.history;

import java.io.Closeable;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.storage.LogReader;
import org.nauset.storage.ObjectStoreOutageException;
import org.nauset.storage.StorageException;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.disk.MountedDisk;
import org.nauset.storage.file.DamageException;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.file.TreeListing;
import org.nauset.storage.index.IndexTree;
import org.nauset.storage.log.BlockRecords;
import org.nauset.storage.log.BlockRecords.BlockContent;
import org.nauset.storage.object.ObjectDamageException;
import org.nauset.storage.offline.OfflineDirectory;

/**
 * Adds a copy's valid blocks to an archive, under the lock of one file at a time: the validator finds replaced files by itself. A file is replaced
 * only by one with all of its valid blocks. Thread-safe for different files.
 */
public final class ArchiveImport {
    /** @param rejectedHeights neither the archive nor the copy has a valid block for these, although the copy lists them */
    public record FileResult(long addedBlockCount, LongRanges rejectedHeights) {}

    private final LogReader source;
    private final Predicate<Checkpoint> hasValidSignature;
    private final int fileBlockCount;
    private final StoreFiles files;
    private final long lastArchivedNumber;
    private final long minFreeBytes;

    /** By the number of a replaced file, its blocks, until its index is seen to list them. */
    private final Map<Long, Long> unindexedBlockCounts = new ConcurrentHashMap<>();

    /** @throws IOException if the archive has no marker, or belongs to another cluster */
    public ArchiveImport(StoreSettings settings, LogReader source, Predicate<Checkpoint> hasValidSignature)
            throws IOException {
        this.source = source;
        this.hasValidSignature = hasValidSignature;
        fileBlockCount = settings.fileBlockCount();
        minFreeBytes = settings.objectStorage() == null ? 0 : settings.minFreeDiskBytes();
        MountedDisk disk = Archive.createMountedDisk(settings);
        disk.checkMarker();
        files = StoreFiles.createForBlockFiles(Archive.addReleasedFiles(disk, settings), settings);
        files.openFile(FileKind.ARCHIVE_MARKER, 0).close();
        lastArchivedNumber = new TreeListing(files.getDisk(), FileKind.BLOCKS).findLastNumber();
    }

    /** The files to import. */
    public LongRanges readFileNumbers() {
        return source.readStoredHeights().subtract(readOmittedHeights()).divideValues(fileBlockCount);
    }

    /** The copy's blocks in a file that neither it nor the archive has finished. Publishing it would claim that the chain had. */
    public LongRanges readOmittedHeights() {
        long endNumber = Math.max((source.readLastExpectedHeight() + 1) / fileBlockCount, lastArchivedNumber + 1);
        return source.readStoredHeights().intersect(LongRanges.from(endNumber * fileBlockCount));
    }

    /** False while files must first move to the object store, so that new blocks keep their space. */
    public boolean hasFreeSpace() throws IOException {
        return files.getDisk().getFreeBytes() >= minFreeBytes;
    }

    public FileResult importFile(long number) throws IOException {
        try (Closeable _ = files.getDisk().acquireFileLock(number)) {
            return mergeFile(number);
        }
    }

    /** The replaced files that the archive's process has not indexed yet. Until then it may report their blocks as pruned. */
    public int countUnindexedFiles() {
        unindexedBlockCounts.entrySet().removeIf(file -> countIndexedBlocks(file.getKey()) >= file.getValue());
        return unindexedBlockCounts.size();
    }

    private int countIndexedBlocks(long number) {
        try {
            return new IndexTree(files, number, number)
                    .readTable(number)
                    .blocks()
                    .size();
        } catch (DamageException missingIndex) {
            return 0;
        }
    }

    private FileResult mergeFile(long number) throws IOException {
        long previousBytes = files.readFileSize(FileKind.BLOCKS, number);
        OfflineDirectory archive = OfflineDirectory.openBlockFiles(files, LongRanges.of(number), fileBlockCount);
        LongRanges offeredHeights = source.readStoredHeights().intersect(files.getFileHeights(number));
        LongRanges keptHeights = LongRanges.EMPTY;
        for (long height : files.getFileHeights(number)) {
            try {
                if (readValidBlock(archive, height) != null) {
                    keptHeights = keptHeights.unite(LongRanges.of(height));
                }
            } catch (IOException readError) {
                // The block may be intact, so only a valid copy may replace it. A lost object that returns
                // completes the file.
                if (!ObjectDamageException.isCauseOf(readError) && readOfferedBlock(height) == null) {
                    throw readError;
                }
            }
        }
        if (keptHeights.containsAll(offeredHeights)) {
            return new FileResult(0, LongRanges.EMPTY);
        }
        try (StagedFile merged = new StagedFile(files, FileKind.IMPORTED_BLOCKS, number)) {
            for (long height : keptHeights.unite(offeredHeights)) {
                CertifiedBlock block =
                        keptHeights.contains(height) ? readValidBlock(archive, height) : readOfferedBlock(height);
                if (block != null) {
                    merged.addBlock(new BlockContent(block));
                }
            }
            long addedBlockCount = merged.getHeights().subtract(keptHeights).countValues();
            if (addedBlockCount > 0) {
                merged.sealFile();
                if (!merged.getHeights().containsAll(keptHeights)
                        || files.readFileSize(FileKind.BLOCKS, number) != previousBytes) {
                    throw new IOException("file=" + FileKind.BLOCKS.formatName(number)
                            + " has changed during the import; repeat the command");
                }
                merged.commitFile();
                unindexedBlockCounts.put(number, merged.getHeights().countValues());
            }
            return new FileResult(addedBlockCount, offeredHeights.subtract(merged.getHeights()));
        }
    }

    private @Nullable CertifiedBlock readValidBlock(OfflineDirectory archive, long height) throws IOException {
        try {
            return filterBlock(archive.readBlock(height, BlockRecords::readBlock));
        } catch (DamageException damage) {
            return null;
        }
    }

    private @Nullable CertifiedBlock readOfferedBlock(long height) throws IOException {
        try {
            return filterBlock(source.readBlock(height));
        } catch (ObjectStoreOutageException outage) {
            throw new IOException("repeat the import when the object store answers: " + outage.getMessage(), outage);
        } catch (StorageException unreadableBlock) {
            return null;
        }
    }

    private @Nullable CertifiedBlock filterBlock(@Nullable CertifiedBlock block) {
        return block != null && hasValidSignature.test(block.checkpoint()) ? block : null;
    }
}
