package org.nauset.client.reader.internal;

import com.google.protobuf.Message;
import io.grpc.ClientCall;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.internal.transport.ValidatorConnection;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.encoding.MalformedException;

/** One ReadEntries or ReadInbox call. It collects chunks on its event loop, verifies blocks in parallel, and reports them in order. */
@SuppressWarnings("FutureReturnValueIgnored") // Each callback reads the result of its future.
final class EntryCall<RequestT, ChunkT extends Message> {
    /** Two blocks for each worker thread. */
    private static final int MAX_PENDING_BLOCKS = 8;

    private static final long MAX_PENDING_BYTES = 4 << 20;

    /** An honest validator's chunks fill TARGET_MESSAGE_BYTES, so less than this without a block's end is no delivery. */
    private static final long MIN_DELIVERY_BYTES = ApiMessages.TARGET_MESSAGE_BYTES / 2;
    /** More parts than this without a delivery belong to no honest message. */
    private static final long MAX_PART_COUNT =
            (MIN_DELIVERY_BYTES + ApiMessages.MAX_MESSAGE_BYTES) / ValidatorConnection.PROGRESS_BYTES;

    private record PendingBlock(long sizeBytes, CompletableFuture<VerifiedBlock> result) {}

    private final ClientContext context;
    private final Executor eventLoop;
    private final IntConsumer chunkSizeHandler;
    private final Consumer<VerifiedBlock> blockHandler;
    private final Consumer<ClientException> failureHandler;
    private final Consumer<MalformedException> invalidReplyHandler;
    private final ClientCall<RequestT, ChunkT> call;
    private final Queue<PendingBlock> pendingBlocks = new ArrayDeque<>();
    private final ReaderProtocol.Assembler<RequestT, ChunkT> assembler;
    /** Only a verified header may bound the memory of an incomplete block, so its further chunks wait for this. */
    private CompletableFuture<Void> headerCheck = CompletableFuture.allOf();

    private @Nullable ClientException endError;
    private boolean isChunkRequested = true;
    // Since the last chunk that counted as a delivery.
    private long receivedBytes;
    private long partCount;

    private boolean hasDelivered;
    /** Since the last call of takeProgress. */
    private boolean hasProgress;

    private boolean isPaused;
    private boolean isEndReported;
    private boolean isClosed;

    /** Must run on eventLoop. No handler is called after {@link #close}. */
    EntryCall(
            ClientContext context,
            Executor eventLoop,
            ValidatorConnection connection,
            ReaderProtocol.Assembler<RequestT, ChunkT> assembler,
            IntConsumer chunkSizeHandler,
            Consumer<VerifiedBlock> blockHandler,
            Consumer<ClientException> failureHandler,
            Consumer<MalformedException> invalidReplyHandler) {
        this.context = context;
        this.eventLoop = eventLoop;
        this.chunkSizeHandler = chunkSizeHandler;
        this.blockHandler = blockHandler;
        this.failureHandler = failureHandler;
        this.invalidReplyHandler = invalidReplyHandler;
        this.assembler = assembler;
        call = connection.startStream(
                assembler.getMethod(),
                chunk -> scheduleStep(() -> addChunk(chunk)),
                error -> scheduleStep(() -> endError = error),
                this::recordPart);
        call.sendMessage(assembler.createRequest());
        call.halfClose();
    }

    void setPaused(boolean isPaused) {
        this.isPaused = isPaused;
        scheduleStep(() -> {});
    }

    /** Whether entries have arrived since the last call, or the stream waits for this process instead of the validator. */
    boolean takeProgress() {
        boolean result = hasProgress || isPaused || !pendingBlocks.isEmpty() || !headerCheck.isDone();
        hasProgress = false;
        return result;
    }

    /** Whether the validator has sent a block, or some kilobytes of one. */
    boolean hasDelivered() {
        return hasDelivered;
    }

    void close() {
        isClosed = true;
        call.cancel("the reader needs no more entries from this stream", null);
        // A call that has already ended keeps its unread messages until they are requested.
        call.request(Integer.MAX_VALUE);
    }

    private void scheduleStep(Runnable event) {
        eventLoop.execute(() -> {
            if (isClosed) {
                return;
            }
            try {
                event.run();
                advanceCall();
            } catch (MalformedException exception) {
                invalidReplyHandler.accept(exception);
            }
        });
    }

    private void advanceCall() {
        while (!isClosed
                && !pendingBlocks.isEmpty()
                && pendingBlocks.element().result().isDone()) {
            blockHandler.accept(getResult(pendingBlocks.remove().result()));
        }
        if (isClosed) {
            return;
        }
        if (endError != null && pendingBlocks.isEmpty()) {
            if (!isEndReported) {
                isEndReported = true;
                failureHandler.accept(endError);
            }
        } else if (!isChunkRequested
                && !isPaused
                && headerCheck.isDone()
                && pendingBlocks.size() < MAX_PENDING_BLOCKS
                && pendingBlocks.stream().mapToLong(PendingBlock::sizeBytes).sum() < MAX_PENDING_BYTES) {
            getResult(headerCheck);
            isChunkRequested = true;
            call.request(1);
        }
    }

    /** On a slow link, one chunk takes longer than any timeout. */
    private void recordPart() {
        if (++partCount <= MAX_PART_COUNT) {
            hasProgress = true;
            hasDelivered = true;
        }
    }

    private void addChunk(ChunkT chunk) {
        isChunkRequested = false;
        chunkSizeHandler.accept(chunk.getSerializedSize());
        boolean isFirstChunk = assembler.getCheckpoint() == null;
        ReaderProtocol.ReceivedBlock received = assembler.addChunk(chunk);
        boolean isPartial = assembler.getCheckpoint() != null;
        receivedBytes += isPartial ? assembler.getEntriesBytes(chunk) : 0;
        if (received != null || receivedBytes >= MIN_DELIVERY_BYTES) {
            hasProgress = true;
            receivedBytes = 0;
            partCount = 0;
            hasDelivered = true;
        }
        Checkpoint checkpoint = assembler.getCheckpoint();
        if (received != null) {
            CompletableFuture<VerifiedBlock> block =
                    CompletableFuture.supplyAsync(() -> verifyBlock(received), context.getWorkerExecutor());
            pendingBlocks.add(new PendingBlock(received.sizeBytes(), block));
            block.whenComplete((result, failure) -> scheduleStep(() -> {}));
        } else if (checkpoint != null && isFirstChunk) {
            headerCheck = CompletableFuture.runAsync(
                    () -> context.getVerifier().verifyCheckpoint(checkpoint), context.getWorkerExecutor());
            headerCheck.whenComplete((result, failure) -> scheduleStep(() -> {}));
        }
    }

    private VerifiedBlock verifyBlock(ReaderProtocol.ReceivedBlock received) {
        context.getVerifier().verifyCheckpoint(received.checkpoint());
        return received.verifier().get();
    }

    private static <T> T getResult(CompletableFuture<T> completed) {
        try {
            return completed.join();
        } catch (CompletionException exception) {
            throw exception.getCause() instanceof MalformedException cause ? cause : exception;
        }
    }
}
