package org.nauset.protocol.unit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.crypto.VerifyingKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.SampleValues;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.version.ProtocolRules;

class UnitPayloadBuilderTest {
    private static final ProtocolParameters PARAMETERS = ProtocolParameters.createDefaults(64);
    private static final SigningContext CONTEXT = new SigningContext(new Digest(1, 2, 3, 4), 0);
    private static final SigningKey KEY = Ed25519Keys.createSigningKey(new byte[32]);
    private static final VerifyingKey PUBLIC_KEY = Ed25519Keys.decodeVerifyingKey(KEY.getPublicKey());

    private final Random random = new Random(1);

    @Test
    void mergesEachGatewaysConsecutiveEnvelopesUnderTheLastSignature() {
        List<Envelope> first = signChain(1, 5, 300);
        List<Envelope> second = signChain(2, 2, 300);
        UnitPayloadBuilder builder =
                fillUnit(List.of(first.get(0), second.get(0), first.get(1), first.get(3), second.get(1), first.get(4)));

        List<Envelope> merged = UnitPayload.parseEnvelopes(
                encodePayload(builder.encodeFrames()), PARAMETERS, ProtocolRules.NEWEST_VERSION);

        assertThat(builder.getEnvelopeIndexes()).containsExactly(0, 1, 0, 2, 1, 2);
        assertThat(merged).extracting(Envelope::getFirstSequence).containsExactly(0L, 0L, 3L);
        assertThat(merged.get(2).getPayloads())
                .containsExactly(
                        first.get(3).getPayloads().get(0),
                        first.get(4).getPayloads().get(0));
        assertThat(merged).allMatch(envelope -> envelope.verifySignature(CONTEXT, PUBLIC_KEY));
    }

    @Test
    void keepsApartAnEnvelopeThatContinuesAnotherPayload() {
        Envelope original = signChain(1, 1, 300).get(0);
        Envelope continuationOfOther = signChain(1, 2, 300).get(1);

        assertThat(fillUnit(List.of(original, continuationOfOther)).getEnvelopeIndexes())
                .containsExactly(0, 1);
        assertThat(Envelope.mergeEnvelopes(List.of(original, continuationOfOther))
                        .verifySignature(CONTEXT, PUBLIC_KEY))
                .isFalse();
    }

    @Test
    void rejectsEveryChangedByteOfAMergedEnvelope() {
        Bytes encoded = Envelope.mergeEnvelopes(signChain(1, 3, 8)).getEncoded();
        for (int index = 0; index < encoded.getLength(); index++) {
            byte[] changed = encoded.toByteArray();
            changed[index] ^= 1;
            Bytes payload = encodePayload(List.of(Bytes.wrap(changed)));
            assertThat(UnitPayload.parseEnvelopes(payload, PARAMETERS, ProtocolRules.NEWEST_VERSION))
                    .as("index=%d", index)
                    .noneMatch(envelope -> envelope.verifySignature(CONTEXT, PUBLIC_KEY));
        }
    }

    @Test
    void staysWithinTheEnvelopeAndUnitLimits() {
        for (int payloadBytes : new int[] {0, 300, 20_000}) {
            UnitPayloadBuilder builder = new UnitPayloadBuilder(PARAMETERS);
            List<Envelope> offered = signChain(1, payloadBytes == 20_000 ? 30 : 4200, payloadBytes);
            long addedCount = offered.stream().takeWhile(builder::addEnvelope).count();

            List<Envelope> merged = UnitPayload.parseEnvelopes(
                    encodePayload(builder.encodeFrames()), PARAMETERS, ProtocolRules.NEWEST_VERSION);

            assertThat(addedCount).isBetween(PARAMETERS.maxUnitBytes() / 20_200L, offered.size() - 1L);
            assertThat(merged.stream()
                            .mapToLong(envelope -> envelope.getPayloads().size())
                            .sum())
                    .isEqualTo(addedCount);
        }
    }

    private static Bytes encodePayload(List<Bytes> frames) {
        return UnitPayload.encode(SampleValues.GENESIS.createCommittee(), 0, 0, null, frames);
    }

    private static UnitPayloadBuilder fillUnit(List<Envelope> envelopes) {
        UnitPayloadBuilder builder = new UnitPayloadBuilder(PARAMETERS);
        envelopes.forEach(envelope -> assertThat(builder.addEnvelope(envelope)).isTrue());
        return builder;
    }

    private List<Envelope> signChain(int gateway, int envelopeCount, int payloadBytes) {
        List<Envelope> chain = new ArrayList<>();
        for (int index = 0; index < envelopeCount; index++) {
            byte[] payload = new byte[payloadBytes];
            random.nextBytes(payload);
            List<Bytes> payloads = List.of(Bytes.wrap(payload));
            chain.add(
                    index == 0
                            ? Envelope.sign(
                                    CONTEXT,
                                    KEY,
                                    EntryKind.INSTRUCTION,
                                    false,
                                    new Digest(gateway, 0, 0, 0),
                                    0,
                                    payloads)
                            : chain.get(index - 1).signContinuation(CONTEXT, KEY, payloads));
        }
        return chain;
    }
}
