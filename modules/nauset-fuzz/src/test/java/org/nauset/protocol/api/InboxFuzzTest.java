package org.nauset.protocol.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.io.ByteArrayInputStream;
import java.util.Comparator;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;
import org.nauset.fuzz.FuzzSupport;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.InboxHead;
import org.nauset.protocol.block.InboxLengths;
import org.nauset.protocol.block.InboxProof;
import org.nauset.protocol.block.InboxSlice;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.SampleValues;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.grpc.InboxChunk;
import org.nauset.protocol.grpc.InboxHeadProof;

/** Whatever a validator sends under a real checkpoint, only the real head, entries and lengths may come out. */
class InboxFuzzTest {
    private static final CertifiedBlock BLOCK = new SampleValues(1).createBlock(40);

    /** The member with the most entries. */
    private static final int MEMBER_INDEX = BLOCK.inboxes().getHeads().stream()
            .map(InboxHead::memberIndex)
            .max(Comparator.comparingInt(
                    index -> BLOCK.inboxes().getEntryIndexes(index).size()))
            .orElseThrow();

    private static final InboxSlice SLICE =
            BLOCK.findInboxSlice(MEMBER_INDEX, BLOCK.inboxes().getFirstOrdinal(MEMBER_INDEX));

    @MethodSource("listChunks")
    @FuzzTest
    void fuzzInboxChunk(byte[] input) throws Exception {
        FuzzSupport.checkParser(input, MalformedException.class, () -> {
            InboxChunk chunk = MessageParser.parseMessage(
                    InboxChunk.getDefaultInstance(), new ByteArrayInputStream(input), 1 << 15);
            InboxAssembler assembler = new InboxAssembler(MEMBER_INDEX, SLICE.getFirstOrdinal());
            InboxSlice slice = assembler.addChunk(chunk);
            slice = slice != null ? slice : assembler.addChunk(InboxMessages.encodeChunk(SLICE, 1));
            if (slice != null) {
                slice.verifyContent();
                if (slice.getHeader().equals(BLOCK.getHeader())) {
                    assertThat(slice.entries()).isEqualTo(SLICE.entries());
                    assertThat(slice.proof().head()).isEqualTo(SLICE.proof().head());
                }
            }
        });
    }

    @MethodSource("listProofs")
    @FuzzTest
    void fuzzInboxHead(byte[] input) throws Exception {
        FuzzSupport.checkParser(input, MalformedException.class, () -> {
            InboxProof proof = InboxMessages.decodeProof(
                    MessageParser.parseMessage(
                            InboxHeadProof.getDefaultInstance(), new ByteArrayInputStream(input), 1 << 15),
                    MEMBER_INDEX);
            if (proof.checkpoint().header().equals(BLOCK.getHeader())) {
                assertThat(proof.head()).isEqualTo(SLICE.proof().head());
            }
        });
    }

    @MethodSource("listLengths")
    @FuzzTest
    void fuzzInboxLengths(byte[] input) throws Exception {
        FuzzSupport.checkParser(input, MalformedException.class, () -> {
            InboxLengths lengths =
                    ByteReader.decode(Bytes.wrap(input), reader -> InboxLengths.read(reader, WireFormat.V4));
            CertifiedBlock.verifyContent(BLOCK.checkpoint(), BLOCK.batch(), BLOCK.records(), lengths, BLOCK.entries());
            assertThat(lengths).isEqualTo(BLOCK.inboxes().getLengths());
        });
    }

    static Stream<byte[]> listChunks() {
        InboxChunk firstEntry =
                InboxMessages.encodeChunk(
                                new InboxSlice(SLICE.proof(), SLICE.entries().subList(0, 1)), 0)
                        .toBuilder()
                        .setEntryCount(SLICE.entries().size())
                        .build();
        return Stream.of(InboxMessages.encodeChunk(SLICE, 0).toByteArray(), firstEntry.toByteArray());
    }

    static Stream<byte[]> listProofs() {
        return Stream.of(InboxMessages.encodeProof(SLICE.proof()).toByteArray());
    }

    static Stream<byte[]> listLengths() {
        return Stream.of(
                ApiMessages.encodeValue(writer -> BLOCK.inboxes().getLengths().write(writer, WireFormat.V4))
                        .toByteArray());
    }
}
