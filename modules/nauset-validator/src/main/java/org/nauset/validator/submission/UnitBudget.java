package org.nauset.validator.submission;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The cost that one own unit may carry. Not thread-safe.
 *
 * <p>The genesis limits bound a round, but a cluster with slow processors needs seconds for a full one. The budget is the
 * lower of two: that of a {@link RoundController}, and one for a backlog behind the rounds, such as unchecked signatures.
 * The latter settles at a function of the latency from a unit's creation to its checkpoint: a full unit up to
 * FULL_LATENCY_MILLIS, and half as much for each HALVING_MILLIS above that. Every validator sees about the same rounds
 * and latency, so all have about the same budget, whatever their own load. A {@link BudgetFloor} bounds it from below.
 * See journal/overload-control.md.
 */
final class UnitBudget {
    /** About the highest mean latency at which p99 is 3 s. Below it, faults or distance may be the cause. */
    private static final double FULL_LATENCY_MILLIS = 2_200;

    private static final double HALVING_MILLIS = 200;
    /** Latency is proportional to the budget under overload, which gives a loop gain of about 9; this is 1 / (1 + 9). */
    private static final double STEP_FRACTION = 0.1;
    /** 1/256 of a full unit. */
    static final double MAX_HALVING_COUNT = 8;

    /** How long an accepted envelope may have to wait for a unit while the budget is full. Covers a stall of 1 s and a slow round. */
    private static final double MAX_WAIT_MILLIS = 1_500;

    /** With less, a queue could be empty at the next unit although its gateways have a backlog. */
    private static final double MIN_QUEUE_UNIT_COUNT = 1.5;

    /** With these, the first unit after a restart or a catch-up shortens the queue by less than half. */
    private static final long MAX_SAMPLED_ROUND_COUNT = 8;

    private static final double AVERAGED_UNIT_COUNT = 8;

    /** A unit with envelopes, and the budget at its creation. */
    record Sample(long unitIndex, long createdMillis, double halvingCount) {}

    private final int fullCost;
    /** The units after the newest completed one, oldest first; a subset of those that the queue has in flight. */
    private final Deque<Sample> openSamples = new ArrayDeque<>();

    private final RoundController rounds = new RoundController();
    private final BudgetFloor floor = new BudgetFloor();
    private long unitCount;
    private long roundStartMillis;

    /** Per own unit. */
    private double meanRoundCount = 1;

    private double halvingCount;
    /** Of a full unit. */
    private double fraction = 1;

    UnitBudget(int fullCost, long nowMillis) {
        this.fullCost = fullCost;
        roundStartMillis = nowMillis;
    }

    double getFraction() {
        return fraction;
    }

    long getCost() {
        return (long) Math.ceil(fullCost * fraction);
    }

    /** How many units of the current budget may be queued. A reduced budget shows overload, so the queue is shorter. */
    double computeQueueUnitCount() {
        return Math.max(
                MIN_QUEUE_UNIT_COUNT,
                MAX_WAIT_MILLIS * fraction * fraction / (rounds.getMeanRoundMillis() * meanRoundCount));
    }

    /**
     * Call before each own unit. A validator that skips rounds is slow for a reason of its own, which smaller units would
     * not remove, so the controller sees the duration of one round.
     *
     * @param roundCount the rounds since the previous own unit
     * @param meanBytesPerSecond the cluster's rate of final entries, divided by the validator count
     * @param hasBacklog whether the previous own unit left envelopes in the queue
     */
    void startUnit(long roundCount, double meanBytesPerSecond, boolean hasBacklog, long nowMillis) {
        long durationMillis = nowMillis - roundStartMillis;
        if (getMaxHalvingCount() == 0) {
            floor.recordNormalRound(meanBytesPerSecond, durationMillis);
        } else if (hasBacklog) {
            floor.recordBackloggedRound(durationMillis);
        }
        meanRoundCount += (Math.min(roundCount, MAX_SAMPLED_ROUND_COUNT) - meanRoundCount) / AVERAGED_UNIT_COUNT;
        // Without an open unit, the time since the previous one may be the idle round interval.
        rounds.recordRound(openSamples.isEmpty() ? 0 : durationMillis / roundCount);
        roundStartMillis = nowMillis;
        updateFraction();
    }

    Sample recordCreation(long nowMillis) {
        Sample sample = new Sample(unitCount++, nowMillis, halvingCount);
        openSamples.add(sample);
        return sample;
    }

    /** Steps from the budget that caused this latency, so the delay of the feedback causes no overshoot. */
    void recordCompletion(Sample sample, long nowMillis) {
        if (removeSamplesThrough(sample)) {
            long latencyMillis = nowMillis - sample.createdMillis();
            double settledCount = (latencyMillis - FULL_LATENCY_MILLIS) / HALVING_MILLIS;
            halvingCount = Math.clamp(
                    sample.halvingCount() + STEP_FRACTION * (settledCount - sample.halvingCount()),
                    0,
                    MAX_HALVING_COUNT);
            updateFraction();
        }
    }

    /** Returns false if a newer unit has already completed: this one was then late for a reason other than load. */
    boolean removeSamplesThrough(Sample sample) {
        int previousCount = openSamples.size();
        while (!openSamples.isEmpty() && openSamples.getFirst().unitIndex() <= sample.unitIndex()) {
            openSamples.removeFirst();
        }
        return openSamples.size() < previousCount;
    }

    private void updateFraction() {
        fraction = Math.clamp(floor.getCost() / fullCost, Math.pow(0.5, getMaxHalvingCount()), 1);
    }

    private double getMaxHalvingCount() {
        return Math.max(halvingCount, rounds.getHalvingCount());
    }
}
