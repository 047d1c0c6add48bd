package org.nauset.client.internal.routing;

import java.time.Duration;

/** A period during which a validator is avoided. It doubles when failures recur. Thread-safe. */
public final class Penalty {
    private final long initialNanos;
    private final long maxNanos;
    private volatile long endNanos;
    private int failureCount;

    public Penalty(Duration initial, Duration max, long nowNanos) {
        initialNanos = initial.toNanos();
        maxNanos = max.toNanos();
        endNanos = nowNanos;
    }

    /** Failures during the period count once. Returns whether a new period began. */
    public synchronized boolean recordFailure(long nowNanos) {
        if (isActive(nowNanos)) {
            return false;
        }
        if (!hasRecentFailure(nowNanos)) {
            failureCount = 0;
        }
        endNanos = nowNanos + Backoff.computeDelayNanos(initialNanos, failureCount++, maxNanos);
        return true;
    }

    /** Whether a further failure would count as a recurrence. */
    public synchronized boolean hasRecentFailure(long nowNanos) {
        return failureCount > 0 && nowNanos - endNanos <= maxNanos;
    }

    public synchronized void clearFailures(long nowNanos) {
        failureCount = 0;
        endNanos = nowNanos;
    }

    public boolean isActive(long nowNanos) {
        return endNanos - nowNanos > 0;
    }
}
