package org.nauset.client.internal.routing;

import java.util.concurrent.TimeUnit;

/** A rate limit that allows a burst of one second. Not thread-safe. */
final class TokenBucket {
    private double tokenCount;
    private long refillNanos;

    TokenBucket(long nowNanos) {
        refillNanos = nowNanos - TimeUnit.SECONDS.toNanos(1);
    }

    boolean tryAcquire(double tokensPerSecond, long nowNanos) {
        long elapsedNanos = Math.max(0, nowNanos - refillNanos);
        refillNanos += elapsedNanos;
        tokenCount = Math.min(tokensPerSecond, tokenCount + tokensPerSecond * elapsedNanos / 1e9);
        if (tokenCount < 1) {
            return false;
        }
        tokenCount--;
        return true;
    }
}
