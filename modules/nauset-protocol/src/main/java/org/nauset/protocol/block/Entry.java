package org.nauset.protocol.block;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.Domain;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;

/** One final entry with its payload; the other fields are those of {@link EntryLeaf}. */
public record Entry(
        long position, EntryKind kind, int memberIndex, Digest clientId, long ordinal, long sequence, Bytes payload) {

    /** The encoded size without the payload. */
    public static final int OVERHEAD_BYTES = 1 + Short.BYTES + Digest.SIZE_BYTES + 2 * Long.BYTES + Integer.BYTES;

    /** The entry that one payload of envelope becomes in a block with timestampMillis. Entries can share one clientId object. */
    public static Entry create(
            long position,
            int memberIndex,
            Digest clientId,
            long ordinal,
            Envelope envelope,
            int payloadIndex,
            long timestampMillis) {
        boolean isExpired = timestampMillis > envelope.getDeadlineMillis(payloadIndex);
        return new Entry(
                position,
                isExpired ? EntryKind.CANCELLATION : envelope.getKind(),
                memberIndex,
                clientId,
                ordinal,
                envelope.getFirstSequence() + payloadIndex,
                isExpired ? Envelope.EXPIRY_MARKER : envelope.getPayloads().get(payloadIndex));
    }

    /** The encoding omits the position, which follows from the block header. */
    public static Entry read(ByteReader reader, long position) {
        return new Entry(
                position,
                EntryKind.decode(reader.readUnsignedByte()),
                reader.readUnsignedShort(),
                reader.readDigest(),
                reader.readCounter("ordinal"),
                reader.readCounter("sequence"),
                reader.readBytes());
    }

    public void write(ByteWriter writer) {
        writer.writeUnsignedByte(kind.getCode())
                .writeUnsignedShort(memberIndex)
                .writeDigest(clientId)
                .writeLong(ordinal)
                .writeLong(sequence)
                .writeBytes(payload);
    }

    /** True if this cancellation replaces an instruction whose deadline had passed. */
    public boolean isExpiry() {
        return kind == EntryKind.CANCELLATION && payload.equals(Envelope.EXPIRY_MARKER);
    }

    public int getEncodedBytes() {
        return OVERHEAD_BYTES + payload.getLength();
    }

    /** Writes the encoding of {@link #computeLeaf} without allocating an object. */
    void writeLeaf(ByteWriter writer) {
        EntryLeaf.writeFields(writer, position, kind, memberIndex, clientId, ordinal, sequence);
        Digest.computeInto(writer, Domain.PAYLOAD, payload, 0, payload.getLength());
    }

    /** Hashes the payload. */
    public EntryLeaf computeLeaf() {
        return new EntryLeaf(
                position, kind, memberIndex, clientId, ordinal, sequence, EntryLeaf.computePayloadDigest(payload));
    }
}
