package org.nauset.protocol.block;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.Domain;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.CheckedSession;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;

/**
 * What a receipt proves about one entry.
 *
 * @param clientId the gateway; for an enrolment or revocation, its subject
 * @param ordinal the index among the entries with this clientId, registrations included
 * @param sequence 0 for an enrolment, a revocation or the opening of a session
 * @param attributes empty in {@link WireFormat#V1}
 */
public record EntryLeaf(
        WireFormat format,
        long position,
        EntryKind kind,
        int memberIndex,
        Digest clientId,
        long ordinal,
        long sequence,
        Digest payloadDigest,
        Attributes attributes) {

    /** The size of the fields that every format has. */
    static final int FIXED_BYTES = 3 * Long.BYTES + 1 + Short.BYTES + 2 * Digest.SIZE_BYTES;

    private static final Digest EXPIRY_DIGEST = computePayloadDigest(Envelope.EXPIRY_MARKER);

    public EntryLeaf {
        checkFormat(format, attributes);
    }

    /** A leaf of {@link WireFormat#NEWEST} without attributes. */
    public EntryLeaf(
            long position,
            EntryKind kind,
            int memberIndex,
            Digest clientId,
            long ordinal,
            long sequence,
            Digest payloadDigest) {
        this(
                WireFormat.NEWEST,
                position,
                kind,
                memberIndex,
                clientId,
                ordinal,
                sequence,
                payloadDigest,
                Attributes.NONE);
    }

    public static Digest computePayloadDigest(Bytes payload) {
        return Digest.compute(Domain.PAYLOAD, payload);
    }

    public static EntryLeaf read(ByteReader reader) {
        WireFormat format = WireFormat.readPrefix(reader);
        long position = reader.readCounter("position");
        EntryKind kind = EntryKind.read(reader, format);
        return new EntryLeaf(
                format,
                position,
                kind,
                reader.readUnsignedShort(),
                reader.readDigest(),
                reader.readCounter("ordinal"),
                reader.readCounter("sequence"),
                reader.readDigest(),
                readAttributes(reader, format, kind).createCopy());
    }

    public void write(ByteWriter writer) {
        writeIdentity(writer, format, position, kind, memberIndex, clientId, ordinal, sequence);
        writer.writeDigest(payloadDigest);
        writeAttributes(writer, format, attributes);
    }

    public Bytes encode() {
        ByteWriter writer = new ByteWriter(FIXED_BYTES + computeExtensionBytes(format, attributes));
        write(writer);
        return writer.toBytes();
    }

    /** See {@link Entry#isExpiry}. */
    public boolean isExpiry() {
        return kind == EntryKind.CANCELLATION && payloadDigest.equals(EXPIRY_DIGEST);
    }

    /** See {@link Entry#toStale}. */
    public boolean isStale() {
        return kind == EntryKind.CANCELLATION
                && attributes.isEmpty()
                && payloadDigest.equals(computePayloadDigest(CheckedSession.STALE_TAG));
    }

    public Digest computeDigest() {
        return Digest.compute(Domain.LEAF, encode());
    }

    /** Attributes that the encoding omits would be covered by no receipt. */
    static void checkFormat(WireFormat format, Attributes attributes) {
        if (format == WireFormat.V1 && !attributes.isEmpty()) {
            throw new MalformedException("an entry of format=" + format + " has no attributes");
        }
    }

    /** The size of the format's prefix and of the attributes. */
    static int computeExtensionBytes(WireFormat format, Attributes attributes) {
        return format == WireFormat.V1 ? 0 : 1 + attributes.getEncoded().getLength();
    }

    /** An encoded leaf's size without its attribute items. */
    static int getOverheadBytes(WireFormat format) {
        return FIXED_BYTES + computeExtensionBytes(format, Attributes.NONE);
    }

    /** Writes the fields that precede the payload digest. */
    static void writeIdentity(
            ByteWriter writer,
            WireFormat format,
            long position,
            EntryKind kind,
            int memberIndex,
            Digest clientId,
            long ordinal,
            long sequence) {
        format.writePrefix(writer)
                .writeLong(position)
                .writeUnsignedByte(kind.getCode())
                .writeUnsignedShort(memberIndex)
                .writeDigest(clientId)
                .writeLong(ordinal)
                .writeLong(sequence);
    }

    static Attributes readAttributes(ByteReader reader, WireFormat format, EntryKind kind) {
        return format == WireFormat.V1 ? Attributes.NONE : Attributes.readForEntry(reader, kind);
    }

    static void writeAttributes(ByteWriter writer, WireFormat format, Attributes attributes) {
        if (format != WireFormat.V1) {
            writer.writeFixedBytes(attributes.getEncoded());
        }
    }
}
