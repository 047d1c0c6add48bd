package org.nauset.client.line;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.inbox.InboxBlock;
import org.nauset.client.inbox.InboxReader;
import org.nauset.client.reader.EntryBlock;
import org.nauset.client.reader.EntryReader;
import org.nauset.client.reader.ReaderStatistics;

/** Presents either reader as a {@link LineStream}. */
public final class LineStreams {
    private record Adapter(
            StreamKind kind,
            Function<Duration, List<? extends Line>> lineReader,
            LongSupplier nextCursorReader,
            Supplier<Instant> watermarkReader,
            Supplier<@Nullable ClientException> lastErrorReader,
            Supplier<ReaderStatistics> statisticsReader,
            BooleanSupplier completionReader,
            Runnable closer)
            implements LineStream {
        @Override
        public StreamKind getKind() {
            return kind;
        }

        @Override
        public List<? extends Line> readLines(Duration timeout) {
            return lineReader.apply(timeout);
        }

        @Override
        public long getNextCursor() {
            return nextCursorReader.getAsLong();
        }

        @Override
        public Instant getWatermark() {
            return watermarkReader.get();
        }

        @Override
        public @Nullable ClientException getLastError() {
            return lastErrorReader.get();
        }

        @Override
        public ReaderStatistics getStatistics() {
            return statisticsReader.get();
        }

        @Override
        public boolean isComplete() {
            return completionReader.getAsBoolean();
        }

        @Override
        public void close() {
            closer.run();
        }
    }

    private LineStreams() {}

    /** The whole order. Closing the stream closes reader. */
    public static LineStream wrapReader(EntryReader reader) {
        return new Adapter(
                StreamKind.ENTRIES,
                timeout -> convertBlock(reader.readBlock(timeout)),
                reader::getNextPosition,
                reader::getWatermark,
                reader::getLastError,
                reader::getStatistics,
                () -> false,
                reader::close);
    }

    /** A member's inbox. Closing the stream closes reader. */
    public static LineStream wrapReader(InboxReader reader) {
        return wrapReader(reader, reader::close);
    }

    /** @param closer must close reader */
    public static LineStream wrapReader(InboxReader reader, Runnable closer) {
        return new Adapter(
                StreamKind.INBOX,
                timeout -> convertBlock(reader.readBlock(timeout)),
                reader::getNextOrdinal,
                reader::getWatermark,
                reader::getLastError,
                reader::getStatistics,
                reader::isComplete,
                closer);
    }

    private static List<EntryLine> convertBlock(@Nullable EntryBlock block) {
        return block == null
                ? List.of()
                : block.entries().stream()
                        .map(entry ->
                                EntryLine.fromEntry(entry, block.checkpoint().header()))
                        .toList();
    }

    private static List<InboxLine> convertBlock(@Nullable InboxBlock block) {
        return block == null
                ? List.of()
                : block.entries().stream()
                        .map(entry ->
                                InboxLine.fromEntry(entry, block.checkpoint().header()))
                        .toList();
    }
}
