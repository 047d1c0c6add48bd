package org.nauset.client.internal.routing;

import java.util.concurrent.ThreadLocalRandom;

/** Exponential delays with jitter. */
public final class Backoff {
    private Backoff() {}

    /** Returns initialNanos doubled attemptIndex times, at most maxNanos, with jitter. */
    public static long computeDelayNanos(long initialNanos, int attemptIndex, long maxNanos) {
        return addJitter((long) Math.min((double) maxNanos, Math.scalb((double) initialNanos, attemptIndex)));
    }

    /** Returns from 1 to 1.5 times delayNanos. */
    public static long addJitter(long delayNanos) {
        return delayNanos + ThreadLocalRandom.current().nextLong(delayNanos / 2 + 1);
    }
}
