package org.nauset.consensus.sync;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.nauset.consensus.block.BlockChain;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.consensus.message.SnapshotReply;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.protocol.block.CertifiedBlock;

/**
 * Brings the certified height up to the peers' when the DAG alone does not, and then fills the gaps in the stored
 * history. It serves a restarted validator and one that has merely fallen behind alike.
 */
public final class Synchronizer {
    /** Beyond this many blocks behind, fetching blocks is cheaper than fetching units and checking their signatures. */
    private static final int LAG_BLOCKS = 24;
    /** A peer is ahead and no block has been certified here for this long. */
    private static final long STALL_MILLIS = 600;
    /** The next block is requested from a second peer after this time. */
    private static final long HEDGE_MILLIS = 600;

    /** After this long without the next block, a snapshot is requested too: the peers ahead may all have skipped it. */
    private static final long SNAPSHOT_FALLBACK_MILLIS = 10_000;

    /**
     * A catch-up downloads only snapshots for this long. Then it downloads blocks too, and retries a failed snapshot at most
     * this often: one that takes longer than snapshot_interval blocks to arrive never closes the lag by itself.
     */
    private static final long SNAPSHOT_WAIT_MILLIS = 3000;

    private static final long POLL_INTERVAL_MILLIS = 50;
    /** Eight replies of 2 MiB per round trip of 100 ms exceed the disk's rate. */
    static final int MAX_DOWNLOADS = 8;

    private static final int MAX_BACKFILL_DOWNLOADS = 6;
    /** Bounds the blocks that wait for a lower one, and pauses downloads while the disk is behind. */
    private static final long WINDOW_BYTES = 48L << 20;

    private final CoreContext context;
    private final BlockChain chain;
    private final PeerHeights peerHeights;
    private final SyncSources sources;
    private final BlockDownloads downloads;
    private final SnapshotDownload snapshotDownload;
    private final BlockArchive archive;
    private final NavigableMap<Long, CertifiedBlock> waitingBlocks = new TreeMap<>();
    /** When each recent backfill block was appended; the archive shows it a little later. */
    private final Map<Long, Long> backfilledMillis = new LinkedHashMap<>();
    /** The peers asked for a snapshot. It is cleared when they exceed f, and so include an honest one. */
    private final BitSet triedSnapshotSources = new BitSet();
    /** Gaps can exist only up to this height. */
    private long backfillHeight;

    private long targetHeight;

    /** The cluster's height when this validator was last far behind. */
    private long catchUpHeight;

    /** SNAPSHOT_WAIT_MILLIS after this validator found itself far behind; Long.MAX_VALUE while it is not. */
    private long snapshotDeadlineMillis = Long.MAX_VALUE;

    private long behindSinceMillis;
    private long fallbackMillis = Long.MIN_VALUE;
    private long nextPollMillis = Long.MIN_VALUE;

    public Synchronizer(CoreContext context, BlockChain chain, PeerHeights peerHeights) {
        this.context = context;
        this.chain = chain;
        this.peerHeights = peerHeights;
        sources = new SyncSources(context, peerHeights);
        downloads = new BlockDownloads(context, sources, this::handleVerifiedBlock);
        snapshotDownload = new SnapshotDownload(context, sources, chain);
        archive = context.ports().store().getArchive();
    }

    /** Call after the store is replayed. */
    public void start() {
        backfillHeight = chain.getCertifiedHeight();
        behindSinceMillis = context.getNowMillis();
    }

    public void handleBlockReply(int peer, BlockReply reply) {
        downloads.handleReply(peer, reply);
    }

    public void handleSnapshotReply(int peer, SnapshotReply reply) {
        snapshotDownload.handleReply(peer, reply);
        installSnapshotIfConfirmed();
    }

