package org.nauset.storage;

import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.EntryList;
import org.nauset.protocol.block.EntryRun;
import org.nauset.protocol.block.InboxSlice;
import org.nauset.protocol.block.Snapshot;
import org.nauset.protocol.encoding.Digest;
import org.nauset.storage.file.StoreTasks;
import org.nauset.storage.history.BlockTiers;
import org.nauset.storage.history.History;
import org.nauset.storage.index.EntryKey;
import org.nauset.storage.index.InboxLocators;
import org.nauset.storage.index.LogBlocks;
import org.nauset.storage.log.BlockRecords;
import org.nauset.storage.log.BlockRow;

/**
 * The read side of the store. An appended block is visible at once: it waits in memory until the index executor has
 * indexed and cached it. Lookups search in the direction in which data moves, so none misses a block in transit.
 */
final class StoredBlocks implements BlockArchive {
    private final StoreTasks tasks;
    private final LogBlocks logBlocks;
    private final History history;
    private final BlockCache cache;

    /** Bounded through the store's backlog, which includes unindexedBytes. */
    private final Map<Long, CertifiedBlock> unindexedBlocks = new ConcurrentSkipListMap<>();

    private final AtomicLong unindexedBytes = new AtomicLong();
    private volatile @Nullable Snapshot newestSnapshot;

    StoredBlocks(StoreTasks tasks, LogBlocks logBlocks, History history, BlockCache cache) {
        this.tasks = tasks;
        this.logBlocks = logBlocks;
        this.history = history;
        this.cache = cache;
    }

    /** Runs on the consensus thread. */
    void addBlock(CertifiedBlock block, BlockRow row) {
        long blockBytes = block.getHeader().payloadBytes() + BlockCache.computeObjectBytes(block);
        unindexedBytes.addAndGet(blockBytes);
        unindexedBlocks.put(row.height(), block);
        logBlocks.addBlock(row);
        tasks.submitBackground(() -> {
            logBlocks.addPostings(row.getFileNumber(), block);
            cache.addBlock(block);
            unindexedBlocks.remove(row.height());
            unindexedBytes.addAndGet(-blockBytes);
        });
    }

    long getUnindexedBytes() {
        return unindexedBytes.get();
    }

    void setNewestSnapshot(@Nullable Snapshot snapshot) {
        newestSnapshot = snapshot;
    }

    @Override
    public @Nullable CertifiedBlock readBlock(long height) {
        BlockTiers tiers = history.getTiers();
        if (!tiers.getHeights().contains(height)) {
            return null;
        }
        CertifiedBlock block = unindexedBlocks.get(height);
        return block != null ? block : cache.loadBlock(height, () -> tiers.readBlock(height, BlockRecords::readBlock));
    }

    @Override
    public @Nullable Snapshot readNewestSnapshot() {
        return newestSnapshot;
    }

    @Override
    public long findHeight(long position) {
        return history.getTiers().findHeight(position);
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
    public @Nullable InboxSlice readInboxSlice(int memberIndex, long ordinal) {
        for (CertifiedBlock block : unindexedBlocks.values()) {
            InboxSlice slice = block.findInboxSlice(memberIndex, ordinal);
            if (slice != null) {
                return slice;
            }
        }
        long position = history.getTiers().findPosition(EntryKey.createInboxKey(memberIndex, ordinal));
        long height = position == NOT_FOUND ? NOT_FOUND : findHeight(position);
        if (height == NOT_FOUND) {
            return null;
        }
        if (cache.findBlock(height) == null) {
            InboxSlice slice = Objects.requireNonNullElse(
                            history.getTiers()
                                    .readBlock(
                                            height,
                                            (cursor, row) ->
                                                    InboxLocators.readSlice(cursor, row, memberIndex, ordinal)),
                            Optional.<InboxSlice>empty())
                    .orElse(null);
            if (slice != null) {
                return slice;
            }
        }
        CertifiedBlock block = readBlock(height);
        return block == null ? null : block.findInboxSlice(memberIndex, ordinal);
    }

    @Override
    public LongRanges getStoredHeights() {
        return history.getVerifiedHeights();
    }

    @Override
    public LongRanges getLogHeights() {
        return history.getDataHeights();
    }

    @Override
    public LongRanges getUnarchivedHeights() {
        return history.getUnarchivedHeights();
    }

    @Override
    public long findMissingHeight(long fromHeight) {
        BlockTiers tiers = history.getTiers();
        LongRanges heights = tiers.hasFailedLookup() ? LongRanges.EMPTY : tiers.getHeights();
        return heights.findAbsent(Math.max(fromHeight, getFirstRetainedHeight()));
    }

    @Override
    public LongRanges getAbandonedHeights() {
        return history.getAbandonedHeights();
    }

    @Override
    public boolean hasUnreadableBlocks() {
        return history.hasUnreadableBlocks();
    }

    @Override
    public boolean awaitsObjectListing() {
        return history.awaitsObjectListing();
    }

    @Override
    public long getFirstRetainedHeight() {
        return history.getRetained().firstHeight();
    }

    @Override
    public long getFirstRetainedPosition() {
        return history.getRetained().firstPosition();
    }

    private long findPosition(EntryKey key) {
        if (key.value() < 0) {
            return NOT_FOUND;
        }
        for (CertifiedBlock block : unindexedBlocks.values()) {
            for (EntryRun run : EntryList.listRuns(block.entries())) {
                long position = key.findPosition(run);
                if (position != NOT_FOUND) {
                    return position;
                }
            }
        }
        return history.getTiers().findPosition(key);
    }
}
