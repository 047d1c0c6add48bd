package org.nauset.consensus.fetch;

import java.util.Arrays;
import java.util.BitSet;
import org.nauset.consensus.dag.Slot;
import org.nauset.protocol.unit.UnitHeader;

/**
 * Finds the creators that send their units to only some peers. A unit that links such a unit is pending at the other
 * peers until they have fetched it. An honest creator sends every unit to every peer and links its previous one, so its
 * direct deliveries form a chain without gaps. No other validator can cause a gap.
 */
final class WithholdingDetector {
    /** After a gap, this many consecutive units clear the suspicion. It is all that a lost connection costs. */
    private static final int CLEARING_UNIT_COUNT = 8;

    /** A retransmission stalls a connection for fewer rounds than this; a creator further behind is silent. */
    private static final int MAX_TRANSIT_ROUNDS = 8;

    /** Other peers' copies may lead an honest creator's own by this many rounds. */
    private static final int MAX_OVERTAKEN_ROUNDS = 2;

    private final long[] deliveredRounds;
    /** By creator, how many more consecutive units it must deliver. */
    private final int[] remainingUnitCounts;

    /** The suspected creators whose gap has a unit. One that was down causes a gap without any. */
    private final BitSet omittingCreators = new BitSet();

    /** @param startRound the round of the epoch's implicit units */
    WithholdingDetector(int validatorCount, long startRound) {
        deliveredRounds = new long[validatorCount];
        Arrays.fill(deliveredRounds, startRound);
        remainingUnitCounts = new int[validatorCount];
    }

    /** Call for each unit that arrives without a parent list; replies and repetitions have one. */
    void recordBroadcast(int peer, UnitHeader header) {
        long previousRound = deliveredRounds[peer];
        if (peer != header.creator() || header.round() <= previousRound) {
            return;
        }
        boolean isConsecutive = header.round() == previousRound + 1
                || header.weakParents().stream()
                        .anyMatch(parent -> parent.creator() == peer && parent.round() == previousRound);
        remainingUnitCounts[peer] = isConsecutive ? Math.max(0, remainingUnitCounts[peer] - 1) : CLEARING_UNIT_COUNT;
        deliveredRounds[peer] = header.round();
        if (!isSuspected(peer)) {
            omittingCreators.clear(peer);
        }
    }

    /** Call before {@link #recordBroadcast} if the creator has a unit between its delivered round and the new one. */
    void recordOmission(int creator) {
        omittingCreators.set(creator);
    }

    long getDeliveredRound(int creator) {
        return deliveredRounds[creator];
    }

    boolean isSuspected(int creator) {
        return remainingUnitCounts[creator] > 0;
    }

    /** @param admittedRound that of the creator's newest unit from any peer */
    boolean hasOmittedUnits(int creator, long admittedRound) {
        return omittingCreators.get(creator) || admittedRound > deliveredRounds[creator] + MAX_OVERTAKEN_ROUNDS;
    }

    /** True if the unit of slot is probably not on its way from its creator. */
    boolean isWithheld(Slot slot) {
        return isSuspected(slot.creator()) || slot.round() > deliveredRounds[slot.creator()] + MAX_TRANSIT_ROUNDS;
    }
}
