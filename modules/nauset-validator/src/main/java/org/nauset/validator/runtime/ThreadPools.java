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

    /** Every block waits for these pools, so the others yield the processors to them. See journal/fault-onset-on-hosts.md. */
    private static final Set<String> BLOCK_POOL_NAMES = Set.of(
            "consensus",
            "peer",
            "handshake",
            "resolver",
            "critical",
            "signing",
            "verification",
            "store-write",
            "store-sync");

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

    /** validator.options maps the two low priorities to nice values. */
    private static int getPriority(String poolName) {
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
