package org.nauset.storage.index;

import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.storage.file.DamageException;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.log.BlockReader;
import org.nauset.storage.log.BlockRecords;
import org.nauset.storage.log.BlockRow;
import org.nauset.storage.log.FileTable;
import org.nauset.storage.log.LogCursor;
import org.nauset.storage.log.LogWriter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The blocks of the log. A segment's rows and postings are in memory until it has its index file. Lookups search in the
 * direction in which data moves, so none misses a segment in transit. Thread-safe; the consensus thread never takes the
 * monitor, which is held during disk access.
 */
public final class LogBlocks implements BlockSource {
    private static final class UnindexedSegment {
        final long number;
        final NavigableMap<Long, BlockRow> rows = new ConcurrentSkipListMap<>();
        final MemoryRun postings = new MemoryRun();
        volatile Coverage coverage;
        volatile long sizeBytes;
        volatile long maxUnitRound;

        UnindexedSegment(long number) {
            this.number = number;
            coverage = Coverage.create(number, List.of(), 0);
        }

        synchronized void addRows(List<BlockRow> newRows) {
            newRows.forEach(row -> rows.put(row.height(), row));
            coverage = coverage.unite(Coverage.create(number, newRows, 0));
        }

        synchronized boolean removeRow(BlockRow row) {
            boolean isRemoved = rows.remove(row.height(), row);
            coverage = Coverage.create(number, rows.values(), 0);
            return isRemoved;
        }
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(LogBlocks.class);

    private final BlockIndex index;
    private final Consumer<LongRanges> lossListener;
    private final NavigableMap<Long, UnindexedSegment> unindexedSegments = new ConcurrentSkipListMap<>();
    private volatile Supplier<LogCursor> cursorFactory;

    /** The segment that was open before this start. It has rows but no postings, which voting does not need. */
    private volatile @Nullable UnindexedSegment deferredSegment;

    public LogBlocks(StoreFiles files, Consumer<LongRanges> lossListener) {
        this.lossListener = lossListener;
        index = new BlockIndex(files, () -> {}, lossListener);
        cursorFactory = () -> new LogCursor(files);
    }

    public BlockIndex getIndex() {
        return index;
    }

    /** From now on, reads also see the records that log has not written yet. */
    public void attachWriter(LogWriter log) {
        cursorFactory = log::openCursor;
    }

    /** The index is built by {@link #buildDeferredIndex} or the first lookup that needs it. */
    public void deferIndex(FileTable table) {
        updateSegment(table.number(), table.sizeBytes(), table.maxUnitRound());
        UnindexedSegment segment = getSegment(table.number());
        segment.addRows(table.blocks());
        deferredSegment = segment;
    }

    /** Runs on the consensus thread, after each append. */
    public void updateSegment(long number, long sizeBytes, long unitRound) {
        UnindexedSegment segment = unindexedSegments.computeIfAbsent(number, UnindexedSegment::new);
        segment.sizeBytes = sizeBytes;
        if (unitRound > segment.maxUnitRound) {
            segment.maxUnitRound = unitRound;
        }
    }

    public void addBlock(BlockRow row) {
        getSegment(row.getFileNumber()).addRows(List.of(row));
    }

    public void addPostings(long segment, CertifiedBlock block) {
        getSegment(segment).postings.addBlock(block);
    }

    /** Writes the index of a sealed, durable segment. */
    public synchronized void indexSegment(long number) throws IOException {
        UnindexedSegment segment = getSegment(number);
        index.putFile(createTable(segment), segment.postings, () -> {});
        unindexedSegments.remove(number);
    }

    public void buildDeferredIndex() throws IOException {
        if (deferredSegment == null) {
            return;
        }
        synchronized (this) {
            UnindexedSegment segment = deferredSegment;
            if (segment != null) {
                LongRanges previousHeights = getCoverage().heights();
                index.indexFile(segment.number, BlockRecords::readContent);
                unindexedSegments.remove(segment.number);
                deferredSegment = null;
                lossListener.accept(previousHeights
                        .subtract(getCoverage().heights())
                        .intersect(LongRanges.from(index.getRetained().firstHeight())));
            }
        }
    }

    /** Writes one missing summary that omits no segment. Returns false if there is none. */
    public boolean writeNextSummary() throws IOException {
        return index.writeNextSummary(LongRanges.from(getFirstUnindexedSegment()));
    }

    /** Every earlier segment has its index. */
    public long getFirstUnindexedSegment() {
        return unindexedSegments.firstKey();
    }

