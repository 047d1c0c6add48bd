package org.nauset.client.internal.query;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link EndPositionQuery} of a context's gateways. A result answers every call from before its query began. A failure may
 * be due to one key, so it fails only its own call, and a query that is late no longer delays the next. Thread-safe.
 */
public final class SharedEndQuery implements AutoCloseable {
    /** Twice the usual time of a query. */
    private static final long HEDGE_DELAY_MILLIS = 2000;

    /** @param earlierCount the queries that had started before the call */
    private record Call(LongSupplier query, long earlierCount, CompletableFuture<Long> result) {}

    private final ExecutorService executor = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
            .setNameFormat("nauset-client-query")
            .setDaemon(true)
            .build());

    // The monitor of this object guards these fields. Both collections have the oldest call first.
    private final Queue<Call> waitingCalls = new ArrayDeque<>();
    private final List<Call> runningCalls = new ArrayList<>();
    private long startedCount;
    /** The running call that delays the waiting ones. */
    private @Nullable Call blockingCall;

    /**
     * Completes with a certified height that no block from before this call exceeds.
     *
     * @param query blocks, and returns a height that no block from before its own start exceeds
     */
    public synchronized CompletableFuture<Long> findEndHeight(LongSupplier query) {
        Call call = new Call(query, startedCount, new CompletableFuture<>());
        waitingCalls.add(call);
        startNextQuery();
        return call.result();
    }

    @Override
    public synchronized void close() {
        executor.shutdownNow();
    }

    private void startNextQuery() {
        if (blockingCall != null || waitingCalls.isEmpty() || executor.isShutdown()) {
            return;
        }
        Call call = waitingCalls.remove();
        long queryNumber = ++startedCount;
        blockingCall = call;
        runningCalls.add(call);
        executor.execute(() -> runQuery(call, queryNumber));
        CompletableFuture.delayedExecutor(HEDGE_DELAY_MILLIS, TimeUnit.MILLISECONDS, Runnable::run)
                .execute(() -> unblockQueue(call));
    }

    private void runQuery(Call call, long queryNumber) {
        try {
            long height = call.query().getAsLong();
            takeAnsweredCalls(queryNumber).forEach(answered -> answered.result().complete(height));
        } catch (RuntimeException exception) {
            call.result().completeExceptionally(exception);
        } finally {
            synchronized (this) {
                runningCalls.remove(call);
            }
            unblockQueue(call);
        }
    }

    private synchronized List<Call> takeAnsweredCalls(long queryNumber) {
        List<Call> calls = new ArrayList<>(runningCalls);
        calls.removeIf(call -> call.earlierCount() >= queryNumber);
        while (!waitingCalls.isEmpty() && waitingCalls.element().earlierCount() < queryNumber) {
            calls.add(waitingCalls.remove());
        }
        return calls;
    }

    private synchronized void unblockQueue(Call call) {
        if (call.equals(blockingCall)) {
            blockingCall = null;
            startNextQuery();
        }
    }
}
