package org.nauset.storage.index;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.nauset.storage.file.DamageException;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.log.BlockRecords;
import org.nauset.storage.log.BlockRow;
import org.nauset.storage.log.LogCursor;
import org.nauset.storage.log.SegmentScan;
import org.nauset.storage.log.SegmentTable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes and reads the index files of sealed segments, and rebuilds a damaged one from its segment. Thread-safe. */
public final class SegmentIndexes {
    interface IndexQuery<T> {
        T run(IndexFile index) throws IOException;
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentIndexes.class);

    private final StoreFiles files;
    private final Catalog catalog;
    private volatile @Nullable SegmentTable deferredTable;

    public SegmentIndexes(StoreFiles files, Catalog catalog) {
        this.files = files;
        this.catalog = catalog;
    }

    /** Builds the index of a sealed, durable segment from its records. */
    public synchronized void rebuildIndex(SegmentTable table) throws IOException {
        MemoryRun run = new MemoryRun();
        try (LogCursor cursor = new LogCursor(files)) {
            for (BlockRow row : table.blocks()) {
                if (catalog.hasSources(row)) {
                    run.addEntries(
                            BlockRecords.readContent(cursor, row.location()).entries());
                }
            }
        }
        writeIndex(table, run);
    }

    /** The segment's index is built by {@link #buildDeferredIndex} or by the first query of it. */
    void deferIndex(SegmentTable table) {
        deferredTable = table;
    }

    synchronized void buildDeferredIndex() throws IOException {
        if (deferredTable != null) {
            rebuildIndex(deferredTable);
            deferredTable = null;
        }
    }

    void writeIndex(SegmentTable table, MemoryRun run) throws IOException {
        catalog.setIndexBytes(table.number(), IndexFile.writeIndex(files, table, run));
    }

    /** Returns absentResult if the segment is not stored or not indexed yet. */
    <T> T queryIndex(long segment, IndexQuery<T> query, T absentResult) throws IOException {
        SegmentTable table = deferredTable;
        if (table != null && table.number() == segment) {
            buildDeferredIndex();
        }
        try {
            return catalog.isIndexed(segment) ? runQuery(segment, query) : absentResult;
        } catch (DamageException exception) {
            return repairAndQuery(segment, query, absentResult);
        }
    }

    private synchronized <T> T repairAndQuery(long segment, IndexQuery<T> query, T absentResult) throws IOException {
        try {
            // Another thread may have repaired the file, or retention may have removed it.
            return runQuery(segment, query);
        } catch (DamageException damage) {
            if (!catalog.isIndexed(segment)) {
                return absentResult;
            }
            LOGGER.warn("Rebuilding an index: {}", damage.getMessage());
            rebuildIndex(SegmentScan.scanSealedSegment(files, segment).table());
            return runQuery(segment, query);
        }
    }

    private <T> T runQuery(long segment, IndexQuery<T> query) throws IOException {
        try (IndexFile index = new IndexFile(files, FileKind.INDEX, segment)) {
            return query.run(index);
        }
    }
}