    /** Returns null if the segment is not stored. */
    public @Nullable FileTable findTable(long number) throws IOException {
        UnindexedSegment segment = unindexedSegments.get(number);
        return segment != null ? createTable(segment) : index.findTable(number);
    }

    /** The gaps in the stored heights that follow the blocks before a missing segment. Reads one table per run of them. */
    public LongRanges findHeightsOfMissingSegments() throws IOException {
        Coverage coverage = getCoverage();
        LongRanges numbers = coverage.fileNumbers();
        LongRanges missingHeights = LongRanges.EMPTY;
        for (LongRanges.Range missing : LongRanges.of(index.getRetained().firstSegment(), numbers.getLast())
                .subtract(numbers)
                .listRanges()) {
            long firstHeight = findLastHeightBefore(missing.first(), numbers) + 1;
            missingHeights = missingHeights.unite(
                    LongRanges.of(firstHeight, coverage.heights().findNext(firstHeight) - 1));
        }
        return missingHeights;
    }

    /** The size of all segments and their indexes. */
    public long getUsedBytes() {
        List<UnindexedSegment> segments = List.copyOf(unindexedSegments.values());
        Coverage indexed = index.getCoverage();
        return indexed.sizeBytes()
                + segments.stream()
                        .filter(segment -> !indexed.fileNumbers().contains(segment.number))
                        .mapToLong(segment -> segment.sizeBytes)
                        .sum();
    }

    @Override
    public Coverage getCoverage() {
        Coverage coverage = Coverage.EMPTY;
        for (UnindexedSegment segment : unindexedSegments.values()) {
            coverage = segment.coverage.unite(coverage);
        }
        return coverage.unite(index.getCoverage()).clipTo(index.getRetained());
    }

    @Override
    public <T> @Nullable T readBlock(long height, BlockReader<T> reader) throws IOException {
        for (UnindexedSegment segment : unindexedSegments.values()) {
            BlockRow row = segment.rows.get(height);
            if (row != null) {
                try (LogCursor cursor = cursorFactory.get()) {
                    return reader.readRow(cursor, row);
                } catch (DamageException damage) {
                    removeDamagedRow(segment, row, damage);
                }
            }
        }
        return index.readBlock(height, reader);
    }

    @Override
    public long findHeight(long position) throws IOException {
        for (UnindexedSegment segment : unindexedSegments.values()) {
            if (segment.coverage.positions().contains(position)) {
                // Most lookups are for recent entries.
                for (BlockRow row : segment.rows.descendingMap().values()) {
                    if (row.hasPosition(position)) {
                        return row.height();
                    }
                }
            }
        }
        return index.findHeight(position);
    }

    @Override
    public long findPosition(EntryKey key) throws IOException {
        for (UnindexedSegment segment : unindexedSegments.descendingMap().values()) {
            long position = segment.postings.findPosition(key);
            if (position != BlockArchive.NOT_FOUND) {
                return position;
            }
        }
        buildDeferredIndex();
        return index.findPosition(key);
    }

    /** If the segment has been indexed meanwhile, the read through its index finds the damage again. */
    private synchronized void removeDamagedRow(UnindexedSegment segment, BlockRow row, DamageException damage) {
        if (unindexedSegments.containsKey(segment.number)
                && segment.removeRow(row)
                && row.height() >= index.getRetained().firstHeight()) {
            LOGGER.warn("In directory={}, {}", index.getFiles().getDisk(), damage.getMessage());
            lossListener.accept(LongRanges.of(row.height()));
        }
    }

    private long findLastHeightBefore(long segment, LongRanges numbers) throws IOException {
        long removedHeight = index.getRetained().firstHeight() - 1;
        for (long number = numbers.findPrevious(segment - 1);
                number != LongRanges.NONE;
                number = numbers.findPrevious(number - 1)) {
            FileTable table = findTable(number);
            if (table != null && !table.blocks().isEmpty()) {
                return table.blocks().stream().mapToLong(BlockRow::height).reduce(removedHeight, Math::max);
            }
        }
        return removedHeight;
    }

    private UnindexedSegment getSegment(long number) {
        return Objects.requireNonNull(unindexedSegments.get(number));
    }

    private static FileTable createTable(UnindexedSegment segment) {
        return new FileTable(
                segment.number, segment.sizeBytes, segment.maxUnitRound, List.copyOf(segment.rows.values()), false);
    }
}
