package org.nauset.validator.runtime;

import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Creates the validator's threads. Each is named nauset-POOL-INDEX, and its uncaught exception stops the validator. */
final class ThreadPools {
    private static final long SHUTDOWN_TIMEOUT_SECONDS = 5;

    /**
     * On a saturated host, the time for which the pools of a round wait for a processor is the duration of the round. They get a higher
     * priority, because a lower one for checks and clients would starve those beside busy processes. See journal/load-shedding.md.
     */
    private static final Set<String> ROUND_POOL_NAMES =
            Set.of("consensus", "peer", "critical", "signing", "store-write", "store-sync");

    /** Blocks wait for these pools too, but less often. */
    private static final Set<String> BLOCK_POOL_NAMES = Set.of("handshake", "resolver", "verification");

    /** The shorter a pool's tasks, the sooner it gets a processor. No round waits for a signature check. */
    private static final Map<String, TimeSlice> SLICES_BY_POOL = Map.of(
            "store-write", new TimeSlice(200, false),
            "store-sync", new TimeSlice(200, false),
            "consensus", new TimeSlice(500, false),
            "peer", new TimeSlice(500, false),
            "critical", new TimeSlice(1000, false),
            "verification", new TimeSlice(10_000, true));

    private final Consumer<Throwable> onFailure;

    ThreadPools(Consumer<Throwable> onFailure) {
        this.onFailure = onFailure;
    }

    @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on the priority.
    ThreadFactory createThreadFactory(String poolName) {
        AtomicInteger nextIndex = new AtomicInteger();
        return task -> {
            // Netty caches buffers per thread only on threads of this class.
            Thread thread = new FastThreadLocalThread(
                    () -> runWithSlice(poolName, task), "nauset-" + poolName + "-" + nextIndex.getAndIncrement());
            thread.setDaemon(true);
            thread.setPriority(getPriority(poolName));
            thread.setUncaughtExceptionHandler((ignored, failure) -> onFailure.accept(failure));
            return thread;
        };
    }

    private static void runWithSlice(String poolName, Runnable task) {
        TimeSlice slice = SLICES_BY_POOL.get(poolName);
        if (slice != null) {
            slice.applyToCurrentThread();
        }
        task.run();
    }

    /** validator.options maps the priorities to nice values. */
    private static int getPriority(String poolName) {
        if (ROUND_POOL_NAMES.contains(poolName)) {
            return Thread.MAX_PRIORITY;
        }
        if (BLOCK_POOL_NAMES.contains(poolName)) {
            return Thread.NORM_PRIORITY;
        }
        return poolName.equals("client") ? Thread.MIN_PRIORITY + 1 : Thread.MIN_PRIORITY;
    }

    /** The queue is unbounded, so the caller bounds its open tasks. Tasks submitted after a shutdown are discarded. */
    ExecutorService createExecutor(String poolName, int threadCount) {
        ThreadPoolExecutor executor = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                createThreadFactory(poolName),
                new ThreadPoolExecutor.DiscardPolicy());
        // A thread that a low-priority one starts cannot raise its priority without privileges.
        executor.prestartAllCoreThreads();
        return executor;
    }

    /** Waits for the submitted tasks. It does not interrupt, because an interrupt closes a FileChannel. */
    static void stopExecutor(ExecutorService executor) throws InterruptedException {
        executor.shutdown();
        executor.awaitTermination(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
}
