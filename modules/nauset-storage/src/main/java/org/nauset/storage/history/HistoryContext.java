package org.nauset.storage.history;

import java.util.concurrent.TimeUnit;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.protocol.rate.TokenBucket;
import org.nauset.storage.StoreSettings;

/** What the background work shares. The consensus thread sets the values, and any thread reads them. */
final class HistoryContext {
    final StoreSettings settings;

    /** The time of the latest maintenance tick. The store has no other clock. */
    volatile long nowMillis;

    private long originMillis = Long.MAX_VALUE;
    private volatile long elapsedNanos;

    /** The certified height. A lower height that is not stored is a gap. */
    volatile long tipHeight;

    volatile LongRanges unobtainableHeights = LongRanges.EMPTY;
    volatile boolean isDataDiskFull;
    volatile long freeDataBytes = Long.MAX_VALUE;

    HistoryContext(StoreSettings settings) {
        this.settings = settings;
    }

    void setTime(long monotonicMillis) {
        originMillis = Math.min(originMillis, monotonicMillis);
        elapsedNanos = TimeUnit.MILLISECONDS.toNanos(monotonicMillis - originMillis);
        nowMillis = monotonicMillis;
    }

    /** Counts from the first maintenance tick, because buckets are created before the clock's origin is known. */
    long getNowNanos() {
        return elapsedNanos;
    }

    /**
     * Spreads background reads over maintenance ticks, because a burst delays the log's fsync on the same device. A token is
     * one microsecond of reading at the caller's rate, and a burst lasts 200 ms.
     */
    TokenBucket createReadTimeBucket() {
        return new TokenBucket(1_000_000, 200_000, getNowNanos());
    }
}
