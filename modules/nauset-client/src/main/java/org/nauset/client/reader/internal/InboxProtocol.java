package org.nauset.client.reader.internal;

import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.client.internal.transport.ValidatorConnection;
import org.nauset.protocol.api.InboxAssembler;
import org.nauset.protocol.api.InboxMessages;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.InboxProof;
import org.nauset.protocol.block.InboxSlice;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.grpc.GetInboxHeadRequest;
import org.nauset.protocol.grpc.InboxChunk;
import org.nauset.protocol.grpc.InboxStatus;
import org.nauset.protocol.grpc.NausetGrpc;
import org.nauset.protocol.grpc.ReadInboxRequest;

/** Follows one member's inbox, with ReadInbox and GetInboxHead. */
public final class InboxProtocol implements ReaderProtocol {
    private final int memberIndex;

    public InboxProtocol(int memberIndex) {
        this.memberIndex = memberIndex;
    }

    @Override
    public String getPositionName() {
        return "ordinal";
    }

    @Override
    public CompletableFuture<Supplier<Status>> requestStatus(
            ValidatorConnection connection, long knownHeight, Duration timeout) {
        GetInboxHeadRequest request =
                GetInboxHeadRequest.newBuilder().setKnownHeight(knownHeight).build();
        return connection
                .callUnary(NausetGrpc.getGetInboxHeadMethod(), request, timeout)
                .thenApply(reply -> () -> decodeStatus(reply));
    }

    @Override
    public Assembler<?, ?> createAssembler(long fromOrdinal) {
        return new SliceAssembler(memberIndex, fromOrdinal);
    }

    @Override
    public boolean isFinalHeight(EpochChain epochs, long height) {
        BlockHeader removal = epochs.findRemovalHeader(memberIndex);
        return removal != null && height >= removal.height();
    }

    private Status decodeStatus(InboxStatus reply) {
        if (!reply.hasHead()) {
            return new Status(null, Math.max(0, reply.getEndOrdinal()), reply.getSerializedSize());
        }
        InboxProof proof = InboxMessages.decodeProof(reply.getHead(), memberIndex);
        return new Status(proof.checkpoint(), proof.head().endOrdinal(), reply.getSerializedSize());
    }

    private static final class SliceAssembler implements Assembler<ReadInboxRequest, InboxChunk> {
        private final long fromOrdinal;
        private final InboxAssembler assembler;

        SliceAssembler(int memberIndex, long fromOrdinal) {
            this.fromOrdinal = fromOrdinal;
            assembler = new InboxAssembler(memberIndex, fromOrdinal);
        }

        @Override
        public MethodDescriptor<ReadInboxRequest, InboxChunk> getMethod() {
            return NausetGrpc.getReadInboxMethod();
        }

        @Override
        public ReadInboxRequest createRequest() {
            return ReadInboxRequest.newBuilder().setFromOrdinal(fromOrdinal).build();
        }

        @Override
        public @Nullable ReceivedBlock addChunk(InboxChunk chunk) {
            InboxSlice slice = assembler.addChunk(chunk);
            if (slice == null) {
                return null;
            }
            Checkpoint checkpoint = slice.proof().checkpoint();
            long sizeBytes = VerifiedBlock.computeSizeBytes(
                    slice.entries().stream().mapToLong(Entry::getEncodedBytes).sum(),
                    slice.entries().size());
            return new ReceivedBlock(checkpoint, sizeBytes, () -> {
                slice.verifyContent();
                return new VerifiedBlock(checkpoint, slice.getFirstOrdinal(), slice.entries(), sizeBytes);
            });
        }

        @Override
        public @Nullable Checkpoint getCheckpoint() {
            return assembler.getCheckpoint();
        }

        @Override
        public int getEntriesBytes(InboxChunk chunk) {
            return chunk.getEntries().size();
        }
    }
}
