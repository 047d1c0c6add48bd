package org.nauset.storage.history;

import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.storage.index.Coverage;
import org.nauset.storage.index.EntryKey;
import org.nauset.storage.log.BlockReader;

/** Searches tiers in order. Thread-safe; nothing here throws for damage or a read error. */
public final class BlockTiers {
    static final BlockTiers EMPTY = new BlockTiers(List.of());

    private final List<BlockTier> tiers;

    BlockTiers(List<BlockTier> tiers) {
        this.tiers = tiers;
    }

    /** The readable blocks. Does not block. */
    public LongRanges getHeights() {
        return collectRanges(BlockTier::getHeights);
    }

    public <T> @Nullable T readBlock(long height, BlockReader<T> reader) {
        for (BlockTier tier : tiers) {
            T block = tier.readBlock(height, reader);
            if (block != null) {
                return block;
            }
        }
        return null;
    }

    public long findHeight(long position) {
        return findFirst(tier -> tier.findHeight(position));
    }

    public long findPosition(EntryKey key) {
        return findFirst(tier -> tier.findPosition(key));
    }

    /** True if a recent miss may have been caused by a read error. */
    public boolean hasFailedLookup() {
        return tiers.stream().anyMatch(tier -> tier.getReadErrors().hasFailedLookup());
    }

    List<BlockTier> listTiers() {
        return tiers;
    }

    BlockTiers appendTiers(BlockTiers later) {
        return later.tiers.isEmpty()
                ? this
                : new BlockTiers(
                        Stream.concat(tiers.stream(), later.tiers.stream()).toList());
    }

    /** Includes the unreadable blocks. */
    Coverage getCoverage() {
        return tiers.stream().map(BlockTier::getCoverage).reduce(Coverage.EMPTY, Coverage::unite);
    }

    /** Retries the failed reads that are due, and tells integrity which of requiredHeights are still lacking. */
    void updateIntegrity(IntegrityTracker integrity, LongRanges requiredHeights) {
        tiers.forEach(BlockTier::retryReads);
        integrity.updateRepairs(
                () -> requiredHeights.subtract(getHeights()),
                requiredHeights,
                collectRanges(tier -> tier.getReadErrors().getUnreadableHeights()));
    }

    private LongRanges collectRanges(Function<BlockTier, LongRanges> getter) {
        LongRanges ranges = LongRanges.EMPTY;
        for (BlockTier tier : tiers) {
            ranges = getter.apply(tier).unite(ranges);
        }
        return ranges;
    }

    /** Skips a tier that has no further block, such as an archive while the log is complete. */
    private long findFirst(ToLongFunction<BlockTier> lookup) {
        LongRanges searchedHeights = LongRanges.EMPTY;
        for (BlockTier tier : tiers) {
            if (!searchedHeights.containsAll(tier.getHeights())) {
                long result = lookup.applyAsLong(tier);
                if (result != BlockArchive.NOT_FOUND) {
                    return result;
                }
                if (!tier.getReadErrors().hasFailedLookup()) {
                    searchedHeights = searchedHeights.unite(tier.getHeights());
                }
            }
        }
        return BlockArchive.NOT_FOUND;
    }
}
