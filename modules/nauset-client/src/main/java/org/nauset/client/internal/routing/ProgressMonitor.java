package org.nauset.client.internal.routing;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Derives the late-receipt timeout from recent latencies, and tells a failed validator from a slow or paused cluster.
 * Thread-safe. See journal/client-failover.md.
 */
public final class ProgressMonitor {
    private static final long INITIAL_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);
    /** Above one idle round interval and a TCP retransmission, so that neither causes a failover. */
    private static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

    private static final long MAX_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(8);
    /** Without faults p99 is about 1.6 times the median. The median ignores a censored third of the samples. */
    private static final double TIMEOUT_TO_MEDIAN_RATIO = 2;
    /** With SAMPLE_COUNT, the samples span at least 1.3 s and therefore many blocks. */
    private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final int SAMPLE_COUNT = 64;
    /** Longer than one failover, and shorter than the 5 s after which a validator without a quorum refuses. */
    private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final long[] samples = new long[SAMPLE_COUNT];
    private final AtomicLong receiptHeight = new AtomicLong();
    private long totalSampleCount;
    private volatile long sampleNanos;
    private volatile long timeoutNanos = INITIAL_TIMEOUT_NANOS;
    /** When receipts began to arrive again after a gap. */
    private volatile long resumeNanos;
    /** The latest send time of an envelope that became final within the timeout. */
    private volatile long timelySendNanos;
    /** Until then the cluster counts as stalled. */
    private volatile long stallEndNanos;

    public ProgressMonitor(long nowNanos) {
        stallEndNanos = nowNanos;
        sampleNanos = nowNanos - SAMPLE_INTERVAL_NANOS;
        resumeNanos = nowNanos;
        timelySendNanos = nowNanos;
    }

    public long getTimeoutNanos() {
        return timeoutNanos;
    }

    /** The highest block from which this process has a verified receipt. */
    public long getReceiptHeight() {
        return receiptHeight.get();
    }

    public void recordReceiptHeight(long height) {
        // All event loops report each block many times, and only the first report needs a write.
        if (height > receiptHeight.get()) {
            receiptHeight.accumulateAndGet(height, Math::max);
        }
    }

    /** Records a receipt for an envelope that was first sent at sendNanos. Returns true if it ends a stall. */
    public boolean recordReceipt(long sendNanos, long nowNanos) {
        // Races between event loops can only move these hints back by the latency of one receipt.
        if (sendNanos - timelySendNanos > 0 && nowNanos - sendNanos < timeoutNanos) {
            timelySendNanos = sendNanos;
        }
        boolean endsStall = isStalled(nowNanos) && nowNanos - sampleNanos > STALL_NANOS;
        if (nowNanos - sampleNanos >= SAMPLE_INTERVAL_NANOS) {
            addSample(nowNanos - sendNanos, nowNanos);
        }
        return endsStall;
    }

    /**
     * Whether an envelope sent after sendNanos has become final in time. After a pause the backlog becomes final in no
     * particular order, so this is false until receipts have flowed for half a timeout.
     */
    public boolean isOvertaken(long sendNanos, long nowNanos) {
        long halfTimeoutNanos = timeoutNanos / 2;
        return timelySendNanos - sendNanos > halfTimeoutNanos / 2
                && nowNanos - resumeNanos > halfTimeoutNanos
                && nowNanos - sampleNanos < halfTimeoutNanos / 2;
    }

    /** Records that a gateway has waited for a receipt for ageNanos. */
    public void recordWait(long ageNanos, long nowNanos) {
        if (ageNanos > STALL_NANOS && nowNanos - sampleNanos > STALL_NANOS) {
            stallEndNanos = nowNanos + STALL_NANOS;
        }
    }

    /** Whether no gateway of this process gets receipts, or that ended so recently that validators are still rejoining. */
    public boolean isStalled(long nowNanos) {
        return stallEndNanos - nowNanos > 0;
    }

    private synchronized void addSample(long latencyNanos, long nowNanos) {
        if (nowNanos - sampleNanos < SAMPLE_INTERVAL_NANOS) {
            return;
        }
        if (nowNanos - sampleNanos > timeoutNanos / 2) {
            resumeNanos = nowNanos;
        }
        sampleNanos = nowNanos;
        samples[(int) (totalSampleCount++ % SAMPLE_COUNT)] = latencyNanos;
        long[] sorted = Arrays.copyOf(samples, (int) Math.min(totalSampleCount, SAMPLE_COUNT));
        Arrays.sort(sorted);
        long scaledMedianNanos = (long) (sorted[(sorted.length - 1) / 2] * TIMEOUT_TO_MEDIAN_RATIO);
        timeoutNanos = Math.max(MIN_TIMEOUT_NANOS, Math.min(MAX_TIMEOUT_NANOS, scaledMedianNanos));
    }
}
