package org.nauset.lab.load;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.zip.DataFormatException;
import org.HdrHistogram.AbstractHistogram;
import org.HdrHistogram.IntCountsHistogram;
import org.jspecify.annotations.Nullable;

/**
 * How a set of instructions ended. One that was offered and neither finalized nor refused is unfinished. Latencies are
 * rounded up to whole milliseconds, and above 2,047 ms by at most 0.1%. Not thread-safe.
 */
public final class Outcomes {
    private static final int SIGNIFICANT_DIGITS = 3;

    /** @param latencyHistogram a compressed HdrHistogram of milliseconds, in Base64 */
    public record Encoded(long offeredCount, long refusedCount, String latencyHistogram) {}

    private final IntCountsHistogram latencyMillis = new IntCountsHistogram(SIGNIFICANT_DIGITS);
    private long offeredCount;
    private long refusedCount;

    public void recordOffer() {
        offeredCount++;
    }

    public void recordRefusal() {
        refusedCount++;
    }

    public void recordLatency(long latencyMicros) {
        latencyMillis.recordValue(Math.ceilDiv(Math.max(0, latencyMicros), 1000));
    }

    public static Outcomes sumOutcomes(Collection<Outcomes> parts) {
        Outcomes sum = new Outcomes();
        parts.forEach(part -> sum.addCounts(part.offeredCount, part.refusedCount, part.latencyMillis));
        return sum;
    }

    public void addEncoded(Encoded encoded) {
        ByteBuffer buffer = ByteBuffer.wrap(Base64.getDecoder().decode(encoded.latencyHistogram()));
        try {
            addCounts(
                    encoded.offeredCount(),
                    encoded.refusedCount(),
                    IntCountsHistogram.decodeFromCompressedByteBuffer(buffer, 0));
        } catch (DataFormatException exception) {
            throw new IllegalArgumentException("latency_histogram is malformed", exception);
        }
    }

    private void addCounts(long addedOfferedCount, long addedRefusedCount, AbstractHistogram addedLatencyMillis) {
        offeredCount += addedOfferedCount;
        refusedCount += addedRefusedCount;
        latencyMillis.add(addedLatencyMillis);
    }

    public Encoded encode() {
        ByteBuffer buffer = ByteBuffer.allocate(latencyMillis.getNeededByteBufferCapacity());
        int sizeBytes = latencyMillis.encodeIntoCompressedByteBuffer(buffer);
        return new Encoded(
                offeredCount,
                refusedCount,
                Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), sizeBytes)));
    }

    public long getOfferedCount() {
        return offeredCount;
    }

    public long getRefusedCount() {
        return refusedCount;
    }

    public long getFinalizedCount() {
        return latencyMillis.getTotalCount();
    }

    public long getUnfinishedCount() {
        return offeredCount - refusedCount - getFinalizedCount();
    }

    /** False if every instruction was refused, or none was offered. */
    public boolean hasLatencies() {
        return offeredCount > refusedCount;
    }

    /**
     * The nearest-rank percentile over the instructions that were not refused. Returns null if that rank falls on an
     * unfinished instruction, which is infinitely late, or if there is no instruction.
     */
    public @Nullable Long computePercentileMillis(int percent) {
        long rank = Math.ceilDiv((offeredCount - refusedCount) * percent, 100);
        long cumulativeCount = 0;
        for (var bucket : latencyMillis.recordedValues()) {
            cumulativeCount += bucket.getCountAtValueIteratedTo();
            if (cumulativeCount >= rank) {
                return bucket.getValueIteratedTo();
            }
        }
        return null;
    }
}
