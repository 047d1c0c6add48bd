package org.nauset.consensus.sync;

import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.sync.PeerPool.Candidate;

/**
 * Chooses the sources of snapshots. A rotation ends after f + 1 peers, which include an honest one. Liars can keep the best
 * ratings and claim any heights, so only the first choice of a rotation is by rating, and the others are random.
 */
final class SnapshotRotation {
    private final int faultBound;
    private final RandomGenerator random;
    private final BitSet triedPeers = new BitSet();

    SnapshotRotation(CoreContext context) {
        faultBound = context.cluster().getCommittee().getFaultBound();
        random = context.createRandom("snapshot sources");
    }

    boolean isTried(int peer) {
        return triedPeers.get(peer);
    }

    /**
     * Returns a tried peer only if candidates has no other, and null if it is empty.
     *
     * @param candidates best rating first
     */
    @Nullable
    Candidate selectSource(List<Candidate> candidates) {
        if (candidates.isEmpty()) {
            return null;
        }
        List<Candidate> untried = candidates.stream()
                .filter(candidate -> !isTried(candidate.peer()))
                .toList();
        return triedPeers.isEmpty() || untried.isEmpty()
                ? candidates.getFirst()
                : untried.get(random.nextInt(untried.size()));
    }

    void recordRequest(int peer) {
        triedPeers.set(peer);
        if (triedPeers.cardinality() > faultBound) {
            triedPeers.clear();
        }
    }
}
