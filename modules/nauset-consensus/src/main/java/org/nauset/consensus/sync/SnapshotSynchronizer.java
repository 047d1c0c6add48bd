package org.nauset.consensus.sync;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.block.CertifiedChain;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.consensus.message.SnapshotReply;
import org.nauset.consensus.sync.PeerPool.Candidate;

/** Decides when to ask which peer for a snapshot, and installs it. */
final class SnapshotSynchronizer {
    private final CoreContext context;
    private final CertifiedChain chain;
    private final PeerHeights peerHeights;
    private final PeerPool sources;
    private final CatchUpPolicy policy;
    private final SnapshotDownloads snapshotDownloads;
    private final SnapshotRotation snapshotRotation;
    private long snapshotRetryMillis = Long.MIN_VALUE;

    SnapshotSynchronizer(
            CoreContext context,
            CertifiedChain chain,
            PeerHeights peerHeights,
            PeerPool sources,
            CatchUpPolicy policy) {
        this.context = context;
        this.chain = chain;
        this.peerHeights = peerHeights;
        this.sources = sources;
        this.policy = policy;
        snapshotRotation = new SnapshotRotation(context);
        snapshotDownloads = new SnapshotDownloads(context, sources, chain);
    }

    void handleReply(int peer, SnapshotReply reply) {
        snapshotDownloads.handleReply(peer, reply);
    }

    /** Returns true if it has installed a snapshot. */
    boolean installSnapshotIfConfirmed() {
        if (context.ports().store().isFull()
                || !snapshotDownloads.installSnapshotIfConfirmed(peerHeights.getConfirmedHeight())) {
            return false;
        }
        snapshotRetryMillis = Long.MIN_VALUE;
        return true;
    }

    void requestSnapshots() {
        for (int count = snapshotDownloads.countMissingSources(); count > 0; count--) {
            Candidate source = selectSnapshotSource(sources.listCandidates());
            if (source == null) {
                return;
            }
            if (isSnapshotRetryDue(source) && !snapshotDownloads.isRunning()) {
                snapshotRetryMillis = context.getNowMillis() + CatchUpPolicy.SNAPSHOT_WAIT_MILLIS;
            }
            snapshotRotation.recordRequest(source.peer());
            snapshotDownloads.startDownload(source.peer());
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
        return candidate.hasRemovedBlock(chain.getCertifiedHeight() + 1)
                || (policy.isAwaitingSnapshot() && policy.hasUsefulSnapshot(candidate))
                || isSnapshotRetryDue(candidate);
    }

    private boolean isSnapshotRetryDue(Candidate candidate) {
        return policy.hasUsefulSnapshot(candidate)
                && (context.getNowMillis() >= snapshotRetryMillis || snapshotDownloads.isRunning())
                && !snapshotRotation.isTried(candidate.peer());
    }
}
