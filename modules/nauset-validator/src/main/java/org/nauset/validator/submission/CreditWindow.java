package org.nauset.validator.submission;

import org.nauset.consensus.port.ClusterLoad;
import org.nauset.protocol.genesis.Committee;
import org.nauset.validator.submission.OverloadDetector.State;

/**
 * How much cost a validator can take. The <em>window</em> bounds what is accepted and not final, and the <em>intake limit</em>
 * what is in no unit yet. Both follow the recent final rate, so neither needs to know the capacity. Not thread-safe.
 */
final class CreditWindow {
    /** The default unit of 64 validators. Smaller units scale all constant costs down. */
    private static final int MAX_BASE_COST = 160 << 10;

    /** The window is the base cost plus this much of the final rate, so it grows while the latency is lower. */
    private static final double WINDOW_MILLIS = 1100;

    /** The same under overload, where no factor enlarges the window. It exceeds the latency at the cluster's capacity. */
    private static final double OVERLOAD_WINDOW_MILLIS = 1300;

    /** The smaller window itself relieves the uplink for a moment. */
    private static final long UPLINK_HOLD_MILLIS = 3000;

    /**
     * The base cost counts this often, so the window also grows at the latency of a slow disk. On a full uplink it would only wait in
     * the send queues and delay the votes, so it is then just the window's minimum.
     */
    private static final int BASE_FACTOR = 2;

    /**
     * Unless the event loops are late, the window holds this much of the usual rate. Otherwise a latency above WINDOW_MILLIS that
     * the load has not caused would shrink it to the base cost.
     */
    private static final double USUAL_WINDOW_MILLIS = 2200;

    /**
     * Slow hosts and liars delay rounds whatever is admitted. So unless this validator lacks CPU time or bandwidth, the window
     * holds this much of the usual rate: a latency of 4 s, with a third of the validators down.
     */
    private static final double SLOW_ROUND_WINDOW_MILLIS = 6000;

    /** That window is at most this many base costs, one per round in flight. Larger units may cause the delay themselves. */
    private static final int SLOW_ROUND_BASE_COUNT = 10;

    /** For the same reason, it falls to nothing as the cluster's final rate rises between these multiples of the usual rate. */
    private static final double MIN_SURGE_RATE_FACTOR = 1.5;

    private static final double MAX_SURGE_RATE_FACTOR = 2;

    private static final double USUAL_TIME_CONSTANT_MILLIS = 10_000;

    /** At the usual load the window is this much larger, so that a failover or slow rounds do not fill it. */
    private static final double USUAL_FACTOR = 8;

    /** What a validator takes before it knows any rate. A cold process with a quarter of a core needs a few seconds for it. */
    private static final int MAX_IDLE_WINDOW_COST = 4 * MAX_BASE_COST;

    /** In a surge the final rate lags behind the load, and an overload must still fill the window soon. */
    private static final double SURGE_FACTOR = 1.7;

    /** About two rounds of a full window. */
    private static final double INTAKE_FRACTION = 0.35;

    /** Slow rounds leave time for grants. A window that few large units use up would make them slower still, and oscillate. */
    private static final double SLOW_INTAKE_FRACTION = 0.17;

    private static final double SLOW_ROUND_MILLIS = 250;

    /** Enough to fill the next unit while grants are on their way. */
    private static final double MAX_INTAKE_UNIT_COUNT = 1.2;

    /** At the usual load, a longer queue is the burst of a failover, and drains by itself. */
    private static final double USUAL_INTAKE_UNIT_COUNT = 2.5;

    /** The own member's reserve holds the mean validator's rate at any latency that keeps the promise. */
    private static final double OWN_RESERVE_MILLIS = 2500;

    private static final double RATE_TIME_CONSTANT_MILLIS = 1000;

    /** Without an overload, a longer gap between blocks counts as this long, so a pause does not close the window. */
    private static final long MAX_BLOCK_GAP_MILLIS = 400;

    /** Slow blocks of an overload come in bursts. A window that gave each its full weight would oscillate. */
    private static final double SLOW_BLOCK_WEIGHT = 0.4;

    private final DecayingRate ownFinalRate = new DecayingRate(RATE_TIME_CONSTANT_MILLIS);
    private final DecayingRate meanFinalRate = new DecayingRate(RATE_TIME_CONSTANT_MILLIS);
    /** The mean validator's final rate before the present surge or overload. */
    private final DecayingRate usualFinalRate = new DecayingRate(USUAL_TIME_CONSTANT_MILLIS);
    /** The bytes in the mean validator's units. They show a rising load a whole latency before blocks do. */
    private final DecayingRate meanUnitRate = new DecayingRate(RATE_TIME_CONSTANT_MILLIS / 2);

    private final DecayingRate roundRate = new DecayingRate(2 * RATE_TIME_CONSTANT_MILLIS);

    private int validatorCount;
    private long maxUnitBytes;
    private long outstandingCost;
    /** The own member's part of outstandingCost. */
    private long ownMemberCost;

    private long queuedCost;
    /** The part of queuedCost that waits for the merge delay. */
    private double delayedCost;
    /** How much cost of the queued kind fills one unit. */
    private double unitCost;

    private long newFinalCost;
    private long blockMillis;
    private long unitMillis;
    private boolean isLoopLate;
    private long uplinkFullEndMillis = Long.MIN_VALUE;
    private State state = State.USUAL;

    CreditWindow(long nowMillis) {
        blockMillis = nowMillis;
        unitMillis = nowMillis;
    }

    void setCommittee(Committee committee) {
        validatorCount = committee.getValidatorCount();
        maxUnitBytes = committee.parameters().maxUnitBytes();
        unitCost = (double) maxUnitBytes;
    }

