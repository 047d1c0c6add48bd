package org.nauset.storage.index;

import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.Domain;

/** Names an entry by its client and either its ordinal or its sequence number. */
public record EntryKey(Digest clientId, boolean isOrdinal, long value) {
    /** Stands for the sequence number of an entry that uses none. */
    static final long NO_SEQUENCE = -1;

    /** An inbox is indexed like a client, whose ordinals are those of the inbox. */
    public static EntryKey createInboxKey(int memberIndex, long ordinal) {
        return new EntryKey(computeInboxId(memberIndex), true, ordinal);
    }

    /** No client has this ID, because its domain differs. */
    static Digest computeInboxId(int memberIndex) {
        return Digest.compute(
                Domain.INBOX,
                new ByteWriter(Short.BYTES).writeUnsignedShort(memberIndex).toBytes());
    }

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
