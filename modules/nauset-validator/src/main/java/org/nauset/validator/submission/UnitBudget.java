package org.nauset.validator.submission;

import java.util.concurrent.atomic.LongAdder;
import org.nauset.protocol.genesis.Committee;

/**
 * The signatures that one own unit may carry. The genesis limits bound a round, but slow processors need seconds for a full
 * one. So a unit gets an equal share of what this validator's workers check in MAX_ROUND_WORK_NANOS, at their measured
 * speed. Neither the budget nor the duration of rounds enters that measurement, so there is no feedback loop, and distance
 * cannot shrink units. Only {@link #recordWork} is thread-safe. See journal/unit-budget.md.
 */
final class UnitBudget {
    /** Six such rounds and a queue of three take under 3 s. */
    private static final double MAX_ROUND_WORK_NANOS = 260e6;

    /** Long against a collection pause and the CPU peak at a fault's onset. */
    private static final double TIME_CONSTANT_MILLIS = 3_000;

    /** Counted as checked without work, so that the first, slow checks of a cold process do not shrink units. */
    private static final double PRIOR_SIGNATURE_COUNT = 1_000;

    private int validatorCount;
    private int maxSignatureCount;
    private final LongAdder newWorkNanos = new LongAdder();
    private double recentWorkNanos;
    private double recentSignatureCount;
    private long updateMillis;
    private int signatureCount;

    UnitBudget(long nowMillis) {
        updateMillis = nowMillis;
    }

    void setCommittee(Committee committee) {
        validatorCount = committee.getValidatorCount();
        maxSignatureCount = committee.parameters().maxUnitEnvelopes();
        updateBudget(0, 0, updateMillis);
    }

    int getSignatureCount() {
        return signatureCount;
    }

    /** Of max_unit_envelopes. */
    double getFraction() {
        return (double) signatureCount / maxSignatureCount;
    }

    void recordWork(long durationNanos) {
        newWorkNanos.add(durationNanos);
    }

    /**
     * @param newSignatureCount the signatures in all validators' units since the previous call
     * @param stoppedCreatorCount these get no share, because their gateways have moved to the others
     */
    void updateBudget(long newSignatureCount, int stoppedCreatorCount, long nowMillis) {
        double decayFactor = Math.exp((updateMillis - nowMillis) / TIME_CONSTANT_MILLIS);
        updateMillis = nowMillis;
        recentWorkNanos = recentWorkNanos * decayFactor + newWorkNanos.sumThenReset();
        recentSignatureCount = recentSignatureCount * decayFactor + newSignatureCount;
        double roundSignatureCount =
                MAX_ROUND_WORK_NANOS * (recentSignatureCount + PRIOR_SIGNATURE_COUNT) / recentWorkNanos;
        signatureCount =
                (int) Math.clamp(roundSignatureCount / (validatorCount - stoppedCreatorCount), 1, maxSignatureCount);
    }
}
