package org.nauset.validator.submission;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;

/**
 * Divides this validator's units among members by weighted, self-clocked fair queueing. Not thread-safe.
 *
 * <p>A member's weight falls as its use of the whole cluster rises. A member within its share therefore precedes the
 * heavy ones at every validator, however many validators those spread their load over, and also while its own is down.
 */
final class MemberShares {
    /**
     * The own member's weight is multiplied by up to this, which reserves it an equal share of the cluster. The factor falls
     * to MIN_OWN_FACTOR as the member becomes heavy; otherwise it would starve gateways that have failed over to here.
     */
    private static final double MAX_OWN_FACTOR = 32;

    private static final double MIN_OWN_FACTOR = 2;

    /** A member has the lowest weight, 1, from this multiple of the mean rate on. */
    private static final double HEAVY_RELATIVE_RATE = 1.5;

    /** The weight is 8 at the mean rate and 64 at half of it. A steeper function would make the rates oscillate. */
    private static final double DOUBLINGS_PER_MEAN_RATE = 6;

    /** The one unit that takes a member's backlog after a stall must not count as its lasting demand. */
    private static final double AVERAGED_UNIT_COUNT = 8;

    private final int ownIndex;
    private double[] weights = {};
    private long[] queuedCosts = {};
    /** The mean cost that each member has in a unit. */
    private double[] meanUnitCosts = {};

    private double[] virtualFinishTimes = {};
    private double virtualTime;

    MemberShares(int ownIndex) {
        this.ownIndex = ownIndex;
    }

    void growTables(int memberIndexCount) {
        weights = Arrays.copyOf(weights, memberIndexCount);
        queuedCosts = Arrays.copyOf(queuedCosts, memberIndexCount);
        meanUnitCosts = Arrays.copyOf(meanUnitCosts, memberIndexCount);
        virtualFinishTimes = Arrays.copyOf(virtualFinishTimes, memberIndexCount);
    }

    void updateWeights(ClusterUsage usage) {
        for (int index = 0; index < weights.length; index++) {
            double unusedShare = Math.max(0, HEAVY_RELATIVE_RATE - usage.computeRelativeRate(index));
            double weight = Math.pow(2, DOUBLINGS_PER_MEAN_RATE * unusedShare);
            weights[index] = index == ownIndex ? weight * Math.min(MAX_OWN_FACTOR, MIN_OWN_FACTOR * weight) : weight;
        }
    }

    /** Whether an envelope would be taken within unitCount units, if the others keep up their current use. Each member may queue one envelope of any size. */
    boolean hasRoom(int memberIndex, int cost, double unitCost, double unitCount) {
        return queuedCosts[memberIndex] == 0
                || computeFairTotal(
                                memberIndex,
                                (double) (queuedCosts[memberIndex] + cost),
                                index -> Math.max((double) queuedCosts[index], unitCount * meanUnitCosts[index]))
                        <= unitCount * unitCost;
    }

    /**
     * The service that all members together receive while one receives amount, if each other member gets its demand up to
     * the same level. The member is within its max-min share of a capacity if this total fits that capacity.
     */
    double computeFairTotal(int memberIndex, double amount, IntToDoubleFunction demands) {
        double level = amount / weights[memberIndex];
        double total = amount;
        for (int index = 0; index < weights.length; index++) {
            if (index != memberIndex) {
                total += Math.min(demands.applyAsDouble(index), level * weights[index]);
            }
        }
        return total;
    }

    /**
     * Returns the virtual finish time of a new envelope. Units take envelopes in that order.
     *
     * @param isGranted true while grants divide the capacity, so that a low weight would only delay what has been granted
     */
    double assignFinishTime(int memberIndex, int cost, boolean isGranted) {
        virtualFinishTimes[memberIndex] =
                Math.max(virtualTime, virtualFinishTimes[memberIndex]) + cost / (isGranted ? 1 : weights[memberIndex]);
        return virtualFinishTimes[memberIndex];
    }

    void recordQueued(Submission submission) {
        queuedCosts[submission.memberIndex] += submission.cost;
    }

    void startUnit() {
        Arrays.setAll(meanUnitCosts, index -> meanUnitCosts[index] * (1 - 1 / AVERAGED_UNIT_COUNT));
    }

    void recordTaken(Submission submission) {
        queuedCosts[submission.memberIndex] -= submission.cost;
        meanUnitCosts[submission.memberIndex] += submission.cost / AVERAGED_UNIT_COUNT;
        virtualTime = Math.max(virtualTime, submission.run.virtualFinishTime);
    }
}
