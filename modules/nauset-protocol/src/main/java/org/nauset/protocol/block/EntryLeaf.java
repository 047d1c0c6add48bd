package org.nauset.protocol.block;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.Domain;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;

/**
 * What a receipt proves about one entry.
 *
 * @param clientId the gateway; for an enrolment or revocation, its subject
 * @param ordinal the index among the entries with this clientId, registrations included
 * @param sequence 0 for an enrolment or revocation
 */
public record EntryLeaf(
        long position,
        EntryKind kind,
        int memberIndex,
        Digest clientId,
        long ordinal,
        long sequence,
        Digest payloadDigest) {

    public static final int SIZE_BYTES = 3 * Long.BYTES + 1 + Short.BYTES + 2 * Digest.SIZE_BYTES;

    private static final Digest EXPIRY_DIGEST = computePayloadDigest(Envelope.EXPIRY_MARKER);

    public static Digest computePayloadDigest(Bytes payload) {
        return Digest.compute(Domain.PAYLOAD, payload);
    }

    public static EntryLeaf read(ByteReader reader) {
        return new EntryLeaf(
                reader.readCounter("position"),
                EntryKind.decode(reader.readUnsignedByte()),
                reader.readUnsignedShort(),
                reader.readDigest(),
                reader.readCounter("ordinal"),
                reader.readCounter("sequence"),
                reader.readDigest());
    }

    public void write(ByteWriter writer) {
        writeFields(writer, position, kind, memberIndex, clientId, ordinal, sequence);
        writer.writeDigest(payloadDigest);
    }

    /** Writes the fields that precede the payload digest. */
    static void writeFields(
            ByteWriter writer,
            long position,
            EntryKind kind,
            int memberIndex,
            Digest clientId,
            long ordinal,
            long sequence) {
        writer.writeLong(position)
                .writeUnsignedByte(kind.getCode())
                .writeUnsignedShort(memberIndex)
                .writeDigest(clientId)
                .writeLong(ordinal)
                .writeLong(sequence);
    }

    /** See {@link Entry#isExpiry}. */
    public boolean isExpiry() {
        return kind == EntryKind.CANCELLATION && payloadDigest.equals(EXPIRY_DIGEST);
    }

    public Digest computeDigest() {
        ByteWriter writer = new ByteWriter(SIZE_BYTES);
        write(writer);
        return Digest.compute(Domain.LEAF, writer.toBytes());
    }
}
