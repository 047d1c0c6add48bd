package org.nauset.protocol.rate;

/** A rate limit with a burst allowance. Thread-safe. Times are nanoseconds of one monotonic clock. */
public final class TokenBucket {
    private final double nanosPerToken;
    private final long burstNanos;
    /** The time at which the balance is, or was, zero. */
    private long zeroBalanceNanos;

    /** The bucket starts full. */
    public TokenBucket(long tokensPerSecond, long burstTokens, long nowNanos) {
        nanosPerToken = 1e9 / (double) tokensPerSecond;
        burstNanos = (long) ((double) burstTokens * nanosPerToken);
        zeroBalanceNanos = nowNanos - burstNanos;
    }

    /** Takes tokenCount tokens only if the balance covers them. */
    public synchronized boolean tryConsume(long tokenCount, long nowNanos) {
        long newZeroBalanceNanos = computeZeroBalanceNanos(tokenCount, nowNanos);
        if (newZeroBalanceNanos - nowNanos > 0) {
            return false;
        }
        zeroBalanceNanos = newZeroBalanceNanos;
        return true;
    }

    /** Takes tokenCount tokens, and returns the nanoseconds for which the balance stays negative. */
    public synchronized long consumeTokens(long tokenCount, long nowNanos) {
        zeroBalanceNanos = computeZeroBalanceNanos(tokenCount, nowNanos);
        return Math.max(0, zeroBalanceNanos - nowNanos);
    }

    public synchronized boolean hasTokens(long nowNanos) {
        zeroBalanceNanos = computeZeroBalanceNanos(0, nowNanos);
        return zeroBalanceNanos - nowNanos < 0;
    }

    /** Lowers the balance, so that it is not positive before endNanos. */
    public synchronized void drainUntil(long endNanos) {
        zeroBalanceNanos += Math.max(0, endNanos - zeroBalanceNanos);
    }

    private long computeZeroBalanceNanos(long tokenCount, long nowNanos) {
        long balanceNanos = Math.min(burstNanos, nowNanos - zeroBalanceNanos);
        return nowNanos - balanceNanos + (long) ((double) tokenCount * nanosPerToken);
    }
}
