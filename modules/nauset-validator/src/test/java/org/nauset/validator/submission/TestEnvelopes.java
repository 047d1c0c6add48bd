package org.nauset.validator.submission;

import java.nio.ByteBuffer;
import java.util.Collections;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.ClientRole;

/** Creates envelopes whose signatures are distinct but not valid; the queue leaves verification to its caller. */
final class TestEnvelopes implements SigningKey {
    private static final SigningContext CONTEXT = new SigningContext(Digest.ZERO, 0);
    private static final Bytes PAYLOAD = Bytes.wrap(new byte[300]);

    private long signatureCount;

    Envelope createContinuation(Envelope previous) {
        return previous.signContinuation(CONTEXT, this, previous.getPayloads());
    }

    /** The client ID holds memberIndex. */
    Envelope createEnvelope(int memberIndex, long sequence, int payloadCount, int payloadBytes) {
        return createEnvelope(memberIndex, 0, sequence, payloadCount, payloadBytes);
    }

    Envelope createEnvelope(int memberIndex, int gatewayIndex, long sequence, int payloadCount, int payloadBytes) {
        return Envelope.sign(
                CONTEXT,
                this,
                EntryKind.INSTRUCTION,
                false,
                new Digest(memberIndex, gatewayIndex, 0, 0),
                sequence,
                Collections.nCopies(payloadCount, Bytes.wrap(new byte[payloadBytes])));
    }

    Envelope createRevocation(int memberIndex, int gatewayIndex) {
        Bytes publicKey = new Digest(gatewayIndex, 0, 0, 0).toBytes();
        return Envelope.signRegistration(
                CONTEXT, this, EntryKind.REVOCATION, new ClientIdentity(ClientRole.GATEWAY, memberIndex, publicKey));
    }

    /** Stands for an instruction of 300 bytes, whatever the envelope holds. */
    static Entry createEntry(Envelope envelope) {
        return createEntry(envelope, PAYLOAD);
    }

    static Entry createEntry(Envelope envelope, Bytes payload) {
        return new Entry(0, EntryKind.INSTRUCTION, getMemberIndex(envelope), envelope.getClientId(), 0, 0, payload);
    }

    static int getMemberIndex(Envelope envelope) {
        return (int) envelope.getClientId().word0();
    }

    @Override
    public byte[] sign(byte[] message) {
        return ByteBuffer.allocate(Envelope.SIGNATURE_BYTES)
                .putLong(signatureCount++)
                .array();
    }

    @Override
    public byte[] getPublicKey() {
        return new byte[0];
    }
}
