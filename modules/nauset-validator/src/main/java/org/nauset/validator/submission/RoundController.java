package org.nauset.validator.submission;

/**
 * Halves the unit budget while an overload makes rounds long. A round then lasts as long as the processing of its units,
 * so smaller units shorten it and cost no throughput. The signal arrives after one round, and slow decisions do not
 * affect it. The result settles at a fixed function of the round duration, so it is about the same at every validator.
 * Not thread-safe. See journal/overload-control.md.
 *
 * <p>It becomes active after two consecutive rounds above the activation threshold. It becomes inactive when rounds
 * are short with full units, or stay long with minimal ones; the latter raises the threshold until rounds are short.
 */
final class RoundController {
    /** The shortest default round interval. */
    private static final double MIN_ROUND_MILLIS = 50;

    /** Six such rounds and a short queue take under 3 s. */
    private static final double TARGET_MILLIS = 290;

    /** Distance and faults explain shorter rounds. Under overload, rounds grow until units are full. */
    private static final double ACTIVATION_MILLIS = 400;

    /** Each halving at rest takes this much excess over the target, relative to the target. */
    private static final double EXCESS_PER_HALVING = 0.04;

    /** The loop gain is ln(2) / EXCESS_PER_HALVING, about 17; this step corrects half of an error per round. */
    private static final double STEP_FRACTION = 0.03;

    /** Under three times the capacity, a round triples from one to the next. A larger jump is a stall. */
    private static final double MAX_GROWTH_FACTOR = 3;

    /** This many long rounds with minimal units show that load is not their cause. */
    private static final int MAX_INEFFECTIVE_ROUND_COUNT = 4;

    private double activationMillis = ACTIVATION_MILLIS;
    private double previousMillis = MIN_ROUND_MILLIS;
    private double meanMillis = MIN_ROUND_MILLIS;
    private double halvingCount;
    private int ineffectiveRoundCount;
    private boolean isActive;

    double getHalvingCount() {
        return isActive ? halvingCount : 0;
    }

    double getMeanRoundMillis() {
        return meanMillis;
    }

    void recordRound(long durationMillis) {
        double sampleMillis = Math.clamp((double) durationMillis, MIN_ROUND_MILLIS, MAX_GROWTH_FACTOR * previousMillis);
        isActive |= Math.min(sampleMillis, previousMillis) > activationMillis;
        previousMillis = Math.max(MIN_ROUND_MILLIS, (double) durationMillis);
        meanMillis += (sampleMillis - meanMillis) / 16;
        double settledCount = (sampleMillis / TARGET_MILLIS - 1) / EXCESS_PER_HALVING;
        halvingCount = Math.clamp(
                halvingCount + STEP_FRACTION * (settledCount - halvingCount), 0, UnitBudget.MAX_HALVING_COUNT);
        ineffectiveRoundCount = getHalvingCount() == UnitBudget.MAX_HALVING_COUNT ? ineffectiveRoundCount + 1 : 0;
        if (halvingCount == 0) {
            isActive = false;
            activationMillis = ACTIVATION_MILLIS;
        } else if (ineffectiveRoundCount > MAX_INEFFECTIVE_ROUND_COUNT) {
            isActive = false;
            activationMillis = Math.max(ACTIVATION_MILLIS, 2 * meanMillis);
        }
    }
}
