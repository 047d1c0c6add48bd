package org.nauset.simulator.adversary;

import com.google.common.hash.Hashing;
import java.util.Collections;
import java.util.List;
import org.nauset.protocol.genesis.Genesis;

/** Orders the honest validators differently for each creator and round. All liars get the same order without communication. */
final class VictimRanking {
    private final List<Integer> honestPeers;
    private final int holderCount;

    VictimRanking(AdversaryContext context) {
        honestPeers = context.listHonestPeers();
        holderCount = context.countNeededHolders();
    }

    /** From 0 to the number of honest validators, exclusive. */
    int computeRank(int honestPeer, int creator, long round) {
        long offset = Hashing.farmHashFingerprint64()
                .hashLong(round * Genesis.MAX_VALIDATOR_COUNT + creator)
                .asInt();
        return Math.floorMod(Collections.binarySearch(honestPeers, honestPeer) + offset, honestPeers.size());
    }

    /** True for just enough honest validators to form a quorum with the liars. */
    boolean isNeededHolder(int honestPeer, int creator, long round) {
        return computeRank(honestPeer, creator, round) < holderCount;
    }
}