    long getBaseCost() {
        return Math.min(MAX_BASE_COST, maxUnitBytes);
    }

    boolean isUplinkFull() {
        return unitMillis < uplinkFullEndMillis;
    }

    long getOutstandingCost() {
        return outstandingCost;
    }

    /** @param cost negative for an envelope that has become final */
    void addOutstandingCost(long cost, boolean isOwnMember) {
        outstandingCost += cost;
        ownMemberCost += isOwnMember ? cost : 0;
        newFinalCost += Math.max(0, -cost);
    }

    /** @param cost negative for an envelope that has left the queue */
    void addQueuedCost(long cost, RunQueue queue) {
        queuedCost += cost;
        double costPerUnitByte = (queuedCost + 1.0) / (queue.getCost() + 1);
        unitCost = costPerUnitByte * maxUnitBytes;
        delayedCost = costPerUnitByte * queue.getDelayedCost();
    }

    void recordRound(ClusterLoad load, State state, boolean isLoopLate, long nowMillis) {
        meanUnitRate.recordAmount((double) load.newPayloadBytes() / validatorCount, (double) (nowMillis - unitMillis));
        roundRate.recordAmount(1, (double) (nowMillis - unitMillis));
        uplinkFullEndMillis = load.isUplinkFull() ? nowMillis + UPLINK_HOLD_MILLIS : uplinkFullEndMillis;
        unitMillis = nowMillis;
        this.state = isLoopLate && state == State.USUAL ? State.SURGE : state;
        this.isLoopLate = isLoopLate;
    }

    void recordBlock(long cost, long nowMillis) {
        boolean isOverloaded = state == State.OVERLOAD;
        double weight = isOverloaded && hasSlowRounds() ? SLOW_BLOCK_WEIGHT : 1;
        long gapMillis = Math.min(nowMillis - blockMillis, isOverloaded ? Long.MAX_VALUE : MAX_BLOCK_GAP_MILLIS);
        blockMillis = nowMillis;
        ownFinalRate.recordAmount(weight * newFinalCost, weight * gapMillis);
        meanFinalRate.recordAmount(weight * cost / validatorCount, weight * gapMillis);
        if (state == State.USUAL) {
            usualFinalRate.recordAmount((double) cost / validatorCount, (double) gapMillis);
        }
        newFinalCost = 0;
    }

    /** The cluster's final rate divided by its usual one. */
    double computeFinalRatio() {
        double usualRate = usualFinalRate.getAmountPerMilli();
        return usualRate == 0 ? 1 : meanFinalRate.getAmountPerMilli() / usualRate;
    }

    double computeWindowCost() {
        return Math.max(computeStateWindowCost(), computeSlowRoundWindowCost());
    }

    private double computeSlowRoundWindowCost() {
        double usualRate = usualFinalRate.getAmountPerMilli();
        if (isLoopLate || isUplinkFull() || usualRate == 0) {
            return 0;
        }
        double fraction = (MAX_SURGE_RATE_FACTOR - meanFinalRate.getAmountPerMilli() / usualRate)
                / (MAX_SURGE_RATE_FACTOR - MIN_SURGE_RATE_FACTOR);
        return Math.clamp(fraction, 0, 1)
                * Math.min(SLOW_ROUND_WINDOW_MILLIS * usualRate, (double) SLOW_ROUND_BASE_COUNT * getBaseCost());
    }

    private double computeStateWindowCost() {
        return switch (state) {
            case USUAL ->
                Math.min(
                        USUAL_FACTOR * computeOverloadWindowCost(),
                        MAX_IDLE_WINDOW_COST + USUAL_FACTOR * computeRateCost());
            case SURGE -> computeSurgeWindowCost();
            case OVERLOAD ->
                Math.max(
                        computeOverloadWindowCost(),
                        isLoopLate ? 0 : USUAL_WINDOW_MILLIS * usualFinalRate.getAmountPerMilli());
        };
    }

    double computeSurgeWindowCost() {
        return SURGE_FACTOR * computeOverloadWindowCost();
    }

    /** A validator without traffic of its own gets the mean validator's window, because gateways may fail over to it. */
    private double computeOverloadWindowCost() {
        return isUplinkFull()
                ? Math.max((double) getBaseCost(), computeRateCost())
                : getBaseCost() * BASE_FACTOR + computeRateCost();
    }

    private double computeRateCost() {
        return (state == State.OVERLOAD ? OVERLOAD_WINDOW_MILLIS : WINDOW_MILLIS)
                * Math.max(ownFinalRate.getAmountPerMilli(), meanFinalRate.getAmountPerMilli());
    }

    /** What both limits leave, if they are multiplied by limitFactor. The merge delay is no backlog, so it raises them. */
    double computeRoom(double limitFactor) {
        double windowCost = limitFactor * computeWindowCost();
        return Math.min(delayedCost, INTAKE_FRACTION * windowCost)
                + Math.min(windowCost - outstandingCost, limitFactor * computeIntakeCost() - queuedCost);
    }

    double computeIntakeCost() {
        return Math.min(
                (state == State.OVERLOAD && hasSlowRounds() ? SLOW_INTAKE_FRACTION : INTAKE_FRACTION)
                        * computeWindowCost(),
                unitCost * (state == State.USUAL ? USUAL_INTAKE_UNIT_COUNT : MAX_INTAKE_UNIT_COUNT));
    }

    private boolean hasSlowRounds() {
        return roundRate.getAmountPerMilli() * SLOW_ROUND_MILLIS < 1;
    }

    /** What the own member's reserve leaves, whatever other members have sent. */
    double computeReserveRoom(double limitFactor) {
        return Math.max(limitFactor * computeWindowCost(), OWN_RESERVE_MILLIS * meanUnitRate.getAmountPerMilli())
                - ownMemberCost;
    }
}
