package org.nauset.protocol.block;

import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.EntryKind;

/**
 * One or more entries of one client and kind, with consecutive positions, ordinals and sequence numbers. The accessors return the
 * first entry's numbers. Code that handles every entry of a block iterates over runs, which needs no object per entry. Immutable.
 */
public abstract sealed class EntryRun permits Entry, PayloadRun {
    final WireFormat format;
    final long position;
    final EntryKind kind;
    final int memberIndex;
    final Digest clientId;
    final long ordinal;
    final long sequence;

    EntryRun(
            WireFormat format,
            long position,
            EntryKind kind,
            int memberIndex,
            Digest clientId,
            long ordinal,
            long sequence) {
        this.format = format;
        this.position = position;
        this.kind = kind;
        this.memberIndex = memberIndex;
        this.clientId = clientId;
        this.ordinal = ordinal;
        this.sequence = sequence;
    }

    public abstract int getEntryCount();

    /** @param index from 0 to {@link #getEntryCount} - 1 */
    public abstract Entry getEntry(int index);

    public abstract Attributes getAttributes(int index);

    public abstract int getPayloadBytes();

    /** The size of the payloads and of the attribute items, which {@link BlockHeader#payloadBytes} sums. */
    public abstract int getContentBytes();

    /** The array that the payloads keep reachable. The caller must not modify it. */
    public abstract byte[] getPayloadArray();

    /** False only if no entry has a recipient. */
    public abstract boolean mayHaveRecipients();

    /** True if the entries belong to a session. */
    public abstract boolean hasSessionRequestDigest();

    /** Writes the encoded leaf of the entry at index. */
    abstract void writeLeaf(int index, ByteWriter writer);

    /** The total size of the encoded leaves. */
    final int getLeafBytes() {
        return getEntryCount() * EntryLeaf.getOverheadBytes(format) + getContentBytes() - getPayloadBytes();
    }

    public final WireFormat format() {
        return format;
    }

    public final long position() {
        return position;
    }

    public final EntryKind kind() {
        return kind;
    }

    public final int memberIndex() {
        return memberIndex;
    }

    public final Digest clientId() {
        return clientId;
    }

    public final long ordinal() {
        return ordinal;
    }

    public final long sequence() {
        return sequence;
    }
}
