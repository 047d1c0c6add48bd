package org.nauset.simulator.cluster;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.nauset.consensus.port.ParentOverride;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.unit.SignedHeader;
import org.nauset.simulator.engine.SeededRandom;

/**
 * Has the effect of a scheduler that decides which units reach an honest validator before it creates its own: it links
 * exactly a quorum, and avoids a few creators that change with the round. Their units get so few supporters that the
 * votes on them split, which reaches the coin rounds.
 */
public final class AdversarialParents implements ParentOverride {
    private final int ownIndex;
    private final int quorumSize;
    private final long clusterSeed;
    private final SeededRandom random;

    /** @param clusterSeed the same on every validator, so that all avoid the same creators */
    public AdversarialParents(int ownIndex, int quorumSize, long clusterSeed, SeededRandom random) {
        this.ownIndex = ownIndex;
        this.quorumSize = quorumSize;
        this.clusterSeed = clusterSeed;
        this.random = random;
    }

    /** The same scheduler in another epoch. */
    AdversarialParents withCommittee(Committee committee, int committeeIndex) {
        return new AdversarialParents(committeeIndex, committee.getQuorumSize(), clusterSeed, random);
    }

    @Override
    public List<SignedHeader> selectParents(List<SignedHeader> admitted, List<SignedHeader> selected) {
        if (admitted.size() < quorumSize) {
            return selected;
        }
        long roundSeed =
                clusterSeed + 1_000 * admitted.getFirst().getReference().round();
        double bias = new SplittableRandom(roundSeed - 1).nextInt(3) * 2.0;
        NavigableMap<Double, SignedHeader> ranked = new TreeMap<>();
        for (SignedHeader header : admitted) {
            int creator = header.getReference().creator();
            double avoidance = creator == ownIndex ? -1 : new SplittableRandom(roundSeed + creator).nextDouble();
            ranked.put(bias * avoidance + random.nextDouble(), header);
        }
        return ranked.values().stream()
                .limit(quorumSize)
                .sorted(Comparator.comparing(SignedHeader::getReference))
                .toList();
    }
}
