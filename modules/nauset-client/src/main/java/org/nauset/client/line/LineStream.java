package org.nauset.client.line;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.reader.EntryReader;
import org.nauset.client.reader.ReaderStatistics;

/** The order or an inbox as consecutive lines. The methods and their thread safety are those of {@link EntryReader}. */
public interface LineStream extends AutoCloseable {
    StreamKind getKind();

    /** The lines of the next block, or none after timeout. */
    List<? extends Line> readLines(Duration timeout);

    long getNextCursor();

    Instant getWatermark();

    @Nullable
    ClientException getLastError();

    /** True if no line will ever follow, because the inbox's member is removed. */
    default boolean isComplete() {
        return false;
    }

    ReaderStatistics getStatistics();

    @Override
    void close();
}
