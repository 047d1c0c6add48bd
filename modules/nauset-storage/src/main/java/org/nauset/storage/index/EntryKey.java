package org.nauset.storage.index;

import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.Digest;

/** Names an entry by its client and either its ordinal or its sequence number. */
public record EntryKey(Digest clientId, boolean isOrdinal, long value) {
    /** Stands for the sequence number of an entry that uses none. */
    static final long NO_SEQUENCE = -1;

    static long getIndexedSequence(Entry entry) {
        return entry.kind().usesGatewaySequence() ? entry.sequence() : NO_SEQUENCE;
    }

    public boolean matchesEntry(Entry entry) {
        return matchesNumbers(entry.ordinal(), getIndexedSequence(entry)) && clientId.equals(entry.clientId());
    }

    boolean matchesNumbers(long ordinal, long sequence) {
        return value == (isOrdinal ? ordinal : sequence);
    }
}
