package org.nauset.storage.index;

import org.nauset.consensus.port.BlockArchive;
import org.nauset.protocol.block.EntryRun;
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

    static long getIndexedSequence(EntryRun run, int index) {
        return run.kind().usesGatewaySequence() ? run.sequence() + index : NO_SEQUENCE;
    }

    /** The position of the entry of run that this key names, or NOT_FOUND. */
    public long findPosition(EntryRun run) {
        long index = value - (isOrdinal ? run.ordinal() : run.sequence());
        boolean isMatch = index >= 0
                && index < run.getEntryCount()
                && (isOrdinal || run.kind().usesGatewaySequence())
                && clientId.equals(run.clientId());
        return isMatch ? run.position() + index : BlockArchive.NOT_FOUND;
    }

    boolean matchesNumbers(long ordinal, long sequence) {
        return value == (isOrdinal ? ordinal : sequence);
    }
}
