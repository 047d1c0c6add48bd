package org.nauset.client.reader.internal;

import java.util.List;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Entry;

/**
 * What one block adds to the sequence that a reader follows. Never empty.
 *
 * @param firstPosition that of the first of entries; see {@link ReaderProtocol}
 * @param sizeBytes the encoded size of the entries that were received
 */
public record VerifiedBlock(Checkpoint checkpoint, long firstPosition, List<Entry> entries, long sizeBytes) {
    public long getEndPosition() {
        return firstPosition + entries.size();
    }

    public long getTimestampMillis() {
        return checkpoint.header().timestampMillis();
    }

    VerifiedBlock dropEntriesBelow(long position) {
        return new VerifiedBlock(
                checkpoint, position, entries.subList((int) (position - firstPosition), entries.size()), sizeBytes);
    }
}
