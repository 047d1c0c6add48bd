package org.nauset.http.reader;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.nauset.client.ClientException;
import org.nauset.client.line.Line;
import org.nauset.client.line.LineStream;
import org.nauset.client.line.StreamKind;
import org.nauset.client.reader.ReaderStatistics;
import org.nauset.protocol.grpc.ErrorCode;

/** An inbox with 10 lines per block. Block b has the time 1000 + b, and the watermark stops at an undecided line. */
final class ScriptedStreams {
    static final int BLOCK_LINE_COUNT = 10;
    static final long IDLE_WATERMARK_MILLIS = 1_000_000;

    record TestLine(long ordinal, long timestamp, boolean lacksKey, String payload) implements Line {
        @Override
        public long getCursor() {
            return ordinal;
        }

        @Override
        public boolean isUndecided() {
            return lacksKey;
        }
    }

    final AtomicInteger openCount = new AtomicInteger();
    final AtomicLong readLineCount = new AtomicLong();
    final Set<Long> undecidedCursors = ConcurrentHashMap.newKeySet();
    volatile long firstRetainedCursor;
    volatile long endCursor;
    volatile String payload = "";
    volatile ClientException lastError;
    volatile RuntimeException thrownError;

    static long computeTimestamp(long cursor) {
        return 1000 + cursor / BLOCK_LINE_COUNT;
    }

    LineStream openStream(long fromCursor) {
        openCount.incrementAndGet();
        return new LineStream() {
            private long nextCursor = fromCursor;
            private long watermarkMillis;
            private long maxWatermarkMillis = Long.MAX_VALUE;

            @Override
            public StreamKind getKind() {
                return StreamKind.INBOX;
            }

            @Override
            public List<TestLine> readLines(Duration timeout) {
                if (thrownError != null) {
                    throw thrownError;
                }
                long certifiedCursor = endCursor;
                if (nextCursor < firstRetainedCursor) {
                    throw new ClientException(ErrorCode.PRUNED, "deleted");
                }
                long timestamp = computeTimestamp(nextCursor);
                List<TestLine> lines = LongStream.range(
                                nextCursor,
                                Math.min(certifiedCursor, (nextCursor / BLOCK_LINE_COUNT + 1) * BLOCK_LINE_COUNT))
                        .mapToObj(cursor -> new TestLine(cursor, timestamp, undecidedCursors.contains(cursor), payload))
                        .toList();
                if (lines.isEmpty()) {
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
                } else if (lines.stream().anyMatch(TestLine::lacksKey)) {
                    maxWatermarkMillis = Math.min(maxWatermarkMillis, timestamp);
                }
                watermarkMillis = lines.isEmpty() ? IDLE_WATERMARK_MILLIS : timestamp;
                nextCursor += lines.size();
                readLineCount.addAndGet(lines.size());
                return lines;
            }

            @Override
            public long getNextCursor() {
                return nextCursor;
            }

            @Override
            public Instant getWatermark() {
                return Instant.ofEpochMilli(Math.min(watermarkMillis, maxWatermarkMillis));
            }

            @Override
            public ClientException getLastError() {
                return lastError;
            }

            @Override
            public ReaderStatistics getStatistics() {
                return new ReaderStatistics(endCursor, 0, 0, 0, 1, 1, 0, 0, 0);
            }

            @Override
            public void close() {
                openCount.decrementAndGet();
            }
        };
    }
}
