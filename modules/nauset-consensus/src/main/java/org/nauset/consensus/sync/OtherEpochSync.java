package org.nauset.consensus.sync;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.nauset.consensus.block.CertifiedChain;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.consensus.message.SnapshotReply;
import org.nauset.consensus.message.StoredHeights;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.genesis.Committee;

/** Downloads from the committee of another epoch than the chain's. Peers are named by their index in that committee. */
public final class OtherEpochSync {
    private static final long POLL_INTERVAL_MILLIS = 50;
    private static final int MAX_BACKFILL_DOWNLOADS = 2;

    /** The next blocks are requested from a further peer once the running requests have been silent for this long. */
    private static final long HEDGE_MILLIS = 600;

    private final CoreContext context;
    private final CertifiedChain chain;
    private final PeerHeights peerHeights;
    private final HistoryReports reports;
    private final PeerPool sources;
    private final BlockDownloads blockDownloads;
    private final SnapshotDownloads snapshotDownloads;
    private final Backfill backfill;
    private final SnapshotRotation snapshotRotation;
    private final NavigableMap<Long, CertifiedBlock> waitingBlocks = new TreeMap<>();
    private long nextPollMillis = Long.MIN_VALUE;

    public OtherEpochSync(CoreContext context, CertifiedChain chain) {
        this.context = context;
        this.chain = chain;
        peerHeights = new PeerHeights(context);
        reports = new HistoryReports(context);
        sources = new PeerPool(context, peerHeights);
        blockDownloads = new BlockDownloads(context, () -> 0, sources, this::handleBlocks);
        snapshotRotation = new SnapshotRotation(context);
        snapshotDownloads = new SnapshotDownloads(context, sources, chain);
        backfill = new Backfill(context, chain, peerHeights, reports, sources, blockDownloads);
    }

    public Committee getCommittee() {
        return context.cluster().getCommittee();
    }

    /** Ignores the replies to requests of the core. */
    public void handleMessage(int peer, PeerMessage message) {
        switch (message) {
            case PeerStatus status -> peerHeights.recordStatus(peer, status);
            case StoredHeights report -> reports.handleReport(peer, report);
            case BlockReply reply -> blockDownloads.handleReply(peer, reply, TaskRunner.Priority.BACKGROUND);
            case SnapshotReply reply -> snapshotDownloads.handleReply(peer, reply);
            default -> {}
        }
    }

    /**
     * Takes the chain to the end of its epoch from a later committee. A snapshot needs f + 1 validators that confirm it, and a
     * block needs none, so one holder suffices. Returns when to call it again.
     *
     * @param lastHeight that of the chain's epoch
     * @param isBlockSource false for the peers from which the core downloads the same blocks
     * @param isRemoved true if the committee has removed this validator, which then gets no snapshot of its epoch
     */
    public long downloadEpochEnd(long lastHeight, IntPredicate isBlockSource, boolean isRemoved) {
        waitingBlocks.headMap(chain.getCertifiedHeight(), true).clear();
        CertifiedBlock next = waitingBlocks.get(chain.getCertifiedHeight() + 1);
        if (next != null && !context.ports().store().isFull() && chain.offerFetchedBlock(next, /* isRecent= */ false)) {
            return context.getNowMillis();
        }
        if (startPoll() && !snapshotDownloads.installSnapshotIfConfirmed(peerHeights.getConfirmedHeight())) {
            for (int count = isRemoved ? 0 : snapshotDownloads.countMissingSources(); count > 0; count--) {
                requestSnapshot();
            }
            if (next == null) {
                requestBlocks(lastHeight, isBlockSource);
            }
        }
        return nextPollMillis;
    }

    /** True if an honest validator of the committee has certified a block of its epoch. */
    public boolean hasEpochOrdered() {
        return peerHeights.getClusterHeight() > context.cluster().getEpoch().startHeight();
    }

    /** Fetches missing blocks from an earlier committee. Returns when to call it again. */
    public long downloadHistory() {
        if (startPoll()) {
            backfill.startDownloads(MAX_BACKFILL_DOWNLOADS);
        }
        return nextPollMillis;
    }

    /** The heights that {@link #downloadHistory} can expect. */
    public LongRanges findOfferedHeights() {
        peerHeights.refreshHeights(/* usesNotices= */ false);
        return backfill.findClaimedHeights();
    }

    private boolean startPoll() {
        if (context.getNowMillis() < nextPollMillis) {
            return false;
        }
        nextPollMillis = context.getNowMillis() + POLL_INTERVAL_MILLIS;
        peerHeights.refreshHeights(/* usesNotices= */ false);
        sources.expireRequests();
        return !context.ports().store().isFull();
    }

    /** Every f + 1 attempts include an honest source. */
    private void requestSnapshot() {
        long startHeight = context.cluster().getEpoch().startHeight();
        if (peerHeights.getConfirmedHeight() < startHeight) {
            return;
        }
        PeerPool.Candidate source = snapshotRotation.selectSource(sources.listCandidates().stream()
                .filter(candidate -> candidate.status().snapshotHeight() >= startHeight
                        && !snapshotRotation.isTried(candidate.peer()))
                .toList());
        if (source != null) {
            snapshotRotation.recordRequest(source.peer());
            snapshotDownloads.startDownload(source.peer());
        }
    }

    private void requestBlocks(long lastHeight, IntPredicate isBlockSource) {
        long nextHeight = chain.getCertifiedHeight() + 1;
        List<BlockDownload> running = sources.listDownloads(BlockDownload.class);
        if (running.size() >= BlockSynchronizer.MAX_DOWNLOADS
                || running.stream()
                        .anyMatch(download -> download.coversHeight(nextHeight)
                                && sources.computeWaitMillis(download, /* mayBeSlow= */ false) < HEDGE_MILLIS)) {
            return;
        }
        for (PeerPool.Candidate candidate : sources.listCandidates()) {
            long blockCount = Math.min(lastHeight, candidate.status().certifiedHeight()) - nextHeight + 1;
            if (blockCount > 0 && isBlockSource.test(candidate.peer()) && !candidate.hasRemovedBlock(nextHeight)) {
                blockDownloads.sendRequest(new BlockDownload(
                        candidate.peer(),
                        nextHeight,
                        (int) Math.min(blockCount, blockDownloads.getMaxBlockCount()),
                        /* isBackfill= */ false));
                return;
            }
        }
    }

    private void handleBlocks(BlockDownload download, PeerPool.Outcome outcome, List<CertifiedBlock> blocks) {
        if (download.isBackfill) {
            backfill.recordOutcome(download, outcome);
            blocks.forEach(backfill::storeBlock);
        } else {
            blocks.forEach(block -> waitingBlocks.put(block.getHeight(), block));
        }
    }
}
