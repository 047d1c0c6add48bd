package org.nauset.consensus.sync;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.nauset.consensus.block.CertifiedChain;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.SnapshotReply;
import org.nauset.consensus.port.BackfillStatus;
import org.nauset.consensus.sync.PeerPool.Outcome;
import org.nauset.protocol.block.CertifiedBlock;

/**
 * Brings the certified height up to the peers' when the DAG alone does not, and gives the spare capacity to {@link Backfill}. It serves
 * a restarted validator, one that has merely fallen behind, and one without a DAG alike. {@link CatchUpPolicy} has the rules.
 */
public final class Synchronizer {
    /** Many validators may join at once, and their code is not compiled yet, so backfill starts slowly in a new epoch. */
    private static final long BOUNDARY_MILLIS = 30_000;

    /** A throttled backfill starts one download in this time. */
    private static final long THROTTLED_INTERVAL_MILLIS = 1000;

    private static final long POLL_INTERVAL_MILLIS = 50;

    private static final int MAX_BACKFILL_DOWNLOADS = 6;

    /** An own unit's fsync waits for the store's backlog, so backfill slows down above this size. */
    private static final long MAX_BACKFILL_BACKLOG_BYTES = 8L << 20;

    private final CoreContext context;
    private final CertifiedChain chain;
    private final PeerHeights peerHeights;
    private final HistoryReports reports;
    private final PeerPool sources;
    private final CatchUpPolicy policy;
    private final BlockDownloads blockDownloads;
    private final BlockSynchronizer blocks;
    private final SnapshotSynchronizer snapshots;
    private final Backfill backfill;

    private long throttledUntilMillis = Long.MIN_VALUE;
    private long nextBackfillMillis = Long.MIN_VALUE;
    private long nextPollMillis = Long.MIN_VALUE;
    private boolean isBackfillEnabled = true;

    /** For a process that has no DAG. */
    public Synchronizer(CoreContext context, CertifiedChain chain, PeerHeights peerHeights, HistoryReports reports) {
        this(context, chain, peerHeights, reports, HeldUnits.NONE, () -> false);
    }

    /** @param isSigning false while the validator recovers its signing record, for which it needs its peers' units */
    public Synchronizer(
            CoreContext context,
            CertifiedChain chain,
            PeerHeights peerHeights,
            HistoryReports reports,
            HeldUnits heldUnits,
            BooleanSupplier isSigning) {
        this.context = context;
        this.chain = chain;
        this.peerHeights = peerHeights;
        this.reports = reports;
        sources = new PeerPool(context, peerHeights);
        policy = new CatchUpPolicy(context, chain, peerHeights, sources, heldUnits, isSigning);
        blockDownloads = new BlockDownloads(context, chain::getCertifiedHeight, sources, this::handleDownloadResult);
        snapshots = new SnapshotSynchronizer(context, chain, peerHeights, sources, policy);
        backfill = new Backfill(context, chain, peerHeights, reports, sources, blockDownloads);
        blocks = new BlockSynchronizer(context, chain, sources, policy, blockDownloads, backfill);
    }

    public void disableBackfill() {
        isBackfillEnabled = false;
    }

    /** Call after the store is replayed. */
    public void start() {
        backfill.refreshStatus();
        blocks.start();
        policy.start();
        long height = chain.getCertifiedHeight();
        if (height > 0 && height == context.cluster().getEpoch().startHeight()) {
            throttledUntilMillis = context.getNowMillis() + BOUNDARY_MILLIS;
        }
    }

    public void handleBlockReply(int peer, BlockReply reply) {
        blockDownloads.handleReply(peer, reply, policy.getVerificationPriority());
    }

    public void handleSnapshotReply(int peer, SnapshotReply reply) {
        snapshots.handleReply(peer, reply);
        installSnapshotIfConfirmed();
    }

    /** Returns when to call it again. */
    public long runStep() {
        long nowMillis = context.getNowMillis();
        boolean hasMoreBlocks = blocks.applyBlocks();
        if (nowMillis >= nextPollMillis
                || (policy.isObserving()
                        && !policy.isSuspended()
                        && peerHeights.hasNewClaimAbove(chain.getCertifiedHeight()))) {
            peerHeights.refreshHeights(policy.isTooSlow());
            installSnapshotIfConfirmed();
            expireRequests();
            policy.updateState(nowMillis);
            startDownloads();
            backfill.refreshStatus();
            reports.sendReportIfDue();
            nextPollMillis = nowMillis + POLL_INTERVAL_MILLIS;
        }
        return hasMoreBlocks ? nowMillis : nextPollMillis;
    }

    public boolean isFarBehind() {
        return policy.isFarBehind();
    }

    /** True if an honest peer has certified several more blocks. */
    public boolean isLagging() {
        return policy.isLagging();
    }

    /** True while this validator follows by blocks, and wants no round traffic. */
    public boolean isSuspended() {
        return policy.isSuspended();
    }

    public boolean shouldFetchUnits() {
        return policy.needsUnits() && !policy.hasUnitsInFlight();
    }

    /** False if the next height's block has been downloaded: applying it takes no beacon, signature check or shares. */
    public boolean shouldDecide() {
        return policy.needsUnits() && !blocks.hasBlock(chain.getDecidedHeight() + 1);
    }

    /** False while this validator needs its CPU to catch up. */
    public boolean shouldAttest() {
        return policy.shouldAttest();
    }

    public BackfillStatus getBackfillStatus() {
        return backfill.getStatus();
    }

    private void installSnapshotIfConfirmed() {
        if (snapshots.installSnapshotIfConfirmed()) {
            backfill.refreshStatus();
            nextPollMillis = Long.MIN_VALUE;
        }
    }

    private void expireRequests() {
        for (Download expired : sources.expireRequests()) {
            if (expired instanceof BlockDownload download) {
                handleDownloadResult(download, Outcome.FAILED, List.of());
            }
        }
    }

    private void startDownloads() {
        long backlogBytes = context.ports().store().getBacklogBytes();
        if (backlogBytes > BlockSynchronizer.WINDOW_BYTES
                || context.ports().store().isFull()) {
            return;
        }
        if (policy.needsDownloads()) {
            snapshots.requestSnapshots();
            sources.listCandidates().forEach(blocks::requestBlocks);
        }

        if (!policy.hasUnitsInFlight() && isBackfillEnabled) {
            startBackfill(backlogBytes);
        }
    }

    private void startBackfill(long backlogBytes) {
        long nowMillis = context.getNowMillis();
        if (policy.isTooSlow() && policy.isLagging()) {
            return;
        }
        if (nowMillis >= throttledUntilMillis && !policy.isLagging() && !policy.isTooSlow()) {
            backfill.startDownloads(backlogBytes > MAX_BACKFILL_BACKLOG_BYTES ? 1 : MAX_BACKFILL_DOWNLOADS);
        } else if (nowMillis >= nextBackfillMillis) {
            nextBackfillMillis = nowMillis + THROTTLED_INTERVAL_MILLIS;
            backfill.startDownloads(1);
        }
    }

    private void handleDownloadResult(BlockDownload download, Outcome outcome, List<CertifiedBlock> verifiedBlocks) {
        if (download.isBackfill) {
            backfill.recordOutcome(download, outcome);
        } else if (!verifiedBlocks.isEmpty()) {
            policy.recordTask(context.getNowMillis() - download.replyMillis);
        }
        for (CertifiedBlock block : verifiedBlocks) {
            blocks.addBlock(block);
            nextPollMillis = Long.MIN_VALUE;
        }
    }
}
