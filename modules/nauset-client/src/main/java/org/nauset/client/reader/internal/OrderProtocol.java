package org.nauset.client.reader.internal;

import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.client.internal.transport.ValidatorConnection;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.grpc.EntryChunk;
import org.nauset.protocol.grpc.NausetGrpc;
import org.nauset.protocol.grpc.ReadEntriesRequest;
import org.nauset.protocol.grpc.ValidatorStatus;

/** Follows the whole order, with ReadEntries and GetStatus. */
public final class OrderProtocol implements ReaderProtocol {
    @Override
    public String getPositionName() {
        return "position";
    }

    @Override
    public CompletableFuture<Supplier<Status>> requestStatus(
            ValidatorConnection connection, long knownHeight, Duration timeout) {
        return connection.requestStatus(timeout).thenApply(reply -> () -> decodeStatus(reply));
    }

    @Override
    public Assembler<?, EntryChunk> createAssembler(long fromPosition) {
        return new BlockAssembler(fromPosition);
    }

    private static Status decodeStatus(ValidatorStatus reply) {
        if (reply.getCheckpoint().isEmpty()) {
            return new Status(null, 0, reply.getSerializedSize());
        }
        Checkpoint checkpoint = ApiMessages.decodeCheckpoint(reply.getCheckpoint());
        return new Status(checkpoint, checkpoint.header().getEndPosition(), reply.getSerializedSize());
    }

    /** Neither decodes nor hashes entries, which is left to the workers. */
    private static final class BlockAssembler implements Assembler<ReadEntriesRequest, EntryChunk> {
        private long nextPosition;
        private @Nullable Checkpoint checkpoint;
        private ByteString entries = ByteString.EMPTY;

        BlockAssembler(long fromPosition) {
            nextPosition = fromPosition;
        }

        @Override
        public MethodDescriptor<ReadEntriesRequest, EntryChunk> getMethod() {
            return NausetGrpc.getReadEntriesMethod();
        }

        @Override
        public ReadEntriesRequest createRequest() {
            return ReadEntriesRequest.newBuilder().setFromPosition(nextPosition).build();
        }

        @Override
        public @Nullable ReceivedBlock addChunk(EntryChunk chunk) {
            if (chunk.getCheckpoint().isEmpty() == (checkpoint == null)) {
                throw new MalformedException("expected a checkpoint in exactly the first chunk of each block");
            }
            Checkpoint current = checkpoint != null ? checkpoint : ApiMessages.decodeCheckpoint(chunk.getCheckpoint());
            BlockHeader header = current.header();
            if (header.entryCount() == 0) {
                return null;
            }
            MalformedException.checkRange(
                    "nextPosition", nextPosition, header.firstPosition(), header.getEndPosition() - 1);
            checkpoint = current;
            entries = entries.concat(chunk.getEntries());
            if (entries.size() < header.computeEntriesBytes()) {
                return null;
            }
            ByteString encoded = entries;
            checkpoint = null;
            entries = ByteString.EMPTY;
            nextPosition = header.getEndPosition();
            long sizeBytes = VerifiedBlock.computeSizeBytes(encoded.size(), header.entryCount());
            return new ReceivedBlock(current, sizeBytes, () -> verifyEntries(current, encoded, sizeBytes));
        }

        @Override
        public @Nullable Checkpoint getCheckpoint() {
            return checkpoint;
        }

        @Override
        public int getEntriesBytes(EntryChunk chunk) {
            return chunk.getEntries().size();
        }

        private static VerifiedBlock verifyEntries(Checkpoint checkpoint, ByteString encoded, long sizeBytes) {
            BlockHeader header = checkpoint.header();
            List<Entry> decoded = ApiMessages.decodeEntries(
                    EntryChunk.newBuilder().setEntries(encoded).build(), header.firstPosition());
            CertifiedBlock.verifyEntries(header, decoded);
            return new VerifiedBlock(
                    checkpoint, header.firstPosition(), Collections.unmodifiableList(decoded), sizeBytes);
        }
    }
}
