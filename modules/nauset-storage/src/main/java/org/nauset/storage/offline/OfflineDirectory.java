package org.nauset.storage.offline;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.ReadOnlyDisk;
import org.nauset.storage.file.DamageException;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.FileListing;
import org.nauset.storage.file.RecordFile;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.index.EntryKey;
import org.nauset.storage.index.IndexTree;
import org.nauset.storage.index.MemoryRun;
import org.nauset.storage.log.BlockReader;
import org.nauset.storage.log.BlockRecords;
import org.nauset.storage.log.BlockRow;
import org.nauset.storage.log.FileScan;
import org.nauset.storage.log.FileTable;
import org.nauset.storage.log.LogCursor;
import org.nauset.storage.object.BucketDisk;
import org.nauset.storage.object.ObjectDamageException;

/**
 * The segments or the block files of one directory. It changes nothing, and scans a file whose index is unusable.
 * Thread-safe. Finding a block by height in segments needs the table of each, which is read at the first such call.
 */
public final class OfflineDirectory {
    /** A running validator may replace a block file by a larger one. */
    private record FileVersion(long number, long sizeBytes) {}

    /** Parallel readers work on adjacent heights. */
    private static final int MAX_CACHED_TABLE_COUNT = 16;

    private final StoreFiles files;
    private final LongRanges numbers;
    private final IndexTree tree;

    /** Also finds the segments that an archive of format 1 took, which may hold payloads of the first blocks here. */
    private final StoreFiles payloadFiles;

    private final LongRanges payloadNumbers;

    /** The heights per block file, or 0 for segments. */
    private final int fileBlockCount;

