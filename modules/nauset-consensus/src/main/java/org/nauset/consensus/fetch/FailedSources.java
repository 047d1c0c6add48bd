package org.nauset.consensus.fetch;

import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * The peers that linked a unit and then did not supply it, by fetch or by relay. Colluders' units arrive first, so without
 * this memory each would be tried in turn, for every withheld unit.
 */
final class FailedSources {
    private static final long FAILURE_LIFETIME_MILLIS = 30_000;

    private final LongSupplier clock;
    private final long[] expiryMillis;

    /** @param clock returns monotonic milliseconds */
    FailedSources(int validatorCount, LongSupplier clock) {
        this.clock = clock;
        expiryMillis = new long[validatorCount];
        Arrays.fill(expiryMillis, Long.MIN_VALUE);
    }

    boolean hasFailed(int peer) {
        return clock.getAsLong() < expiryMillis[peer];
    }

    void recordFailure(int peer) {

        expiryMillis[peer] = clock.getAsLong() + FAILURE_LIFETIME_MILLIS;
    }
}
