package org.nauset.consensus.sync;

import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.message.LagNotice;

/**
 * Bounds the lag of a validator that is too slow for the cluster's rounds. Once that lag exceeds what it processes in a second, it
 * suspends the rounds: its peers send it no round traffic, and it follows by blocks, which costs a fraction of the CPU time. It
 * resumes when the cluster slows down, because a quorum may then need it. See journal/suspended-rounds.md.
 *
 * <p>All heights are unproven claims of f + 1 peers. So a suspension lasts only while an honest peer certifies blocks.
 */
final class SuspensionPolicy {
    /** Own and cluster progress are compared over this time, and no more lag is accepted than it closes. */
    private static final long SAMPLE_MILLIS = 1000;
    /** A validator that has missed units gains its heights in steps of a snapshot, and needs the rounds that follow one. */
    private static final long CATCH_UP_SAMPLE_MILLIS = 10_000;
    /** Downloads that gain less in this time than the units did end the suspension. */
    private static final long SUSPENDED_SAMPLE_MILLIS = 3000;

    /** The cluster has slowed down if it needs this long for a quarter of the blocks that it certified per second. */
    private static final long SLOWDOWN_MILLIS = 600;

    private static final int SLOWDOWN_DIVISOR = 4;

    private static final int MAX_RETRY_LAG_BLOCKS = 2 * LagNotice.MIN_LAG_BLOCKS;

    /** The backoff ends early once the workers are this much faster than at any failed retry. */
    private static final int SPEEDUP_FACTOR = 4;

    private static final int BACKOFF_FACTOR = 4;
    private static final long MIN_BACKOFF_MILLIS = 2000;
    /** Also the time without a suspension that resets the backoff. */
    private static final long MAX_BACKOFF_MILLIS = 32_000;

    private static final long MAX_SUSPENSION_MILLIS = 2 * MAX_BACKOFF_MILLIS;

    private record Sample(long timeMillis, long ownHeight, long clusterHeight) {
        long getLagBlocks() {
            return clusterHeight - ownHeight;
        }

        /** In blocks per second. */
        long computeRate(Sample first, ToLongFunction<Sample> height) {
            return (height.applyAsLong(this) - height.applyAsLong(first)) * 1000 / (timeMillis - first.timeMillis);
        }
    }

    /** The heights when the present comparison began, or null while there is no lag. */
    private @Nullable Sample sample;

    private HeightProgress clusterProgress = new HeightProgress(1, SLOWDOWN_MILLIS);
    private boolean isSuspended;
    /** The latest suspension ended without a lag. */
    private boolean isRetrying;

    private boolean isCatchingUp;
    private long suspendedMillis;
    private long backoffMillis;
    private long taskMillis;
    /** The lowest taskMillis at which a retry has begun, since the backoff was reset. */
    private long retryTaskMillis;

    private long backoffResetMillis = Long.MIN_VALUE;
    /** The own progress in the sample that caused the suspension. */
    private long blocksPerSecond;

    boolean isSuspended() {
        return isSuspended;
    }

    /** Takes the time that a worker has needed for downloaded blocks, including the wait for it. */
    void recordTask(long durationMillis) {
        taskMillis = (taskMillis + durationMillis) / 2;
    }

    /** True during a suspension and for a while after it. */
    boolean isTooSlow(long nowMillis) {
        return isSuspended || nowMillis < backoffResetMillis;
    }

    /** True if the cluster is much slower than when the latest suspension began. */
    boolean hasClusterSlowed(long nowMillis) {
        return !clusterProgress.isRising(nowMillis);
    }

    /**
     * @param hasMissedUnits true while the lag is of units that have neither arrived nor are queued
     * @param maySuspend false prevents a new suspension
     */
    void recordHeights(long nowMillis, long ownHeight, long clusterHeight, boolean hasMissedUnits, boolean maySuspend) {
        clusterProgress.recordHeight(clusterHeight, nowMillis);
        Sample latest = new Sample(nowMillis, ownHeight, clusterHeight);
        boolean isLagging = latest.getLagBlocks() > LagNotice.MIN_LAG_BLOCKS;
        isCatchingUp = isLagging && (isCatchingUp || hasMissedUnits) && !isTooSlow(nowMillis);
        long sampleMillis =
                isSuspended ? SUSPENDED_SAMPLE_MILLIS : isCatchingUp ? CATCH_UP_SAMPLE_MILLIS : SAMPLE_MILLIS;
        if (isSuspended
                && (hasClusterSlowed(nowMillis)
                        || nowMillis >= suspendedMillis + (isLagging ? MAX_SUSPENSION_MILLIS : backoffMillis)
                        || (!isLagging && SPEEDUP_FACTOR * taskMillis < retryTaskMillis))) {
            resumeRounds(nowMillis);
            isRetrying = !isLagging;
        } else if (maySuspend && hasRetryFailed(latest)) {
            suspendRounds(nowMillis);
        } else if (!isLagging) {
            sample = null;
        } else if (sample == null) {
            sample = latest;
        } else if (nowMillis >= sample.timeMillis() + sampleMillis) {
            compareProgress(sample, latest, maySuspend);
        }
    }

    private void compareProgress(Sample first, Sample latest, boolean maySuspend) {
        sample = latest;
        long ownRate = latest.computeRate(first, Sample::ownHeight);
        long clusterRate = latest.computeRate(first, Sample::clusterHeight);
        if (isSuspended) {
            if (ownRate < blocksPerSecond && ownRate < clusterRate) {
                resumeRounds(latest.timeMillis());
            }
        } else if (maySuspend && clusterRate > 0 && ownRate <= clusterRate && latest.getLagBlocks() > ownRate) {
            blocksPerSecond = ownRate;
            clusterProgress = new HeightProgress(
                    Math.clamp(clusterRate / SLOWDOWN_DIVISOR, 1, CatchUpPolicy.LAG_BLOCKS), SLOWDOWN_MILLIS);
            clusterProgress.recordHeight(latest.clusterHeight(), latest.timeMillis());
            suspendRounds(latest.timeMillis());
        }
    }

    /** A quorum may need this validator at any time, so a retry gets no whole sample in which to fall behind. */
    private boolean hasRetryFailed(Sample latest) {
        return isRetrying
                && latest.getLagBlocks() > MAX_RETRY_LAG_BLOCKS
                && isTooSlow(latest.timeMillis())
                && !hasClusterSlowed(latest.timeMillis());
    }

    private void suspendRounds(long nowMillis) {
        suspendedMillis = nowMillis;
        backoffMillis = isTooSlow(suspendedMillis)
                ? Math.clamp(BACKOFF_FACTOR * backoffMillis, MIN_BACKOFF_MILLIS, MAX_BACKOFF_MILLIS)
                : 0;
        isSuspended = true;
        isRetrying = false;
        sample = null;
    }

    private void resumeRounds(long nowMillis) {
        isSuspended = false;
        retryTaskMillis = backoffMillis == 0 ? taskMillis : Math.min(retryTaskMillis, taskMillis);
        sample = null;
        backoffResetMillis = nowMillis + MAX_BACKOFF_MILLIS;
    }
}
