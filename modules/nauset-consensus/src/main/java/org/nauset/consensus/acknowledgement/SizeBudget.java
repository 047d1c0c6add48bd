package org.nauset.consensus.acknowledgement;

import java.util.Arrays;
import org.nauset.protocol.genesis.Committee;

/**
 * Classifies units by their bytes, or by their envelopes. An ordinary unit has at most twice the median size, which f liars cannot
 * raise above an honest creator's. A larger one is light if its creator has delivered a similar one to a quorum, and if it fits a
 * max-min fair share of one budget. See journal/ordinary-units.md.
 */
final class SizeBudget {
    private static final int ORDINARY_MEDIAN_FACTOR = 2;
    /**
     * A larger unit is heavy unless it is below half the reference size. Its copies leave the creator one after another, so an early link
     * would make the last recipients fetch it.
     */
    private static final int MAX_LIGHT_MEDIAN_FACTOR = 8;
    /** Sizes within this factor count as similar. */
    private static final long NEAR_FACTOR = 2;
    /** A unit's size varies with the duration of its round. */
    private static final int MAX_GROWTH_FACTOR = 3;
    /** A creator without a unit in so many rounds does not count, so stopped ones do not hold the median down. */
    private static final int CURRENT_ROUND_COUNT = 3;

    private static final double DELIVERY_HALF_LIFE_ROUNDS = 64;

    private static final class Creator {
        /** The quorum round at the admission of its newest unit. */
        long admittedRound = Long.MIN_VALUE;

        int newestSize;
        boolean isNewestPlausible;
        /** The quorum round at the arrival of its newest pipelined payload. */
        long pipelinedRound = Long.MIN_VALUE;

        int pipelinedSize;
        long deliveredRound;
        double deliveredSize;
    }

    private final SizeScale scale;
    private final int quorumSize;
    private final Creator[] creators;

    SizeBudget(Committee committee, SizeScale scale) {
        this.scale = scale;
        quorumSize = committee.getQuorumSize();
        creators = new Creator[committee.getValidatorCount()];
        Arrays.setAll(creators, _ -> new Creator());
    }

    boolean isSmall(int size) {
        return size <= scale.smallSize();
    }

    /** In multiples of the reference size, or of the ordinary size if that is larger. */
    double computeWeight(int size, long quorumRound) {
        return (double) size / Math.max(scale.referenceSize(), computeOrdinarySize(computeMedianSize(quorumRound)));
    }

    boolean isOrdinary(int size, long quorumRound) {
        return isSmall(size) || size <= computeOrdinarySize(computeMedianSize(quorumRound));
    }

    /** Records an admitted unit. Returns true if size makes it heavy. */
    boolean recordUnit(int creatorIndex, int size, boolean isSuspected, long quorumRound) {
        Creator creator = creators[creatorIndex];
        creator.admittedRound = quorumRound;
        creator.newestSize = size;
        creator.isNewestPlausible = isPlausible(creatorIndex, size, isSuspected, quorumRound);
        // Under a high load, relaying even the ordinary units of f withholders would slow the rounds.
        return !creator.isNewestPlausible
                || (isSuspected && size > NEAR_FACTOR * scale.smallSize())
                || (!isSmall(size) && exceedsShare(size, quorumRound));
    }

    /**
     * The payload counts towards the median at once. After a slow round, the units of creators that do not pipeline would otherwise be
     * compared with the payloads of the round before.
     */
    void recordPipelinedPayload(int creatorIndex, int size, long quorumRound) {
        creators[creatorIndex].pipelinedRound = quorumRound;
        creators[creatorIndex].pipelinedSize = size;
    }

    /** True if size is ordinary, or near the ordinary size or the creator's delivered size. */
    boolean isPlausible(int creatorIndex, int size, boolean isSuspected, long quorumRound) {
        if (isSmall(size)) {
            return true;
        }
        return isSuspected
                ? isOrdinary(size, quorumRound)
                : size <= MAX_GROWTH_FACTOR * computeDeliveredSize(creators[creatorIndex], quorumRound)
                        || isNearOrdinary(size, quorumRound);
    }

    boolean isNearOrdinary(int size, long quorumRound) {
        return size <= NEAR_FACTOR * computeOrdinarySize(computeMedianSize(quorumRound));
    }

    /** Nearly a quorum has received a unit of size from the creator itself. */
    void recordDelivery(int creatorIndex, int size, long quorumRound) {
        Creator creator = creators[creatorIndex];
        creator.deliveredSize = Math.max(size, computeDeliveredSize(creator, quorumRound));
        creator.deliveredRound = quorumRound;
    }

    void forgetDeliveries(int creatorIndex) {
        creators[creatorIndex].deliveredSize = 0;
    }

    /**
     * Implausible units take no part of the budget, or liars could use it up at a few validators with units that nobody links. Nor do
     * much larger ones, so a flood of full units leaves the busy honest creators light.
     */
    private boolean exceedsShare(int size, long quorumRound) {
        long medianSize = computeMedianSize(quorumRound);
        long ordinarySize = computeOrdinarySize(medianSize);
        if (size > scale.referenceSize() / 2 && size > MAX_LIGHT_MEDIAN_FACTOR * medianSize) {
            return true;
        }
        long usedSize = 0;
        for (Creator creator : creators) {
            if (creator.isNewestPlausible
                    && creator.newestSize <= NEAR_FACTOR * size
                    && isCurrent(creator, quorumRound)) {
                usedSize += Math.max(0, Math.min(creator.newestSize, size) - ordinarySize);
            }
        }
        return usedSize > scale.referenceSize() + medianSize * creators.length / 2;
    }

    private long computeOrdinarySize(long medianSize) {
        return Math.max(scale.smallSize(), ORDINARY_MEDIAN_FACTOR * medianSize);
    }

    /** Zeros complete a quorum of sizes, so that liars are a minority of them. */
    private long computeMedianSize(long quorumRound) {
        int[] sizes = new int[creators.length];
        int currentCount = 0;
        for (Creator creator : creators) {
            if (isCurrent(creator, quorumRound)) {
                sizes[currentCount++] = Math.max(
                        creator.newestSize, creator.pipelinedRound >= quorumRound - 1 ? creator.pipelinedSize : 0);
            }
        }
        int sizeCount = Math.max(currentCount, quorumSize);
        Arrays.sort(sizes, 0, sizeCount);
        return sizes[sizeCount / 2];
    }

    private static boolean isCurrent(Creator creator, long quorumRound) {
        return creator.admittedRound >= quorumRound - CURRENT_ROUND_COUNT;
    }

    private static double computeDeliveredSize(Creator creator, long quorumRound) {
        return creator.deliveredSize
                * StrictMath.pow(0.5, (quorumRound - creator.deliveredRound) / DELIVERY_HALF_LIFE_ROUNDS);
    }
}
