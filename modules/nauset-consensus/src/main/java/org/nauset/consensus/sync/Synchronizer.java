package org.nauset.consensus.sync;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.block.BlockChain;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.consensus.message.SnapshotReply;
import org.nauset.consensus.port.BackfillStatus;
import org.nauset.consensus.port.TaskRunner.Priority;
import org.nauset.consensus.sync.SyncSources.Candidate;
import org.nauset.consensus.sync.SyncSources.Outcome;
import org.nauset.protocol.block.CertifiedBlock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the certified height up to the peers' when the DAG alone does not, and gives the spare capacity to {@link
 * Backfill}. It serves a restarted validator and one that has merely fallen behind alike. See journal/catch-up.md.
 *
 * <p>{@link #selectState} holds every transition. The first matching row applies; "held" means that {@link HeldUnits}
 * decide the next height.
 *
 * <pre>
 * from                            condition                                       to
 * any                             a snapshot behind, not held, in the first 3 s   AWAITING_SNAPSHOT
 * any                             far behind, not held                            DOWNLOADING
 * any                             this validator does not vote                    OBSERVING
 * any                             a peer is ahead, no block for 600 ms            STALLED
 * any                             lagging, the cluster has no block for 600 ms    STALLED
 * any                             far behind                                      REPLAYING
 * REPLAYING                       lagging                                         REPLAYING
 * AWAITING_SNAPSHOT, DOWNLOADING  below the target and the cluster's height       DOWNLOADING
 * any                                                                             FOLLOWING
 * </pre>
 *
 * <p>The rules that save copies by not fetching or not requesting hold only while the cluster certifies blocks without
 * this validator, or for a bounded time. Liars can renew that condition only by completing checkpoints.
 */
public final class Synchronizer {
    private static final Logger LOGGER = LoggerFactory.getLogger(Synchronizer.class);

    private enum State {
        /** Decides blocks from units, and attests. */
        FOLLOWING,
        /** The same, and also downloads blocks, because a unit or a share may never arrive, or the cluster waits for it. */
        STALLED,
        /** Has no units, and downloads each block as soon as a peer announces it. */
        OBSERVING,
        /** Decides blocks from units without attesting, which makes it faster than its peers. */
        REPLAYING,
        /** Downloads a snapshot, and none of the blocks that it will skip. */
        AWAITING_SNAPSHOT,
        /** Downloads the blocks whose units it has missed. Deciding them would check every gateway signature. */
        DOWNLOADING
    }

    /** Beyond this many blocks behind, fetching blocks is cheaper than fetching units and checking their signatures. */
    private static final int FAR_BEHIND_BLOCKS = 24;
    /** A validator that keeps up is at most about three blocks behind the cluster. */
    private static final int LAG_BLOCKS = 5;

    /** About as many rounds as can wait, as pending units, for a delayed connection. */
    private static final int MAX_IN_FLIGHT_ROUNDS = 256;

    private static final long STALL_MILLIS = 600;
    /** A cluster that needs longer for LAG_BLOCKS may be waiting for this validator. */
    private static final long CLUSTER_PROGRESS_MILLIS = 2000;
    /** Without a block for this long, neither downloads nor a queue on the link are known to make progress. */
    private static final long BLOCK_TIMEOUT_MILLIS = 3000;
    /** The next block is requested from a second peer once the first has sent nothing for about this long. */
    private static final long HEDGE_MILLIS = 600;

    /** After this long without the next block, a snapshot is requested too: the peers ahead may all have skipped it. */
    private static final long SNAPSHOT_FALLBACK_MILLIS = 10_000;

    /**
     * A catch-up downloads only snapshots for this long. Then it downloads blocks too, and retries a failed snapshot at most
     * this often: one that takes longer than snapshot_interval blocks to arrive never closes the lag by itself.
     */
    private static final long SNAPSHOT_WAIT_MILLIS = 3000;

    /** Many validators may join at once, and their code is not compiled yet, so backfill starts slowly in a new epoch. */
    private static final long BOUNDARY_MILLIS = 30_000;
    /** A throttled backfill starts one download in this time. */
    private static final long THROTTLED_INTERVAL_MILLIS = 1000;

    private static final long POLL_INTERVAL_MILLIS = 50;
    /** Eight replies of 2 MiB per round trip of 100 ms exceed the disk's rate. */
    static final int MAX_DOWNLOADS = 8;

    private static final int MAX_BACKFILL_DOWNLOADS = 6;
    /** Bounds the blocks that wait for a lower one, and pauses downloads while the disk is behind. */
    private static final long WINDOW_BYTES = 48L << 20;
    /** An own unit's fsync waits for the store's backlog, so backfill slows down above this size. */
    private static final long MAX_BACKFILL_BACKLOG_BYTES = 8L << 20;

    private final CoreContext context;
    private final BlockChain chain;
    private final PeerHeights peerHeights;
    private final HistoryReports reports;
    private final HeldUnits heldUnits;
    private final WorkerBacklog workers;
    private final SyncSources sources;
    private final BlockDownloads blockDownloads;
    private final SnapshotDownloads snapshotDownloads;
    private final Backfill backfill;
    private final NavigableMap<Long, CertifiedBlock> waitingBlocks = new TreeMap<>();
    private final SnapshotRotation snapshotRotation;

    private final HeightProgress clusterProgress = new HeightProgress(LAG_BLOCKS, CLUSTER_PROGRESS_MILLIS);
    private final HeightProgress blockProgress = new HeightProgress(1, STALL_MILLIS);
    private final HeightProgress arrivalProgress = new HeightProgress(1, BLOCK_TIMEOUT_MILLIS);

    private State state = State.FOLLOWING;
    private long replayedHeight;
    /** Blocks are downloaded up to this height. */
    private long targetHeight;
    /** The units above this height are queued on a slow link, and are not requested again. Otherwise Long.MAX_VALUE. */
    private long arrivedHeight = Long.MAX_VALUE;

    private long behindSinceMillis;
    private long farBehindSinceMillis = Long.MAX_VALUE;
    private long snapshotRetryMillis = Long.MIN_VALUE;
    private long throttledUntilMillis = Long.MIN_VALUE;
    private long nextBackfillMillis = Long.MIN_VALUE;
    private long nextPollMillis = Long.MIN_VALUE;

    public Synchronizer(
            CoreContext context,
            BlockChain chain,
            PeerHeights peerHeights,
            HistoryReports reports,
            HeldUnits heldUnits,
            WorkerBacklog workers) {
        this.workers = workers;
        this.context = context;
        this.chain = chain;
        this.peerHeights = peerHeights;
        this.reports = reports;
        this.heldUnits = heldUnits;
        sources = new SyncSources(context, peerHeights);
        blockDownloads = new BlockDownloads(context, sources, this::handleDownloadResult);
        snapshotRotation = new SnapshotRotation(context);
        snapshotDownloads = new SnapshotDownloads(context, sources, chain);
        backfill = new Backfill(context, chain, peerHeights, reports, sources, blockDownloads);
    }

    /** Call after the store is replayed. */
    public void start() {
        backfill.refreshStatus();
        replayedHeight = chain.getCertifiedHeight();
        behindSinceMillis = context.getNowMillis();
        if (replayedHeight > 0 && replayedHeight == context.cluster().getEpoch().startHeight()) {
            throttledUntilMillis = context.getNowMillis() + BOUNDARY_MILLIS;
        }
    }

    public void handleBlockReply(int peer, BlockReply reply) {
        // The critical workers are idle while nothing is decided, and the background ones starve on a busy host.
        blockDownloads.handleReply(
                peer, reply, isDownloading() || mustCloseLag() ? Priority.CRITICAL : Priority.BACKGROUND);
    }

    public void handleSnapshotReply(int peer, SnapshotReply reply) {
        snapshotDownloads.handleReply(peer, reply);
        installSnapshotIfConfirmed();
    }

    /** Applies at most one downloaded block, so that other input is not starved. Returns when to call it again. */
    public long runStep() {
        long nowMillis = context.getNowMillis();
        while (!waitingBlocks.isEmpty() && waitingBlocks.firstKey() <= chain.getCertifiedHeight()) {
            backfill.storeBlock(waitingBlocks.pollFirstEntry().getValue());
        }
        CertifiedBlock next = waitingBlocks.get(chain.getCertifiedHeight() + 1);
        if (next != null
                && !context.ports().store().isFull()
                && chain.offerFetchedBlock(
                        next, next.getHeight() > peerHeights.getClusterHeight() - FAR_BEHIND_BLOCKS)) {
            waitingBlocks.remove(next.getHeight());
            return nowMillis;
        }
        if (nowMillis >= nextPollMillis
                || (state == State.OBSERVING && peerHeights.hasNewClaimAbove(chain.getCertifiedHeight()))) {
            peerHeights.refreshHeights();
            installSnapshotIfConfirmed();
            expireRequests();
            updateState(nowMillis);
            startDownloads();
            backfill.refreshStatus();
            reports.sendReportIfDue();
            nextPollMillis = nowMillis + POLL_INTERVAL_MILLIS;
        }
        return nextPollMillis;
    }

    public boolean isFarBehind() {
        return peerHeights.getClusterHeight() > chain.getDecidedHeight() + FAR_BEHIND_BLOCKS;
    }

    public boolean shouldFetchUnits() {
        return needsUnits() && !hasUnitsInFlight();
    }

    /** False if the next height's block has been downloaded: applying it takes no beacon, signature check or shares. */
    public boolean shouldDecide() {
        return needsUnits() && !waitingBlocks.containsKey(chain.getDecidedHeight() + 1);
    }

    /** False while this validator needs its CPU to catch up. */
    public boolean shouldAttest() {
        return state == State.FOLLOWING || state == State.STALLED;
    }

    public BackfillStatus getBackfillStatus() {
        return backfill.getStatus();
    }

    /** Applies and logs every transition, and sets the target height for the new state. */
    private void updateState(long nowMillis) {
        long delayBlocks = peerHeights.getClusterHeight() - peerHeights.getQuorumHeight();
        clusterProgress.recordHeight(peerHeights.getClusterHeight(), nowMillis);
        blockProgress.recordHeight(peerHeights.getClusterHeight(), nowMillis);
        arrivalProgress.recordHeight(peerHeights.getQuorumHeight(), nowMillis);
        arrivedHeight = delayBlocks > 2 * LAG_BLOCKS
                        && delayBlocks <= MAX_IN_FLIGHT_ROUNDS
                        && peerHeights.getQuorumHeight() > 0
                        && clusterProgress.isRising(nowMillis)
                        && arrivalProgress.isRising(nowMillis)
                        && sources.isOwnLinkSlow()
                ? peerHeights.getQuorumHeight()
                : Long.MAX_VALUE;
        if (peerHeights.getHighestHeight() <= chain.getCertifiedHeight()) {
            behindSinceMillis = nowMillis;
        }
        farBehindSinceMillis = isFarBehind() ? Math.min(farBehindSinceMillis, nowMillis) : Long.MAX_VALUE;
        if (isFarBehind()) {
            targetHeight = heldUnits.findDecidableHeight(chain.getDecidedHeight() + 1, getDownloadableHeight()) - 1;
        }
        // Downloads may be slower than the cluster. Only a snapshot whose next rounds are held then ends the lag.
        long nearestSnapshotHeight = roundDownToSnapshot(peerHeights.getClusterHeight()
                + context.cluster().getParameters().snapshotInterval() / 2);
        heldUnits.retainUnits(peerHeights.getClusterHeight(), isFarBehind() ? nearestSnapshotHeight : 0);
        State nextState = selectState(nowMillis);
        if (nextState != state) {
            LOGGER.debug(
                    "state={} follows {} at certifiedHeight={}, clusterHeight={}",
                    nextState,
                    state,
                    chain.getCertifiedHeight(),
                    peerHeights.getClusterHeight());
            state = nextState;
        }
        if (state == State.REPLAYING) {
            targetHeight = 0;
        } else if (state == State.STALLED || state == State.OBSERVING) {
            // A single claim may be a lie, so it extends the target only a little.
            targetHeight = Math.min(peerHeights.getHighestHeight(), chain.getDecidedHeight() + FAR_BEHIND_BLOCKS);
            if (mustCloseLag()) {
                targetHeight = Math.max(targetHeight, peerHeights.getClusterHeight());
            }
        }
    }

    private State selectState(long nowMillis) {
        boolean isBelowTarget = chain.getDecidedHeight() < targetHeight;
        if (isFarBehind() && isBelowTarget) {
            return isSnapshotBehind(getDownloadableHeight()) && nowMillis - farBehindSinceMillis < SNAPSHOT_WAIT_MILLIS
                    ? State.AWAITING_SNAPSHOT
                    : State.DOWNLOADING;
        }
        // Before f + 1 statuses have arrived, it is unknown whether a snapshot will skip the next blocks.
        if (!context.isVoting() && peerHeights.getClusterHeight() > 0) {
            return State.OBSERVING;
        }
        if (getStallMillis() >= STALL_MILLIS || mustCloseLag()) {
            return State.STALLED;
        }
        if (isFarBehind() || (state == State.REPLAYING && isLagging())) {
            return State.REPLAYING;
        }
        // A claimed height is not durable, so the target may be above every peer's height after their crash.
        return isDownloading() && isBelowTarget && chain.getDecidedHeight() < peerHeights.getClusterHeight()
                ? State.DOWNLOADING
                : State.FOLLOWING;
    }

    /** False while downloads will overtake anything decided here. */
    private boolean needsUnits() {
        return !isDownloading() || (context.isVoting() && isBlockingCluster());
    }

    /**
     * True if the cluster may be waiting for this validator's shares, which it can sign only after the certified blocks, or if
     * deciding is too slow to close the lag before that happens.
     */
    private boolean mustCloseLag() {
        return isLagging() && (!blockProgress.isRising(context.getNowMillis()) || workers.isShortOfCpu());
    }

    private boolean isDownloading() {
        return state == State.AWAITING_SNAPSHOT || state == State.DOWNLOADING || state == State.OBSERVING;
    }

    /** True if downloads supply nothing, and the cluster may need this validator's units or shares. */
    private boolean isBlockingCluster() {
        return getStallMillis() >= BLOCK_TIMEOUT_MILLIS && !clusterProgress.isRising(context.getNowMillis());
    }

    /** An honest peer has reached this height, and no unit up to it is queued on a slow link. */
    private long getDownloadableHeight() {
        return Math.min(peerHeights.getClusterHeight(), arrivedHeight);
    }

    private boolean hasUnitsInFlight() {
        return arrivedHeight != Long.MAX_VALUE;
    }

    private boolean isLagging() {
        return peerHeights.getClusterHeight() > chain.getCertifiedHeight() + LAG_BLOCKS;
    }

    /** True if a peer at peerHeight has a snapshot that saves more than a few blocks. */
    private boolean isSnapshotBehind(long peerHeight) {
        return peerHeight
                > chain.getDecidedHeight() + context.cluster().getParameters().snapshotInterval() + FAR_BEHIND_BLOCKS;
    }

    /** True if the candidate has the newest snapshot, and that skips more missed blocks than held ones, or units have been
     * dropped faster than downloads replace them. */
    private boolean canReplaceDownloads(Candidate candidate) {
        long height = roundDownToSnapshot(getDownloadableHeight());
        long missedCount = Math.min(height, targetHeight) - chain.getDecidedHeight();
        long heldCount = Math.max(0, height - targetHeight);
        boolean hasDroppedUnits = heldUnits.hasOverflowedAbove(chain.getDecidedHeight());
        // A stall shows that the held units do not decide the next height, although they were estimated to.
        return (state == State.DOWNLOADING || (state == State.STALLED && isFarBehind() && hasDroppedUnits))
                && candidate.status().snapshotHeight() >= height
                && height > chain.getDecidedHeight() + LAG_BLOCKS
                && (missedCount >= heldCount + FAR_BEHIND_BLOCKS || hasDroppedUnits);
    }

    private long roundDownToSnapshot(long height) {
        return height - height % context.cluster().getParameters().snapshotInterval();
    }

    /** The time since this validator last certified a block or had no peer ahead. */
    private long getStallMillis() {
        return context.getNowMillis() - Math.max(behindSinceMillis, chain.getCertifiedMillis());
    }

    private void installSnapshotIfConfirmed() {
        if (!context.ports().store().isFull()
                && snapshotDownloads.installSnapshotIfConfirmed(peerHeights.getConfirmedHeight())) {
            backfill.refreshStatus();
            snapshotRetryMillis = Long.MIN_VALUE;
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
        if (backlogBytes > WINDOW_BYTES || context.ports().store().isFull()) {
            return;
        }
        if (chain.getCertifiedHeight() < targetHeight || isFarBehind()) {
            requestSnapshots();
            sources.listCandidates().forEach(this::requestBlocks);
        }

        // A joining validator's sources need their capacity for the newest blocks.
        if (!hasUnitsInFlight() && context.getOwnIndex() >= 0) {
            startBackfill(backlogBytes);
        }
    }

    private void startBackfill(long backlogBytes) {
        long nowMillis = context.getNowMillis();
        if (nowMillis >= throttledUntilMillis && !isLagging()) {
            backfill.startDownloads(backlogBytes > MAX_BACKFILL_BACKLOG_BYTES ? 1 : MAX_BACKFILL_DOWNLOADS);
        } else if (nowMillis >= nextBackfillMillis) {
            nextBackfillMillis = nowMillis + THROTTLED_INTERVAL_MILLIS;
            backfill.startDownloads(1);
        }
    }

    /** Returns the peer to ask for a snapshot now, if any. */
    private @Nullable Candidate selectSnapshotSource(List<Candidate> candidates) {
        // Honest peers that serve blocks are rarely idle in the poll in which a liar's snapshot request ends.
        boolean hasBusyUntriedSource = sources.listDownloads(BlockDownload.class).stream()
                .filter(download -> !download.isBackfill && !snapshotRotation.isTried(download.peer))
                .anyMatch(download -> {
                    PeerStatus status = peerHeights.findStatus(download.peer);
                    return status != null && isSnapshotSource(new Candidate(download.peer, status));
                });
        return snapshotRotation.selectSource(candidates.stream()
                .filter(candidate -> isSnapshotSource(candidate)
                        && !(hasBusyUntriedSource && snapshotRotation.isTried(candidate.peer())))
                .toList());
    }

    private boolean isSnapshotSource(Candidate candidate) {
        return hasRemovedNextBlock(candidate)
                || (state == State.AWAITING_SNAPSHOT && hasUsefulSnapshot(candidate))
                || isSnapshotRetryDue(candidate);
    }

    private boolean hasUsefulSnapshot(Candidate candidate) {
        long reachedHeight = Math.min(candidate.status().certifiedHeight(), getDownloadableHeight());
        return isSnapshotBehind(reachedHeight)
                || canReplaceDownloads(candidate)
                || (reachedHeight > chain.getCertifiedHeight() && getStallMillis() >= SNAPSHOT_FALLBACK_MILLIS);
    }

    private boolean isSnapshotRetryDue(Candidate candidate) {
        return hasUsefulSnapshot(candidate)
                && (context.getNowMillis() >= snapshotRetryMillis || snapshotDownloads.isRunning())
                && !snapshotRotation.isTried(candidate.peer());
    }

    private void requestSnapshots() {
        for (int count = snapshotDownloads.countMissingSources(); count > 0; count--) {
            Candidate source = selectSnapshotSource(sources.listCandidates());
            if (source == null) {
                return;
            }
            if (isSnapshotRetryDue(source) && !snapshotDownloads.isRunning()) {
                snapshotRetryMillis = context.getNowMillis() + SNAPSHOT_WAIT_MILLIS;
            }
            snapshotRotation.recordRequest(source.peer());
            snapshotDownloads.startDownload(source.peer());
        }
    }

    private boolean hasRemovedNextBlock(Candidate candidate) {
        return candidate.status().firstRetainedHeight() > chain.getCertifiedHeight() + 1;
    }

    private void requestBlocks(Candidate candidate) {
        if (hasRemovedNextBlock(candidate)) {
            return;
        }
        List<BlockDownload> running = sources.listDownloads(BlockDownload.class);
        long nextHeight = chain.getCertifiedHeight() + 1;
        long windowBlocks = Math.clamp(WINDOW_BYTES / blockDownloads.getRecentBlockBytes(), 2, 1024);
        // The next block may exceed MAX_DOWNLOADS, so that stalling sources cannot hold every download.
        long lastHeight = Math.min(
                Math.min(
                        Math.min(targetHeight, arrivedHeight),
                        candidate.status().certifiedHeight()),
                nextHeight + (running.size() < MAX_DOWNLOADS ? windowBlocks : 0));
        if (state == State.AWAITING_SNAPSHOT) {
            // Only the successor of the own log's last block shows whether that log is of the peers' chain.
            lastHeight = replayedHeight == 0 ? 0 : Math.min(lastHeight, replayedHeight + 1);
        }
        LongPredicate isNeeded = height -> !waitingBlocks.containsKey(height)
                && running.stream()
                        .noneMatch(download -> download.coversHeight(height) && !needsHedge(download, height));
        long[] heights = LongStream.rangeClosed(nextHeight, lastHeight)
                .dropWhile(isNeeded.negate())
                .takeWhile(isNeeded)
                .limit(blockDownloads.getMaxBlockCount())
                .toArray();
        if (heights.length > 0) {
            blockDownloads.sendRequest(
                    new BlockDownload(candidate.peer(), heights[0], heights.length, /* isBackfill= */ false));
        }
    }

    /**
     * The cluster may be waiting for a validator that is not far behind, so a slow reply earns its source little time. Beyond the
     * next block, only a reply that has not begun to arrive is replaced, because a slow link would carry both.
     */
    private boolean needsHedge(BlockDownload download, long height) {
        long nextHeight = chain.getCertifiedHeight() + 1;
        return (height == nextHeight || (download.coversHeight(nextHeight) && download.progressBytes == 0))
                && download.state == Download.State.AWAITING_REPLY
                && sources.computeWaitMillis(download, isFarBehind()) >= HEDGE_MILLIS;
    }

    private void handleDownloadResult(BlockDownload download, Outcome outcome, List<CertifiedBlock> blocks) {
        if (download.isBackfill) {
            backfill.recordOutcome(download, outcome);
        }
        for (CertifiedBlock block : blocks) {
            waitingBlocks.put(block.getHeight(), block);
            nextPollMillis = Long.MIN_VALUE;
        }
    }
}
