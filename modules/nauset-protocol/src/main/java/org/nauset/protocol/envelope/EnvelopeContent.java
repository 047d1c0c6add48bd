package org.nauset.protocol.envelope;

import java.util.ArrayList;
import java.util.Collections;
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
 * An envelope without its signature: the encoding and the hash chain of both formats (docs/wire-format.md).
 *
 * @param attributes one per payload. In {@link WireFormat#V1}, either all hold only a deadline or all are empty.
 */
record EnvelopeContent(
        EnvelopeHeader header,
        Digest previousLink,
        long firstSequence,
        List<Bytes> payloads,
        List<Attributes> attributes) {
    private static final int ORDERED_FLAG = 1;
    private static final int V1_DEADLINE_FLAG = 2;

    /** @throws MalformedException if the content breaks a rule that depends only on its own bytes */
    static EnvelopeContent read(ByteReader reader) {
        WireFormat format = WireFormat.readPrefix(reader);
        EntryKind kind = EntryKind.read(reader, format);
        boolean permitsDeadlineFlag = format == WireFormat.V1 && kind == EntryKind.INSTRUCTION;
        long flags = MalformedException.checkRange(
                "flags",
                reader.readUnsignedByte(),
                0,
                permitsDeadlineFlag ? ORDERED_FLAG | V1_DEADLINE_FLAG : ORDERED_FLAG);
        EnvelopeHeader header = new EnvelopeHeader(
                format,
                kind,
                (flags & ORDERED_FLAG) != 0,
                reader.readDigest(),
                format == WireFormat.V1 ? SessionId.NONE : SessionId.read(reader));
        Digest previousLink = reader.readDigest();
        long firstSequence = reader.readCounter("firstSequence");
        int payloadCount = (int) MalformedException.checkRange(
                "payloadCount",
                reader.readInt(),
                1,
                kind.usesGatewaySequence() ? ProtocolParameters.MAX_ENVELOPE_INSTRUCTIONS : 1);
        List<Bytes> payloads = new ArrayList<>(payloadCount);
        List<Attributes> attributes = new ArrayList<>(payloadCount);
        while (payloads.size() < payloadCount) {
            attributes.add(
                    format == WireFormat.V1
                            ? readV1Attributes(reader, flags)
                            : Attributes.readForEnvelope(reader, kind));
            payloads.add(reader.readBytes());
        }
        EnvelopeContent content = new EnvelopeContent(
                header, previousLink, firstSequence, Collections.unmodifiableList(payloads), attributes);
        content.checkPayloads();
        return content;
    }

    /** The result can be malformed, so it must be read before it is used. */
    Bytes encodeWithSignature(Bytes signature) {
        MalformedException.checkRange("attributeCount", attributes.size(), payloads.size(), payloads.size());
        boolean isV1 = header.format() == WireFormat.V1;
        boolean hasV1Deadlines = isV1 && hasDeadlines();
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

    boolean hasDeadlines() {
        for (Attributes item : attributes) {
            if (item.hasDeadline()) {
                return true;
            }
        }
        return false;
    }

    /** Each link binds everything that decides its payload's effect, so no merge or split can change that. */
    Digest computeLastLink(IntFunction<Digest> payloadDigests) {
        Digest link = previousLink;
        for (int index = 0; index < payloads.size(); index++) {
            link = header.format() == WireFormat.V1
                    ? computeV1Link(link, index)
                    : computeV4Link(link, index, payloadDigests.apply(index));
        }
        return link;
    }

    private Digest computeV1Link(Digest link, int index) {
        Attributes item = attributes.get(index);
        // Under one tag, a deadline could be moved into its payload without invalidating the signature.
        ByteWriter prefix = startLink(item.hasDeadline() ? Domain.DEADLINE_LINK : Domain.ENVELOPE_LINK, link)
                .writeLong(firstSequence + index)
                .writeFixedBytes(encodeV1Attributes(item, item.hasDeadline()));
        return Digest.computeSha256(prefix.toBytes(), payloads.get(index));
    }

    private Digest computeV4Link(Digest link, int index, Digest payloadDigest) {
        ByteWriter prefix = startLink(Domain.V4_LINK, link);
        header.sessionId().write(prefix);
        prefix.writeLong(firstSequence + index).writeDigest(payloadDigest);
        return Digest.computeSha256(prefix.toBytes(), attributes.get(index).getEncoded());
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
            case INSTRUCTION, UNDELIVERABLE -> checkRequestDigests();
            case CANCELLATION -> {
                payloads.forEach(Envelope::checkTag);
                checkRequestDigests();
            }
            case ENROLMENT, REVOCATION -> {
                MalformedException.checkRange("firstSequence", firstSequence, 0, 0);
                checkClientId(
                        ByteReader.decode(payloads.get(0), ClientIdentity::read).computeId());
            }
            case OPEN_SESSION -> {
                MalformedException.checkRange("firstSequence", firstSequence, 0, 0);
                MalformedException.checkRange("nonceBytes", payloads.get(0).getLength(), Long.BYTES, Long.BYTES);
            }
            case ENCRYPTION_KEY ->
                checkClientId(KeyPublication.computeClientId(
                        ByteReader.decode(payloads.get(0), KeyPublication::read).memberIndex()));
        }
    }

    private void checkClientId(Digest expectedId) {
        if (!header.clientId().equals(expectedId)) {
            throw new MalformedException("clientId=" + header.clientId() + " in an envelope of kind=" + header.kind()
                    + "; expected its payload's clientId=" + expectedId);
        }
    }

    /** This rule lets a validator that has only the entries derive which of them belong to a session. */
    private void checkRequestDigests() {
        for (Attributes item : attributes) {
            if (item.hasSessionRequestDigest() == header.sessionId().isNone()) {
                throw new MalformedException(
                        "requestDigestBytes=" + item.getRequestDigest().getLength()
                                + " with sessionNumber=" + header.sessionId().number() + "; expected "
                                + Attributes.SESSION_REQUEST_DIGEST_BYTES + " if and only if there is a session");
            }
        }
    }

    private static Attributes readV1Attributes(ByteReader reader, long flags) {
        return (flags & V1_DEADLINE_FLAG) == 0
                ? Attributes.NONE
                : Attributes.NONE.withDeadlineMillis(reader.readCounter("deadlineMillis"));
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
