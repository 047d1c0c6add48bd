package org.nauset.consensus.fetch;

import java.util.Arrays;
import java.util.Comparator;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.nauset.protocol.genesis.Genesis;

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

    /** More than f failed peers include an honest one, so the oldest failure is then forgotten. */
    void recordFailure(int peer) {
        int[] otherPeers = IntStream.range(0, expiryMillis.length)
                .filter(other -> other != peer && hasFailed(other))
                .toArray();
        if (otherPeers.length >= Genesis.computeFaultBound(expiryMillis.length)) {
            IntStream.of(otherPeers)
                    .boxed()
                    .min(Comparator.comparingLong(other -> expiryMillis[other]))
                    .ifPresent(oldest -> expiryMillis[oldest] = Long.MIN_VALUE);
        }
        expiryMillis[peer] = clock.getAsLong() + FAILURE_LIFETIME_MILLIS;
    }
}
