package org.nauset.protocol.envelope;

import java.nio.charset.StandardCharsets;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.crypto.VerifyingKey;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.Domain;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.version.ProtocolRules;

/**
 * One to 256 payloads with consecutive sequence numbers under one signature. An instance is well formed; its signature
 * is unchecked. Equality is identity. A factory that takes no format or header uses {@link WireFormat#NEWEST}.
 *
 * <p>The signature covers the last link of a hash chain with one link per payload. A gateway that starts each envelope
 * from the last link of the one before lets a validator merge them: the later signature is valid for both.
 */
public final class Envelope {
    public static final int SIGNATURE_BYTES = 64;

    /** {@link #getOverheadBytes} of the newest format, which is the largest. */
    public static final int OVERHEAD_BYTES = getOverheadBytes(WireFormat.NEWEST);

    /** Later than every block time. */
    public static final long NO_DEADLINE = Long.MAX_VALUE;

    /** The payload of the cancellation entry that an expired instruction becomes. No gateway can sign such an entry. */
    public static final Bytes EXPIRY_MARKER = Bytes.wrap("expired".getBytes(StandardCharsets.US_ASCII));

    /** The size of a cancellation's tag, which differs from that of the expiry marker. */
    public static final int TAG_BYTES = 32;

    private static final Bytes UNSIGNED = Bytes.wrap(new byte[SIGNATURE_BYTES]);

    private final Bytes encoded;
    private final EnvelopeContent content;

    // Both are computed on first use. A race only repeats the work, because the values are immutable.
    private @Nullable Digest lastLink;
    private volatile @Nullable Bytes payloadDigests;

    private Envelope(Bytes encoded, ByteReader reader) {
        this.encoded = encoded;
        content = new EnvelopeContent(encoded, reader);
        reader.skipBytes(SIGNATURE_BYTES);
    }

    /** @throws MalformedException unless tag is a valid payload of a cancellation */
    public static void checkTag(Bytes tag) {
        if (!tag.isEmpty() && tag.getLength() != TAG_BYTES) {
            throw new MalformedException("cancellationBytes=" + tag.getLength() + "; expected 0 or " + TAG_BYTES);
        }
    }

    /** The encoded size without the payloads and their {@link #computeFramingBytes}. */
    public static int getOverheadBytes(WireFormat format) {
        return ProtocolParameters.ENVELOPE_OVERHEAD_BYTES + (format == WireFormat.V1 ? 0 : 1 + SessionId.SIZE_BYTES);
    }

    /** What a payload with attributes adds to an envelope, apart from its own bytes. */
    public static int computeFramingBytes(WireFormat format, Attributes attributes) {
        if (format == WireFormat.V1) {
            return Integer.BYTES + (attributes.hasDeadline() ? Long.BYTES : 0);
        }
        return Integer.BYTES + attributes.getEncoded().getLength();
    }

    /** The largest payload that parameters permit and that fits an envelope by itself, with attributes. */
    public static int computeMaxPayloadBytes(ProtocolParameters parameters, WireFormat format, Attributes attributes) {
        int framingBytes = getOverheadBytes(format) + computeFramingBytes(format, attributes);
        return Math.min(parameters.maxPayloadBytes(), parameters.maxEnvelopeBytes() - framingBytes);
    }

    /** @throws MalformedException if encoded is not exactly one envelope */
    public static Envelope decode(Bytes encoded) {
        return ByteReader.decode(encoded, reader -> new Envelope(encoded, reader));
    }

    /**
     * Creates an envelope that continues no other, with a signature of zero bytes. See {@link #copyWithSignature}.
     *
     * @param attributes one per payload, or an empty list if no payload has any
     */
    public static Envelope createUnsigned(
            EnvelopeHeader header, long firstSequence, List<Bytes> payloads, List<Attributes> attributes) {
        return encodeEnvelope(header, Digest.ZERO, firstSequence, payloads, attributes, UNSIGNED);
    }

    /** An unsigned envelope without a session or attributes. */
    public static Envelope createUnsigned(
            EntryKind kind, boolean isOrdered, Digest clientId, long firstSequence, List<Bytes> payloads) {
        return createUnsigned(
                new EnvelopeHeader(WireFormat.NEWEST, kind, isOrdered, clientId), firstSequence, payloads, List.of());
    }

