package org.nauset.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.nauset.consensus.crypto.NativeSignatureSchemes;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.crypto.BlsKeys;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.SampleValues;

/** The checks and seeds that the fuzz tests share. */
public final class FuzzSupport {
    /** A parser applied to one input. */
    @FunctionalInterface
    public interface ParserCall {
        void run() throws Exception;
    }

    /** Far below what an unchecked 4-byte length would allocate. Garbage counts too. */
    private static final long BASE_ALLOCATION_BYTES = 16 << 20;

    private static final long ALLOCATION_BYTES_PER_INPUT_BYTE = 4096;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private FuzzSupport() {}

    /** Fails if call throws anything but documentedType, or allocates out of proportion to input. */
    public static void checkParser(byte[] input, Class<? extends Exception> documentedType, ParserCall call)
            throws Exception {
        long limitBytes = BASE_ALLOCATION_BYTES + ALLOCATION_BYTES_PER_INPUT_BYTE * input.length;
        // The first call may also load and instrument classes.
        if (measureAllocation(documentedType, call) > limitBytes) {
            assertThat(measureAllocation(documentedType, call))
                    .as("allocatedBytes")
                    .isLessThanOrEqualTo(limitBytes);
        }
    }

    public static Stream<byte[]> createSeeds(LongFunction<Bytes> encoder) {
        return LongStream.range(0, 8)
                .mapToObj(seed -> encoder.apply(seed * 1_000_003).toByteArray());
    }

    public static Stream<byte[]> encodeTexts(String... texts) {
        return Stream.of(texts).map(text -> text.getBytes(StandardCharsets.UTF_8));
    }

    /** A block of five entries with a real checkpoint of the sample cluster. */
    public static CertifiedBlock createSignedBlock(long seed) {
        CertifiedBlock block = new SampleValues(seed).createBlock(5);
        return new CertifiedBlock(
                signHeader(block.getHeader()),
                block.batch(),
                block.records(),
                block.entries(),
                block.tree(),
                block.inboxes());
    }

    /** A real checkpoint of the sample cluster. */
    static Checkpoint signHeader(BlockHeader header) {
        byte[] message = Checkpoint.createMessage(SampleValues.CONTEXT, header.computeDigest());
        byte[][] shares = SampleValues.CLUSTER.memberSecrets().stream()
                .limit(3)
                .map(secrets -> BlsKeys.createSigningKey(
                                secrets.checkpointShare().toByteArray())
                        .sign(message))
                .toArray(byte[][]::new);
        Bytes signature = Bytes.wrap(new NativeSignatureSchemes().combineShares(new int[] {0, 1, 2}, shares));
        return new Checkpoint(header, signature);
    }

    private static long measureAllocation(Class<? extends Exception> documentedType, ParserCall call) throws Exception {
        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        try {
            call.run();
        } catch (Exception exception) {
            if (!documentedType.isInstance(exception)) {
                throw exception;
            }
        }
        return THREADS.getCurrentThreadAllocatedBytes() - startBytes;
    }
}
