package org.nauset.storage.index;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.storage.disk.RemoteReadException;
import org.nauset.storage.file.DamageException;
import org.nauset.storage.file.FileGroup;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.file.StoreTasks;
import org.nauset.storage.log.BlockReader;
import org.nauset.storage.log.BlockRecords;
import org.nauset.storage.log.BlockRecords.BlockContent;
import org.nauset.storage.log.BlockRow;
import org.nauset.storage.log.FileScan;
import org.nauset.storage.log.FileTable;
import org.nauset.storage.log.LogCursor;
import org.nauset.storage.log.RetainedRange;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sealed segments of a log, or a set of block files. A block is stored exactly if the index of its file lists it, and
 * an index lists a block only together with its entries. All damage has one repair: the file is indexed again, without the
 * blocks that are unreadable. The damaged file itself is not changed.
 *
 * <p>Thread-safe. Changes hold the monitor; reads take it only to repeat a read that failed.
 */
public final class BlockIndex implements BlockSource {
    private static final Logger LOGGER = LoggerFactory.getLogger(BlockIndex.class);

    private final StoreFiles files;
    private final IndexTree tree;
    private final StoreTasks.DiskTask mountCheck;
    private final Consumer<LongRanges> lossListener;
    private volatile Coverage coverage = Coverage.EMPTY;
    private volatile RetainedRange retained = RetainedRange.EVERYTHING;

    /**
     * @param mountCheck throws if the directory is not mounted, so that its files do not count as lost
     * @param lossListener receives the heights that damage has removed
     */
    public BlockIndex(StoreFiles files, StoreTasks.DiskTask mountCheck, Consumer<LongRanges> lossListener) {
        this.files = files;
        this.mountCheck = mountCheck;
        this.lossListener = lossListener;
        tree = new IndexTree(files, 0, 0);
    }

    /** Reads the coverage of the files in fileSet, whose numbers lie from firstNumber to lastNumber. */
    public synchronized void loadFiles(IndexTree.FileSet fileSet, long firstNumber, long lastNumber)
            throws IOException {
        tree.setBounds(firstNumber, lastNumber);
        reloadCoverage(fileSet);
    }

    public StoreFiles getFiles() {
        return files;
    }

    public RetainedRange getRetained() {
        return retained;
    }

    /** Hides the blocks before range. */
    public synchronized void setRetained(RetainedRange range) {
        retained = range;
        coverage = coverage.clipTo(range);
    }

    @Override
    public Coverage getCoverage() {
        return coverage;
    }

    @Override
    public <T> @Nullable T readBlock(long height, BlockReader<T> reader) throws IOException {
        return this.<@Nullable T>runWithRepair(() -> {
            BlockRow row = findRow(covered -> covered.heights().contains(height), block -> block.height() == height);
            if (row == null) {
                return null;
            }
            try (LogCursor cursor = new LogCursor(files)) {
                return reader.readRow(cursor, row);
            } catch (DamageException damage) {
                // The damaged record may be a unit in an earlier segment.
                throw damage.attributeTo(row.getFileNumber());
            }
        });
    }

    @Override
    public long findHeight(long position) throws IOException {
        return runWithRepair(() -> {
            BlockRow row =
                    findRow(covered -> covered.positions().contains(position), block -> block.hasPosition(position));
            return row == null ? BlockArchive.NOT_FOUND : row.height();
        });
    }

    @Override
    public long findPosition(EntryKey key) throws IOException {
        return runWithRepair(() -> tree.findPosition(coverage.fileNumbers(), key));
    }

    /** Returns null if the file is not stored. */
    public @Nullable FileTable findTable(long number) throws IOException {
        return this.<@Nullable FileTable>runWithRepair(
                () -> coverage.fileNumbers().contains(number) ? tree.readTable(number) : null);
    }

    /** The size of a file and its index, or 0 if it is not stored. */
    public long getFileBytes(long number) throws IOException {
        return runWithRepair(() -> coverage.fileNumbers().contains(number)
                ? tree.readFileCoverage(number).sizeBytes()
                : 0);
    }

