package org.nauset.storage.history;

import java.util.concurrent.TimeUnit;
import org.nauset.protocol.rate.TokenBucket;

/** Keeps one scrub at scrub_bytes_per_second, and counts its bytes. The scrub begins with a pause. */
final class ScrubRateLimiter {
    private final HistoryContext context;
    private final IntegrityTracker integrity;
    private final long minCostBytes;
    private final TokenBucket readTime;
    private boolean hasStarted;

    /** @param minCostBytes what a smaller check is charged, which bounds the checks per second */
    ScrubRateLimiter(HistoryContext context, IntegrityTracker integrity, long minCostBytes) {
        this.context = context;
        this.integrity = integrity;
        this.minCostBytes = minCostBytes;
        readTime = context.createReadTimeBucket();
    }

    boolean permitsCheck(long nowNanos) {
        if (!hasStarted) {
            hasStarted = true;
            pauseChecks(context.settings.scrubPauseMillis());
        }
        return readTime.hasTokens(nowNanos);
    }

    void pauseChecks(long pauseMillis) {
        readTime.drainUntil(context.getNowNanos() + TimeUnit.MILLISECONDS.toNanos(pauseMillis));
    }

    void chargeBytes(long byteCount) {
        integrity.recordScrubbedBytes(byteCount);
        readTime.consumeTokens(
                TimeUnit.SECONDS.toMicros(Math.max(byteCount, minCostBytes)) / context.settings.scrubBytesPerSecond(),
                context.getNowNanos());
    }
}
