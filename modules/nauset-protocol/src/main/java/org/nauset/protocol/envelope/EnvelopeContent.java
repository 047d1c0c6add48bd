package org.nauset.protocol.envelope;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.Domain;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.ProtocolParameters;

/**
 * An envelope without its signature: the encoding and the hash chain of both formats (docs/wire-format.md). It holds no object per
 * payload, only offsets into the encoding.
 */
final class EnvelopeContent {
    private static final int ORDERED_FLAG = 1;
    private static final int V1_DEADLINE_FLAG = 2;

    final Bytes encoded;
    final EnvelopeHeader header;
    final long firstSequence;

    /** For each payload, the offset of its attributes and that of its bytes; then the end of the last payload. */
    private final int[] offsets;

    /** The union of all results of {@link Attributes#skipForEnvelope}. */
    private final int attributeFlags;

    /**
     * @param reader at the start of encoded; it is left at the signature
     * @throws MalformedException if the content breaks a rule that depends only on its own bytes
     */
    EnvelopeContent(Bytes encoded, ByteReader reader) {
        this.encoded = encoded;
        WireFormat format = WireFormat.readPrefix(reader);
        EntryKind kind = EntryKind.read(reader, format);
        boolean permitsDeadlineFlag = format == WireFormat.V1 && kind == EntryKind.INSTRUCTION;
        long flags = MalformedException.checkRange(
                "flags",
                reader.readUnsignedByte(),
                0,
                permitsDeadlineFlag ? ORDERED_FLAG | V1_DEADLINE_FLAG : ORDERED_FLAG);
        header = new EnvelopeHeader(
                format,
                kind,
                (flags & ORDERED_FLAG) != 0,
                reader.readDigest(),
                format == WireFormat.V1 ? SessionId.NONE : SessionId.read(reader));
        reader.skipBytes(Digest.SIZE_BYTES);
        firstSequence = reader.readCounter("firstSequence");
        int payloadCount = (int) MalformedException.checkRange(
                "payloadCount",
                reader.readInt(),
                1,
                kind.usesGatewaySequence() ? ProtocolParameters.MAX_ENVELOPE_INSTRUCTIONS : 1);
        offsets = new int[2 * payloadCount + 1];
        int allFlags = 0;
        for (int index = 0; index < payloadCount; index++) {
            offsets[2 * index] = reader.getPosition();
            int itemFlags = format == WireFormat.V1
                    ? skipV1Attributes(reader, flags)
                    : Attributes.skipForEnvelope(reader, kind);
            if (kind.usesGatewaySequence()) {
                checkRequestDigest(itemFlags);
            }
            allFlags |= itemFlags;
            int payloadBytes = reader.readInt();
            offsets[2 * index + 1] = reader.getPosition();
            reader.skipBytes(payloadBytes);
        }
        offsets[2 * payloadCount] = reader.getPosition();
        attributeFlags = allFlags;
        checkPayloads();
    }

    /**
     * The result can be malformed, so it must be read before it is used.
     *
     * @param attributes one per payload. In {@link WireFormat#V1}, either all hold only a deadline or all are empty.
     */
    static Bytes encode(
            EnvelopeHeader header,
            Digest previousLink,
            long firstSequence,
            List<Bytes> payloads,
            List<Attributes> attributes,
            Bytes signature) {
        MalformedException.checkRange("attributeCount", attributes.size(), payloads.size(), payloads.size());
        boolean isV1 = header.format() == WireFormat.V1;
        boolean hasV1Deadlines = isV1 && attributes.stream().anyMatch(Attributes::hasDeadline);
        List<Bytes> prefixes = new ArrayList<>(payloads.size());
        int sizeBytes = Envelope.getOverheadBytes(header.format());
        for (int index = 0; index < payloads.size(); index++) {
            prefixes.add(
                    isV1
                            ? encodeV1Attributes(attributes.get(index), hasV1Deadlines)
                            : attributes.get(index).getEncoded());
            sizeBytes += prefixes.get(index).getLength()
                    + Integer.BYTES
                    + payloads.get(index).getLength();
        }
        ByteWriter writer = header.format()
                .writePrefix(new ByteWriter(sizeBytes))
                .writeUnsignedByte(header.kind().getCode())
                .writeUnsignedByte((header.isOrdered() ? ORDERED_FLAG : 0) | (hasV1Deadlines ? V1_DEADLINE_FLAG : 0))
                .writeDigest(header.clientId());
        if (!isV1) {
            header.sessionId().write(writer);
        }
        writer.writeDigest(previousLink).writeLong(firstSequence).writeInt(payloads.size());
        for (int index = 0; index < payloads.size(); index++) {
            writer.writeFixedBytes(prefixes.get(index)).writeBytes(payloads.get(index));
        }
        return writer.writeFixedBytes(signature).toBytes();
    }

    int getPayloadCount() {
        return offsets.length / 2;
    }

    int getPayloadOffset(int index) {
        return offsets[2 * index + 1];
    }

    int getPayloadBytes(int index) {
        return offsets[2 * index + 2] - offsets[2 * index + 1];
    }

    Bytes getPayload(int index) {
        return encoded.slice(getPayloadOffset(index), getPayloadBytes(index));
    }

    /** The size of the encoded attributes, or in {@link WireFormat#V1} of the deadline. */
    int getAttributeBytes(int index) {
        return offsets[2 * index + 1] - Integer.BYTES - offsets[2 * index];
    }

