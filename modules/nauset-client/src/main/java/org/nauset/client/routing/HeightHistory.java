package org.nauset.client.routing;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * When this process learned of each certified height. The history begins once f + 1 validators have reported: before
 * that, an old checkpoint followed by a current one would look like progress. Thread-safe.
 */
public final class HeightHistory {
    /** Over 12 s at 20 blocks per second, which exceeds the longest timeout. */
    private static final int MAX_SAMPLE_COUNT = 256;
    /** Twice the idle round interval. */
    private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** After a stall, validators redial one another within 1 s and then fetch what they lack. */
    private static final long MAX_RESUME_NANOS = TimeUnit.SECONDS.toNanos(3);

    private record Sample(long height, long learnedNanos) {}

    private final int faultBound;
    private final BitSet reporters = new BitSet();
    /** Ascending in both fields. */
    private final Deque<Sample> samples = new ArrayDeque<>();

    private long height;
    private long resumeNanos;
    private long resumeDurationNanos;

    public HeightHistory(int faultBound) {
        this.faultBound = faultBound;
    }

    /** @param reportedHeight of a verified checkpoint, or at most {@link #getHeight} */
    public synchronized void recordHeight(int validatorIndex, long reportedHeight, long nowNanos) {
        reporters.set(validatorIndex);
        height = Math.max(height, reportedHeight);
        Sample last = samples.peekLast();
        if (reporters.cardinality() <= faultBound || (last != null && last.height() == height)) {
            return;
        }
        if (last != null && nowNanos - last.learnedNanos() > STALL_NANOS) {
            resumeNanos = nowNanos;
            resumeDurationNanos = Math.min(MAX_RESUME_NANOS, nowNanos - last.learnedNanos());
        }
        if (samples.size() == MAX_SAMPLE_COUNT) {
            samples.removeFirst();
        }
        samples.addLast(new Sample(height, nowNanos));
    }

    public synchronized long getHeight() {
        return height;
    }

    /** The highest height known at timeNanos, or 0 if the history begins later. */
    public synchronized long getHeightAt(long timeNanos) {
        long knownHeight = 0;
        for (Sample sample : samples) {
            if (sample.learnedNanos() - timeNanos > 0) {
                break;
            }
            knownHeight = sample.height();
        }
        return knownHeight;
    }

    /** The blocks certified after the first height that this process learned from startNanos on. */
    public synchronized long countBlocksSince(long startNanos) {
        for (Sample sample : samples) {
            if (sample.learnedNanos() - startNanos >= 0) {
                return height - sample.height();
            }
        }
        return 0;
    }

    /** Whether a stall has ended so recently that honest validators may still be rejoining. */
    public synchronized boolean isResuming(long nowNanos) {
        return resumeDurationNanos > 0 && nowNanos - resumeNanos < resumeDurationNanos;
    }
}
