package org.nauset.client.internal.routing;

import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;

/** Exponential delays with jitter. */
public final class Backoff {
    private Backoff() {}

    /** Returns initialNanos doubled attemptIndex times, at most maxNanos, with jitter. */
    public static long computeDelayNanos(long initialNanos, int attemptIndex, long maxNanos) {
        return drawDelay(initialNanos, attemptIndex, maxNanos, ThreadLocalRandom.current());
    }

    /** Returns from 1 to 1.5 times the lower of maxDelay and initialDelay doubled attemptIndex times. */
    public static long drawDelay(long initialDelay, int attemptIndex, long maxDelay, RandomGenerator random) {
        long delay = (long) Math.min((double) maxDelay, Math.scalb((double) initialDelay, attemptIndex));
        return delay + random.nextLong(delay / 2 + 1);
    }
}
