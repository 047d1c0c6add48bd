package org.nauset.storage;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.Snapshot;
import org.nauset.protocol.encoding.Digest;
import org.nauset.storage.file.DamageException;
import org.nauset.storage.file.Locations;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.file.StoreTasks;
import org.nauset.storage.index.BlockTables;
import org.nauset.storage.index.Caches;
import org.nauset.storage.index.Catalog;
import org.nauset.storage.index.EntryIndex;
import org.nauset.storage.index.EntryKey;
import org.nauset.storage.log.BlockRecords;
import org.nauset.storage.log.BlockRow;
import org.nauset.storage.log.LogCursor;
import org.nauset.storage.log.LogWriter;
import org.nauset.storage.log.SegmentTable;
import org.nauset.storage.recovery.LogRecovery;

/**
 * The read side of the store. An appended block is visible at once: it waits in memory until the index executor has
 * indexed and cached it. Lookups search in the direction in which data moves, so none misses a block in transit.
 */
final class LogArchive implements BlockArchive {
    /** An Entry, its Bytes and Digest, its list slot and two Merkle nodes. */
    private static final int HEAP_BYTES_PER_ENTRY = 200;

    private static final int HEAP_BYTES_PER_BATCH_UNIT = 160;
    private static final int HEAP_BYTES_PER_BLOCK = 1024;

    /** A restarted validator votes before it has appended this many blocks: a snapshot interval and its lag. */
    private static final int DEFERRED_INDEX_BLOCK_COUNT = 256;

    private final StoreTasks tasks;
    private final LogWriter log;
    private final Catalog catalog;
    private final BlockTables tables;
    private final EntryIndex entryIndex;
    private final Cache<Long, CertifiedBlock> blockCache;

    /** Bounded through the store's backlog, which includes unindexedBytes. */
    private final Map<Long, CertifiedBlock> unindexedBlocks = new ConcurrentSkipListMap<>();

    private final AtomicLong unindexedBytes = new AtomicLong();
    private volatile @Nullable Snapshot newestSnapshot;

    // These belong to the index executor.
    private @Nullable Long deferredSegment;
    private long addedBlockCount;

    LogArchive(StoreFiles files, StoreTasks tasks, LogWriter log, LogRecovery.RecoveredLog recovered, long cacheBytes)
            throws IOException {
        this.tasks = tasks;
        this.log = log;
        catalog = recovered.catalog();
        newestSnapshot = recovered.snapshot();
        tables = new BlockTables(files, catalog);
        entryIndex = new EntryIndex(files, catalog, Locations.getSegment(recovered.endLocation()) - 1);
        if (recovered.deferredTable() != null) {
            deferredSegment = recovered.deferredTable().number();
            tables.addUnindexedTable(recovered.deferredTable());
            entryIndex.deferIndex(recovered.deferredTable());
        }
        blockCache = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumWeight(cacheBytes)
                .weigher((Long height, CertifiedBlock block) -> computeRetainedBytes(block))
                .build();
    }

    /** Runs on the consensus thread. */
    void addBlock(CertifiedBlock block, BlockRow row) {
        long blockBytes = block.getHeader().payloadBytes() + computeObjectBytes(block);
        unindexedBytes.addAndGet(blockBytes);
        unindexedBlocks.put(row.height(), block);
        tables.addBlock(row);
        tasks.submitBackground(() -> {
            entryIndex.addEntries(row.getSegment(), block.entries());
            blockCache.put(row.height(), block);
            unindexedBlocks.remove(row.height());
            unindexedBytes.addAndGet(-blockBytes);
            if (++addedBlockCount == DEFERRED_INDEX_BLOCK_COUNT) {
                buildDeferredIndex();
            }
        });
    }

    /** Runs on the index executor, once the segment is sealed and durable. */
    void indexSegment(long number, long sizeBytes) throws IOException {
        buildDeferredIndex();
        entryIndex.sealSegment(
                new SegmentTable(number, sizeBytes, catalog.getMaxUnitRound(number), tables.getUnindexedRows(number)));
        tables.releaseRows(number);
        scheduleSummaryUpdate();
    }

    void scheduleSummaryUpdate() {
        tasks.submitBackground(() -> {
            if (retryAfterRetention(entryIndex::updateSummaries)) {
                scheduleSummaryUpdate();
            }
        });
    }

