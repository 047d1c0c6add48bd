package org.nauset.consensus.sync;

import java.util.function.BooleanSupplier;
import org.nauset.consensus.block.CertifiedChain;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.port.TaskRunner.Priority;
import org.nauset.consensus.sync.PeerPool.Candidate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses between deciding blocks from units and downloading them. See journal/catch-up.md, and {@link SuspensionPolicy}.
 *
 * <p>{@link #selectState} holds every transition. The first matching row applies; "held" means that {@link HeldUnits}
 * decide the next height.
 *
 * <pre>
 * from                            condition                                       to
 * any                             a snapshot behind, not held, in the first 3 s   AWAITING_SNAPSHOT
 * any                             far behind, not held                            DOWNLOADING
 * any                             this validator does not vote                    OBSERVING
 * any                             the rounds are suspended                        OBSERVING
 * any                             for 600 ms after a resumption for a slowdown    STALLED
 * any                             for 12 blocks after another resumption          DOWNLOADING
 * any                             a peer is ahead, no block for 600 ms            STALLED
 * any                             lagging, the cluster has no block for 600 ms    STALLED
 * any                             far behind                                      REPLAYING
 * REPLAYING                       lagging                                         REPLAYING
 * AWAITING_SNAPSHOT, DOWNLOADING  below the target and the cluster's height       DOWNLOADING
 * any                                                                             FOLLOWING
 * </pre>
 *
 * <p>While blocks exceed one reply and the next one is held or decided, only the first rule for STALLED applies, and it also waits
 * as long as a download would take.
 *
 * <p>The rules that save copies by not fetching or not requesting hold only while the cluster certifies blocks without
 * this validator, or for a bounded time. Liars can renew that condition only by completing checkpoints.
 */
final class CatchUpPolicy {
    private static final Logger LOGGER = LoggerFactory.getLogger(CatchUpPolicy.class);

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
    static final int LAG_BLOCKS = 5;

    /** About as many rounds as can wait, as pending units, for a delayed connection. */
    private static final int MAX_IN_FLIGHT_ROUNDS = 256;

    /** Downloads of larger blocks are slower than the cluster. The standard load makes blocks of 1 to 3 MB. */
    private static final long MAX_FOLLOWED_BLOCK_BYTES = 3L * PeerMessage.SYNC_REPLY_BYTES;

    /** These blocks after a suspension hold units whose attestations were not received, so downloading them is cheaper. */
    private static final int RESUMPTION_BLOCKS = 12;

    private static final long STALL_MILLIS = 600;

    /** A cluster that needs longer for LAG_BLOCKS may be waiting for this validator. */
    private static final long CLUSTER_PROGRESS_MILLIS = 2000;

    /** Without a block for this long, neither downloads nor a queue on the link are known to make progress. */
    private static final long BLOCK_TIMEOUT_MILLIS = 3000;

    /** After this long without the next block, a snapshot is requested too: the peers ahead may all have skipped it. */
    private static final long SNAPSHOT_FALLBACK_MILLIS = 10_000;

    /**
     * A catch-up downloads only snapshots for this long. Then it downloads blocks too, and retries a failed snapshot at most
     * this often: one that takes longer than snapshot_interval blocks to arrive never closes the lag by itself.
     */
    static final long SNAPSHOT_WAIT_MILLIS = 3000;

    private final CoreContext context;
    private final CertifiedChain chain;
    private final PeerHeights peerHeights;
    private final PeerPool sources;
    private final HeldUnits heldUnits;
    private final BooleanSupplier isSigning;
    private final SuspensionPolicy suspension = new SuspensionPolicy();
    private final HeightProgress clusterProgress = new HeightProgress(LAG_BLOCKS, CLUSTER_PROGRESS_MILLIS);
    private final HeightProgress blockProgress = new HeightProgress(1, STALL_MILLIS);
    private final HeightProgress arrivalProgress = new HeightProgress(1, BLOCK_TIMEOUT_MILLIS);

    private State state = State.FOLLOWING;

    /** Blocks are downloaded up to this height. */
    private long targetHeight;

    /** The units above this height are queued on a slow link, and are not requested again. Otherwise Long.MAX_VALUE. */
    private long arrivedHeight = Long.MAX_VALUE;

    private long behindSinceMillis;

    /** The end of the downloads that follow a suspension. */
    private long resumptionEndMillis = Long.MIN_VALUE;

    private long farBehindSinceMillis = Long.MAX_VALUE;

    CatchUpPolicy(
            CoreContext context,
            CertifiedChain chain,
            PeerHeights peerHeights,
            PeerPool sources,
            HeldUnits heldUnits,
            BooleanSupplier isSigning) {
        this.context = context;
        this.chain = chain;
        this.peerHeights = peerHeights;
        this.sources = sources;
        this.heldUnits = heldUnits;
        this.isSigning = isSigning;
    }

    void start() {
        behindSinceMillis = context.getNowMillis();
    }

    boolean isObserving() {
        return state == State.OBSERVING;
    }

    boolean isSuspended() {
        return suspension.isSuspended();
    }

    /** See {@link SuspensionPolicy#recordTask}. */
    void recordTask(long durationMillis) {
        suspension.recordTask(durationMillis);
    }

    /** True if this validator has recently been too slow for the rounds. */
    boolean isTooSlow() {
        return suspension.isTooSlow(context.getNowMillis());
    }

    boolean isAwaitingSnapshot() {
        return state == State.AWAITING_SNAPSHOT;
    }

    boolean needsDownloads() {
        return chain.getCertifiedHeight() < targetHeight || isFarBehind();
    }

    /** The last block to request. */
    long getLastHeight() {
        return Math.min(targetHeight, arrivedHeight);
    }

    /** True if peers may still wait for this validator's share of height. A slow validator sends none that an honest peer's block replaces. */
    boolean isRecent(long height) {
        return height > peerHeights.getClusterHeight() - (isTooSlow() && isDownloading() ? 0 : FAR_BEHIND_BLOCKS);
    }

    /** The critical workers are idle while nothing is decided, and the background ones starve on a busy host. */
    Priority getVerificationPriority() {
        return isDownloading() || mustCloseLag() ? Priority.CRITICAL : Priority.BACKGROUND;
    }

    boolean isFarBehind() {
        return peerHeights.getClusterHeight() > chain.getDecidedHeight() + FAR_BEHIND_BLOCKS;
    }

    /** False while this validator needs its CPU to catch up. */
    boolean shouldAttest() {
        return (state == State.FOLLOWING || state == State.STALLED) && !(isTooSlow() && isLagging());
    }

    /** False while downloads will overtake anything decided here. */
    boolean needsUnits() {
        return !isDownloading() || (context.isVoting() && isBlockingCluster());
    }

    boolean hasUnitsInFlight() {
        return arrivedHeight != Long.MAX_VALUE;
    }

    boolean isLagging() {
        return peerHeights.getClusterHeight() > chain.getCertifiedHeight() + LAG_BLOCKS;
    }

    boolean hasUsefulSnapshot(Candidate candidate) {
        long reachedHeight = Math.min(candidate.status().certifiedHeight(), getDownloadableHeight());
        return isSnapshotBehind(reachedHeight)
                || canReplaceDownloads(candidate)
                || (reachedHeight > chain.getCertifiedHeight() && getStallMillis() >= SNAPSHOT_FALLBACK_MILLIS);
    }

    /** Applies and logs every transition, and sets the target height for the new state. */
    void updateState(long nowMillis) {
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
        updateSuspension(nowMillis);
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
        } else if (state == State.STALLED || (state == State.OBSERVING && !isSuspended())) {
            // A single claim may be a lie, so it extends the target only a little.
            targetHeight = Math.min(peerHeights.getHighestHeight(), chain.getDecidedHeight() + FAR_BEHIND_BLOCKS);
            if (mustCloseLag()) {
                targetHeight = Math.max(targetHeight, peerHeights.getClusterHeight());
            }
        }
    }

    private void updateSuspension(long nowMillis) {
        boolean wasSuspended = isSuspended();
        suspension.recordHeights(
                nowMillis,
                chain.getCertifiedHeight(),
                peerHeights.getAnnouncedHeight(),
                isDownloading() || !heldUnits.hasAdmittedRound(peerHeights.getQuorumHeight()),
                isSigning.getAsBoolean()
                        && !sources.isOwnLinkSlow()
                        && chain.getRecentBlockBytes() <= MAX_FOLLOWED_BLOCK_BYTES);
        if (isSuspended() != wasSuspended) {
            LOGGER.info(
                    "{} at certifiedHeight={}, clusterHeight={}",
                    wasSuspended ? "resuming the rounds" : "too slow for the rounds; following by blocks",
                    chain.getCertifiedHeight(),
                    peerHeights.getAnnouncedHeight());
        }
        if (isSuspended()) {
            resumptionEndMillis = nowMillis + BLOCK_TIMEOUT_MILLIS;
            targetHeight = peerHeights.getClusterHeight();
        } else if (suspension.hasClusterSlowed(nowMillis)) {
            resumptionEndMillis = Math.min(resumptionEndMillis, nowMillis + STALL_MILLIS);
        } else if (wasSuspended) {
            targetHeight = peerHeights.getClusterHeight() + RESUMPTION_BLOCKS;
        } else if (chain.getCertifiedHeight() >= targetHeight) {
            resumptionEndMillis = Long.MIN_VALUE;
        }
    }

    private boolean isResuming(long nowMillis) {
        return nowMillis < resumptionEndMillis;
    }

    private State selectState(long nowMillis) {
        boolean isBelowTarget = chain.getDecidedHeight() < targetHeight;
        if (isFarBehind() && isBelowTarget) {
            return isSnapshotBehind(getDownloadableHeight()) && nowMillis - farBehindSinceMillis < SNAPSHOT_WAIT_MILLIS
                    ? State.AWAITING_SNAPSHOT
                    : State.DOWNLOADING;
        }
        // Before f + 1 statuses have arrived, it is unknown whether a snapshot will skip the next blocks.
        if (isSuspended() || (!context.isVoting() && peerHeights.getClusterHeight() > 0)) {
            return State.OBSERVING;
        }
        if (isResuming(nowMillis)) {
            return suspension.hasClusterSlowed(nowMillis) ? State.STALLED : State.DOWNLOADING;
        }
        if (getStallMillis() >= STALL_MILLIS + computeDownloadMillis() || mustCloseLag()) {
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

    /** True if the cluster may be waiting for this validator's shares, which it can sign only after the certified blocks. */
    private boolean mustCloseLag() {
        return isLagging() && !blockProgress.isRising(context.getNowMillis()) && computeDownloadMillis() == 0;
    }

    /**
     * How long a source needs for a recent block, if that exceeds one reply and the next block can be built here; otherwise 0.
     * Such a download costs more CPU time than deciding does, and would keep a busy validator behind.
     */
    private long computeDownloadMillis() {
        long height = chain.getCertifiedHeight() + 1;
        boolean isCostly = chain.getRecentBlockBytes() > PeerMessage.SYNC_REPLY_BYTES
                && (height <= chain.getDecidedHeight() || heldUnits.findDecidableHeight(height, height) == height);
        return isCostly
                ? chain.getRecentBlockBytes() / SyncServer.computeBytesPerMillisecond(context.getValidatorCount())
                : 0;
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
}
