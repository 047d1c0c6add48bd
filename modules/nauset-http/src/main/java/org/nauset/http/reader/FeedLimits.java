package org.nauset.http.reader;

import java.time.Duration;

/**
 * The bounds of one {@link FeedPool}.
 *
 * @param maxFeedCount a feed holds its window, its reader's buffers, and connections to at least 10 validators
 * @param progressTimeout covers a failover, and the first connections of a JVM that has just started
 * @param fillTimeout how long a request waits for lines that are already final, after or before its cursor; below keyRetryInterval
 * @param keyRetryInterval how often an entry whose key is missing is read again
 * @param idleTimeout above the time that a consumer needs for one page
 */
record FeedLimits(
        int maxFeedCount,
        Duration progressTimeout,
        Duration fillTimeout,
        Duration keyRetryInterval,
        Duration idleTimeout) {
    /** A reader's 112 MiB of entries with their objects, and the window. */
    private static final long MAX_FEED_BYTES = 200L << 20;

    static final FeedLimits DEFAULTS = createForHeap(Runtime.getRuntime().maxMemory());

    /** The feeds of both kinds of stream may fill four fifths of the heap. */
    static FeedLimits createForHeap(long heapBytes) {
        return new FeedLimits(
                Math.clamp(heapBytes * 2 / 5 / MAX_FEED_BYTES, 2, 8),
                Duration.ofSeconds(10),
                Duration.ofSeconds(1),
                Duration.ofSeconds(2),
                Duration.ofSeconds(60));
    }
}
