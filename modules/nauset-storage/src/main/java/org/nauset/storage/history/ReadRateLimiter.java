package org.nauset.storage.history;

import java.util.concurrent.TimeUnit;

/** Spreads background reads over maintenance ticks, because a burst delays the log's fsync on the same device. */
final class ReadRateLimiter {
    /** Bounds the burst after a delay. */
    private static final long MAX_CREDIT_MILLIS = 200;

    private final HistoryContext context;
    private long nextReadMicros = Long.MIN_VALUE;

    ReadRateLimiter(HistoryContext context) {
        this.context = context;
    }

    /** @param stepMillis when the caller's step began, so that the step ends even if the disk is slower than the rate */
    boolean allowsRead(long stepMillis) {
        nextReadMicros = Math.max(nextReadMicros, TimeUnit.MILLISECONDS.toMicros(stepMillis - MAX_CREDIT_MILLIS));
        return nextReadMicros < TimeUnit.MILLISECONDS.toMicros(stepMillis);
    }

    void chargeBytes(long byteCount, long bytesPerSecond) {
        nextReadMicros += TimeUnit.SECONDS.toMicros(byteCount) / bytesPerSecond;
    }

    void pauseReads(long pauseMillis) {
        nextReadMicros = Math.max(nextReadMicros, TimeUnit.MILLISECONDS.toMicros(context.nowMillis + pauseMillis));
    }
}
