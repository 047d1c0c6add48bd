package org.nauset.storage.history;

import java.io.IOException;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.file.LogDirectory;
import org.nauset.storage.index.BlockIndex;
import org.nauset.storage.index.LogBlocks;
import org.nauset.storage.log.BlockReader;
import org.nauset.storage.log.BlockRecords.BlockContent;
import org.nauset.storage.log.RetainedRange;

/**
 * The blocks in the data directory. Those that advanced the certified height are in the log. Backfilled and repaired ones
 * are in block files, so that heights ascend through the log and retention can always remove the oldest.
 */
public final class DataBlocks {
    /** Readers that follow the newest entries, and peers that catch up, find this many segments in the page cache. */
    public static final int CACHED_SEGMENT_COUNT = 2;

    private final LogDirectory directory;
    private final LogBlocks log;
    private final IntegrityTracker integrity;
    private final LongFunction<@Nullable CertifiedBlock> cachedBlocks;
    private final BlockFiles blockFiles;
    private final BlockTiers tiers;

    DataBlocks(
            HistoryContext context,
            History.RecoveredData recovered,
            LongFunction<@Nullable CertifiedBlock> cachedBlocks)
            throws IOException {
        this.cachedBlocks = cachedBlocks;
        directory = recovered.directory();
        log = recovered.log();
        integrity = recovered.integrity();
        Disk disk = directory.files().getDisk();
        BlockIndex index =
                new BlockIndex(directory.createHistoryFiles(context.settings), () -> {}, integrity::recordLoss);
        index.setRetained(recovered.state().retained());
        blockFiles = new BlockFiles(
                context,
                index,
                integrity,
                BlockFiles.BlockOrder.ARRIVAL,
                recovered.state().progress().undeleted().firstHeight());
        tiers = new BlockTiers(List.of(
                new BlockTier(log, new ReadErrors(context, disk, integrity), this::scrubSegment),
                blockFiles.getTier()));
        // No read finds a segment that is missing together with its index.
        integrity.recordLoss(
                log.findHeightsOfMissingSegments().subtract(index.getCoverage().heights()));
    }

    LogDirectory getDirectory() {
        return directory;
    }

    LogBlocks getLog() {
        return log;
    }

    BlockFiles getBlockFiles() {
        return blockFiles;
    }

    BlockTiers getTiers() {
        return tiers;
    }

    IntegrityTracker getIntegrity() {
        return integrity;
    }

    RetainedRange getRetained() {
        return log.getIndex().getRetained();
    }

    long getBlockFileBytes() {
        return blockFiles.getIndex().getCoverage().sizeBytes();
    }

    long getUsedBytes() {
        return log.getUsedBytes() + getBlockFileBytes();
    }

    /** Prefers the block cache, which spares reading and parsing the units of a recent block. */
    @Nullable
    BlockContent readContent(long height, BlockReader<BlockContent> reader) {
        CertifiedBlock block = cachedBlocks.apply(height);
        return block != null ? new BlockContent(block) : tiers.readBlock(height, reader);
    }

    private long scrubSegment(long number) throws IOException {
        if (number < log.getFirstUnindexedSegment() - CACHED_SEGMENT_COUNT) {
            directory.files().evictDataFile(number);
        }
        return log.getIndex().scrubIndex(number);
    }
}