    /** Rebuilds the file's index if any of its records is damaged. Returns the bytes read. */
    public long scrubIndex(long number) throws IOException {
        return runWithRepair(() -> coverage.fileNumbers().contains(number) ? tree.checkIndex(number) : 0);
    }

    /** Adds or replaces a file whose content the caller knows. commit makes the file durable under its name. */
    public synchronized void putFile(FileTable table, MemoryRun postings, StoreTasks.DiskTask commit)
            throws IOException {
        mountCheck.run();
        deleteIndex(table.number());
        commit.run();
        updateCoverage(table.number(), writeIndex(table, postings));
    }

    /**
     * Adds or updates a sealed, durable file by reading it.
     *
     * @param reader decides how thoroughly each block is checked
     */
    public synchronized void indexFile(long number, BlockReader<BlockContent> reader) throws IOException {
        updateCoverage(number, rebuildIndex(number, reader));
    }

    /** Deletes one file from anywhere in the set. */
    public synchronized void deleteFile(long number) throws IOException {
        deleteSummaries(number);
        files.deleteFileDurably(files.getDataKind(), number);
        deleteIndex(number);
        reloadCoverage(coverage.fileNumbers().subtract(LongRanges.of(number)));
    }

    /** Removes files from the set without deleting them. */
    public synchronized void removeIndexes(LongRanges numbers) throws IOException {
        for (long number : numbers) {
            deleteIndex(number);
        }
        reloadCoverage(coverage.fileNumbers().subtract(numbers));
    }

    /** Deletes the files from firstNumber to endNumber, exclusive, which are the oldest. No other summary changes. */
    public void deleteOldestFiles(long firstNumber, long endNumber) throws IOException {
        synchronized (this) {
            tree.setBounds(endNumber, tree.getBounds().last());
            reloadCoverage(coverage.fileNumbers().intersect(LongRanges.from(endNumber)));
        }
        for (long number = firstNumber; number < endNumber; number++) {
            for (FileGroup group : FileGroup.listAncestors(number)) {
                if (group.getLastNumber() == number) {
                    files.deleteFile(FileKind.SUMMARY, group.getSummaryNumber());
                }
            }
            files.deleteFile(FileKind.INDEX, number);
            files.deleteFileDurably(files.getDataKind(), number);
        }
    }

    /** Writes one missing summary of a group without changingNumbers. Returns false if there is none. */
    public synchronized boolean writeNextSummary(LongRanges changingNumbers) throws IOException {
        FileGroup group = tree.findPendingGroup(changingNumbers);
        if (group == null) {
            return false;
        }
        IndexTree.SummaryContent content = this.<IndexTree.@Nullable SummaryContent>runWithRepair(
                () -> tree.mergeChildren(group, coverage.fileNumbers()));
        if (content != null) {
            IndexFile.writeSummary(files, group.getSummaryNumber(), content.coverage(), content.clientRanges());
            tree.markSummarized(group);
        }
        return true;
    }

    private @Nullable BlockRow findRow(Predicate<Coverage> isCovered, Predicate<BlockRow> isMatch)
            throws DamageException {
        Coverage current = coverage;
        if (!isCovered.test(current)) {
            return null;
        }
        long number = tree.findFile(current.fileNumbers(), isCovered);
        BlockRow row = number == LongRanges.NONE ? null : tree.readTable(number).findRow(isMatch);
        if (row == null) {
            throw new DamageException(
                    FileKind.SUMMARY, FileGroup.ROOT.getSummaryNumber(), "no index lists a summarized block");
        }
        return row;
    }

    /** A failure without the monitor may be caused by a concurrent change, so only a repeated one counts as damage. */
    private <T extends @Nullable Object> T runWithRepair(StoreTasks.DiskQuery<T> query) throws IOException {
        try {
            return query.run();
        } catch (DamageException suspectedDamage) {
            return repairAndRun(query);
        }
    }

