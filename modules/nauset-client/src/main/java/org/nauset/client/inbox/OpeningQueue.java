package org.nauset.client.inbox;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.reader.internal.VerifiedBlock;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.sealing.KeyDirectory;
import org.nauset.protocol.sealing.OpenedPayload;
import org.nauset.protocol.sealing.PayloadOpener;

/**
 * Opens the payloads of several blocks in parallel, and returns the blocks in order. It uses the common pool, because a hostile
 * sender can make opening expensive, and the context's workers verify receipts. For one thread, except {@link #close}.
 */
final class OpeningQueue {
    /** Enough to occupy every core with small blocks. The queue takes a further block only below both limits. */
    private static final int MAX_BLOCK_COUNT = 64;

    private static final long MAX_SIZE_BYTES = 4 << 20;

    /** About 40 microseconds with known key blocks, and 12 ms with new ones. */
    private static final int ENTRIES_PER_TASK = 16;

    private static final Executor RETRY_EXECUTOR = CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS);

    /** The pool's workers drain one submitter's tasks first, so readers that catch up would starve a current one. */
    private static final RoundRobinExecutor SHARED_EXECUTOR = new RoundRobinExecutor(ForkJoinPool.commonPool());

    private record Opening(VerifiedBlock block, CompletableFuture<InboxBlock> result) {}

    private final Executor openingExecutor = SHARED_EXECUTOR.createSubmitter();
    private final PayloadOpener opener;
    private final IntFunction<CompletableFuture<KeyDirectory>> directorySource;
    private final Deque<Opening> openings = new ArrayDeque<>();
    private long sizeBytes;

    private @Nullable ClientException lastError;
    private volatile boolean isClosed;

    /** @param directorySource fetches a verified directory of at least the given version, or fails with a ClientException */
    OpeningQueue(PayloadOpener opener, IntFunction<CompletableFuture<KeyDirectory>> directorySource) {
        this.opener = opener;
        this.directorySource = directorySource;
    }

    boolean isEmpty() {
        return openings.isEmpty();
    }

    boolean isFull() {
        return openings.size() >= MAX_BLOCK_COUNT || sizeBytes >= MAX_SIZE_BYTES;
    }

    void addBlock(VerifiedBlock block) {
        openings.add(new Opening(block, openBlock(block)));
        sizeBytes += block.sizeBytes();
    }

    /**
     * Returns the oldest block, or null if it is not open within timeoutNanos. A block whose directory is missing stays the oldest,
     * and is tried again.
     *
     * @throws ClientException if the fetch of the directory has failed for a reason that a retry does not cure
     */
    @Nullable
    InboxBlock takeBlock(long timeoutNanos) throws InterruptedException {
        Opening oldest = openings.element();
        try {
            InboxBlock block = oldest.result().get(timeoutNanos, TimeUnit.NANOSECONDS);
            sizeBytes -= openings.remove().block().sizeBytes();
            lastError = null;
            return block;
        } catch (TimeoutException exception) {
            return null;
        } catch (ExecutionException exception) {
            if (!(exception.getCause() instanceof ClientException error)) {
                throw new IllegalStateException(
                        "cannot open the block of ordinal=" + oldest.block().firstPosition(), exception.getCause());
            }
            // The directory is usually known by now to the blocks that failed together with an earlier one.
            Executor executor = lastError == null ? Runnable::run : RETRY_EXECUTOR;
            openings.remove();
            openings.addFirst(new Opening(
                    oldest.block(),
                    CompletableFuture.completedFuture(oldest.block()).thenComposeAsync(this::openBlock, executor)));
            lastError = error.withMessagePrefix("cannot fetch the key directory: ");
            if (!error.isRetryable()) {
                throw error;
            }
            return null;
        }
    }

    /** Why the key directory is missing, or null. */
    @Nullable
    ClientException getLastError() {
        return lastError;
    }

    void close() {
        isClosed = true;
    }

    private CompletableFuture<InboxBlock> openBlock(VerifiedBlock block) {
        int version = block.entries().stream()
                .mapToInt(entry -> entry.attributes().getDirectoryVersion())
                .max()
                .orElseThrow();
        return version == Attributes.NOT_SEALED
                ? CompletableFuture.completedFuture(new InboxBlock(
                        block.checkpoint(),
                        openEntries(block, 0, block.entries().size(), KeyDirectory.EMPTY)))
                : directorySource.apply(version).thenCompose(directory -> openInParallel(block, directory));
    }

    private CompletableFuture<InboxBlock> openInParallel(VerifiedBlock block, KeyDirectory directory) {
        int entryCount = block.entries().size();
        List<CompletableFuture<List<InboxEntry>>> parts = IntStream.iterate(
                        0, index -> index < entryCount, index -> index + ENTRIES_PER_TASK)
                .mapToObj(index -> CompletableFuture.supplyAsync(
                        () -> openEntries(block, index, Math.min(entryCount, index + ENTRIES_PER_TASK), directory),
                        openingExecutor))
                .toList();
        return CompletableFuture.allOf(parts.toArray(CompletableFuture[]::new))
                .thenApply(done -> new InboxBlock(
                        block.checkpoint(),
                        parts.stream().flatMap(part -> part.join().stream()).toList()));
    }

    private List<InboxEntry> openEntries(VerifiedBlock block, int firstIndex, int endIndex, KeyDirectory directory) {
        checkOpen();
        return IntStream.range(firstIndex, endIndex)
                .mapToObj(index -> {
                    Entry entry = block.entries().get(index);
                    OpenedPayload opened = opener.openEntry(entry, directory);
                    return new InboxEntry(block.firstPosition() + index, entry, opened.status(), opened.plaintext());
                })
                .toList();
    }

    private void checkOpen() {
        if (isClosed) {
            throw new ClientException(ErrorCode.UNAVAILABLE, "the reader is closed");
        }
    }
}
