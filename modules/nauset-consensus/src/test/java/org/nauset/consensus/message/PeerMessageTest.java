package org.nauset.consensus.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.InboxLengths;
import org.nauset.protocol.control.CancelRecord;
import org.nauset.protocol.control.Signatures;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Codec;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.SampleValues;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.SessionId;
import org.nauset.protocol.unit.ForkProof;
import org.nauset.protocol.unit.SignedHeader;
import org.nauset.protocol.unit.UnitReference;

class PeerMessageTest {
    private final MessageVerifier verifier = new MessageVerifier(SampleMessages.CLUSTER);

    @Property(tries = 500, seed = "1")
    void everyMessageSurvivesEncodingAndVerification(@ForAll PeerMessage.Type type, @ForAll long seed) {
        Codec<PeerMessage> codec = SampleMessages.createCodec(type);

        codec.assertRoundTrip(seed);
        assertThat(verifier.verifyFrame(codec.encodeSample(seed)).getMessage().getType())
                .isEqualTo(type);
    }

    @Property(tries = 1000, seed = "2")
    void whateverDecodesEncodesToTheSameBytes(@ForAll PeerMessage.Type type, @ForAll long seed) {
        SampleMessages.createCodec(type).assertMutationsAreCanonical(seed);
    }

    @Property(tries = 10, seed = "3")
    void rejectsAUnitWithAnyAlteredByte(@ForAll long seed) {
        Bytes frame = SampleMessages.createCodec(PeerMessage.Type.UNIT).encodeSample(seed);
        for (int offset = 0; offset < frame.getLength(); offset++) {
            Bytes altered = SampleValues.flipBit(frame, offset);
            assertThatThrownBy(() -> verifier.verifyFrame(altered)).isInstanceOf(MalformedException.class);
        }
    }

    @Property(tries = 100, seed = "4")
    void blockReplyFitsItsEstimate(@ForAll long seed) {
        Bytes frame = SampleMessages.createCodec(PeerMessage.Type.BLOCK_REPLY).encodeSample(seed);

        assertThat(frame.getLength())
                .isLessThanOrEqualTo(PeerMessage.decode(frame).estimateEncodedBytes());
    }

    @Test
    void rejectsWhatNoHonestValidatorSends() {
        SampleValues samples = new SampleValues(1);
        UnitReference unit = new UnitReference(2, 1, Digest.ZERO);
        UnitReference foreignUnit = new UnitReference(4, 1, Digest.ZERO);
        SignedHeader header = samples.createSignedHeader();

        assertRejected(new UnitMessage(List.of(Digest.ZERO), samples.createUnit()), "control hash");
        assertRejected(new FetchRequest(unit, new BitSet(), List.of()), "holdings=0");
        assertRejected(new FetchReply(foreignUnit, List.of()), "validatorIndex=4");
        assertRejected(new Attestation(List.of(foreignUnit)), "validatorIndex=4");
        assertRejected(
                new Acknowledgement(List.of(new Acknowledgement.Item(foreignUnit, false, 0))), "validatorIndex=4");
        assertRejected(
                createForwarded(Envelope.createOpenSession(Digest.ZERO, SessionId.NONE, 1), 1), "kind=OPEN_SESSION");
        Envelope ordered = Envelope.createUnsigned(
                EntryKind.INSTRUCTION, /* isOrdered= */ true, Digest.ZERO, 0, List.of(samples.createBytes(10_000)));
        assertRejected(createForwarded(ordered, 1), "isOrdered=true");
        assertRejected(createForwarded(ordered, 500), "forwardedBytes=");
        assertRejected(new Alert(0, List.of()), "alertUnitCount=0");
        assertRejected(new Alert(0, List.of(foreignUnit)), "validatorIndex=4");
        assertRejected(new Alert(0, List.of(unit, new UnitReference(1, 1, Digest.ZERO))), "alertRound=1");
        assertRejected(new Alert(0, List.of(unit, unit)), "alertRound=1");
        assertRejected(
                new RecoveryReply(
                        0,
                        null,
                        null,
                        SigningClaim.sign(SampleValues.CONTEXT, SampleValues.VALIDATOR_KEYS.get(1), false, 0, 0, 5, 1),
                        null),
                "signature of the claim");
        SigningClaim claim =
                SigningClaim.sign(SampleValues.CONTEXT, SampleValues.VALIDATOR_KEYS.get(1), false, 0, 1, 5, 1);
        for (SigningClaim finalClaim : List.of(
                new SigningClaim(true, 0, 1, 5, 1, claim.signature()),
                SigningClaim.sign(SampleValues.CONTEXT, SampleValues.VALIDATOR_KEYS.get(1), true, 1, 1, 5, 1))) {
            assertRejected(new RecoveryReply(0, null, null, null, finalClaim), "signature of the claim");
        }
        assertRejected(new ForkProofMessage(new ForkProof(header, header)), "two digests");
        assertRejected(
                new RecoveryReply(
                        0,
                        null,
                        SignedHeader.sign(
                                SampleValues.CONTEXT, SampleValues.VALIDATOR_KEYS.get(1), header.getHeader())),
                "signature of unit=");
    }

    @Test
    void rejectsABlockWithMoreRecordsThanChangesHave() {
        BlockHeader header = new BlockHeader(1, Digest.ZERO, 0, 0, 0, Digest.ZERO, Digest.ZERO, 0, Digest.ZERO, 0);
        BlockReply.Part part = new BlockReply.Part(
                new Checkpoint(header, Bytes.wrap(new byte[Checkpoint.SIGNATURE_BYTES])),
                List.of(),
                Collections.nCopies(5000, new CancelRecord(0, Signatures.NONE)),
                InboxLengths.NONE,
                0,
                List.of());

        assertRejected(new BlockReply(0, List.of(part)), "recordCount=5000");
    }

    private static ForwardedEnvelopes createForwarded(Envelope envelope, int copyCount) {
        return new ForwardedEnvelopes(Collections.nCopies(copyCount, envelope.getEncoded()));
    }

    private void assertRejected(PeerMessage message, String expectedText) {
        assertThatThrownBy(() -> verifier.verifyFrame(message.encode()))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining(expectedText);
    }
}
