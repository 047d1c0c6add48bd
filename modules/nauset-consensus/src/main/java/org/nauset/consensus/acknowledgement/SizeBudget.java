package org.nauset.consensus.acknowledgement;

import java.util.Arrays;

/**
 * Divides BUDGET_FACTOR times n times the median size among the creators' newest units, by max-min fairness. f liars cannot
 * raise the median above an honest creator's size.
 */
final class SizeBudget {
    private static final int BUDGET_FACTOR = 2;

    private final int[] newestSizes;
    private final double maxSmallSize;

    SizeBudget(int validatorCount, int unitLimit) {
        newestSizes = new int[validatorCount];
        maxSmallSize = unitLimit * UnitSize.MAX_SMALL_FRACTION;
    }

    /** Returns true if size exceeds creator's share of the budget. */
    boolean recordSize(int creator, int size) {
        newestSizes[creator] = size;
        if (size <= maxSmallSize) {
            return false;
        }
        int[] sortedSizes = newestSizes.clone();
        Arrays.sort(sortedSizes);
        long cappedSum = Arrays.stream(sortedSizes)
                .mapToLong(other -> Math.min(other, size))
                .sum();
        return cappedSum > (long) BUDGET_FACTOR * sortedSizes.length * sortedSizes[sortedSizes.length / 2];
    }
}
