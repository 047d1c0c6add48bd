package org.nauset.consensus.acknowledgement;

import java.util.Arrays;

/**
 * Divides BUDGET_FACTOR times n times the median size among the creators' newest units, by max-min fairness. f liars cannot
 * raise the median above an honest creator's size. A unit above half the reference size gets no part of the others' shares. Otherwise slow
 * rounds, whose units are larger, would make a flood light, and the flood would keep them slow.
 */
final class SizeBudget {
    private static final int BUDGET_FACTOR = 2;

    private final int[] newestSizes;
    private final int referenceSize;

    SizeBudget(int validatorCount, int referenceSize) {
        newestSizes = new int[validatorCount];
        this.referenceSize = referenceSize;
    }

    /** Returns true if size exceeds creator's share of the budget. */
    boolean recordSize(int creator, int size) {
        newestSizes[creator] = size;
        if (size <= referenceSize * UnitSize.MAX_SMALL_FRACTION) {
            return false;
        }
        int[] sortedSizes = newestSizes.clone();
        Arrays.sort(sortedSizes);
        long cappedSum = Arrays.stream(sortedSizes)
                .mapToLong(other -> Math.min(other, size))
                .sum();
        long shareSize = (long) BUDGET_FACTOR * sortedSizes[sortedSizes.length / 2];
        return cappedSum > sortedSizes.length * shareSize || (size > referenceSize / 2 && size > shareSize);
    }
}
