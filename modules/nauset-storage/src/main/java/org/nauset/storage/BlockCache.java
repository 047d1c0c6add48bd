package org.nauset.storage;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.EntryList;
import org.nauset.protocol.block.EntryRun;

/**
 * The recently appended blocks and the recently read ones, each bounded by the heap that they retain. A large block is served in many
 * parts, so neither appends nor its own size may evict it between two of them. Thread-safe.
 */
final class BlockCache {
    /** An Entry with its Bytes, Digest and Attributes, and its list slot. */
    private static final int HEAP_BYTES_PER_ENTRY = 190;

    /** A PayloadRun with its envelope's objects, and the digest and offsets of each payload. */
    private static final int HEAP_BYTES_PER_RUN = 350;

    private static final int HEAP_BYTES_PER_RUN_ENTRY = 40;
    private static final int HEAP_BYTES_PER_BATCH_UNIT = 160;
    private static final int HEAP_BYTES_PER_BLOCK = 1024;

    /** Enough for live readers. Each further block lengthens every collection pause (journal/receipt-delivery.md). */
    private static final int APPENDED_BLOCK_COUNT = 8;

    private final Cache<Long, Optional<CertifiedBlock>> appendedBlocks;

    /** An empty value passes a failed load to the threads that waited for it, and is then removed. */
    private final Cache<Long, Optional<CertifiedBlock>> loadedBlocks;

    BlockCache(long maxBytes) {
        appendedBlocks = createCache(maxBytes);
        loadedBlocks = createCache(maxBytes);
    }

    /** The heap that the block needs besides its payloads. */
    static long computeObjectBytes(CertifiedBlock block) {
        long totalBytes = HEAP_BYTES_PER_BLOCK
                + (long) block.tree().getSizeBytes()
                + (long) block.batch().size() * HEAP_BYTES_PER_BATCH_UNIT;
        for (EntryRun run : EntryList.listRuns(block.entries())) {
            totalBytes += run instanceof Entry
                    ? HEAP_BYTES_PER_ENTRY
                    : HEAP_BYTES_PER_RUN + (long) run.getEntryCount() * HEAP_BYTES_PER_RUN_ENTRY;
        }
        return totalBytes;
    }

    void addBlock(CertifiedBlock block) {
        appendedBlocks.put(block.getHeight(), Optional.of(block));
        appendedBlocks.invalidate(block.getHeight() - APPENDED_BLOCK_COUNT);
    }

    @Nullable
    CertifiedBlock findBlock(long height) {
        return findBlock(appendedBlocks, height)
                .or(() -> findBlock(loadedBlocks, height))
                .orElse(null);
    }

    /** Concurrent calls with one height run loader once. */
    @Nullable
    CertifiedBlock loadBlock(long height, Supplier<@Nullable CertifiedBlock> loader) {
        Optional<CertifiedBlock> appended = findBlock(appendedBlocks, height);
        if (appended.isPresent()) {
            return appended.get();
        }
        try {
            Optional<CertifiedBlock> block = loadedBlocks.get(height, () -> Optional.ofNullable(loader.get()));
            if (block.isEmpty()) {
                loadedBlocks.invalidate(height);
            }
            return block.orElse(null);
        } catch (ExecutionException exception) {
            throw new IllegalStateException("loading height=" + height + " failed", exception);
        }
    }

    private static Cache<Long, Optional<CertifiedBlock>> createCache(long maxBytes) {
        int maxWeight = Math.clamp(maxBytes, 1, Integer.MAX_VALUE);
        return CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumWeight(maxBytes)
                .weigher((Long height, Optional<CertifiedBlock> block) ->
                        Math.min(block.map(BlockCache::computeRetainedBytes).orElse(1), maxWeight))
                .build();
    }

    private static Optional<CertifiedBlock> findBlock(Cache<Long, Optional<CertifiedBlock>> cache, long height) {
        return cache.asMap().getOrDefault(height, Optional.empty());
    }

    /** A payload keeps its whole array reachable. The entries of one array are adjacent. */
    @SuppressWarnings("ReferenceEquality")
    private static int computeRetainedBytes(CertifiedBlock block) {
        long totalBytes = computeObjectBytes(block);
        byte[] previousArray = null;
        for (EntryRun run : EntryList.listRuns(block.entries())) {
            if (run.getPayloadArray() != previousArray) {
                previousArray = run.getPayloadArray();
                totalBytes += previousArray.length;
            }
        }
        return Math.clamp(totalBytes, 0, Integer.MAX_VALUE);
    }
}
