package org.nauset.client.line;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.inbox.InboxBlock;
import org.nauset.client.inbox.InboxReader;
import org.nauset.client.reader.ReaderStatistics;

/** A member's inbox. Closing it closes its reader. */
public class InboxLineStream implements LineStream {
    private final InboxReader reader;

    public InboxLineStream(InboxReader reader) {
        this.reader = reader;
    }

    @Override
    public StreamKind getKind() {
        return StreamKind.INBOX;
    }

    @Override
    public List<InboxLine> readLines(Duration timeout) {
        InboxBlock block = reader.readBlock(timeout);
        return block == null
                ? List.of()
                : block.entries().stream()
                        .map(entry ->
                                InboxLine.fromEntry(entry, block.checkpoint().header()))
                        .toList();
    }

    @Override
    public long getNextCursor() {
        return reader.getNextOrdinal();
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