    /** Applies at most one downloaded block, so that other input is not starved. Returns when to call it again. */
    public long runStep() {
        long nowMillis = context.getNowMillis();
        waitingBlocks.headMap(chain.getCertifiedHeight(), true).clear();
        CertifiedBlock next = waitingBlocks.get(chain.getCertifiedHeight() + 1);
        if (next != null
                && chain.offerFetchedBlock(next, next.getHeight() > peerHeights.getClusterHeight() - LAG_BLOCKS)) {
            return nowMillis;
        }
        if (nowMillis >= nextPollMillis) {
            nextPollMillis = nowMillis + POLL_INTERVAL_MILLIS;
            startDownloads(nowMillis);
        }
        return nextPollMillis;
    }

    /** True while downloaded blocks will overtake anything decided here, so that deciding and fetching units is waste. */
    public boolean isFarBehind() {
        return peerHeights.getClusterHeight() > chain.getDecidedHeight() + LAG_BLOCKS;
    }

    /**
     * True while the next block is one that a catch-up downloads, and blocks keep arriving. Deciding it here would check
     * signatures whose attestations this validator missed, and the downloaded blocks and its next unit would wait for that.
     */
    public boolean isDownloadingNextBlock() {
        return chain.getDecidedHeight() < catchUpHeight
                && context.getNowMillis() < chain.getCertifiedMillis() + STALL_MILLIS;
    }

    /** True if downloaded blocks will most likely hold the units of round, so that attesting to them is waste. */
    public boolean isCoveredByDownloads(long round) {
        return isFarBehind() || round < catchUpHeight;
    }

    /** The lowest height that backfill has yet to store, or 0. */
    public long getMissingBlockHeight() {
        long height = archive.findMissingHeight(1);
        return height <= backfillHeight ? height : 0;
    }

    private void startDownloads(long nowMillis) {
        peerHeights.refreshHeights();
        installSnapshotIfConfirmed();
        downloads.expireDownloads();
        snapshotDownload.expireDownload();
        backfilledMillis.values().removeIf(millis -> millis < nowMillis - SyncSources.REQUEST_TIMEOUT_MILLIS);
        if (peerHeights.getHighestHeight() <= chain.getCertifiedHeight()) {
            behindSinceMillis = nowMillis;
        }
        if (isFarBehind()) {
            catchUpHeight = peerHeights.getClusterHeight();
            snapshotDeadlineMillis = Math.min(snapshotDeadlineMillis, nowMillis + SNAPSHOT_WAIT_MILLIS);
        } else {
            snapshotDeadlineMillis = Long.MAX_VALUE;
        }
        boolean isStalled = nowMillis >= getProgressMillis() + STALL_MILLIS;
        if (isStalled || isFarBehind()) {
            // A single claim may be a lie, so it extends the target only a little.
            targetHeight = Math.max(
                    peerHeights.getClusterHeight(),
                    Math.min(peerHeights.getHighestHeight(), chain.getCertifiedHeight() + LAG_BLOCKS));
        }
        if (context.ports().store().getBacklogBytes() > WINDOW_BYTES) {
            return;
        }
        boolean isCatchingUp = chain.getCertifiedHeight() < targetHeight;
        boolean isBackfilling = chain.getCertifiedHeight() >= Math.min(targetHeight, peerHeights.getClusterHeight())
                && getMissingBlockHeight() != 0;
        if (isCatchingUp || isBackfilling) {
            for (SyncSources.Candidate candidate : sources.listCandidates()) {
                if (!(isCatchingUp && requestCatchUp(candidate)) && isBackfilling) {
                    requestBackfill(candidate);
                }
            }
        }
    }

    private void installSnapshotIfConfirmed() {
        if (snapshotDownload.installSnapshotIfConfirmed(peerHeights.getConfirmedHeight())) {
            backfillHeight = chain.getCertifiedHeight();
            fallbackMillis = Long.MIN_VALUE;
        }
    }

    /** When this validator last certified a block or had no peer ahead. */
    private long getProgressMillis() {
        return Math.max(behindSinceMillis, chain.getCertifiedMillis());
    }

