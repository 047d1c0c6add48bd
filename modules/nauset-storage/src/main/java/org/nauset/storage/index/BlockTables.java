package org.nauset.storage.index;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.storage.file.DamageException;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.log.BlockRow;
import org.nauset.storage.log.SegmentScan;
import org.nauset.storage.log.SegmentTable;

/** Finds a block's row by height or position: the catalog names the segment, and that segment's table the block. */
public final class BlockTables {
    /** A segment's table as its index file holds it. */
    public record IndexedTable(SegmentTable table, long indexBytes) {}

    /** At about 150 bytes per row this is 10 MB: four segments of empty blocks, or hundreds under load. */
    private static final int MAX_CACHED_ROW_COUNT = 1 << 16;

    private final StoreFiles files;
    private final Catalog catalog;

    /** The rows of the segments that this process writes, until they have index files. */
    private final Map<Long, NavigableMap<Long, BlockRow>> unindexedRows = new ConcurrentHashMap<>();

    private final Cache<Long, NavigableMap<Long, BlockRow>> cachedRows = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MAX_CACHED_ROW_COUNT)
            .weigher((Long segment, NavigableMap<Long, BlockRow> rows) -> rows.size() + 1)
            .build();

    public BlockTables(StoreFiles files, Catalog catalog) {
        this.files = files;
        this.catalog = catalog;
    }

    /** Returns null if the segment's index file is missing or damaged. */
    public static @Nullable IndexedTable findIndexedTable(StoreFiles files, long segment) throws IOException {
        try (IndexFile index = new IndexFile(files, FileKind.INDEX, segment)) {
            SegmentTable table = index.readTable();
            boolean isOwnTable =
                    table.number() == segment && table.blocks().stream().allMatch(row -> row.getSegment() == segment);
            return isOwnTable ? new IndexedTable(table, index.getSize()) : null;
        } catch (DamageException | MalformedException exception) {
            return null;
        }
    }

    public void addBlock(BlockRow row) {
        unindexedRows
                .computeIfAbsent(row.getSegment(), segment -> new ConcurrentSkipListMap<>())
                .put(row.height(), row);
        catalog.addBlock(row);
    }

    /** Takes the rows of a segment that the catalog already has, until {@link #releaseRows}. */
    public void addUnindexedTable(SegmentTable table) {
        unindexedRows.put(table.number(), mapRowsByHeight(table));
    }

    public List<BlockRow> getUnindexedRows(long segment) {
        return List.copyOf(unindexedRows
                .getOrDefault(segment, Collections.emptyNavigableMap())
                .values());
    }

    /** Call it once the segment has its index file. */
    public void releaseRows(long segment) {
        unindexedRows.remove(segment);
    }

    public @Nullable BlockRow findRow(long height) throws IOException {
        HeightRuns.Run run = catalog.findRunByHeight(height);
        return run == null ? null : loadRows(run.segment()).get(height);
    }

    public long findHeight(long position) throws IOException {
        HeightRuns.Run run = catalog.findRunByPosition(position);
        if (run == null) {
            return BlockArchive.NOT_FOUND;
        }
        NavigableMap<Long, BlockRow> rows = loadRows(run.segment());
        long lowHeight = run.firstHeight();
        long highHeight = run.lastHeight();
        while (lowHeight < highHeight) {
            long middleHeight = (lowHeight + highHeight) >>> 1;
            if (Objects.requireNonNull(rows.get(middleHeight)).getEndPosition() <= position) {
                lowHeight = middleHeight + 1;
            } else {
                highHeight = middleHeight;
            }
        }
        return lowHeight;
    }

    private NavigableMap<Long, BlockRow> loadRows(long segment) throws IOException {
        NavigableMap<Long, BlockRow> rows = unindexedRows.get(segment);
        return rows != null ? rows : Caches.loadValue(cachedRows, segment, () -> readRows(segment));
    }

    private NavigableMap<Long, BlockRow> readRows(long segment) throws IOException {
        IndexedTable indexed = findIndexedTable(files, segment);
        SegmentTable table;
        if (indexed != null) {
            table = indexed.table();
        } else if (catalog.isIndexed(segment)) {
            table = SegmentScan.scanSealedSegment(files, segment).table();
        } else {
            table = SegmentScan.scanSegment(files, segment).table();
        }
        return mapRowsByHeight(table);
    }

    private static NavigableMap<Long, BlockRow> mapRowsByHeight(SegmentTable table) {
        NavigableMap<Long, BlockRow> rows = new TreeMap<>();
        table.blocks().forEach(row -> rows.put(row.height(), row));
        return rows;
    }
}
