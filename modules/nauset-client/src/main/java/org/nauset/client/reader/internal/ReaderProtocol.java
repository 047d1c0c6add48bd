package org.nauset.client.reader.internal;

import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.client.internal.transport.ValidatorConnection;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.epoch.EpochChain;

/**
 * The calls with which a reader follows one sequence of entries: the whole order, or an inbox. In this package, a position is an
 * index in that sequence, so an inbox's positions are its ordinals.
 */
public interface ReaderProtocol {
    /**
     * A validator's length of the sequence.
     *
     * @param checkpoint certifies endPosition if its signature is valid; null if endPosition is only a hint
     * @param replyBytes the size of the message
     */
    record Status(@Nullable Checkpoint checkpoint, long endPosition, int replyBytes) {}

    /** @param verifier hashes the entries, and throws {@link MalformedException} if they differ from the checkpoint */
    record ReceivedBlock(Checkpoint checkpoint, long sizeBytes, Supplier<VerifiedBlock> verifier) {}

    /** The request of one stream, and the state that joins its chunks to consecutive blocks. */
    interface Assembler<RequestT, ChunkT extends Message> {
        MethodDescriptor<RequestT, ChunkT> getMethod();

        RequestT createRequest();

        /**
         * Returns the block that chunk completes, or null.
         *
         * @throws MalformedException if the chunk is invalid, or its block does not hold the next position
         */
        @Nullable
        ReceivedBlock addChunk(ChunkT chunk);

        /** The unverified checkpoint of the incomplete block, or null. */
        @Nullable
        Checkpoint getCheckpoint();

        int getEntriesBytes(ChunkT chunk);
    }

    /** What messages call a position. */
    String getPositionName();

    /**
     * The result's supplier decodes the reply, and throws {@link MalformedException} if it is invalid.
     *
     * @param knownHeight that of the newest verified status, or 0
     */
    CompletableFuture<Supplier<Status>> requestStatus(
            ValidatorConnection connection, long knownHeight, Duration timeout);

    Assembler<?, ?> createAssembler(long fromPosition);

    /** Whether epochs prove that no block above height adds to the sequence. */
    default boolean isFinalHeight(EpochChain epochs, long height) {
        return false;
    }
}
