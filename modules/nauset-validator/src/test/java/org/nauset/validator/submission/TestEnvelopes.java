package org.nauset.validator.submission;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.genesis.ProtocolParameters;

/** Creates envelopes whose signatures are distinct but not valid; the queue leaves verification to its caller. */
final class TestEnvelopes implements SigningKey {
    private static final SigningContext CONTEXT = new SigningContext(Digest.ZERO, 0);
    private static final Bytes PAYLOAD = Bytes.wrap(new byte[300]);

    private long signatureCount;

    /** 16 validators with the default parameters of release 0.1.0. */
    static Genesis createReleasedGenesis() {
        List<String> addresses = Collections.nCopies(16, "127.0.0.1:0");
        ProtocolParameters parameters = new ProtocolParameters(
                32 << 10, 64 << 10, 512 << 10, 2048, 8192, "110", 6, 100, 65_536, 50, 16_384, 256);
        return DealtCluster.dealCluster(0, parameters, addresses, addresses, List.of(0), new Random(1))
                .genesis();
    }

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