    Attributes getAttributes(int index) {
        Bytes item = encoded.slice(offsets[2 * index], getAttributeBytes(index));
        if (header.format() != WireFormat.V1) {
            return Attributes.wrapChecked(item);
        }
        return item.isEmpty() ? Attributes.NONE : Attributes.NONE.withDeadlineMillis(new ByteReader(item).readLong());
    }

    /** True if any payload has the attribute. */
    boolean hasAttribute(AttributeType type) {
        return (attributeFlags & type.getFlag()) != 0;
    }

    Digest getPreviousLink() {
        return Digest.decode(
                encoded.slice(offsets[0] - Integer.BYTES - Long.BYTES - Digest.SIZE_BYTES, Digest.SIZE_BYTES));
    }

    /** The concatenated digests of the payloads. */
    Bytes computePayloadDigests() {
        ByteWriter writer = new ByteWriter(getPayloadCount() * Digest.SIZE_BYTES);
        for (int index = 0; index < getPayloadCount(); index++) {
            Digest.computeInto(writer, Domain.PAYLOAD, encoded, getPayloadOffset(index), getPayloadBytes(index));
        }
        return writer.toBytes();
    }

    /** Each link binds everything that decides its payload's effect, so no merge or split can change that. */
    Digest computeLastLink(IntFunction<Digest> payloadDigests) {
        Digest link = getPreviousLink();
        for (int index = 0; index < getPayloadCount(); index++) {
            link = header.format() == WireFormat.V1
                    ? computeV1Link(link, index)
                    : computeV4Link(link, index, payloadDigests.apply(index));
        }
        return link;
    }

    private Digest computeV1Link(Digest link, int index) {
        Attributes item = getAttributes(index);
        // Under one tag, a deadline could be moved into its payload without invalidating the signature.
        ByteWriter prefix = startLink(item.hasDeadline() ? Domain.DEADLINE_LINK : Domain.ENVELOPE_LINK, link)
                .writeLong(firstSequence + index)
                .writeFixedBytes(encodeV1Attributes(item, item.hasDeadline()));
        return Digest.computeSha256(prefix.toBytes(), getPayload(index));
    }

    private Digest computeV4Link(Digest link, int index, Digest payloadDigest) {
        ByteWriter prefix = startLink(Domain.V4_LINK, link);
        header.sessionId().write(prefix);
        prefix.writeLong(firstSequence + index).writeDigest(payloadDigest);
        return Digest.computeSha256(prefix.toBytes(), getAttributes(index).getEncoded());
    }

    private ByteWriter startLink(Domain domain, Digest link) {
        return new ByteWriter(
                        domain.getTag().getLength() + 2 * Digest.SIZE_BYTES + 2 + SessionId.SIZE_BYTES + Long.BYTES)
                .writeFixedBytes(domain.getTag())
                .writeDigest(link)
                .writeUnsignedByte(header.kind().getCode())
                .writeBoolean(header.isOrdered());
    }

    private void checkPayloads() {
        switch (header.kind()) {
            case INSTRUCTION, UNDELIVERABLE -> {}
            case CANCELLATION -> {
                for (int index = 0; index < getPayloadCount(); index++) {
                    Envelope.checkTag(getPayload(index));
                }
            }
            case ENROLMENT, REVOCATION -> {
                MalformedException.checkRange("firstSequence", firstSequence, 0, 0);
                checkClientId(
                        ByteReader.decode(getPayload(0), ClientIdentity::read).computeId());
            }
            case OPEN_SESSION -> {
                MalformedException.checkRange("firstSequence", firstSequence, 0, 0);
                MalformedException.checkRange("nonceBytes", getPayload(0).getLength(), Long.BYTES, Long.BYTES);
            }
            case ENCRYPTION_KEY ->
                checkClientId(KeyPublication.computeClientId(
                        ByteReader.decode(getPayload(0), KeyPublication::read).memberIndex()));
        }
    }

    private void checkClientId(Digest expectedId) {
        if (!header.clientId().equals(expectedId)) {
            throw new MalformedException("clientId=" + header.clientId() + " in an envelope of kind=" + header.kind()
                    + "; expected its payload's clientId=" + expectedId);
        }
    }

    /** This rule lets a validator that has only the entries derive which of them belong to a session. */
    private void checkRequestDigest(int itemFlags) {
        if (((itemFlags & Attributes.SESSION_FLAG) != 0) == header.sessionId().isNone()) {
            throw new MalformedException(
                    "sessionNumber=" + header.sessionId().number() + "; expected requestDigestBytes="
                            + Attributes.SESSION_REQUEST_DIGEST_BYTES + " if and only if there is a session");
        }
    }

    private static int skipV1Attributes(ByteReader reader, long flags) {
        if ((flags & V1_DEADLINE_FLAG) == 0) {
            return 0;
        }
        reader.readCounter("deadlineMillis");
        return AttributeType.DEADLINE.getFlag();
    }

    private static Bytes encodeV1Attributes(Attributes item, boolean expectsDeadline) {
        if (item.hasDeadline() != expectsDeadline
                || !item.withDeadlineMillis(Envelope.NO_DEADLINE).isEmpty()) {
            throw new MalformedException("attributes=" + item + " need format=" + WireFormat.V4 + "; format="
                    + WireFormat.V1 + " has only deadlines, for all payloads or for none");
        }
        return expectsDeadline
                ? new ByteWriter(Long.BYTES).writeLong(item.getDeadlineMillis()).toBytes()
                : Bytes.EMPTY;
    }
}
