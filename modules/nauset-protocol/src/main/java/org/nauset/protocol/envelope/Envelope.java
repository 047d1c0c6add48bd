package org.nauset.protocol.envelope;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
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
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.ProtocolParameters;

/**
 * One to 256 payloads with consecutive sequence numbers under one signature. An instance is well formed; its signature
 * is unchecked. Equality is identity.
 *
 * <p>Encoding: kind (1 byte), flags (1), client ID (32), previous link (32), first sequence (8), payload count
 * (4), each payload's length (4) and bytes, signature (64). With the deadline flag, each length follows a deadline (8).
 *
 * <p>The signature covers the last link of a hash chain with one link per payload. A gateway that starts each envelope
 * from the last link of the one before lets a validator merge them: the later signature is valid for both.
 */
public final class Envelope {
    public static final int SIGNATURE_BYTES = 64;
    /** Encoded size without the payloads and their 4-byte lengths. */
    public static final int OVERHEAD_BYTES = ProtocolParameters.ENVELOPE_OVERHEAD_BYTES;

    /** Later than every block time. */
    public static final long NO_DEADLINE = Long.MAX_VALUE;

    /** The payload of the cancellation entry that an expired instruction becomes. No gateway can sign such an entry. */
    public static final Bytes EXPIRY_MARKER = Bytes.wrap("expired".getBytes(StandardCharsets.US_ASCII));

    /** The size of a cancellation's tag, which differs from that of the expiry marker. */
    public static final int TAG_BYTES = 32;

    private static final int ORDERED_FLAG = 1;
    private static final int DEADLINE_FLAG = 2;

    private static final Bytes UNSIGNED = Bytes.wrap(new byte[SIGNATURE_BYTES]);

    private final Bytes encoded;
    private final EntryKind kind;
    private final boolean isOrdered;
    private final Digest clientId;
    private final Digest previousLink;
    private final long firstSequence;
    private final List<Bytes> payloads;

    /** In Unix milliseconds of block time: one per payload, or none. */
    private final List<Long> deadlines;
    /** Computed on first use. A race only repeats the work, because a Digest is immutable. */
    private @Nullable Digest lastLink;

    private Envelope(Bytes encoded, ByteReader reader) {
        this.encoded = encoded;
        kind = EntryKind.decode(reader.readUnsignedByte());
        long flags = MalformedException.checkRange(
                "flags",
                reader.readUnsignedByte(),
                0,
                kind == EntryKind.INSTRUCTION ? ORDERED_FLAG | DEADLINE_FLAG : ORDERED_FLAG);
        isOrdered = (flags & ORDERED_FLAG) != 0;
        boolean hasDeadlines = (flags & DEADLINE_FLAG) != 0;
        deadlines = hasDeadlines ? new ArrayList<>(1) : List.of();
        clientId = reader.readDigest();
        previousLink = reader.readDigest();
        firstSequence = reader.readCounter("firstSequence");
        payloads = reader.readList(
                "payloadCount",
                ProtocolParameters.MAX_ENVELOPE_INSTRUCTIONS,
                hasDeadlines ? this::readDeadlineAndPayload : ByteReader::readBytes);
        reader.readFixedBytes(SIGNATURE_BYTES);
        MalformedException.checkRange(
                "payloadCount",
                payloads.size(),
                1,
                kind.isRegistration() ? 1 : ProtocolParameters.MAX_ENVELOPE_INSTRUCTIONS);
        if (kind == EntryKind.CANCELLATION) {
            payloads.forEach(Envelope::checkTag);
        } else if (kind.isRegistration()
                && (isOrdered
                        || firstSequence != 0
                        || !decodeIdentity().computeId().equals(clientId))) {
            throw new MalformedException(
                    "registration of clientId=" + clientId + "; expected sequence 0, no flag and that ID's identity");
        }
    }

    /** @throws MalformedException unless tag is a valid payload of a cancellation */
    public static void checkTag(Bytes tag) {
        if (!tag.isEmpty() && tag.getLength() != TAG_BYTES) {
            throw new MalformedException("cancellationBytes=" + tag.getLength() + "; expected 0 or " + TAG_BYTES);
        }
    }

    /** The largest payload that parameters permit and that fits an envelope by itself. */
    public static int computeMaxPayloadBytes(ProtocolParameters parameters, boolean hasDeadline) {
        int framingBytes = OVERHEAD_BYTES + Integer.BYTES + (hasDeadline ? Long.BYTES : 0);
        return Math.min(parameters.maxPayloadBytes(), parameters.maxEnvelopeBytes() - framingBytes);
    }

