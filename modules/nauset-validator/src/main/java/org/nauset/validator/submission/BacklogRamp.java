package org.nauset.validator.submission;

/**
 * Spreads the envelopes of a stall over several units. On a slow link the oldest are then final before the newest have been
 * transferred (journal/slow-links.md).
 */
final class BacklogRamp {
    private static final long MIN_STALL_MILLIS = 1500;
    private static final int FIRST_UNIT_DIVISOR = 8;
    private static final long MIN_UNIT_COST = 32 << 10;
    private static final double GROWTH_FACTOR = 1.1;

    private long filledMillis = Long.MAX_VALUE;
    private double maxUnitCost = Double.POSITIVE_INFINITY;

    /** Call once per unit. Returns the cost after which the unit takes no further envelope. */
    double startUnit(long queuedCost, long nowMillis) {
        maxUnitCost = nowMillis - MIN_STALL_MILLIS >= filledMillis
                ? (double) Math.max(MIN_UNIT_COST, queuedCost / FIRST_UNIT_DIVISOR)
                : maxUnitCost * GROWTH_FACTOR;
        filledMillis = nowMillis;
        if (queuedCost <= maxUnitCost) {
            maxUnitCost = Double.POSITIVE_INFINITY;
        }
        return maxUnitCost;
    }
}