    /** The unsigned request to replace the session currentId by {@code currentId.createSuccessor(nonce)}. */
    public static Envelope createOpenSession(Digest clientId, SessionId currentId, long nonce) {
        return createUnsigned(
                new EnvelopeHeader(WireFormat.V4, EntryKind.OPEN_SESSION, false, clientId, currentId),
                0,
                List.of(new ByteWriter(Long.BYTES).writeLong(nonce).toBytes()),
                List.of());
    }

    /** Signs an envelope without a session or attributes. */
    public static Envelope sign(
            SigningContext context,
            SigningKey key,
            EntryKind kind,
            boolean isOrdered,
            Digest clientId,
            long firstSequence,
            List<Bytes> payloads) {
        return createUnsigned(kind, isOrdered, clientId, firstSequence, payloads)
                .addSignature(context, key);
    }

    public static Envelope signRegistration(
            SigningContext context, SigningKey memberKey, EntryKind kind, ClientIdentity identity) {
        return signRegistration(context, memberKey, WireFormat.NEWEST, kind, identity);
    }

    /** Creates an enrolment or a revocation; memberKey belongs to the identity's member. */
    public static Envelope signRegistration(
            SigningContext context, SigningKey memberKey, WireFormat format, EntryKind kind, ClientIdentity identity) {
        EnvelopeHeader header = new EnvelopeHeader(format, kind, false, identity.computeId());
        return createUnsigned(header, 0, List.of(identity.encode()), List.of()).addSignature(context, memberKey);
    }

    /** @param sequence the number of the member's earlier publications */
    public static Envelope signKeyPublication(
            SigningContext context, SigningKey memberKey, long sequence, KeyPublication publication) {
        EnvelopeHeader header = new EnvelopeHeader(
                WireFormat.V4,
                EntryKind.ENCRYPTION_KEY,
                false,
                KeyPublication.computeClientId(publication.memberIndex()));
        return createUnsigned(header, sequence, List.of(publication.encode()), List.of())
                .addSignature(context, memberKey);
    }

    /** Signs the same gateway's next payloads, without attributes, so that a validator can merge the two envelopes. */
    public Envelope signContinuation(SigningContext context, SigningKey key, List<Bytes> nextPayloads) {
        return createUnsignedContinuation(nextPayloads, List.of()).addSignature(context, key);
    }

    /** The chain does not cover signatures, so consecutive envelopes can be created first and signed in parallel. */
    public Envelope createUnsignedContinuation(List<Bytes> nextPayloads, List<Attributes> nextAttributes) {
        return encodeEnvelope(getHeader(), getLastLink(), getEndSequence(), nextPayloads, nextAttributes, UNSIGNED);
    }

    public Envelope copyWithSignature(SigningContext context, SigningKey key) {
        Envelope copy = decode(Bytes.wrap(encoded.toByteArray()));
        copy.lastLink = getLastLink();
        copy.payloadDigests = payloadDigests;
        return copy.addSignature(context, key);
    }

    /** Joins envelopes of which each continues the one before. The result is validly signed if the last one is. */
    public static Envelope mergeEnvelopes(List<Envelope> parts) {
        Envelope first = parts.get(0);
        if (parts.size() == 1) {
            return first;
        }
        List<Bytes> payloads = new ArrayList<>(parts.size());
        List<Attributes> attributes = new ArrayList<>(parts.size());
        for (Envelope part : parts) {
            for (int index = 0; index < part.getPayloadCount(); index++) {
                payloads.add(part.content.getPayload(index));
                attributes.add(part.getAttributes(index));
            }
        }
        return encodeEnvelope(
                first.getHeader(),
                first.content.getPreviousLink(),
                first.getFirstSequence(),
                payloads,
                attributes,
                parts.get(parts.size() - 1).getSignature());
    }

    public boolean isContinuationOf(Envelope previous) {
        return getKind().usesGatewaySequence()
                && getFirstSequence() == previous.getEndSequence()
                && getHeader().equals(previous.getHeader())
                && (getFormat() != WireFormat.V1 || hasDeadlines() == previous.hasDeadlines())
                && content.getPreviousLink().equals(previous.getLastLink());
    }

    public boolean verifySignature(SigningContext context, VerifyingKey key) {
        return key.verify(createSignedMessage(context), getSignature().toByteArray());
    }

