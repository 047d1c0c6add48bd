package org.nauset.protocol.unit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.SampleValues;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.version.ProtocolRules;

class UnitValidityTest {
    private static final ProtocolParameters PARAMETERS = SampleValues.GENESIS.parameters();

    @Test
    void enforcesEachStructuralRule() {
        createHeader(3, 200, 0b0111, new UnitReference(3, 100, Digest.ZERO))
                .checkStructure(SampleValues.GENESIS.createCommittee());
        createHeader(0, 200, 0b0111, new UnitReference(3, 198, Digest.ZERO))
                .checkStructure(SampleValues.GENESIS.createCommittee());

        UnitReference weakParent = new UnitReference(3, 150, Digest.ZERO);
        assertInvalid(createHeader(4, 200, 0b0111), "creator=4");
        assertInvalid(createHeader(0, 0, 0b0111), "round=0");
        assertInvalid(createHeader(0, 200, 0b0011), "strongParentCount=2");
        assertInvalid(createHeader(0, 200, 0b10011), "strongParentsLength=5");
        assertInvalid(createHeader(0, 200, 0b0111, new UnitReference(3, 99, Digest.ZERO)), "weakParentRound=99");
        assertInvalid(createHeader(0, 200, 0b0111, new UnitReference(3, 199, Digest.ZERO)), "weakParentRound=199");
        assertInvalid(createHeader(0, 200, 0b0111, new UnitReference(4, 150, Digest.ZERO)), "weakParentCreator=4");
        assertInvalid(createHeader(0, 200, 0b0111, weakParent, weakParent), "weakParentCreator=3");
        assertInvalid(createHeader(0, 200, 0b1111, weakParent), "a strong and a weak parent");
    }

    @Test
    void controlHashMatchesOnlyItsParentsInOrder() {
        List<Digest> digests = new SampleValues(1).createList(3, 3, new SampleValues(2)::createDigest);
        UnitHeader header = new UnitHeader(
                0,
                9,
                0,
                BitSet.valueOf(new long[] {0b1101}),
                UnitHeader.computeControlHash(digests),
                List.of(),
                Digest.ZERO,
                Bytes.EMPTY);

        assertThat(header.hasStrongParents(digests)).isTrue();
        assertThat(header.hasStrongParents(Lists.reverse(digests))).isFalse();
        assertThat(header.hasStrongParents(digests.subList(0, 2))).isFalse();
        assertThat(header.listParents(digests))
                .containsExactly(
                        new UnitReference(0, 8, digests.get(0)),
                        new UnitReference(2, 8, digests.get(1)),
                        new UnitReference(3, 8, digests.get(2)));
    }

    @Property(tries = 50, seed = "1")
    void payloadKeepsItsEnvelopesAndSkipsAMalformedFrame(@ForAll long seed) {
        SampleValues samples = new SampleValues(seed);
        List<Envelope> envelopes = samples.createList(0, 5, samples::createEnvelope);
        Bytes payload = UnitPayload.encode(envelopes);
        Bytes extended = encodePayload(Stream.concat(
                        Stream.of(samples.createBytes(50)), envelopes.stream().map(Envelope::getEncoded))
                .toList());

        assertThat(UnitPayload.encode(UnitPayload.parseEnvelopes(payload, PARAMETERS, ProtocolRules.NEWEST_VERSION)))
                .isEqualTo(payload);
        assertThat(UnitPayload.encode(UnitPayload.parseEnvelopes(extended, PARAMETERS, ProtocolRules.NEWEST_VERSION)))
                .isEqualTo(payload);
    }

    @Test
    void brokenFramingOrAnExceededLimitInvalidatesThePayload() {
        Envelope maximal = Envelope.sign(
                SampleValues.CONTEXT,
                SampleValues.GATEWAY_KEY,
                EntryKind.INSTRUCTION,
                /* isOrdered= */ false,
                SampleValues.GATEWAY_ID,
                0,
                Collections.nCopies(256, Bytes.EMPTY));
        int maxEnvelopeCount = PARAMETERS.maxUnitInstructions() / 256;

        assertThat(UnitPayload.parseEnvelopes(
                        UnitPayload.encode(Collections.nCopies(maxEnvelopeCount, maximal)),
                        PARAMETERS,
                        ProtocolRules.NEWEST_VERSION))
                .hasSize(maxEnvelopeCount);
        assertInvalid(UnitPayload.encode(Collections.nCopies(maxEnvelopeCount + 1, maximal)), "unitInstructions=");
        assertInvalid(
                encodePayload(Collections.nCopies(PARAMETERS.maxUnitEnvelopes() + 1, Bytes.EMPTY)), "unitEnvelopes=");
        assertInvalid(
                encodePayload(List.of(Bytes.wrap(new byte[PARAMETERS.maxUnitBytes() - Integer.BYTES + 1]))),
                "unitBytes=");
        assertInvalid(Bytes.parseHex("0000000200"), "fieldBytes=2");
    }

    private static Bytes encodePayload(List<Bytes> frames) {
        return UnitPayload.encode(SampleValues.GENESIS.createCommittee(), 0, 0, null, frames);
    }

    private static UnitHeader createHeader(
            int creator, long round, long strongParentMask, UnitReference... weakParents) {
        return new UnitHeader(
                creator,
                round,
                0,
                BitSet.valueOf(new long[] {strongParentMask}),
                Digest.ZERO,
                List.of(weakParents),
                Digest.ZERO,
                Bytes.EMPTY);
    }

    private static void assertInvalid(UnitHeader header, String expectedText) {
        assertThatThrownBy(() -> header.checkStructure(SampleValues.GENESIS.createCommittee()))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining(expectedText);
    }

    private static void assertInvalid(Bytes payload, String expectedText) {
        assertThatThrownBy(() -> UnitPayload.parseEnvelopes(payload, PARAMETERS, ProtocolRules.NEWEST_VERSION))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining(expectedText);
    }
}
