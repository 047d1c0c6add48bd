package org.nauset.client.reader.internal;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;
import org.nauset.fuzz.FuzzSupport;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.grpc.EntryChunk;

/** The input is the entries that a validator streams under a valid checkpoint. Only the real ones may come out. */
class EntryChunkFuzzTest {
    private static final CertifiedBlock BLOCK = FuzzSupport.createSignedBlock(1);
    private static final EntryChunk FIRST_CHUNK = ApiMessages.encodeChunk(BLOCK, 0, 1);

    @MethodSource("listChunks")
    @FuzzTest
    void fuzzEntryChunk(byte[] input) throws Exception {
        FuzzSupport.checkParser(input, MalformedException.class, () -> {
            ReaderProtocol.Assembler<?, EntryChunk> assembler =
                    new OrderProtocol().createAssembler(BLOCK.getHeader().firstPosition());
            assembler.addChunk(FIRST_CHUNK);
            ReaderProtocol.ReceivedBlock block = assembler.addChunk(EntryChunk.newBuilder()
                    .setEntries(ApiMessages.toByteString(Bytes.wrap(input)))
                    .build());
            if (block != null) {
                assertThat(block.verifier().get().entries()).isEqualTo(BLOCK.entries());
            }
        });
    }

    static Stream<byte[]> listChunks() {
        return Stream.of(3, 5)
                .map(endIndex ->
                        ApiMessages.encodeChunk(BLOCK, 1, endIndex).getEntries().toByteArray());
    }
}
