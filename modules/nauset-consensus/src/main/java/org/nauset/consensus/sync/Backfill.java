package org.nauset.consensus.sync;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.nauset.consensus.block.BlockChain;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.port.HistoryGaps;
import org.nauset.consensus.port.LongRanges;
import org.nauset.protocol.block.CertifiedBlock;

/** Fills the gaps in the stored history. */
final class Backfill {
    private static final long ABSENCE_MILLIS = 16_000;

    private record Absence(long height, long expiryMillis) {}

    private final CoreContext context;
    private final BlockChain chain;
    private final SyncSources sources;
    private final BlockDownloads downloads;
    /** When each recent block was appended; the archive shows it a little later. */
    private final Map<Long, Long> appendedMillis = new LinkedHashMap<>();
    /** By peer, the height up to which it is not asked. */
    private final Map<Integer, Absence> absences = new LinkedHashMap<>();
    /** Gaps can exist only up to this height. */
    private long backfillHeight;

    Backfill(CoreContext context, BlockChain chain, SyncSources sources, BlockDownloads downloads) {
        this.context = context;
        this.chain = chain;
        this.sources = sources;
        this.downloads = downloads;
    }

    /** Call when the certified height has skipped blocks. */
    void refreshNeededHeights() {
        backfillHeight = chain.getCertifiedHeight();
    }

    long getMissingBlockHeight() {
        return Math.max(
                0, context.ports().store().getHistoryGaps().missingHeights().getFirst());
    }

    void startDownloads(int maxDownloadCount) {
        long nowMillis = context.getNowMillis();
        appendedMillis.values().removeIf(millis -> millis < nowMillis - SyncSources.REQUEST_TIMEOUT_MILLIS);
        absences.values().removeIf(absence -> nowMillis >= absence.expiryMillis());
        if (getMissingBlockHeight() != 0) {
            refreshNeededHeights();
            sources.listCandidates().forEach(candidate -> requestBlocks(candidate, maxDownloadCount));
        }
    }

    void recordResult(BlockDownload download, boolean isSupplied) {
        if (!isSupplied) {
            absences.put(download.peer, new Absence(download.firstHeight, context.getNowMillis() + ABSENCE_MILLIS));
        }
    }

    void storeBlock(CertifiedBlock block) {
        if (block.getHeight() <= backfillHeight) {
            context.ports().store().storeBackfilledBlock(block);
            appendedMillis.put(block.getHeight(), context.getNowMillis());
        }
    }

    private void requestBlocks(SyncSources.Candidate candidate, int maxDownloadCount) {
        List<BlockDownload> running = sources.listDownloads(BlockDownload.class);
        if (running.size() >= maxDownloadCount) {
            return;
        }
        long lastHeight = Math.min(backfillHeight, candidate.status().certifiedHeight());
        HistoryGaps gaps = context.ports().store().getHistoryGaps();
        LongRanges neededHeights = gaps.archiveHeights().unite(gaps.logHeights());
        LongPredicate isNeeded = height -> height <= lastHeight
                && !appendedMillis.containsKey(height)
                && running.stream().noneMatch(download -> download.coversHeight(height))
                && neededHeights.contains(height);
        Absence absence = absences.get(candidate.peer());
        long height = neededHeights.findNext(
                Math.max(candidate.status().firstRetainedHeight(), absence == null ? 1 : absence.height() + 1));
        while (height > 0 && height <= lastHeight && !isNeeded.test(height)) {
            height = neededHeights.findNext(height + 1);
        }
        int blockCount = (int) LongStream.range(height, height + downloads.getMaxBlockCount())
                .takeWhile(isNeeded)
                .count();
        if (blockCount > 0) {
            downloads.sendRequest(new BlockDownload(candidate.peer(), height, blockCount, /* isBackfill= */ true));
        }
    }
}
