package org.nauset.protocol.envelope;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.crypto.VerifyingKey;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.unit.UnitPayload;

/** What a validator can and cannot derive from a gateway's envelopes without its key. */
class EnvelopeChainTest {
    private final SigningContext context = new SigningContext(Digest.ZERO, 0);
    private final SigningKey key = Ed25519Keys.createSigningKey(new byte[Ed25519Keys.SEED_SIZE_BYTES]);
    private final VerifyingKey publicKey = Ed25519Keys.decodeVerifyingKey(key.getPublicKey());
    private final Envelope first = signEnvelope(7, "", "");
    private final Envelope firstV1 = Envelope.createUnsigned(
                    new EnvelopeHeader(WireFormat.V1, EntryKind.INSTRUCTION, true, Digest.ZERO),
                    7,
                    parsePayloads("", ""),
                    List.of())
            .copyWithSignature(context, key);
    private final Envelope second = first.signContinuation(context, key, parsePayloads("aabb", "cc"));
    private final Envelope third = second.signContinuation(context, key, parsePayloads("dd"));

    @Test
    void everyChangedBitInvalidatesAMergedEnvelope() {
        // Empty payloads make a changed kind decode as a cancellation.
        Envelope merged =
                Envelope.mergeEnvelopes(List.of(first, first.signContinuation(context, key, parsePayloads(""))));
        for (Envelope envelope : List.of(
                merged,
                firstV1,
                signWithDeadline(firstV1, 99),
                signWithDeadline(first, 99),
                Envelope.mergeEnvelopes(List.of(first, second, third)))) {
            assertThat(isValid(envelope.getEncoded())).isTrue();
            for (int bitIndex = 0; bitIndex < Byte.SIZE * envelope.getEncoded().getLength(); bitIndex++) {
                byte[] changed = envelope.getEncoded().toByteArray();
                changed[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
                assertThat(isValid(Bytes.wrap(changed)))
                        .as("bitIndex=%d", bitIndex)
                        .isFalse();
            }
        }
    }

    @Test
    void omittedRepeatedReorderedAndResplitPayloadsAreInvalid() {
        Envelope resplit = first.signContinuation(context, key, parsePayloads("aa", "bbcc"));
        Envelope unrelated = signEnvelope(6, "ee");
        assertThat(List.of(
                        List.of(first, third),
                        List.of(first, second, second, third),
                        List.of(second, first, third),
                        List.of(first, resplit, third),
                        List.of(unrelated, first, second)))
                .noneMatch(parts -> isValid(Envelope.mergeEnvelopes(parts).getEncoded()));
    }

    @Test
    void aSuffixIsValidWithItsOriginalSequenceNumbers() {
        Envelope suffix = Envelope.mergeEnvelopes(List.of(second, third));

        assertThat(isValid(suffix.getEncoded())).isTrue();
        assertThat(suffix.getFirstSequence()).isEqualTo(9);
        assertThat(suffix.isOrdered()).isTrue();
    }

    @Test
    void mergesPayloadsWithAndWithoutDeadlines() {
        Envelope later = signWithDeadline(first, 5);
        assertThat(later.isContinuationOf(first)).isTrue();
        Envelope merged = Envelope.mergeEnvelopes(List.of(first, later));
        assertThat(isValid(merged.getEncoded())).isTrue();
        assertThat(List.of(merged.getDeadlineMillis(1), merged.getDeadlineMillis(2)))
                .containsExactly(Envelope.NO_DEADLINE, 5L);
    }

    @Test
    void firstFormatMergesDeadlinesOnlyWithDeadlines() {
        Envelope earlier = signWithDeadline(firstV1, 5);
        Envelope later = signWithDeadline(earlier, 3);
        assertThat(earlier.isContinuationOf(firstV1)).isFalse();
        assertThat(later.isContinuationOf(earlier)).isTrue();
        Envelope merged = Envelope.mergeEnvelopes(List.of(earlier, later));
        assertThat(isValid(merged.getEncoded())).isTrue();
        assertThat(List.of(merged.getDeadlineMillis(0), merged.getDeadlineMillis(1)))
                .containsExactly(5L, 3L);
    }

    @Test
    void aDeadlineCannotBeMovedIntoThePayload() {
        Bytes signed = signWithDeadline(firstV1, 5).getEncoded();
        Bytes moved = firstV1.signContinuation(context, key, parsePayloads("0000000000000005aa"))
                .getEncoded();
        int signatureOffset = signed.getLength() - Envelope.SIGNATURE_BYTES;
        Bytes forged = new ByteWriter()
                .writeFixedBytes(moved.slice(0, signatureOffset))
                .writeFixedBytes(signed.slice(signatureOffset, Envelope.SIGNATURE_BYTES))
                .toBytes();
        assertThat(Envelope.decode(forged).verifySignature(context, publicKey)).isFalse();
    }

    @Test
    void aUnitOfProtocolVersion1SkipsAnEnvelopeWithADeadline() {
        Bytes payload = UnitPayload.encode(List.of(firstV1, signWithDeadline(firstV1, 5)));
        ProtocolParameters parameters = ProtocolParameters.createDefaults(4);
        assertThat(UnitPayload.parseEnvelopes(payload, parameters, 1)).hasSize(1);
        assertThat(UnitPayload.parseEnvelopes(payload, parameters, 2)).hasSize(2);
    }

    private Envelope signWithDeadline(Envelope previous, long deadlineMillis) {
        return previous.createUnsignedContinuation(
                        parsePayloads("aa"), List.of(Attributes.NONE.withDeadlineMillis(deadlineMillis)))
                .copyWithSignature(context, key);
    }

    private Envelope signEnvelope(long firstSequence, String... hexPayloads) {
        return Envelope.sign(
                context, key, EntryKind.INSTRUCTION, true, Digest.ZERO, firstSequence, parsePayloads(hexPayloads));
    }

    private static List<Bytes> parsePayloads(String... hexPayloads) {
        return Stream.of(hexPayloads).map(Bytes::parseHex).toList();
    }

    private boolean isValid(Bytes encoded) {
        try {
            return Envelope.decode(encoded).verifySignature(context, publicKey);
        } catch (MalformedException exception) {
            return false;
        }
    }
}
