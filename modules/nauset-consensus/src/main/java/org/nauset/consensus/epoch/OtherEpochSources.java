package org.nauset.consensus.epoch;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.context.PeerOutbox;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.port.BackfillStatus;
import org.nauset.consensus.port.CorePorts;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.consensus.sync.OtherEpochSync;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.genesis.Committee;

/**
 * Supplies what a session's own committee cannot. A validator that is epochs behind gets a snapshot or blocks from the newest
 * committee, because too few members of its own may remain, and a new member may be the only holder of the last block.
 * A current validator gets the blocks that only departed members hold.
 */
final class OtherEpochSources {
    /** The own committee normally ends the lag within this time. */
    private static final long DOWNLOAD_DELAY_MILLIS = 3000;

    /** A removed validator that has received no block for this long retires without the remaining ones. */
    private static final long RETIREMENT_TIMEOUT_MILLIS = 20_000;

    /** After this long, departed members are asked for blocks that members claim too, because a liar can supply them slowly. */
    private static final long BACKFILL_TIMEOUT_MILLIS = 40_000;

    /** After a session's start, a departed member has this long to connect and report its blocks. */
    private static final long REPORT_TIMEOUT_MILLIS = 10_000;

    private static final long OFFER_INTERVAL_MILLIS = 250;

    private final RunnerContext context;
    private final EpochSession session;
    private final ClusterContext cluster;
    private final long startMillis;
    private @Nullable OtherEpochSync sync;
    private long nextOfferMillis = Long.MIN_VALUE;

    /** When the session's epoch was last the newest known one. */
    private long currentMillis;

    /** When backfill last expected no block from a member. */
    private long completeMillis;

    OtherEpochSources(RunnerContext context, EpochSession session, ClusterContext cluster) {
        this.context = context;
        this.session = session;
        this.cluster = cluster;
        currentMillis = context.ports().clock().getMonotonicMillis();
        completeMillis = currentMillis;
        startMillis = currentMillis;
    }

    void handleMessage(int memberIndex, PeerMessage message) {
        if (sync == null || !message.getType().isValidInAnyEpoch()) {
            return;
        }
        int peerIndex = sync.getCommittee().findCommitteeIndex(memberIndex);
        if (peerIndex >= 0
                && (sync.getCommittee().epoch() > session.getNumber() || session.findPeerIndex(memberIndex) < 0)) {
            sync.handleMessage(peerIndex, message);
        }
    }

    /** Returns when to call it again. */
    long runStep() {
        long nowMillis = context.ports().clock().getMonotonicMillis();
        int newestEpoch = context.proofs().getChain().getNewest().getNumber();
        if (newestEpoch > session.getNumber()) {
            return downloadEpochEnd(nowMillis, newestEpoch);
        }
        currentMillis = nowMillis;
        if (nowMillis >= nextOfferMillis) {
            nextOfferMillis = nowMillis + OFFER_INTERVAL_MILLIS;
            context.ports().store().setOfferedHeights(findOfferedHeights(nowMillis, newestEpoch));
        }
        BackfillStatus backfill = session.core.getBackfillStatus();
        if (backfill.missingHeights().isEmpty()) {
            completeMillis = nowMillis;
        }
        boolean needsDepartedMembers = backfill.missingHeights().isEmpty()
                ? !backfill.unobtainableHeights().isEmpty()
                : nowMillis >= completeMillis + BACKFILL_TIMEOUT_MILLIS;
        return newestEpoch > 0 && !session.isRetired() && needsDepartedMembers
                ? getSync(newestEpoch - 1).downloadHistory()
                : Long.MAX_VALUE;
    }

    /** True if an epoch without this validator has ordered, so that nobody needs this one's votes, and no peer supplies the next block. */
    boolean isEpochEndUnobtainable() {
        long stalledSinceMillis =
                Math.max(currentMillis, session.core.getChain().getCertifiedMillis());
        EpochChain epochs = context.proofs().getChain();
        int newestEpoch = epochs.getNewest().getNumber();
        // A further change disconnects the validator, and its proof shows as much as the peers' claims would.
        return newestEpoch > session.getNumber()
                && (epochs.getEpoch(newestEpoch - 1).committee().isRemoved(context.ownMemberIndex())
                        || (sync != null && sync.getCommittee().epoch() == newestEpoch && sync.hasEpochOrdered()))
                && context.ports().clock().getMonotonicMillis() >= stalledSinceMillis + RETIREMENT_TIMEOUT_MILLIS;
    }

    /** The core asks no departed member, so its unobtainable heights are no proof of a loss. */
    private LongRanges findOfferedHeights(long nowMillis, int newestEpoch) {
        if (newestEpoch == 0 || session.isRetired()) {
            return LongRanges.EMPTY;
        }
        Committee previous =
                context.proofs().getChain().getEpoch(newestEpoch - 1).committee();
        if (previous.listMemberIndexes().stream().allMatch(index -> session.findPeerIndex(index) >= 0)) {
            return LongRanges.EMPTY;
        }
        LongRanges heights = getSync(newestEpoch - 1).findOfferedHeights();
        return nowMillis < startMillis + REPORT_TIMEOUT_MILLIS ? LongRanges.from(1) : heights;
    }

    private long downloadEpochEnd(long nowMillis, int newestEpoch) {
        // The proof is durable before the block, so after a power loss it may hold the only copy of the checkpoint.
        Checkpoint last =
                context.proofs().getChain().getProofs().get(session.getNumber()).checkpoint();
        if (!context.ports().store().isFull()) {
            session.core.getChain().offerCheckpoint(last);
        }
        if (nowMillis < currentMillis + DOWNLOAD_DELAY_MILLIS) {
            return currentMillis + DOWNLOAD_DELAY_MILLIS;
        }
        OtherEpochSync newest = getSync(newestEpoch);
        List<Integer> memberIndexes = newest.getCommittee().listMemberIndexes();
        return newest.downloadEpochEnd(
                last.header().height(),
                peer -> session.findPeerIndex(memberIndexes.get(peer)) < 0 || isCoreWithoutSources(),
                newest.getCommittee().isRemoved(context.ownMemberIndex()));
    }

    /** With fewer than f + 1 peers ahead, the core downloads only a few blocks per stall, because their claims may be lies. */
    private boolean isCoreWithoutSources() {
        CoreStatus status = session.core.getStatus();
        return status.clusterHeight() <= status.certifiedHeight();
    }

    private OtherEpochSync getSync(int epochNumber) {
        if (sync == null || sync.getCommittee().epoch() != epochNumber) {
            Epoch epoch = context.proofs().getChain().getEpoch(epochNumber);
            CorePorts ports = context.createCorePorts(epoch.committee(), session);
            sync = new OtherEpochSync(
                    new CoreContext(
                            new ClusterContext(cluster.getClusterGenesis(), epoch, cluster.getSchemes()),
                            context.createSettings(epoch.committee()),
                            null,
                            ports,
                            new PeerOutbox(ports.network(), ports.clock())),
                    session.core.getChain());
        }
        return sync;
    }
}