    /** @throws MalformedException if encoded is not exactly one envelope */
    public static Envelope decode(Bytes encoded) {
        return ByteReader.decode(encoded, reader -> new Envelope(encoded, reader));
    }

    /**
     * Signs an envelope that continues no other.
     *
     * @param isOrdered if true, an instruction becomes final only when all lower sequence numbers are
     */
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

    /** Like {@link #sign}, with a signature of zero bytes. See {@link #copyWithSignature}. */
    public static Envelope createUnsigned(
            EntryKind kind, boolean isOrdered, Digest clientId, long firstSequence, List<Bytes> payloads) {
        return createUnsigned(kind, isOrdered, clientId, firstSequence, payloads, List.of());
    }

    /** @param deadlines for each instruction, the latest block time at which it may become final; or none */
    public static Envelope createUnsigned(
            EntryKind kind,
            boolean isOrdered,
            Digest clientId,
            long firstSequence,
            List<Bytes> payloads,
            List<Long> deadlines) {
        return encodeEnvelope(kind, isOrdered, clientId, Digest.ZERO, firstSequence, payloads, deadlines, UNSIGNED);
    }

    /** Signs the same gateway's next payloads, so that a validator can merge the two envelopes. */
    public Envelope signContinuation(SigningContext context, SigningKey key, List<Bytes> nextPayloads) {
        return createUnsignedContinuation(nextPayloads, List.of()).addSignature(context, key);
    }

    /** The chain does not cover signatures, so consecutive envelopes can be created first and signed in parallel. */
    public Envelope createUnsignedContinuation(List<Bytes> nextPayloads, List<Long> nextDeadlines) {
        return encodeEnvelope(
                kind, isOrdered, clientId, getLastLink(), getEndSequence(), nextPayloads, nextDeadlines, UNSIGNED);
    }

    public Envelope copyWithSignature(SigningContext context, SigningKey key) {
        Envelope copy = decode(Bytes.wrap(encoded.toByteArray()));
        copy.lastLink = getLastLink();
        return copy.addSignature(context, key);
    }

    /** Joins envelopes of which each continues the one before. The result is validly signed if the last one is. */
    public static Envelope mergeEnvelopes(List<Envelope> parts) {
        Envelope first = parts.get(0);
        if (parts.size() == 1) {
            return first;
        }
        List<Bytes> payloads = new ArrayList<>(parts.size());
        List<Long> deadlines = new ArrayList<>();
        for (Envelope part : parts) {
            payloads.addAll(part.payloads);
            deadlines.addAll(part.deadlines);
        }
        return encodeEnvelope(
                first.kind,
                first.isOrdered,
                first.clientId,
                first.previousLink,
                first.firstSequence,
                payloads,
                deadlines,
                parts.get(parts.size() - 1).getSignature());
    }

    public boolean isContinuationOf(Envelope previous) {
        return !kind.isRegistration()
                && kind == previous.kind
                && isOrdered == previous.isOrdered
                && hasDeadlines() == previous.hasDeadlines()
                && firstSequence == previous.getEndSequence()
                && clientId.equals(previous.clientId)
                && previousLink.equals(previous.getLastLink());
    }

    /** Creates an enrolment or a revocation; memberKey belongs to the identity's member. */
    public static Envelope signRegistration(
            SigningContext context, SigningKey memberKey, EntryKind kind, ClientIdentity identity) {
        return sign(context, memberKey, kind, false, identity.computeId(), 0, List.of(identity.encode()));
    }

    public boolean verifySignature(SigningContext context, VerifyingKey key) {
        return key.verify(createSignedMessage(context), getSignature().toByteArray());
    }

    /** @throws MalformedException if the envelope exceeds a limit of parameters, or needs a higher protocolVersion */
    public void checkLimits(ProtocolParameters parameters, int protocolVersion) {
        if (hasDeadlines() && protocolVersion < Committee.EXPIRY_PROTOCOL_VERSION) {
            throw new MalformedException("a deadline needs protocolVersion=" + Committee.EXPIRY_PROTOCOL_VERSION
                    + ", which the cluster has not activated");
        }
        if (kind == EntryKind.CANCELLATION
                && protocolVersion < Committee.TAG_PROTOCOL_VERSION
                && !payloads.stream().allMatch(Bytes::isEmpty)) {
            throw new MalformedException("a cancellation's tag needs protocolVersion=" + Committee.TAG_PROTOCOL_VERSION
                    + ", which the cluster has not activated");
        }
        MalformedException.checkRange("envelopeBytes", encoded.getLength(), 0, parameters.maxEnvelopeBytes());
        for (Bytes payload : payloads) {
            MalformedException.checkRange("payloadBytes", payload.getLength(), 0, parameters.maxPayloadBytes());
        }
    }

