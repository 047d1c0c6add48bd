package org.nauset.client.line;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.reader.EntryBlock;
import org.nauset.client.reader.EntryReader;
import org.nauset.client.reader.ReaderStatistics;

/** The whole order. Closing it closes its reader. */
public final class EntryLineStream implements LineStream {
    private final EntryReader reader;

    public EntryLineStream(EntryReader reader) {
        this.reader = reader;
    }

    @Override
    public StreamKind getKind() {
        return StreamKind.ENTRIES;
    }

    @Override
    public List<EntryLine> readLines(Duration timeout) {
        EntryBlock block = reader.readBlock(timeout);
        return block == null
                ? List.of()
                : block.entries().stream()
                        .map(entry ->
                                EntryLine.fromEntry(entry, block.checkpoint().header()))
                        .toList();
    }

    @Override
    public long getNextCursor() {
        return reader.getNextPosition();
    }

    @Override
    public Instant getWatermark() {
        return reader.getWatermark();
    }

    @Override
    public @Nullable ClientException getLastError() {
        return reader.getLastError();
    }

    @Override
    public ReaderStatistics getStatistics() {
        return reader.getStatistics();
    }

    @Override
    public void close() {
        reader.close();
    }
}
