package org.nauset.consensus.sync;

import java.util.BitSet;
import java.util.List;
import org.nauset.consensus.block.BlockChain;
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

    private final CoreContext context;
    private final PeerHeights peerHeights;
    private final HistoryReports reports;
    private final SyncSources sources;
    private final BlockDownloads blockDownloads;
    private final SnapshotDownloads snapshotDownloads;
    private final Backfill backfill;
    private final BitSet triedSnapshotSources = new BitSet();
    private long nextPollMillis = Long.MIN_VALUE;

    public OtherEpochSync(CoreContext context, BlockChain chain) {
        this.context = context;
        peerHeights = new PeerHeights(context);
        reports = new HistoryReports(context);
        sources = new SyncSources(context, peerHeights);
        blockDownloads = new BlockDownloads(context, sources, this::handleBlocks);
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

    /** Installs a snapshot that f + 1 validators of a later committee confirm. Returns when to call it again. */
    public long downloadSnapshot() {
        if (startPoll()
                && !snapshotDownloads.installSnapshotIfConfirmed(peerHeights.getConfirmedHeight())
                && !snapshotDownloads.isRunning(SyncSources.REQUEST_TIMEOUT_MILLIS)) {
            requestSnapshot();
        }
        return nextPollMillis;
    }

    /** Fetches missing blocks from an earlier committee. Returns when to call it again. */
    public long downloadHistory() {
        if (startPoll()) {
            backfill.startDownloads(MAX_BACKFILL_DOWNLOADS);
        }
        return nextPollMillis;
    }

    private boolean startPoll() {
        if (context.getNowMillis() < nextPollMillis) {
            return false;
        }
        nextPollMillis = context.getNowMillis() + POLL_INTERVAL_MILLIS;
        peerHeights.refreshHeights();
        sources.expireRequests();
        return !context.ports().store().isFull();
    }

    /** Every f + 1 attempts include an honest source. */
    private void requestSnapshot() {
        long startHeight = context.cluster().getEpoch().startHeight();
        if (peerHeights.getConfirmedHeight() < startHeight) {
            return;
        }
        if (triedSnapshotSources.cardinality() > getCommittee().getFaultBound()) {
            triedSnapshotSources.clear();
        }
        for (SyncSources.Candidate candidate : sources.listCandidates()) {
            if (candidate.status().snapshotHeight() >= startHeight && !triedSnapshotSources.get(candidate.peer())) {
                triedSnapshotSources.set(candidate.peer());
                snapshotDownloads.startDownload(candidate.peer());
                return;
            }
        }
    }

    private void handleBlocks(BlockDownload download, SyncSources.Outcome outcome, List<CertifiedBlock> blocks) {
        backfill.recordOutcome(download, outcome);
        blocks.forEach(backfill::storeBlock);
    }
}
