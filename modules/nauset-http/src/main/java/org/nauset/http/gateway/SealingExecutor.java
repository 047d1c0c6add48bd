package org.nauset.http.gateway;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.eclipse.jetty.http.HttpStatus;
import org.nauset.http.server.HttpRefusalException;

/**
 * Runs the submissions that seal a payload, which takes up to a millisecond. On the server's threads their backlog would wait in
 * socket buffers, where no limit sees it, and delay every other request. The connections and the {@link BodyBudget} bound the queue.
 */
final class SealingExecutor {
    /** The journal and the cluster need the rest of the promised latency. */
    private static final long MAX_QUEUE_MILLIS = 500;

    private static final long IDLE_THREAD_SECONDS = 60;

    private final Executor workers;
    private final LongSupplier nanoClock;

    SealingExecutor(Executor workers, LongSupplier nanoClock) {
        this.workers = workers;
        this.nanoClock = nanoClock;
    }

    /** It leaves one processor to the other threads, and needs no closing. */
    static SealingExecutor createWithThreadPool() {
        int threadCount = Math.max(1, Runtime.getRuntime().availableProcessors() - 1);
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                IDLE_THREAD_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().daemon().name("nauset-sealing-", 0).factory());
        pool.allowCoreThreadTimeOut(true);
        return new SealingExecutor(pool, System::nanoTime);
    }

    /** Fails with status 429, and without running submission, if no thread is free within MAX_QUEUE_MILLIS. */
    <T> CompletableFuture<T> runSubmission(Supplier<CompletableFuture<T>> submission) {
        return CompletableFuture.completedFuture(nanoClock.getAsLong())
                .thenComposeAsync(
                        startNanos -> {
                            long waitedMillis = TimeUnit.NANOSECONDS.toMillis(nanoClock.getAsLong() - startNanos);
                            if (waitedMillis > MAX_QUEUE_MILLIS) {
                                throw new HttpRefusalException(
                                        HttpStatus.TOO_MANY_REQUESTS_429,
                                        "the gateway lacks CPU time to seal the payload: waited_millis="
                                                + waitedMillis);
                            }
                            return submission.get();
                        },
                        workers);
    }
}
