package org.nauset.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;
import org.nauset.consensus.ledger.ClientRegistry;
import org.nauset.consensus.ledger.Ledger;
import org.nauset.consensus.message.MessageVerifier;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.SampleMessages;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.api.AuthenticationToken;
import org.nauset.protocol.api.TokenAudience;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.control.CancelRecord;
import org.nauset.protocol.control.ChangeState;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.control.ProposalBuilder;
import org.nauset.protocol.control.SampleChange;
import org.nauset.protocol.control.Signatures;
import org.nauset.protocol.control.StartRecord;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Codec;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.SampleValues;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.grpc.ReceiptBatch;
import org.nauset.protocol.unit.ParsedPayload;
import org.nauset.protocol.unit.UnitPayload;
import org.nauset.protocol.version.ProtocolRules;

/** The binary input from peers and clients. */
class MessageFuzzTest {
    private static final MessageVerifier VERIFIER = new MessageVerifier(SampleMessages.CLUSTER);
    private static final Codec<PeerMessage> MESSAGE_CODEC = SampleMessages.createCodec(PeerMessage.Type.UNIT);
    private static final ClientRegistry REGISTRY = new Ledger(SampleMessages.CLUSTER).getRegistry();
    private static final StartRecord START =
            SampleChange.approveProposal(new ProposalBuilder(SampleChange.EPOCH.committee(), 0).build(), 5);

    @MethodSource("listPeerMessages")
    @FuzzTest
    void fuzzPeerMessage(byte[] input) throws Exception {
        FuzzSupport.checkParser(input, MalformedException.class, () -> {
            if (MESSAGE_CODEC.decodeCanonically(Bytes.wrap(input)) != null) {
                VERIFIER.verifyFrame(Bytes.wrap(input));
            }
        });
    }

    @MethodSource("listEnvelopes")
    @FuzzTest
    void fuzzEnvelope(byte[] input) throws Exception {
        FuzzSupport.checkParser(input, MalformedException.class, () -> {
            Envelope envelope = Envelope.decode(Bytes.wrap(input));
            envelope.checkLimits(
                    SampleValues.GENESIS.parameters(),
                    envelope.getFormat() == WireFormat.V1
                            ? ProtocolRules.OLDEST_VOTING_VERSION
                            : ProtocolRules.NEWEST_VERSION);
            // The core calls this on a worker, where any exception would stop the validator.
            assertThatCode(() -> REGISTRY.verifyEnvelope(envelope)).doesNotThrowAnyException();
        });
    }

    @MethodSource("listUnitPayloads")
    @FuzzTest
    void fuzzUnitPayload(byte[] input) throws Exception {
        FuzzSupport.checkParser(
                input,
                MalformedException.class,
                () -> assertThat(ParsedPayload.parse(Bytes.wrap(input), SampleValues.GENESIS.createCommittee())
                                .computeDigest())
                        .isEqualTo(UnitPayload.computeDigest(Bytes.wrap(input))));
    }

    /** Any validator can put a record in a unit, and another exception would stop all validators at that block. */
    @MethodSource("listControlRecords")
    @FuzzTest
    void fuzzControlRecord(byte[] input) throws Exception {
        FuzzSupport.checkParser(input, MalformedException.class, () -> {
            ControlRecord record = ControlRecord.decode(Bytes.wrap(input));
            assertThat(record.encode()).isEqualTo(Bytes.wrap(input));
            ChangeState state = ChangeState.isApproval(record)
                    ? ChangeState.INITIAL
                    : ChangeState.INITIAL.applyRecord(START, SampleChange.EPOCH.committee());
            state.verifyRecord(record, SampleChange.EPOCH, SampleChange.DECODER);
        });
    }

    @MethodSource("listCheckpoints")
    @FuzzTest
    void fuzzCheckpoint(byte[] input) throws Exception {
        FuzzSupport.checkParser(input, MalformedException.class, () -> {
            Checkpoint checkpoint = Codec.CHECKPOINT.decodeCanonically(Bytes.wrap(input));
            if (checkpoint != null) {
                checkpoint.verifySignature(SampleValues.CONTEXT, SampleMessages.CLUSTER.getCheckpointKey());
            }
        });
    }

    @MethodSource("listReceiptBatches")
    @FuzzTest
    void fuzzReceiptBatch(byte[] input) throws Exception {
        ReceiptBatch batch;
        try {
            batch = ReceiptBatch.parseFrom(input);
        } catch (InvalidProtocolBufferException exception) {
            return;
        }
        FuzzSupport.checkParser(
                input,
                MalformedException.class,
                () -> ApiMessages.decodeReceipts(batch).forEach(Receipt::verifyPath));
    }

    @MethodSource("listTokens")
    @FuzzTest
    void fuzzToken(byte[] input) throws Exception {
        FuzzSupport.checkParser(input, MalformedException.class, () -> {
            AuthenticationToken token = Codec.TOKEN.decodeCanonically(Bytes.wrap(input));
            if (token != null) {
                token.verifySignature(
                        SampleValues.CONTEXT,
                        new TokenAudience(0, Bytes.EMPTY),
                        Ed25519Keys.decodeVerifyingKey(
                                token.caller().publicKey().toByteArray()));
            }
        });
    }

    static Stream<byte[]> listPeerMessages() {
        return Stream.of(PeerMessage.Type.values())
                .flatMap(type -> FuzzSupport.createSeeds(SampleMessages.createCodec(type)::encodeSample));
    }

    static Stream<byte[]> listEnvelopes() {
        return FuzzSupport.createSeeds(Codec.ENVELOPE::encodeSample);
    }

    static Stream<byte[]> listUnitPayloads() {
        return FuzzSupport.createSeeds(
                seed -> new SampleValues(seed).createUnit().payload());
    }

    static Stream<byte[]> listControlRecords() {
        return Stream.of(
                        START,
                        new CancelRecord(0, Signatures.NONE),
                        START.createDealingRecord(0, Digest.ZERO),
                        START.createReadyRecord(SampleChange.EPOCH.keys()))
                .map(record -> SampleChange.signRecord(record, 7).encode().toByteArray());
    }

    static Stream<byte[]> listCheckpoints() {
        return FuzzSupport.createSeeds(
                seed -> FuzzSupport.createSignedBlock(seed).checkpoint().encode());
    }

    static Stream<byte[]> listReceiptBatches() {
        return FuzzSupport.createSeeds(seed -> {
            CertifiedBlock block = new SampleValues(seed).createBlock(5);
            return Bytes.wrap(ApiMessages.encodeReceipts(List.of(block.createReceipt(1), block.createReceipt(4)))
                    .toByteArray());
        });
    }

    static Stream<byte[]> listTokens() {
        return FuzzSupport.createSeeds(Codec.TOKEN::encodeSample);
    }
}
