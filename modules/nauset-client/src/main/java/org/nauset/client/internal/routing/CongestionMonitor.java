package org.nauset.client.internal.routing;

import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Tells an overloaded cluster from a few validators that are full or lie. A validator's claim counts only together with
 * full blocks, or with the same claim from most links.
 */
final class CongestionMonitor {

    /** In a full cluster, the least time from a refusal to the next attempt at any validator, and at the same one. */
    private static final long RETRY_DELAY_MILLIS = 250;

    private static final long LINK_RETRY_DELAY_MILLIS = 2000;
    private static final long MAX_FLUSH_INTERVAL_MILLIS = 250;

    /** A surge is more than this many flushes in one second, and more than SURGE_FACTOR times the usual number. */
    private static final int SURGE_FLUSH_COUNT = 4;

    private static final int SURGE_FACTOR = 3;
    private static final int USUAL_RATE_SECONDS = 20;
    private static final long SURGE_FLUSH_INTERVAL_MILLIS = 100;

    private final SlidingCounter recentFlushes = new SlidingCounter(4, 250);
    private final SlidingCounter usualFlushes = new SlidingCounter(USUAL_RATE_SECONDS, 1000);
    private final ClusterTiming timing;
    private final LinkPool pool;
    private final RandomGenerator random;

    CongestionMonitor(ClusterTiming timing, LinkPool pool, RandomGenerator random) {
        this.timing = timing;
        this.pool = pool;
        this.random = random;
    }

    /**
     * Returns how long to collect instructions for the next request. As blocks fill, validators run short of processor time, and
     * up to an eighth more latency buys fewer requests and more merged envelopes. A surge of many gateways would
     * exhaust that time before any block shows it, so each one reacts to its own.
     */
    long recordFlush(long nowMillis) {
        recentFlushes.addCount(1, nowMillis);
        usualFlushes.addCount(1, nowMillis);
        double fullness = timing.getFullness();
        boolean isSurge = recentFlushes.getSum(nowMillis)
                > Math.max(SURGE_FLUSH_COUNT, SURGE_FACTOR * usualFlushes.getSum(nowMillis) / USUAL_RATE_SECONDS);
        return Math.max(isSurge ? SURGE_FLUSH_INTERVAL_MILLIS : 0, Math.min(MAX_FLUSH_INTERVAL_MILLIS, (long)
                (fullness * fullness * timing.getLatencyMillis() / 8)));
    }

    /** @param isRefusal true for OVERLOADED, and false for a backlog report */
    void recordReport(Link link, boolean isRefusal, long nowMillis) {
        timing.recordBacklogReport(nowMillis);
        link.window.reduceLimit(isRefusal, nowMillis);
        if (!isRefusal) {
            return;
        }
        link.overloadMillis = nowMillis;
        List<Link> links = pool.getLinks();
        int refusingCount = pool.countRefusingLinks(nowMillis);
        boolean isConfirmedByBlocks = refusingCount >= 2 + links.size() / 5 && timing.isClusterFull();
        if (isConfirmedByBlocks || refusingCount == links.size()) {
            // Passing the envelopes on at once would only collect more refusals.
            links.forEach(other -> other.window.extendPause(nowMillis + RETRY_DELAY_MILLIS));
        }
        if (isConfirmedByBlocks) {
            link.window.extendPause(
                    nowMillis + Backoff.drawDelay(LINK_RETRY_DELAY_MILLIS, 0, LINK_RETRY_DELAY_MILLIS, random));
        }
    }
}