    long getUnindexedBytes() {
        return unindexedBytes.get();
    }

    void setNewestSnapshot(Snapshot snapshot) {
        newestSnapshot = snapshot;
    }

    @Override
    public @Nullable CertifiedBlock readBlock(long height) {
        return tasks.<@Nullable CertifiedBlock>runQuery(
                () -> this.<@Nullable CertifiedBlock>retryAfterRetention(() -> loadBlock(height)));
    }

    @Override
    public @Nullable Snapshot readNewestSnapshot() {
        return newestSnapshot;
    }

    @Override
    public long findHeight(long position) {
        return tasks.runQuery(() -> retryAfterRetention(() -> tables.findHeight(position)));
    }

    @Override
    public long findPositionByOrdinal(Digest clientId, long ordinal) {
        return findPosition(new EntryKey(clientId, true, ordinal));
    }

    @Override
    public long findPositionBySequence(Digest clientId, long sequence) {
        return findPosition(new EntryKey(clientId, false, sequence));
    }

    @Override
    public long findMissingHeight(long fromHeight) {
        return catalog.findMissingHeight(fromHeight);
    }

    @Override
    public long getFirstRetainedHeight() {
        return catalog.getRetained().firstHeight();
    }

    @Override
    public long getFirstRetainedPosition() {
        return catalog.getRetained().firstPosition();
    }

    /** Runs on the index executor, which also removes segments, so no source segment disappears meanwhile. */
    private void buildDeferredIndex() throws IOException {
        if (deferredSegment != null) {
            entryIndex.buildDeferredIndex();
            tables.releaseRows(deferredSegment);
            deferredSegment = null;
        }
    }

    private @Nullable CertifiedBlock loadBlock(long height) throws IOException {
        if (catalog.findStoredHeight(height) != height) {
            return null;
        }
        CertifiedBlock block = unindexedBlocks.get(height);
        block = block != null ? block : blockCache.getIfPresent(height);
        if (block != null) {
            return block;
        }
        BlockRow row = tables.findRow(height);
        if (row == null) {
            return null;
        }
        return Caches.loadValue(blockCache, height, () -> {
            try (LogCursor cursor = log.openCursor()) {
                return BlockRecords.readBlock(cursor, row.location());
            }
        });
    }

    private long findPosition(EntryKey key) {
        if (key.value() < 0) {
            return NOT_FOUND;
        }
        long position = findUnindexedPosition(key);
        if (position == NOT_FOUND) {
            position = tasks.runQuery(() -> retryAfterRetention(() -> entryIndex.findPosition(key)));
        }
        return catalog.hasPosition(position) ? position : NOT_FOUND;
    }

    private long findUnindexedPosition(EntryKey key) {
        for (CertifiedBlock block : unindexedBlocks.values()) {
            for (Entry entry : block.entries()) {
                if (key.matchesEntry(entry)) {
                    return entry.position();
                }
            }
        }
        return NOT_FOUND;
    }

    /** A file that retention removed during query is not damage; the repeated query no longer asks for it. */
    private <T extends @Nullable Object> T retryAfterRetention(StoreTasks.DiskQuery<T> query) throws IOException {
        Set<Long> removedSegments = new HashSet<>();
        while (true) {
            try {
                return query.run();
            } catch (DamageException damage) {
                if (damage.getNumber() >= catalog.getRetained().firstSegment()
                        || !removedSegments.add(damage.getNumber())) {
                    throw damage;
                }
            }
        }
    }

    private static long computeObjectBytes(CertifiedBlock block) {
        return HEAP_BYTES_PER_BLOCK
                + (long) block.batch().size() * HEAP_BYTES_PER_BATCH_UNIT
                + (long) block.entries().size() * HEAP_BYTES_PER_ENTRY;
    }

    /** A payload keeps its whole array reachable. The entries of one array are adjacent. */
    @SuppressWarnings("ReferenceEquality")
    private static int computeRetainedBytes(CertifiedBlock block) {
        long totalBytes = computeObjectBytes(block);
        byte[] previousArray = null;
        for (Entry entry : block.entries()) {
            if (entry.payload().getArray() != previousArray) {
                previousArray = entry.payload().getArray();
                totalBytes += previousArray.length;
            }
        }
        return Math.clamp(totalBytes, 0, Integer.MAX_VALUE);
    }
}
