package org.nauset.cli.audit;

import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.cli.CommandException;
import org.nauset.cli.ProgressReporter;
import org.nauset.client.ClientException;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.encoding.MalformedException;

/** Merges the sources by position, holding one header of each. Blocks that share a position must be identical. */
final class OrderComparison implements AutoCloseable {
    /** @param error why the source could not be read to its end */
    record SourceLine(
            String source,
            long entryCount,
            long nextPosition,
            @Nullable String error) {}

    private final List<SourceCursor> cursors;

    OrderComparison(List<ValidatorSource> sources) {
        cursors = sources.stream().map(SourceCursor::new).toList();
    }

    /**
     * Returns the number of entries that at least two sources hold.
     *
     * @throws CommandException at the first conflict
     */
    long compareOrders() {
        ProgressReporter progress = new ProgressReporter();
        cursors.forEach(SourceCursor::advanceHeader);
        long comparedCount = 0;
        for (Optional<SourceCursor> lowest = findLowestCursor(); lowest.isPresent(); lowest = findLowestCursor()) {
            BlockHeader header = lowest.get().getHeader();
            int holderCount = 0;
            for (SourceCursor cursor : cursors) {
                if (cursor.header != null && cursor.header.firstPosition() < header.getEndPosition()) {
                    if (!cursor.header.equals(header)) {
                        throw new CommandException(
                                "conflicting certified blocks at position=%s: %s has digest=%s, and %s has digest=%s"
                                        .formatted(
                                                cursor.header.firstPosition(),
                                                lowest.get().source.getName(),
                                                header.computeDigest().toHex(),
                                                cursor.source.getName(),
                                                cursor.header.computeDigest().toHex()));
                    }
                    holderCount++;
                    cursor.advanceHeader();
                }
            }
            comparedCount += holderCount > 1 ? header.entryCount() : 0;
            progress.reportProgress(() -> "Compared up to position %s.".formatted(header.getEndPosition()));
        }
        return comparedCount;
    }

    List<SourceLine> listSourceLines() {
        return cursors.stream()
                .map(cursor ->
                        new SourceLine(cursor.source.getName(), cursor.entryCount, cursor.nextPosition, cursor.error))
                .toList();
    }

    @Override
    public void close() {
        cursors.forEach(cursor -> cursor.headers.close());
    }

    private Optional<SourceCursor> findLowestCursor() {
        return cursors.stream()
                .filter(cursor -> cursor.header != null)
                .min(Comparator.comparingLong(cursor -> cursor.getHeader().firstPosition()));
    }

    private static final class SourceCursor {
        final ValidatorSource source;
        Stream<BlockHeader> headers = Stream.empty();

        @Nullable
        Iterator<BlockHeader> iterator;

        @Nullable
        BlockHeader header;

        @Nullable
        String error;

        long entryCount;
        long nextPosition;

        SourceCursor(ValidatorSource source) {
            this.source = source;
        }

        BlockHeader getHeader() {
            return Objects.requireNonNull(header);
        }

        /** A failure ends this source only. */
        void advanceHeader() {
            header = null;
            try {
                if (iterator == null) {
                    headers = source.readHeaders();
                    iterator = headers.iterator();
                }
                if (iterator.hasNext()) {
                    header = iterator.next();
                    entryCount += header.entryCount();
                    nextPosition = header.getEndPosition();
                }
            } catch (ClientException | CommandException | MalformedException e) {
                error = String.valueOf(e.getMessage());
            }
        }
    }
}
