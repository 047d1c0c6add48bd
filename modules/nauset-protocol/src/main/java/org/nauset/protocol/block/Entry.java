package org.nauset.protocol.block;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.CheckedSession;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.SessionStart;

/**
 * One final entry with its payload; the other fields are those of {@link EntryLeaf}. It is an immutable value, and a class only so
 * that it can reuse the payload digest of its envelope.
 */
public final class Entry extends EntryRun {
    private static final int FIXED_BYTES = 1 + Short.BYTES + Digest.SIZE_BYTES + 2 * Long.BYTES + Integer.BYTES;

    private final Bytes payload;
    private final Attributes attributes;
    private final @Nullable Digest knownPayloadDigest;

    /** An entry of {@link WireFormat#NEWEST} without attributes. */
    public Entry(
            long position,
            EntryKind kind,
            int memberIndex,
            Digest clientId,
            long ordinal,
            long sequence,
            Bytes payload) {
        this(WireFormat.NEWEST, position, kind, memberIndex, clientId, ordinal, sequence, payload, Attributes.NONE);
    }

    public Entry(
            WireFormat format,
            long position,
            EntryKind kind,
            int memberIndex,
            Digest clientId,
            long ordinal,
            long sequence,
            Bytes payload,
            Attributes attributes) {
        this(format, position, kind, memberIndex, clientId, ordinal, sequence, payload, attributes, null);
    }

    private Entry(
            WireFormat format,
            long position,
            EntryKind kind,
            int memberIndex,
            Digest clientId,
            long ordinal,
            long sequence,
            Bytes payload,
            Attributes attributes,
            @Nullable Digest knownPayloadDigest) {
        super(format, position, kind, memberIndex, clientId, ordinal, sequence);
        EntryLeaf.checkFormat(format, attributes);
        this.payload = payload;
        this.attributes = attributes;
        this.knownPayloadDigest = knownPayloadDigest;
    }

    /**
     * The entry that one payload of envelope becomes in a block with timestampMillis. Entries can share one clientId object. What
     * depends on the ledger is added by {@link #withSessionStart} and {@link #toUndeliverable}.
     */
    public static Entry create(
            long position,
            int memberIndex,
            Digest clientId,
            long ordinal,
            Envelope envelope,
            int payloadIndex,
            long timestampMillis) {
        Entry entry = createCopy(position, memberIndex, clientId, ordinal, envelope, payloadIndex);
        return envelope.isExpired(payloadIndex, timestampMillis)
                ? entry.replaceInstruction(EntryKind.CANCELLATION, Envelope.EXPIRY_MARKER)
                : entry;
    }

    /** Like {@link #create}, for a payload that has not expired. */
    static Entry createCopy(
            long position, int memberIndex, Digest clientId, long ordinal, Envelope envelope, int payloadIndex) {
        return new Entry(
                envelope.getFormat(),
                position,
                envelope.getKind(),
                memberIndex,
                clientId,
                ordinal,
                envelope.getFirstSequence() + payloadIndex,
                envelope.getPayloads().get(payloadIndex),
                envelope.getEntryAttributes(payloadIndex),
                envelope.findCachedPayloadDigest(payloadIndex));
    }

    /** The encoding omits the position, which follows from the block header. */
    public static Entry read(ByteReader reader, long position) {
        WireFormat format = WireFormat.readPrefix(reader);
        EntryKind kind = EntryKind.read(reader, format);
        return new Entry(
                format,
                position,
                kind,
                reader.readUnsignedShort(),
                reader.readDigest(),
                reader.readCounter("ordinal"),
                reader.readCounter("sequence"),
                reader.readBytes(),
                EntryLeaf.readAttributes(reader, format, kind));
    }

    /** An entry's encoded size without its {@link #getContentBytes}. */
    public static int getOverheadBytes(WireFormat format) {
        return FIXED_BYTES + EntryLeaf.computeExtensionBytes(format, Attributes.NONE);
    }

    public void write(ByteWriter writer) {
        format.writePrefix(writer)
                .writeUnsignedByte(kind.getCode())
                .writeUnsignedShort(memberIndex)
                .writeDigest(clientId)
                .writeLong(ordinal)
                .writeLong(sequence)
                .writeBytes(payload);
        EntryLeaf.writeAttributes(writer, format, attributes);
    }

