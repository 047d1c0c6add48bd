package org.nauset.storage.history;

import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.storage.file.DamageException;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.FileListing;
import org.nauset.storage.file.Locations;
import org.nauset.storage.file.RecordFile;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.file.TreeListing;
import org.nauset.storage.index.BlockIndex;
import org.nauset.storage.log.BlockRecords;
import org.nauset.storage.log.BlockRecords.BlockContent;
import org.nauset.storage.log.FileScan;
import org.nauset.storage.log.FileTable;
import org.nauset.storage.log.RetainedRange;

/**
 * A directory of files that each hold the whole blocks of a fixed range of heights. A published file is never modified:
 * further blocks are merged with it into a replacement. Changes belong to one maintenance executor.
 */
final class BlockFiles implements Closeable {
    /** The order of the blocks within a file. */
    enum BlockOrder {
        /** Ascending, so that a complete file has the same bytes at every validator. */
        CANONICAL,
        /** As they arrived, which spares writing backfilled blocks twice. */
        ARRIVAL
    }

    private final StoreFiles files;
    private final int fileBlockCount;
    private final BlockOrder order;
    private final BlockIndex index;
    private final BlockTier tier;
    private final NavigableMap<Long, StagedFile> stagedFiles = new TreeMap<>();
    private volatile LongRanges stagedHeights = LongRanges.EMPTY;

    private @Nullable ObjectInventory inventory;

    /** Loads the indexed files from the one of firstHeight on. */
    BlockFiles(HistoryContext context, BlockIndex index, IntegrityTracker integrity, BlockOrder order, long firstHeight)
            throws IOException {
        this.index = index;
        this.order = order;
        files = index.getFiles();
        fileBlockCount = context.settings.fileBlockCount();
        tier = new BlockTier(index, new ReadErrors(context, files.getDisk(), integrity), this::scrubFile);
        TreeListing listing = new TreeListing(files.getDisk(), FileKind.INDEX);
        files.deleteTemporaryFiles(listing.getRoot());
        LongRanges numbers = LongRanges.of(getFileNumber(firstHeight), listing.findLastNumber());
        index.loadFiles(
                (first, last) -> listing.estimateNumbers(first, last).intersect(numbers),
                getFileNumber(firstHeight),
                numbers.getLast());
    }

    /** For an archive, whose files may have moved to an object store. Call it before any other thread uses this object. */
    void setInventory(ObjectInventory inventory) {
        this.inventory = inventory;
    }

    /** The readable blocks, without those whose object must be rebuilt. Thread-safe. */
    LongRanges getIntactHeights() {
        return tier.getHeights().subtract(getLostHeights());
    }

    /** The heights whose object is missing or damaged. Thread-safe. */
    LongRanges getLostHeights() {
        return inventory == null ? LongRanges.EMPTY : inventory.getLostHeights();
    }

    /** The blocks that the index lists in this file. Thread-safe. */
    LongRanges getIndexedHeights(long number) {
        return index.getCoverage().heights().intersect(getFileHeights(LongRanges.of(number)));
    }

    BlockIndex getIndex() {
        return index;
    }

    BlockTier getTier() {
        return tier;
    }

    long getFileNumber(long height) {
        return height / fileBlockCount;
    }

    LongRanges getFileNumbers(LongRanges heights) {
        return heights.divideValues(fileBlockCount);
    }

    /** The heights that the files with these numbers hold when they are complete. */
    LongRanges getFileHeights(LongRanges numbers) {
        return numbers.expandValues(fileBlockCount).intersect(LongRanges.from(1));
    }

    /** Thread-safe. */
    LongRanges getStagedHeights() {
        return stagedHeights;
    }

    /** A failure discards all staged blocks of that file. */
    void stageBlock(BlockContent block) throws IOException {
        long number = getFileNumber(block.getHeight());
        try {
            openStagedFile(number).addBlock(block);
            stagedHeights = stagedHeights.unite(LongRanges.of(block.getHeight()));
        } catch (IOException exception) {
            closeStagedFile(number);
            throw exception;
        }
    }

    /** Publishes the staged blocks of a file together with its intact published ones. A failure discards the former. */
    void publishFile(long number) throws IOException {
        try (Closeable _ = files.getDisk().acquireFileLock(number)) {
            StagedFile staged = openStagedFile(number);
            LongRanges fileHeights = getFileHeights(LongRanges.of(number));
            if (!staged.getHeights().containsAll(fileHeights)) {
                // The index of a damaged or replaced file may omit blocks that the merge must keep.
                refreshIndex(number);
            }
            LongRanges heights = getIndexedHeights(number).unite(staged.getHeights());
            if (heights.isEmpty()) {
                return;
            }
            if (heights.equals(staged.getHeights()) && (staged.isAscending() || order == BlockOrder.ARRIVAL)) {
                staged.publishTo(index);
            } else {
                publishMergedFile(number, staged, heights);
            }
            if (inventory != null) {
                inventory.refreshFile(number);
            }
            tier.getReadErrors().clearHeights(fileHeights);
            files.evictDataFile(number);
        } finally {
            closeStagedFile(number);
        }
    }

