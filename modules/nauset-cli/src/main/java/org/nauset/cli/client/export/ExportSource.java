package org.nauset.cli.client.export;

import java.time.Instant;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.nauset.client.reader.EntryBlock;

/** Where an export reads. Everything that it returns has been verified against the genesis. */
interface ExportSource {
    long findFirstPosition();

    long findEndPosition();

    /** The end, or any position from sufficientPosition up to it. */
    default long findEndPosition(long sufficientPosition) {
        return findEndPosition();
    }

    /** The first position whose block time is not before time. Fails unless the source proves it. */
    long findPosition(Instant time);

    /** The blocks that overlap a non-empty range, in order. The suppliers may run in parallel. Close the stream. */
    Stream<Supplier<EntryBlock>> readBlocks(long firstPosition, long endPosition);
}
