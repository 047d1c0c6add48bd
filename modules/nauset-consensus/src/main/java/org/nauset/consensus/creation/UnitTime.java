package org.nauset.consensus.creation;

/**
 * The times of one own unit.
 *
 * @param clockMillis the own wall clock
 * @param maxAcceptedMillis the monotonic time up to which accepted envelopes may enter the unit
 * @param minBlockMillis the earliest time of the unit's block, by the own wall clock
 * @param needsClockFrame in protocol version 3, the timestamp differs from the clock
 */
record UnitTime(
        long clockMillis, long timestampMillis, long maxAcceptedMillis, long minBlockMillis, boolean needsClockFrame) {}
