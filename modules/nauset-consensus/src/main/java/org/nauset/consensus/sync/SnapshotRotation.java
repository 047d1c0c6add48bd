package org.nauset.consensus.sync;

import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.sync.SyncSources.Candidate;

/**
 * Chooses the sources of snapshots. A rotation ends after f + 1 peers, which include an honest one. Liars can keep the best
 * ratings and claim any heights, so only the first choice of a rotation is by rating, and the others are random.
 */
final class SnapshotRotation {
    static final int NO_SOURCE = -1;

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
     * Returns a tried peer only if candidates has no other, and NO_SOURCE if it is empty.
     *
     * @param candidates best rating first
     */
    int selectSource(List<Candidate> candidates) {
        if (candidates.isEmpty()) {
            return NO_SOURCE;
        }
        List<Candidate> untried = candidates.stream()
                .filter(candidate -> !isTried(candidate.peer()))
                .toList();
        return triedPeers.isEmpty() || untried.isEmpty()
                ? candidates.getFirst().peer()
                : untried.get(random.nextInt(untried.size())).peer();
    }

    void recordRequest(int peer) {
        triedPeers.set(peer);
        if (triedPeers.cardinality() > faultBound) {
            triedPeers.clear();
        }
    }
}
