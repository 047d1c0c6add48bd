package org.nauset.client.internal.routing;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * When this process learned that f + 1 validators, and therefore an honest one, had certified each height. Fewer prove
 * nothing, because validators that withhold their shares can be ahead of all honest ones. Thread-safe.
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
    private final Map<Integer, Long> heightsByValidator = new HashMap<>();
    /** Ascending in both fields. */
    private final Deque<Sample> samples = new ArrayDeque<>();

    private long highestHeight;

    /** The highest height when the history began. An old checkpoint followed by this one is not progress. */
    private long initialHeight;

    private long resumeNanos;
    private long resumeDurationNanos;

    public HeightHistory(int faultBound) {
        this.faultBound = faultBound;
    }

    /** @param reportedHeight of a verified checkpoint, or at most {@link #getHighestHeight} */
    public synchronized void recordHeight(int validatorIndex, long reportedHeight, long nowNanos) {
        Long previousHeight = heightsByValidator.get(validatorIndex);
        if (previousHeight != null && reportedHeight <= previousHeight) {
            return;
        }
        heightsByValidator.put(validatorIndex, reportedHeight);
        highestHeight = Math.max(highestHeight, reportedHeight);
        if (heightsByValidator.size() <= faultBound) {
            return;
        }
        List<Long> descendingHeights = heightsByValidator.values().stream()
                .sorted(Comparator.reverseOrder())
                .toList();
        long height = descendingHeights.get(faultBound);
        Sample last = samples.peekLast();
        if (last == null) {
            initialHeight = highestHeight;
        } else if (last.height() == height) {
            return;
        } else if (nowNanos - last.learnedNanos() > STALL_NANOS) {
            resumeNanos = nowNanos;
            resumeDurationNanos = Math.min(MAX_RESUME_NANOS, nowNanos - last.learnedNanos());
        }
        if (samples.size() == MAX_SAMPLE_COUNT) {
            samples.removeFirst();
        }
        samples.addLast(new Sample(height, nowNanos));
    }

    /** The highest height that any validator has reported. */
    public synchronized long getHighestHeight() {
        return highestHeight;
    }

    /** The height that f + 1 validators had reported at timeNanos, or 0 if the history begins later. */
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
                return Math.max(0, samples.getLast().height() - Math.max(sample.height(), initialHeight));
            }
        }
        return 0;
    }

    /** Whether a stall has ended so recently that honest validators may still be rejoining. */
    public synchronized boolean isResuming(long nowNanos) {
        return resumeDurationNanos > 0 && nowNanos - resumeNanos < resumeDurationNanos;
    }
}
