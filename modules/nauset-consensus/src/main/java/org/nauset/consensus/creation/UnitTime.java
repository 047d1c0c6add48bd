package org.nauset.consensus.creation;

/**
 * The times of one own unit.
 *
 * @param clockMillis the own wall clock
 * @param maxAcceptedMillis the monotonic time up to which accepted envelopes may enter the unit
 */
record UnitTime(long clockMillis, long timestampMillis, long maxAcceptedMillis) {
    boolean isClamped() {
        return timestampMillis < clockMillis;
    }
}