    private final Cache<Long, FileTable> tables = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAX_CACHED_TABLE_COUNT)
            .build();

    private final LoadingCache<FileVersion, FileTable> scannedTables = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAX_CACHED_TABLE_COUNT)
            .build(new CacheLoader<>() {
                @Override
                public FileTable load(FileVersion version) throws IOException {
                    return FileScan.scanFile(files, version.number()).getTable();
                }
            });

    /** An archive of format 1 can hold a height twice, from before and after a wipe. */
    private @Nullable RangeMap<Long, LongRanges> numbersByHeight;

    private OfflineDirectory(
            StoreFiles files, LongRanges numbers, List<OfflineDirectory> payloadSources, int fileBlockCount) {
        this.files = files;
        this.numbers = numbers;
        this.fileBlockCount = fileBlockCount;
        tree = new IndexTree(files, numbers.getFirst(), numbers.getLast());
        payloadFiles = files.withDisk(new ReadOnlyDisk(
                Stream.concat(Stream.of(files), payloadSources.stream().map(source -> source.files))
                        .map(StoreFiles::getDisk)
                        .toList()));
        payloadNumbers = payloadSources.stream().map(source -> source.numbers).reduce(numbers, LongRanges::unite);
    }

    /** @param payloadSources are searched for a unit whose segment is not in files */
    public static OfflineDirectory openSegments(
            StoreFiles files, LongRanges numbers, List<OfflineDirectory> payloadSources) {
        return new OfflineDirectory(files, numbers, payloadSources, 0);
    }

    public static OfflineDirectory openBlockFiles(StoreFiles files, LongRanges numbers, int fileBlockCount) {
        return new OfflineDirectory(files, numbers, List.of(), fileBlockCount);
    }

    /** This directory without the block files that can hold only blocks of heights. */
    public OfflineDirectory omitFilesWithin(LongRanges heights) {
        return fileBlockCount == 0
                ? this
                : openBlockFiles(
                        files,
                        numbers.intersect(LongRanges.from(1).subtract(heights).divideValues(fileBlockCount)),
                        fileBlockCount);
    }

    public Disk getDisk() {
        return files.getDisk();
    }

    /** The last height of the last block file, or 0. The chain has passed that height, unless an end mark names an earlier one. */
    public long readLastFileHeight() throws IOException {
        if (fileBlockCount == 0 || numbers.isEmpty()) {
            return 0;
        }
        LongRanges heights = files.getFileHeights(numbers.getLast());
        LongRanges endHeights = FileListing.listRoot(files.getDisk())
                .getNumbers(FileKind.END_MARK)
                .intersect(heights);
        return (endHeights.isEmpty() ? heights : endHeights).getLast();
    }

    /** The stored heights. For a damaged block file these include the ones that it has lost, and reading them fails. */
    public LongRanges getHeights() throws IOException {
        return LongRanges.ofRanges(loadNumbersByHeight().asMapOfRanges().keySet().stream()
                .map(range -> new LongRanges.Range(range.lowerEndpoint(), range.upperEndpoint() - 1)));
    }

    /**
     * Returns null if the block is not stored.
     *
     * @throws DamageException if no copy of it is intact
     */
    public <T> @Nullable T readBlock(long height, BlockReader<T> reader) throws IOException {
        if (fileBlockCount > 0) {
            return readFromBlockFile(height, reader);
        }
        DamageException failure = null;
        for (long number : Objects.requireNonNullElse(loadNumbersByHeight().get(height), LongRanges.EMPTY)) {
            try {
                return readRow(number, loadTable(number).findRow(row -> row.height() == height), reader);
            } catch (DamageException damage) {
                failure = damage;
            }
        }
        if (failure != null) {
            throw failure;
        }
        return null;
    }

    /** The block that holds position, or null. */
    public @Nullable CertifiedBlock findBlock(long position) throws IOException {
        long likelyNumber = getDisk() instanceof BucketDisk ? bisectFiles(position) : LongRanges.NONE;
        try {
            if (likelyNumber == LongRanges.NONE) {
                likelyNumber =
                        tree.findFile(numbers, coverage -> coverage.positions().contains(position));
            }
        } catch (DamageException unusableIndex) {
            // Every file is searched.
        }
        for (long number : likelyNumber == LongRanges.NONE ? numbers : LongRanges.of(likelyNumber)) {
            BlockRow row = loadTable(number).findRow(candidate -> candidate.hasPosition(position));
            if (row != null) {
                return readRow(number, row, BlockRecords::readBlock);
            }
        }
        return null;
    }

    /** Returns NOT_FOUND only after a search of every file, because a summary may predate files that were copied in. */
    public long findPosition(EntryKey key) throws IOException {
        long position = BlockArchive.NOT_FOUND;
        try {
            position = tree.findPosition(numbers, key);
        } catch (DamageException unusableIndex) {
            // Every file is searched.
        }
        for (Iterator<Long> remaining = numbers.iterator();
                position == BlockArchive.NOT_FOUND && remaining.hasNext(); ) {
            position = findPositionInFile(remaining.next(), key);
        }
        return position;
    }

    /** A bucket has no summaries. Returns NONE also if a table on the way is unreadable, which proves nothing about the other files. */
    private long bisectFiles(long position) {
        LongRanges candidates = numbers;
        try {
            while (!candidates.isEmpty()) {
                long number = candidates.findNext((candidates.getFirst() + candidates.getLast()) / 2);
                FileTable table = loadTable(number);
                if (table.findRow(row -> row.hasPosition(position)) != null) {
                    return number;
                }
                boolean isEarlier = table.findRow(row -> row.firstPosition() > position) != null;
                candidates = isEarlier
                        ? candidates.subtract(LongRanges.from(number))
                        : candidates.intersect(LongRanges.from(number + 1));
            }
        } catch (IOException unreadableTable) {
            // Every index is searched.
        }
        return LongRanges.NONE;
    }

    /**
     * Finds the file by its name, so also one that was published after the listing. A validator serves the record that the index
     * names or, without an index, the one that a scan finds, so the two must agree.
     */
    private <T> @Nullable T readFromBlockFile(long height, BlockReader<T> reader) throws IOException {
        long number = height / fileBlockCount;
        FileVersion version = new FileVersion(number, files.readFileSize(FileKind.BLOCKS, number));
        if (version.sizeBytes() == 0) {
            return null;
        }
        FileTable table;
        try {
            table = scannedTables.get(version);
        } catch (ExecutionException readError) {
            // The index finds the readable blocks.
            table = loadTable(number);
        }
        BlockRow row = table.findRow(candidate -> candidate.height() == height);
        BlockRow indexedRow = findIndexedRow(number, height);
        if (indexedRow != null && row != null && !indexedRow.equals(row)) {
            throw new DamageException(FileKind.INDEX, number, "it names another record for height=" + height);
        }
        if (row == null && indexedRow == null && !table.hasDamage()) {
            return null;
        }
        return readRow(number, row, reader);
    }

    private @Nullable BlockRow findIndexedRow(long number, long height) throws IOException {
        try {
            return readIndexedTable(number).findRow(row -> row.height() == height);
        } catch (DamageException unusableIndex) {
            return null;
        }
    }

    private long findPositionInFile(long number, EntryKey key) throws IOException {
        try {
            readIndexedTable(number);
            return tree.findPositionInFile(number, key);
        } catch (DamageException unusableIndex) {
            MemoryRun postings = new MemoryRun();
            postings.addReadableBlocks(payloadFiles, loadTable(number), BlockRecords::readContent);
            return postings.findPosition(key);
        }
    }

    private <T> T readRow(long number, @Nullable BlockRow row, BlockReader<T> reader) throws IOException {
        if (row == null) {
            throw new DamageException(files.getDataKind(), number, "the block has no valid record");
        }
        try (LogCursor cursor = new LogCursor(payloadFiles)) {
            return reader.readRow(cursor, row);
        }
    }

    private synchronized RangeMap<Long, LongRanges> loadNumbersByHeight() throws IOException {
        if (numbersByHeight == null) {
            RangeMap<Long, LongRanges> loaded = TreeRangeMap.create();
            for (long number : numbers) {
                for (LongRanges.Range range : readFileHeights(number).listRanges()) {
                    loaded.merge(
                            Range.closedOpen(range.first(), range.last() + 1),
                            LongRanges.of(number),
                            (earlier, _) -> earlier.unite(LongRanges.of(number)));
                }
            }
            numbersByHeight = loaded;
        }
        return numbersByHeight;
    }

    private LongRanges readFileHeights(long number) throws IOException {
        if (getDisk() instanceof BucketDisk bucket
                && bucket.hasCompleteObject(files.formatPath(FileKind.BLOCKS, number))) {
            return files.getFileHeights(number);
        }
        try {
            FileTable table = loadTable(number);
            return fileBlockCount > 0 && table.hasDamage()
                    ? files.getFileHeights(number)
                    : LongRanges.ofValues(table.blocks().stream().mapToLong(BlockRow::height));
        } catch (IOException failure) {
            if (!ObjectDamageException.isCauseOf(failure)) {
                throw failure;
            }
            return files.getFileHeights(number);
        }
    }

    /** Omits the blocks whose payloads are in a removed segment. */
    private synchronized FileTable loadTable(long number) throws IOException {
        FileTable table = tables.getIfPresent(number);
        if (table == null) {
            try {
                table = readIndexedTable(number);
            } catch (DamageException unusableIndex) {
                table = scanTable(number);
            }
            table = table.withBlocks(table.blocks().stream()
                    .filter(row -> row.sourceSegments().stream().allMatch(payloadNumbers::contains))
                    .toList());
            tables.put(number, table);
        }
        return table;
    }

    /** A sync that ends in a later segment leaves this one's sync point behind, above which damage would pass for a torn tail. */
    private FileTable scanTable(long number) throws IOException {
        return (number < numbers.getLast() ? FileScan.scanSealedFile(files, number) : FileScan.scanFile(files, number))
                .getTable();
    }

    /** @throws DamageException also if a block file may have been replaced since it was indexed */
    private FileTable readIndexedTable(long number) throws IOException {
        FileTable table = tree.readTable(number);
        if (fileBlockCount > 0) {
            try (RecordFile file = files.openFile(FileKind.BLOCKS, number)) {
                if (table.hasDamage() || file.getSize() != table.sizeBytes()) {
                    throw new DamageException(FileKind.INDEX, number, "it may describe another version of its file");
                }
            }
        }
        return table;
    }
}