    /** The subject of an enrolment or revocation. */
    public ClientIdentity decodeIdentity() {
        return ByteReader.decode(payloads.get(0), ClientIdentity::read);
    }

    public Bytes getEncoded() {
        return encoded;
    }

    public EntryKind getKind() {
        return kind;
    }

    public boolean isOrdered() {
        return isOrdered;
    }

    public Digest getClientId() {
        return clientId;
    }

    public long getFirstSequence() {
        return firstSequence;
    }

    public List<Bytes> getPayloads() {
        return payloads;
    }

    public boolean hasDeadlines() {
        return !deadlines.isEmpty();
    }

    /** Returns {@link #NO_DEADLINE} if there is none. */
    public long getDeadlineMillis(int payloadIndex) {
        return hasDeadlines() ? deadlines.get(payloadIndex) : NO_DEADLINE;
    }

    /** The sequence number after the last payload's. */
    public long getEndSequence() {
        return firstSequence + payloads.size();
    }

    private Bytes getSignature() {
        return encoded.slice(encoded.getLength() - SIGNATURE_BYTES, SIGNATURE_BYTES);
    }

    private Bytes readDeadlineAndPayload(ByteReader reader) {
        deadlines.add(reader.readCounter("deadlineMillis"));
        return reader.readBytes();
    }

    /** Each link binds everything that decides its instruction's effect, so no merge or split can change that. */
    private Digest getLastLink() {
        Digest link = lastLink;
        if (link == null) {
            link = previousLink;
            // Under one tag, a deadline could be moved into its payload without invalidating the signature.
            Bytes tag = (hasDeadlines() ? Domain.DEADLINE_LINK : Domain.ENVELOPE_LINK).getTag();
            for (int index = 0; index < payloads.size(); index++) {
                ByteWriter prefix = new ByteWriter(tag.getLength() + Digest.SIZE_BYTES + 2 + 2 * Long.BYTES)
                        .writeFixedBytes(tag)
                        .writeDigest(link)
                        .writeUnsignedByte(kind.getCode())
                        .writeBoolean(isOrdered)
                        .writeLong(firstSequence + index);
                if (hasDeadlines()) {
                    prefix.writeLong(deadlines.get(index));
                }
                link = Digest.computeSha256(prefix.toBytes(), payloads.get(index));
            }
            lastLink = link;
        }
        return link;
    }

    private byte[] createSignedMessage(SigningContext context) {
        return context.createMessage(
                Domain.ENVELOPE,
                new ByteWriter(2 * Digest.SIZE_BYTES)
                        .writeDigest(clientId)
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
            EntryKind kind,
            boolean isOrdered,
            Digest clientId,
            Digest previousLink,
            long firstSequence,
            List<Bytes> payloads,
            List<Long> deadlines,
            Bytes signature) {
        if (!deadlines.isEmpty()) {
            MalformedException.checkRange("deadlineCount", deadlines.size(), payloads.size(), payloads.size());
        }
        int sizeBytes = OVERHEAD_BYTES + deadlines.size() * Long.BYTES;
        for (Bytes payload : payloads) {
            sizeBytes += Integer.BYTES + payload.getLength();
        }
        ByteWriter writer = new ByteWriter(sizeBytes)
                .writeUnsignedByte(kind.getCode())
                .writeUnsignedByte((isOrdered ? ORDERED_FLAG : 0) | (deadlines.isEmpty() ? 0 : DEADLINE_FLAG))
                .writeDigest(clientId)
                .writeDigest(previousLink)
                .writeLong(firstSequence)
                .writeInt(payloads.size());
        for (int index = 0; index < payloads.size(); index++) {
            if (!deadlines.isEmpty()) {
                writer.writeLong(deadlines.get(index));
            }
            writer.writeBytes(payloads.get(index));
        }
        return decode(writer.writeFixedBytes(signature).toBytes());
    }
}
