package org.nauset.validator.api;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.nauset.protocol.encoding.Digest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs which reader key has been sent which ranges: its first block at once, and then one line per interval and cursor, however
 * many calls the key makes. Thread-safe.
 */
final class ReadLog implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReadLog.class);
    private static final long INTERVAL_SECONDS = 60;

    /** Above this count, the narrowest gap is filled. A line may thus overstate a read, but omits none. */
    static final int MAX_RANGE_COUNT = 8;

    /** @param cursorName what the ranges count: position, ordinal or height */
    record Reader(int memberIndex, Digest clientId, String cursorName) {}

    /** @param ranges each is a first value and the one after the last */
    record Line(Reader reader, List<List<Long>> ranges) {}

    private final Executor intervalTimer;
    private final Consumer<Line> output;

    /** What is not logged yet, for each reader with a running interval. The client registry bounds it. */
    private final Map<Reader, RangeSet<Long>> rangesByReader = new HashMap<>();

    ReadLog() {
        this(CompletableFuture.delayedExecutor(INTERVAL_SECONDS, TimeUnit.SECONDS), ReadLog::logLine);
    }

    /** @param intervalTimer runs a task one interval later */
    ReadLog(Executor intervalTimer, Consumer<Line> output) {
        this.intervalTimer = intervalTimer;
        this.output = output;
    }

    void recordRead(Reader reader, long first, long end) {
        boolean isFirstRead;
        synchronized (this) {
            isFirstRead = !rangesByReader.containsKey(reader);
            RangeSet<Long> ranges = rangesByReader.computeIfAbsent(reader, key -> TreeRangeSet.create());
            ranges.add(Range.closedOpen(first, end));
            if (ranges.asRanges().size() > MAX_RANGE_COUNT) {
                ranges.add(ranges.complement().subRangeSet(ranges.span()).asRanges().stream()
                        .min(Comparator.comparingLong(gap -> gap.upperEndpoint() - gap.lowerEndpoint()))
                        .orElseThrow());
            }
        }
        if (isFirstRead) {
            startInterval(reader);
        }
    }

    /** Logs what remains. */
    @Override
    public void close() {
        List<Reader> readers;
        synchronized (this) {
            readers = List.copyOf(rangesByReader.keySet());
        }
        readers.forEach(this::flushRanges);
    }

    private void startInterval(Reader reader) {
        if (flushRanges(reader)) {
            intervalTimer.execute(() -> startInterval(reader));
        }
    }

    /** Returns false, and forgets the reader, if it has read nothing. */
    private boolean flushRanges(Reader reader) {
        RangeSet<Long> ranges;
        synchronized (this) {
            ranges = rangesByReader.remove(reader);
            if (ranges == null || ranges.isEmpty()) {
                return false;
            }
            rangesByReader.put(reader, TreeRangeSet.create());
        }
        output.accept(new Line(
                reader,
                ranges.asRanges().stream()
                        .map(range -> List.of(range.lowerEndpoint(), range.upperEndpoint()))
                        .toList()));
        return true;
    }

    private static void logLine(Line line) {
        LOGGER.atInfo()
                .addKeyValue("member", line.reader().memberIndex())
                .addKeyValue("reader", line.reader().clientId().toBytes().toHex())
                .addKeyValue(line.reader().cursorName() + "_ranges", line.ranges())
                .log("Sent to a reader");
    }
}