    /** Completes an entry of kind {@link EntryKind#OPEN_SESSION}. */
    public Entry withSessionStart(SessionStart start) {
        return new Entry(
                format,
                position,
                kind,
                memberIndex,
                clientId,
                ordinal,
                sequence,
                payload,
                attributes.withSessionStart(start));
    }

    /** The entry that replaces this instruction if a recipient cannot receive it. */
    public Entry toUndeliverable() {
        return replaceInstruction(EntryKind.UNDELIVERABLE, Bytes.EMPTY);
    }

    /** The entry that replaces this one if its {@link CheckedSession} rejects it. It uses the number, and decides no key. */
    public Entry toStale() {
        return new Entry(
                format,
                position,
                EntryKind.CANCELLATION,
                memberIndex,
                clientId,
                ordinal,
                sequence,
                CheckedSession.STALE_TAG,
                Attributes.NONE);
    }

    public boolean isStale() {
        return kind == EntryKind.CANCELLATION && attributes.isEmpty() && payload.equals(CheckedSession.STALE_TAG);
    }

    /** True if this cancellation replaces an instruction whose deadline had passed. */
    public boolean isExpiry() {
        return kind == EntryKind.CANCELLATION && payload.equals(Envelope.EXPIRY_MARKER);
    }

    @Override
    public int getEntryCount() {
        return 1;
    }

    @Override
    public Entry getEntry(int index) {
        Objects.checkIndex(index, 1);
        return this;
    }

    @Override
    public Attributes getAttributes(int index) {
        return getEntry(index).attributes;
    }

    @Override
    public boolean mayHaveRecipients() {
        return true;
    }

    @Override
    public boolean hasSessionRequestDigest() {
        return attributes.hasSessionRequestDigest();
    }

    @Override
    public byte[] getPayloadArray() {
        return payload.getArray();
    }

    @Override
    public int getPayloadBytes() {
        return payload.getLength();
    }

    @Override
    public int getContentBytes() {
        return payload.getLength() + attributes.getEncoded().getLength() - 1;
    }

    public int getEncodedBytes() {
        return getOverheadBytes(format) + getContentBytes();
    }

    /** Hashes the payload, unless its digest is known. The leaf keeps no envelope or block reachable. */
    public EntryLeaf computeLeaf() {
        return computeLeaf(attributes.createCopy());
    }

    @Override
    void writeLeaf(int index, ByteWriter writer) {
        computeLeaf(attributes).write(writer);
    }

    public Bytes payload() {
        return payload;
    }

    public Attributes attributes() {
        return attributes;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Entry that
                && format == that.format
                && position == that.position
                && kind == that.kind
                && memberIndex == that.memberIndex
                && clientId.equals(that.clientId)
                && ordinal == that.ordinal
                && sequence == that.sequence
                && payload.equals(that.payload)
                && attributes.equals(that.attributes);
    }

    @Override
    public int hashCode() {
        return Objects.hash(position, kind, clientId, ordinal, sequence);
    }

    @Override
    public String toString() {
        return "Entry[format=" + format + ", position=" + position + ", kind=" + kind + ", memberIndex=" + memberIndex
                + ", clientId=" + clientId + ", ordinal=" + ordinal + ", sequence=" + sequence + ", payload=" + payload
                + ", attributes=" + attributes + "]";
    }

    private EntryLeaf computeLeaf(Attributes leafAttributes) {
        Digest payloadDigest =
                knownPayloadDigest != null ? knownPayloadDigest : EntryLeaf.computePayloadDigest(payload);
        return new EntryLeaf(
                format, position, kind, memberIndex, clientId, ordinal, sequence, payloadDigest, leafAttributes);
    }

    private Entry replaceInstruction(EntryKind newKind, Bytes newPayload) {
        return new Entry(
                format,
                position,
                newKind,
                memberIndex,
                clientId,
                ordinal,
                sequence,
                newPayload,
                Attributes.NONE.withRequestDigest(attributes.getRequestDigest()));
    }
}