    /** Returns true if it started a download from the candidate. */
    private boolean requestCatchUp(SyncSources.Candidate candidate) {
        PeerStatus status = candidate.status();
        long nextHeight = chain.getCertifiedHeight() + 1;
        long reachedHeight = Math.min(status.certifiedHeight(), peerHeights.getClusterHeight());
        int snapshotInterval = context.cluster().getParameters().snapshotInterval();
        long nowMillis = context.getNowMillis();
        boolean isSnapshotAhead = reachedHeight > chain.getDecidedHeight() + snapshotInterval + LAG_BLOCKS;
        boolean needsSnapshot =
                (isSnapshotAhead && nowMillis < snapshotDeadlineMillis) || status.firstRetainedHeight() > nextHeight;
        // A liar that serves blocks fastest is the first candidate, and must not receive every retry.
        boolean isRetryDue = isSnapshotAhead
                && nowMillis >= fallbackMillis + SNAPSHOT_WAIT_MILLIS
                && !triedSnapshotSources.get(candidate.peer());
        boolean isFallbackDue = reachedHeight >= nextHeight
                && nowMillis >= Math.max(fallbackMillis, getProgressMillis()) + SNAPSHOT_FALLBACK_MILLIS;
        if ((needsSnapshot || isRetryDue || isFallbackDue) && !snapshotDownload.isRunning()) {
            // A peer that falsely claims to have removed the next block must not postpone the fallback.
            if (!needsSnapshot) {
                fallbackMillis = nowMillis;
            }
            startSnapshotDownload(candidate.peer());
            return true;
        }
        if (needsSnapshot) {
            return false;
        }
        long windowBlocks = Math.clamp(WINDOW_BYTES / downloads.getRecentBlockBytes(), 2, 1024);
        long lastHeight = Math.min(Math.min(targetHeight, status.certifiedHeight()), nextHeight + windowBlocks);
        LongPredicate isNeeded = height -> height <= lastHeight
                && !waitingBlocks.containsKey(height)
                && !downloads.isRequested(height, height == nextHeight ? HEDGE_MILLIS : Long.MAX_VALUE);
        // The next block may exceed the limit, so that stalling sources cannot hold every download.
        long firstHeight = LongStream.rangeClosed(
                        nextHeight, downloads.getDownloadCount() < MAX_DOWNLOADS ? lastHeight : nextHeight)
                .filter(isNeeded)
                .findFirst()
                .orElse(0);
        if (firstHeight != 0) {
            downloads.startDownload(candidate.peer(), firstHeight, isNeeded, /* isBackfill= */ false);
        }
        return firstHeight != 0;
    }

    private void startSnapshotDownload(int peer) {
        triedSnapshotSources.set(peer);
        if (triedSnapshotSources.cardinality() > context.cluster().getGenesis().getFaultBound()) {
            triedSnapshotSources.clear();
        }
        snapshotDownload.startDownload(peer);
    }

    private void requestBackfill(SyncSources.Candidate candidate) {
        if (downloads.getDownloadCount() >= MAX_BACKFILL_DOWNLOADS) {
            return;
        }
        long lastHeight = Math.min(backfillHeight, candidate.status().certifiedHeight());
        LongPredicate isNeeded = height -> height <= lastHeight
                && !backfilledMillis.containsKey(height)
                && !downloads.isRequested(height, Long.MAX_VALUE)
                && archive.findMissingHeight(height) == height;
        long height = archive.findMissingHeight(sources.getFirstBackfillHeight(candidate));
        while (height <= lastHeight && !isNeeded.test(height)) {
            height = archive.findMissingHeight(height + 1);
        }
        if (height <= lastHeight) {
            downloads.startDownload(candidate.peer(), height, isNeeded, /* isBackfill= */ true);
        }
    }

    private void handleVerifiedBlock(CertifiedBlock block) {
        if (block.getHeight() > chain.getCertifiedHeight()) {
            waitingBlocks.put(block.getHeight(), block);
        } else if (block.getHeight() <= backfillHeight) {
            context.ports().store().appendFetchedBlock(block);
            backfilledMillis.put(block.getHeight(), context.getNowMillis());
        }
        nextPollMillis = Long.MIN_VALUE;
    }
}
