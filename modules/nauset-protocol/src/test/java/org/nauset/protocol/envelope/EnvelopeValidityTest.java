package org.nauset.protocol.envelope;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.VerifyingKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Codec;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.SampleValues;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.version.ProtocolRules;

class EnvelopeValidityTest {
    private static final VerifyingKey PUBLIC_KEY =
            Ed25519Keys.decodeVerifyingKey(SampleValues.GATEWAY_KEY.getPublicKey());

    private final SampleValues samples = new SampleValues(1);

    @Test
    void signatureCoversEveryByteAndTheCluster() {
        Envelope envelope = signEnvelope(
                EntryKind.INSTRUCTION, 7, List.of(samples.createBytes(5), Bytes.EMPTY, samples.createBytes(9)));

        assertThat(envelope.verifySignature(SampleValues.CONTEXT, PUBLIC_KEY)).isTrue();
        assertThat(envelope.verifySignature(new SigningContext(Digest.ZERO, 0), PUBLIC_KEY))
                .isFalse();
        for (int offset = 0; offset < envelope.getEncoded().getLength(); offset++) {
            Envelope altered = Codec.ENVELOPE.decodeCanonically(SampleValues.flipBit(envelope.getEncoded(), offset));
            assertThat(altered != null && altered.verifySignature(SampleValues.CONTEXT, PUBLIC_KEY))
                    .as("offset=%d", offset)
                    .isFalse();
        }
    }

    @Test
    void emptyInstructionCannotBecomeACancellation() {
        Envelope instruction = signEnvelope(EntryKind.INSTRUCTION, 0, List.of(Bytes.EMPTY));
        Envelope cancellation = Envelope.decode(SampleValues.flipBit(instruction.getEncoded(), 1));

        assertThat(cancellation.getKind()).isEqualTo(EntryKind.CANCELLATION);
        assertThat(cancellation.verifySignature(SampleValues.CONTEXT, PUBLIC_KEY))
                .isFalse();
    }

    @Test
    void rejectsPayloadsThatItsKindForbids() {
        ClientIdentity gateway = SampleValues.GENESIS.initialClients().get(0);

        assertThatThrownBy(() -> signEnvelope(EntryKind.INSTRUCTION, 0, List.of()))
                .hasMessageContaining("payloadCount=0");
        assertThatThrownBy(() -> signEnvelope(EntryKind.INSTRUCTION, 0, Collections.nCopies(257, Bytes.EMPTY)))
                .hasMessageContaining("payloadCount=257");
        assertThatThrownBy(() -> signEnvelope(EntryKind.CANCELLATION, 0, List.of(samples.createBytes(1))))
                .hasMessageContaining("cancellationBytes=1");
        assertThatThrownBy(() -> signEnvelope(EntryKind.ENROLMENT, 1, List.of(gateway.encode())))
                .hasMessageContaining("firstSequence=1");
        assertThatThrownBy(() -> signEnvelope(
                        EntryKind.REVOCATION,
                        0,
                        List.of(samples.createIdentity().encode())))
                .hasMessageContaining("expected its payload's clientId");
        assertThat(signEnvelope(EntryKind.REVOCATION, 0, List.of(gateway.encode()))
                        .decodeIdentity())
                .isEqualTo(gateway);
    }

    @Test
    void cancellationTagNeedsProtocolVersion3() {
        ProtocolParameters parameters = SampleValues.GENESIS.parameters();
        Envelope tagged = Envelope.createUnsigned(
                new EnvelopeHeader(WireFormat.V1, EntryKind.CANCELLATION, false, Digest.ZERO),
                0,
                List.of(Bytes.EMPTY, samples.createBytes(Envelope.TAG_BYTES)),
                List.of());

        tagged.checkLimits(parameters, ProtocolRules.TAG_VERSION);
        assertThatThrownBy(() -> tagged.checkLimits(parameters, ProtocolRules.DEADLINE_VERSION))
                .hasMessageContaining("protocolVersion=2 has no tags");
        assertThatThrownBy(() -> signEnvelope(EntryKind.CANCELLATION, 0, List.of(Envelope.EXPIRY_MARKER)))
                .hasMessageContaining("cancellationBytes=7");
    }

    @Test
    void enforcesTheGenesisLimitsExactly() {
        ProtocolParameters parameters = SampleValues.GENESIS.parameters();
        Bytes maximal = samples.createBytes(parameters.maxPayloadBytes());
        int remainingBytes = parameters.maxEnvelopeBytes()
                - Envelope.OVERHEAD_BYTES
                - 2 * Envelope.computeFramingBytes(WireFormat.NEWEST, Attributes.NONE)
                - maximal.getLength();

        signEnvelope(EntryKind.INSTRUCTION, 0, List.of(maximal, samples.createBytes(remainingBytes)))
                .checkLimits(parameters, ProtocolRules.NEWEST_VERSION);
        assertThatThrownBy(() -> signEnvelope(
                                EntryKind.INSTRUCTION, 0, List.of(maximal, samples.createBytes(remainingBytes + 1)))
                        .checkLimits(parameters, ProtocolRules.NEWEST_VERSION))
                .hasMessageContaining("envelopeBytes=");
        assertThatThrownBy(() -> signEnvelope(
                                EntryKind.INSTRUCTION, 0, List.of(samples.createBytes(maximal.getLength() + 1)))
                        .checkLimits(parameters, ProtocolRules.NEWEST_VERSION))
                .hasMessageContaining("payloadBytes=");
    }

    private static Envelope signEnvelope(EntryKind kind, long firstSequence, List<Bytes> payloads) {
        return Envelope.sign(
                SampleValues.CONTEXT,
                SampleValues.GATEWAY_KEY,
                kind,
                /* isOrdered= */ false,
                SampleValues.GATEWAY_ID,
                firstSequence,
                payloads);
    }
}
