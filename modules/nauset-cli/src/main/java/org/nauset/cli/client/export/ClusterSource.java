package org.nauset.cli.client.export;

import java.time.Duration;
import java.time.Instant;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.nauset.admin.CommandException;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.reader.EntryBlock;
import org.nauset.client.reader.EntryReader;
import org.nauset.client.reader.HistoryClient;

/** The running validators, through a reader's key. */
record ClusterSource(ClientContext context, Credentials credentials, HistoryClient history) implements ExportSource {
    private static final Duration BLOCK_TIMEOUT = Duration.ofMinutes(1);

    @Override
    public long findFirstPosition() {
        return 0;
    }

    @Override
    public long findEndPosition() {
        return history.findEndPosition();
    }

    /** Unlike the current end, this needs no further block. */
    @Override
    public long findEndPosition(long sufficientPosition) {
        return history.findEndPosition(sufficientPosition, BLOCK_TIMEOUT);
    }

    @Override
    public long findPosition(Instant time) {
        return history.findPosition(time);
    }

    @Override
    public Stream<Supplier<EntryBlock>> readBlocks(long firstPosition, long endPosition) {
        EntryReader reader = EntryReader.open(context, credentials, firstPosition);
        return Stream.generate(reader::getNextPosition)
                .takeWhile(position -> position < endPosition)
                .<Supplier<EntryBlock>>map(position -> {
                    EntryBlock block = reader.readBlock(BLOCK_TIMEOUT);
                    if (block == null) {
                        ClientException error = reader.getLastError();
                        throw new CommandException("no validator has supplied position=" + position
                                + (error == null ? "" : ": " + error.getMessage()));
                    }
                    return () -> block;
                })
                .onClose(reader::close);
    }
}
