package org.nauset.admin.audit;

import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.CommandException;
import org.nauset.admin.ProgressReporter;
import org.nauset.client.ClientException;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.storage.StorageException;

/**
 * Merges the sources by height, holding one header of each. Blocks of one height must be identical, and each block must be able to
 * follow the one before it, whichever source holds that.
 */
public final class OrderComparison implements AutoCloseable {
    /** @param error why the source could not be read to its end */
    public record SourceLine(
            String source,
            long entryCount,
            long nextPosition,
            @Nullable String error) {}

    private record SourceBlock(String sourceName, BlockHeader header) {}

    private final List<SourceCursor> cursors;

    public OrderComparison(List<ValidatorSource> sources) {
        cursors = sources.stream().map(SourceCursor::new).toList();
    }

    /**
     * Returns the number of entries that at least two sources hold.
     *
     * @throws CommandException at the first conflict
     */
    public long compareOrders() {
        ProgressReporter progress = new ProgressReporter();
        cursors.forEach(SourceCursor::advanceHeader);
        long comparedCount = 0;
        SourceBlock previous = null;
        for (Optional<SourceCursor> lowest = findLowestCursor(); lowest.isPresent(); lowest = findLowestCursor()) {
            BlockHeader header = lowest.get().getHeader();
            SourceBlock block = new SourceBlock(lowest.get().source.getName(), header);
            if (previous != null && !canFollow(previous.header(), header)) {
                throw createConflict(previous, block);
            }
            previous = block;
            int holderCount = 0;
            for (SourceCursor cursor : cursors) {
                if (cursor.header != null && cursor.header.height() == header.height()) {
                    if (!cursor.header.equals(header)) {
                        throw createConflict(block, new SourceBlock(cursor.source.getName(), cursor.header));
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

    public List<SourceLine> listSourceLines() {
        return cursors.stream()
                .map(cursor ->
                        new SourceLine(cursor.source.getName(), cursor.entryCount, cursor.nextPosition, cursor.error))
                .toList();
    }

    @Override
    public void close() {
        cursors.forEach(cursor -> cursor.headers.close());
    }

    private static boolean canFollow(BlockHeader earlier, BlockHeader later) {
        return later.height() == earlier.height() + 1
                ? later.previousDigest().equals(earlier.computeDigest())
                : later.height() > earlier.height() && later.firstPosition() >= earlier.getEndPosition();
    }

    private static CommandException createConflict(SourceBlock first, SourceBlock second) {
        return new CommandException("conflicting certified blocks at position=%s: %s, and %s"
                .formatted(second.header().firstPosition(), describeBlock(first), describeBlock(second)));
    }

    private static String describeBlock(SourceBlock block) {
        return "%s has digest=%s at height=%s"
                .formatted(
                        block.sourceName(),
                        block.header().computeDigest().toHex(),
                        block.header().height());
    }

    private Optional<SourceCursor> findLowestCursor() {
        return cursors.stream()
                .filter(cursor -> cursor.header != null)
                .min(Comparator.comparingLong(cursor -> cursor.getHeader().height()));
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
            } catch (ClientException | CommandException | MalformedException | StorageException e) {
                error = String.valueOf(e.getMessage());
            }
        }
    }
}
