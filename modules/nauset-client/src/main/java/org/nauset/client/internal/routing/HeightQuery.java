package org.nauset.client.internal.routing;

import java.util.concurrent.TimeUnit;

/**
 * Whether one validator reports that it lacks blocks that this process has already seen. All gateways of the process
 * share one request and its result. Thread-safe. See journal/withheld-shares.md.
 */
public final class HeightQuery {
    /** About one round. */
    private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    public enum Result {
        /** No request has ended recently. */
        UNKNOWN,
        BEHIND,
        /** The validator has reported a current height, or has not replied. */
        NOT_BEHIND
    }

    private boolean isWaiting;
    private long resultNanos;
    private long behindNanos;

    HeightQuery(long nowNanos) {
        resultNanos = nowNanos - TimeUnit.HOURS.toNanos(1);
        behindNanos = resultNanos;
    }

    /** If it returns true, the caller must request the validator's status and then call {@link #recordResult}. */
    public synchronized boolean tryStartRequest(long nowNanos) {
        if (isWaiting || nowNanos - resultNanos < MIN_INTERVAL_NANOS) {
            return false;
        }
        isWaiting = true;
        return true;
    }

    public synchronized void recordResult(boolean isBehind, long nowNanos) {
        isWaiting = false;
        resultNanos = nowNanos;
        if (isBehind) {
            behindNanos = nowNanos;
        }
    }

    /** A validator that has caught up stays BEHIND for a quarter of timeoutNanos, in which its receipts arrive. */
    public synchronized Result getResult(long timeoutNanos, long nowNanos) {
        if (nowNanos - behindNanos < timeoutNanos / 4) {
            return Result.BEHIND;
        }
        return resultNanos != behindNanos && nowNanos - resultNanos < timeoutNanos / 2
                ? Result.NOT_BEHIND
                : Result.UNKNOWN;
    }
}