    /** Tells offline readers that the file of height lacks no later block, because the chain has ended there. */
    void writeEndMark(long height) throws IOException {
        LongRanges earlierHeights = FileListing.listRoot(files.getDisk()).getNumbers(FileKind.END_MARK);
        files.publishFile(files.createBuilder(FileKind.END_MARK, height));
        for (long earlierHeight : earlierHeights.subtract(LongRanges.from(height))) {
            files.deleteFile(FileKind.END_MARK, earlierHeight);
        }
    }

    /** Indexes a file again if it has appeared, disappeared or been replaced. */
    void refreshIndex(long number) throws IOException {
        FileTable table = index.findTable(number);
        // An intact copy of a damaged file has the same size.
        boolean hasGainedBlocks = table != null
                && table.hasDamage()
                && FileScan.scanFile(files.maskBadSectors(), number)
                                .getTable()
                                .blocks()
                                .size()
                        > table.blocks().size();
        if (hasGainedBlocks || files.readFileSize(FileKind.BLOCKS, number) != (table == null ? 0 : table.sizeBytes())) {
            index.indexFile(number, BlockRecords::readVerifiedContent);
        }
    }

    /** Deletes the files that hold no retained block. */
    void deleteFilesBefore(RetainedRange retained) throws IOException {
        index.setRetained(retained);
        for (long number :
                index.getCoverage().fileNumbers().intersect(LongRanges.of(0, getFileNumber(retained.firstHeight())))) {
            FileTable table = index.findTable(number);
            if (table != null && table.findRow(row -> row.height() >= retained.firstHeight()) == null) {
                index.deleteFile(number);
            }
        }
    }

    /** Discards the file's staged blocks, unless they have been published. */
    void closeStagedFile(long number) throws IOException {
        StagedFile staged = stagedFiles.remove(number);
        if (staged != null) {
            stagedHeights = stagedHeights.subtract(staged.getHeights());
            staged.close();
        }
    }

    @Override
    public void close() throws IOException {
        try (Closer closer = Closer.create()) {
            stagedFiles.values().forEach(closer::register);
        }
    }

    private StagedFile openStagedFile(long number) throws IOException {
        StagedFile staged = stagedFiles.get(number);
        if (staged == null) {
            staged = new StagedFile(files, FileKind.STAGED_BLOCKS, number);
            stagedFiles.put(number, staged);
        }
        return staged;
    }

    private void publishMergedFile(long number, StagedFile staged, LongRanges heights) throws IOException {
        try (StagedFile merged = new StagedFile(files, FileKind.BLOCKS, number)) {
            for (long height : heights) {
                BlockContent block = staged.readBlock(height);
                block = block != null ? block : readForMerge(height);
                if (block != null) {
                    merged.addBlock(block);
                }
            }
            merged.publishTo(index);
        }
    }

    /**
     * An unreadable block may be intact, so its file is not replaced without it. The next attempt fetches it too. Thread-safe.
     *
     * @return null for an unreadable block of a damaged object, which no merge replaces
     */
    @Nullable
    BlockContent readForMerge(long height) throws IOException {
        BlockContent block = tier.readBlock(height, BlockRecords::readVerifiedContent);
        if (block == null
                && (inventory == null
                        || !inventory.getLostHeights().contains(height)
                        || !inventory.refreshFile(getFileNumber(height)))) {
            throw new IOException("cannot read height=" + height + " to complete its file");
        }
        return block;
    }

    /** Checks the file's index, header and seal, and rewrites it if all its blocks have survived damage. */
    private long scrubFile(long number) throws IOException {
        FileTable table = index.findTable(number);
        if (table == null) {
            return 0;
        }
        long byteCount = index.scrubIndex(number);
        if (table.hasDamage() || !hasHeaderAndSeal(table)) {
            byteCount += table.sizeBytes();
            index.indexFile(number, BlockRecords::readVerifiedContent);
            if (tier.getHeights().containsAll(getFileHeights(LongRanges.of(number)))) {
                publishFile(number);
            }
        }
        files.evictDataFile(number);
        return byteCount;
    }

    private boolean hasHeaderAndSeal(FileTable table) throws IOException {
        long lastOffset = table.blocks().stream()
                .mapToLong(row -> Locations.getOffset(row.location()))
                .max()
                .orElse(0);
        try (RecordFile file = files.maskBadSectors().openFile(FileKind.BLOCKS, table.number())) {
            return file.findRecord(0) != null && file.findRecord(file.skipRecord(lastOffset)) != null;
        } catch (DamageException missingFile) {
            return false;
        }
    }
}