    /** @throws MalformedException if the envelope exceeds a limit of parameters, or is invalid in protocolVersion */
    public void checkLimits(ProtocolParameters parameters, int protocolVersion) {
        ProtocolRules rules = new ProtocolRules(protocolVersion);
        if (getFormat() != WireFormat.forRules(rules)) {
            throw new MalformedException("envelopeFormat=" + getFormat() + "; expected " + WireFormat.forRules(rules)
                    + ", because the cluster has activated protocolVersion=" + protocolVersion);
        }
        if (!rules.hasDeadlines() && hasDeadlines()) {
            throw new MalformedException("protocolVersion=" + protocolVersion + " has no deadlines");
        }
        if (!rules.hasCancellationTags()
                && getKind() == EntryKind.CANCELLATION
                && !getPayloads().stream().allMatch(Bytes::isEmpty)) {
            throw new MalformedException("protocolVersion=" + protocolVersion + " has no tags in cancellations");
        }
        MalformedException.checkRange("envelopeBytes", encoded.getLength(), 0, parameters.maxEnvelopeBytes());
        for (int index = 0; index < getPayloadCount(); index++) {
            MalformedException.checkRange("payloadBytes", getPayloadBytes(index), 0, parameters.maxPayloadBytes());
        }
    }

    /** The subject of an enrolment or revocation. */
    public ClientIdentity decodeIdentity() {
        return ByteReader.decode(getPayloads().get(0), ClientIdentity::read);
    }

    /** The content of an envelope of kind {@link EntryKind#ENCRYPTION_KEY}. */
    public KeyPublication decodeKeyPublication() {
        return ByteReader.decode(getPayloads().get(0), KeyPublication::read);
    }

    /** The session that an envelope of kind {@link EntryKind#OPEN_SESSION} opens. */
    public SessionId decodeOpenedSessionId() {
        return getSessionId().createSuccessor(new ByteReader(getPayloads().get(0)).readLong());
    }

    /** The index of the member whose key signs a registration or key publication. */
    public int decodeSigningMember() {
        return getKind() == EntryKind.ENCRYPTION_KEY
                ? decodeKeyPublication().memberIndex()
                : decodeIdentity().memberIndex();
    }

    /** True if only a gateway whose session ID equals this envelope's can execute it. */
    public boolean isBoundToSession() {
        return !getSessionId().isNone() || getKind() == EntryKind.OPEN_SESSION;
    }

    /** True if this envelope is bound to a session that has ended once its gateway has currentId. */
    public boolean isSupersededBy(SessionId currentId) {
        return isBoundToSession() && getSessionId().number() < currentId.number();
    }

    public Bytes getEncoded() {
        return encoded;
    }

    /** What this envelope adds to the size of one with which it is merged. */
    public int getContentBytes() {
        return encoded.getLength() - getOverheadBytes(getFormat());
    }

    public EnvelopeHeader getHeader() {
        return content.header;
    }

    public WireFormat getFormat() {
        return getHeader().format();
    }

    public EntryKind getKind() {
        return getHeader().kind();
    }

    public boolean isOrdered() {
        return getHeader().isOrdered();
    }

    public Digest getClientId() {
        return getHeader().clientId();
    }

    public SessionId getSessionId() {
        return getHeader().sessionId();
    }

    public long getFirstSequence() {
        return content.firstSequence;
    }

    /** The sequence number after the last payload's. */
    public long getEndSequence() {
        return getFirstSequence() + getPayloadCount();
    }

    /** A view that creates a slice of {@link #getEncoded} on each access. */
    public List<Bytes> getPayloads() {
        return new PayloadList(content);
    }

    public int getPayloadCount() {
        return content.getPayloadCount();
    }

    public int getPayloadBytes(int payloadIndex) {
        return content.getPayloadBytes(payloadIndex);
    }

    public Attributes getAttributes(int payloadIndex) {
        return content.getAttributes(payloadIndex);
    }

    /** The attributes that the payload's entry has, which exclude the deadline. */
    public Attributes getEntryAttributes(int payloadIndex) {
        Attributes attributes = getAttributes(payloadIndex);
        return hasDeadlines() ? attributes.withDeadlineMillis(NO_DEADLINE) : attributes;
    }

