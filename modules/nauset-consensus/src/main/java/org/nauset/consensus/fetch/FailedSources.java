package org.nauset.consensus.fetch;

import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * The peers that linked a unit and then did not supply it, by fetch or by relay. Colluders' units arrive first, so without
 * this memory each would be tried in turn, for every withheld unit.
 */
final class FailedSources {
    private static final long FAILURE_LIFETIME_MILLIS = 30_000;
    /** Each failure lets this many further requests run in parallel, so f colluders cost about log(f) round trips. */
    private static final int PARALLEL_REQUESTS_PER_FAILURE = 2;

    private final LongSupplier clock;
    private final long[] expiryMillis;
    private int parallelRequestCount;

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
        if (!hasFailed(peer)) {
            parallelRequestCount = Math.min(expiryMillis.length, parallelRequestCount + PARALLEL_REQUESTS_PER_FAILURE);
        }
        expiryMillis[peer] = clock.getAsLong() + FAILURE_LIFETIME_MILLIS;
    }

    /** Returns true if the next request must not stop other peers from being asked. */
    boolean takeParallelRequest() {
        if (parallelRequestCount == 0) {
            return false;
        }
        parallelRequestCount--;
        return true;
    }
}
