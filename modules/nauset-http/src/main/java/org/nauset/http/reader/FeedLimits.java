package org.nauset.http.reader;

import java.time.Duration;

/**
 * The bounds of one {@link FeedPool}.
 *
 * @param maxFeedCount a feed holds its window, up to 110 MiB in its reader, and connections to at least 10 validators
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
    static final FeedLimits DEFAULTS = new FeedLimits(
            8, Duration.ofSeconds(10), Duration.ofSeconds(1), Duration.ofSeconds(2), Duration.ofSeconds(60));
}