    /** The encoded size of {@link #getEntryAttributes}. It reads the encoding only if that has deadlines or is of the first format. */
    public int getEntryAttributeBytes(int payloadIndex) {
        return hasDeadlines() || getFormat() == WireFormat.V1
                ? getEntryAttributes(payloadIndex).getEncoded().getLength()
                : content.getAttributeBytes(payloadIndex);
    }

    /** The first call hashes every payload. */
    public Digest getPayloadDigest(int payloadIndex) {
        return Digest.decode(getPayloadDigests().slice(payloadIndex * Digest.SIZE_BYTES, Digest.SIZE_BYTES));
    }

    /** Writes {@link #getPayloadDigest}. */
    public void writePayloadDigest(int payloadIndex, ByteWriter writer) {
        writer.writeRange(getPayloadDigests(), payloadIndex * Digest.SIZE_BYTES, Digest.SIZE_BYTES);
    }

    /** Like {@link #getPayloadDigest}, but returns null instead of hashing. */
    public @Nullable Digest findCachedPayloadDigest(int payloadIndex) {
        return payloadDigests == null ? null : getPayloadDigest(payloadIndex);
    }

    /** Writes the encoding with each payload's bytes replaced by their digest. */
    public void writeWithPayloadDigests(ByteWriter writer) {
        int offset = 0;
        for (int index = 0; index < getPayloadCount(); index++) {
            writer.writeRange(encoded, offset, content.getPayloadOffset(index) - offset);
            writePayloadDigest(index, writer);
            offset = content.getPayloadOffset(index) + getPayloadBytes(index);
        }
        writer.writeRange(encoded, offset, encoded.getLength() - offset);
    }

    /** True if any payload has a deadline. */
    public boolean hasDeadlines() {
        return content.hasAttribute(AttributeType.DEADLINE);
    }

    /** True if any payload has a recipient. */
    public boolean hasRecipients() {
        return content.hasAttribute(AttributeType.RECIPIENTS);
    }

    /** True if the payload becomes an expiry in a block with timestampMillis. */
    public boolean isExpired(int payloadIndex, long timestampMillis) {
        return hasDeadlines() && timestampMillis > getDeadlineMillis(payloadIndex);
    }

    /** Returns {@link #NO_DEADLINE} if there is none. */
    public long getDeadlineMillis(int payloadIndex) {
        return getAttributes(payloadIndex).getDeadlineMillis();
    }

    private Bytes getSignature() {
        return encoded.slice(encoded.getLength() - SIGNATURE_BYTES, SIGNATURE_BYTES);
    }

    private Bytes getPayloadDigests() {
        Bytes digests = payloadDigests;
        if (digests == null) {
            digests = content.computePayloadDigests();
            payloadDigests = digests;
        }
        return digests;
    }

    private Digest getLastLink() {
        Digest link = lastLink;
        if (link == null) {
            link = content.computeLastLink(this::getPayloadDigest);
            lastLink = link;
        }
        return link;
    }

    private byte[] createSignedMessage(SigningContext context) {
        return context.createMessage(
                Domain.ENVELOPE,
                new ByteWriter(2 * Digest.SIZE_BYTES)
                        .writeDigest(getClientId())
                        .writeDigest(getLastLink())
                        .toBytes());
    }

    /** Completes a new envelope before any other code sees its bytes. */
    private Envelope addSignature(SigningContext context, SigningKey key) {
        Bytes slot = getSignature();
        System.arraycopy(key.sign(createSignedMessage(context)), 0, slot.getArray(), slot.getOffset(), SIGNATURE_BYTES);
        return this;
    }

    private static Envelope encodeEnvelope(
            EnvelopeHeader header,
            Digest previousLink,
            long firstSequence,
            List<Bytes> payloads,
            List<Attributes> attributes,
            Bytes signature) {
        List<Attributes> allAttributes =
                attributes.isEmpty() ? Collections.nCopies(payloads.size(), Attributes.NONE) : attributes;
        return decode(EnvelopeContent.encode(header, previousLink, firstSequence, payloads, allAttributes, signature));
    }

    private static final class PayloadList extends AbstractList<Bytes> implements RandomAccess {
        private final EnvelopeContent content;

        PayloadList(EnvelopeContent content) {
            this.content = content;
        }

        @Override
        public Bytes get(int index) {
            return content.getPayload(index);
        }

        @Override
        public int size() {
            return content.getPayloadCount();
        }
    }
}