    private synchronized <T extends @Nullable Object> T repairAndRun(StoreTasks.DiskQuery<T> query) throws IOException {
        Set<Long> repairedNumbers = new HashSet<>();
        while (true) {
            tree.clearCaches();
            try {
                return query.run();
            } catch (DamageException damage) {
                if (!repairedNumbers.add(damage.getNumber())) {
                    // An index that fails again after its rebuild is not damaged: the disk fails to read.
                    throw damage.getCause() instanceof IOException readError ? readError : damage;
                }
                if (damage.getKind() == FileKind.SUMMARY) {
                    reloadCoverage(coverage.fileNumbers());
                } else {
                    repairIndex(damage);
                }
            }
        }
    }

    /** An import replaces a file by one with further blocks, which the old index makes look damaged. */
    private void repairIndex(DamageException damage) throws IOException {
        LongRanges previousHeights = coverage.heights();
        indexFile(damage.getNumber(), BlockRecords::readVerifiedContent);
        LongRanges addedHeights = coverage.heights().subtract(previousHeights);
        if (!addedHeights.isEmpty() && coverage.heights().containsAll(previousHeights)) {
            LOGGER.info("A replaced file in directory={} has added heights={}", files.getDisk(), addedHeights);
        } else {
            LOGGER.warn("Rebuilt an index in directory={}, because {}", files.getDisk(), damage.getMessage());
        }
    }

    /** A file whose object is unreadable leaves the index until it is restored or fetched, so that the other files stay usable. */
    private Coverage rebuildIndex(long number, BlockReader<BlockContent> reader) throws IOException {
        try {
            return scanAndIndexFile(number, reader);
        } catch (IOException exception) {
            if (Throwables.getCausalChain(exception).stream().noneMatch(RemoteReadException.class::isInstance)) {
                throw exception;
            }
            mountCheck.run();
            if (coverage.fileNumbers().contains(number) || files.hasFile(FileKind.INDEX, number)) {
                LOGGER.warn("Cannot rebuild an index in directory={}: {}", files.getDisk(), exception.getMessage());
                deleteIndex(number);
            }
            return Coverage.EMPTY;
        }
    }

    private Coverage scanAndIndexFile(long number, BlockReader<BlockContent> reader) throws IOException {
        MemoryRun postings = new MemoryRun();
        StoreFiles maskedFiles = files.maskBadSectors();
        FileTable table = postings.addReadableBlocks(
                maskedFiles, FileScan.scanSealedFile(maskedFiles, number).getTable(), reader);
        boolean hasFile = files.hasFile(files.getDataKind(), number);
        mountCheck.run();
        if (!hasFile) {
            deleteIndex(number);
            return Coverage.EMPTY;
        }
        deleteSummaries(number);
        return writeIndex(table, postings);
    }

    private Coverage writeIndex(FileTable table, MemoryRun postings) throws IOException {
        long indexBytes = IndexFile.writeIndex(files, table, postings);
        tree.invalidateFile(table.number());
        return Coverage.create(table.number(), table.blocks(), table.sizeBytes() + indexBytes);
    }

    private void deleteIndex(long number) throws IOException {
        deleteSummaries(number);
        files.deleteFileDurably(FileKind.INDEX, number);
    }

    /** Precedes every change of a file or index, so that no crash leaves a summary of its earlier content. */
    private void deleteSummaries(long number) throws IOException {
        tree.invalidateFile(number);
        for (FileGroup group : FileGroup.listAncestors(number).reversed()) {
            files.deleteFileDurably(FileKind.SUMMARY, group.getSummaryNumber());
        }
    }

    private synchronized void updateCoverage(long number, Coverage fileCoverage) throws IOException {
        tree.setBounds(tree.getBounds().first(), Math.max(tree.getBounds().last(), number));
        if (coverage.fileNumbers().contains(number)) {
            reloadCoverage(coverage.fileNumbers());
        } else {
            coverage = coverage.unite(fileCoverage).clipTo(retained);
        }
    }

    private void reloadCoverage(LongRanges numbers) throws IOException {
        reloadCoverage((_, _) -> numbers);
    }

    private void reloadCoverage(IndexTree.FileSet fileSet) throws IOException {
        LongRanges previousHeights = coverage.heights();
        coverage = tree.computeCoverage(
                        FileGroup.ROOT, fileSet, number -> rebuildIndex(number, BlockRecords::readContent))
                .clipTo(retained);
        lossListener.accept(previousHeights.subtract(coverage.heights()));
    }
}
