package org.nauset.consensus.verification;

import java.util.Arrays;
import java.util.BitSet;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.unit.UnitReference;

/**
 * Which validators check which unit: the first reliable ones on a ring that starts at a point given by the unit's digest.
 * Validators that disagree about who is reliable still choose nearly the same verifiers.
 */
final class VerifierAssignment {
    /** Verifiers beyond the f needed, so that one slow or crashed verifier does not force everyone to verify. */
    private static final int SPARE_VERIFIER_COUNT = 2;
    /** A validator that has attested nothing for this much longer than f + 1 others is assumed to verify nothing. */
    private static final long ATTESTER_TIMEOUT_MILLIS = 300;
    /** Two intervals between the notices of a validator that sheds load. */
    private static final long SHEDDING_MILLIS = 1000;
    /** Miss scores decay over this many heights. Validators that stop attesting exceed the limit after one or two. */
    private static final double MISS_DECAY_HEIGHTS = 32;
    /** Times n, the miss score that is always tolerated: about 2% of a validator's assignments. */
    private static final double TOLERATED_MISSES_PER_VALIDATOR = 0.25;

    private final int ownIndex;
    private final int validatorCount;
    private final int faultBound;
    private final long[] activeUntilMillis;
    private final long[] sheddingUntilMillis;
    private final double[] missScores;
    /** Those that have attested since firstRecentMillis. */
    private final BitSet recentAttesters = new BitSet();

    private long firstRecentMillis;
    /** More than f validators have attested since this time. It stands still with the rounds, so a stall excludes nobody. */
    private long activityMillis = Long.MIN_VALUE;

    private double maxMissScore = Double.MAX_VALUE;

    VerifierAssignment(Committee committee, int ownIndex) {
        this.ownIndex = ownIndex;
        validatorCount = committee.getValidatorCount();
        faultBound = committee.getFaultBound();
        activeUntilMillis = new long[validatorCount];
        Arrays.fill(activeUntilMillis, Long.MIN_VALUE);
        sheddingUntilMillis = activeUntilMillis.clone();
        missScores = new double[validatorCount];
    }

    void recordActivity(int validator, long nowMillis) {
        activeUntilMillis[validator] = nowMillis + ATTESTER_TIMEOUT_MILLIS;
        if (recentAttesters.isEmpty()) {
            firstRecentMillis = nowMillis;
        }
        recentAttesters.set(validator);
        if (recentAttesters.cardinality() > faultBound) {
            activityMillis = firstRecentMillis;
            recentAttesters.clear();
        }
    }

    /** The validator is replaced at once, although it still attests to what it has checked. */
    void recordShedding(int validator, long nowMillis) {
        sheddingUntilMillis[validator] = nowMillis + SHEDDING_MILLIS;
    }

    /** The unit was ordered with too few attesters, which counts against its other verifiers. */
    void recordUnattestedUnit(UnitReference unit, BitSet attesters) {
        BitSet missingVerifiers = selectVerifiers(unit);
        missingVerifiers.andNot(attesters);
        missingVerifiers.clear(ownIndex);
        missingVerifiers.stream().forEach(validator -> missScores[validator]++);
    }

    /**
     * Call once per height. The limit is relative to the (f + 1)-th highest score, so at most f validators exceed it, and
     * an overload that delays all attestations adds no verifier.
     */
    void decayMissScores() {
        Arrays.setAll(missScores, validator -> missScores[validator] * (1 - 1 / MISS_DECAY_HEIGHTS));
        double[] sortedScores = missScores.clone();
        Arrays.sort(sortedScores);
        maxMissScore =
                2 * sortedScores[validatorCount - 1 - faultBound] + TOLERATED_MISSES_PER_VALIDATOR * validatorCount;
    }

    /** How many validators precede this one on the ring of unit. */
    int getOwnRank(UnitReference unit) {
        return Math.floorMod(ownIndex - computeFirstIndex(unit), validatorCount);
    }

    /** This validator always counts itself as reliable. */
    BitSet selectVerifiers(UnitReference unit) {
        BitSet verifiers = new BitSet(validatorCount);
        int remainingCount = faultBound + Math.min(SPARE_VERIFIER_COUNT, faultBound / 8);
        int firstIndex = computeFirstIndex(unit);
        for (int offset = 0; offset < validatorCount && remainingCount > 0; offset++) {
            int index = (firstIndex + offset) % validatorCount;
            boolean isReliable = index == ownIndex
                    || (activityMillis < activeUntilMillis[index]
                            && activityMillis >= sheddingUntilMillis[index]
                            && missScores[index] <= maxMissScore);
            if (index != unit.creator() && isReliable) {
                verifiers.set(index);
                remainingCount--;
            }
        }
        return verifiers;
    }

    private int computeFirstIndex(UnitReference unit) {
        return Math.floorMod(unit.digest().word0(), validatorCount);
    }
}
