package org.nauset.validator.api;

import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.nauset.validator.api.fairness.CpuBudget;
import org.nauset.validator.api.fairness.FairExecutor;
import org.nauset.validator.api.fairness.RefusalBudget;

/**
 * Runs all client work other than live submissions and receipts within a bounded part of the CPU, so that rounds come
 * first. Handshakes have executors of their own, or they would get only one member's share. Thread-safe.
 */
final class ServiceExecutors implements AutoCloseable {
    /** The burst is this much time at the budget's rate: enough for every gateway to reconnect to a cold process. */
    private static final long BURST_MILLIS = 4_000;

    /** gRPC creates a connection's TLS engine and HTTP/2 handlers on another event loop. */
    private static final long REGISTRATION_OVERHEAD_NANOS = 150_000;

    /** Reading a request, and the flush that gRPC runs as a later task. */
    private static final long CALL_OVERHEAD_NANOS = 50_000;

    /**
     * The executors that run on one event loop.
     *
     * @param startedHandshakes a connection's buffers after its first, which must not wait behind all new connections again
     */
    record LoopExecutors(
            FairExecutor newHandshakes, FairExecutor startedHandshakes, FairExecutor calls, RefusalBudget refusals) {}

    private final Consumer<Throwable> failureHandler;
    private final CpuBudget serviceBudget;
    /** Settlement waits for its readers, so they have one core of their own. */
    private final CpuBudget readerBudget;

    private final Map<EventExecutor, LoopExecutors> executorsByLoop = new ConcurrentHashMap<>();
    private final ScheduledExecutorService archiveThread = createThread("nauset-query-0");
    private final ScheduledExecutorService readerThread = createThread("nauset-archive-0");
    private final ScheduledExecutorService liveReaderThread = createThread("nauset-archive-1");
    private final ScheduledExecutorService claimThread = createThread("nauset-claim-0");
    private final ScheduledExecutorService observerThread = createThread("nauset-observer-0");
    private final ScheduledExecutorService liveObserverThread = createThread("nauset-observer-1");
    private final ObserverBudget observerBudget = new ObserverBudget(CpuBudget.Clocks.createSystemClocks());
    private final FairExecutor observerExecutor;
    private final FairExecutor liveObserverExecutor;
    private final FairExecutor archiveExecutor;
    private final FairExecutor claimExecutor;
    private final FairExecutor readerExecutor;
    private final FairExecutor liveReaderExecutor;

    ServiceExecutors(double coreCount, Consumer<Throwable> failureHandler) {
        this.failureHandler = failureHandler;
        CpuBudget.Clocks clocks = CpuBudget.Clocks.createSystemClocks();
        serviceBudget = new CpuBudget(coreCount, Duration.ofMillis((long) (coreCount * BURST_MILLIS)), clocks);
        readerBudget = new CpuBudget(1, Duration.ofMillis(BURST_MILLIS), clocks);
        archiveExecutor = createExecutor(archiveThread, serviceBudget, CALL_OVERHEAD_NANOS);
        observerExecutor = createExecutor(observerThread, observerBudget.getCpuBudget(), CALL_OVERHEAD_NANOS);
        liveObserverExecutor = createExecutor(liveObserverThread, observerBudget.getCpuBudget(), CALL_OVERHEAD_NANOS);
        claimExecutor = createExecutor(claimThread, serviceBudget, CALL_OVERHEAD_NANOS);
        readerExecutor = createExecutor(readerThread, readerBudget, CALL_OVERHEAD_NANOS);
        liveReaderExecutor = createExecutor(liveReaderThread, readerBudget, CALL_OVERHEAD_NANOS);
    }

    FairExecutor createRegistrationExecutor(EventExecutor acceptingLoop) {
        return createExecutor(acceptingLoop, serviceBudget, REGISTRATION_OVERHEAD_NANOS);
    }

    LoopExecutors getLoopExecutors(EventExecutor eventLoop) {
        return executorsByLoop.computeIfAbsent(
                eventLoop,
                _ -> new LoopExecutors(
                        createExecutor(eventLoop, serviceBudget, CALL_OVERHEAD_NANOS),
                        createExecutor(eventLoop, serviceBudget, CALL_OVERHEAD_NANOS),
                        createExecutor(eventLoop, serviceBudget, CALL_OVERHEAD_NANOS),
                        new RefusalBudget(task -> scheduleSlice(eventLoop, task, 0))));
    }

    /** For lookups that may block on the disk. */
    FairExecutor getArchiveExecutor() {
        return archiveExecutor;
    }

    /** For {@link EntryOwners}, whose syncs must not delay lookups. */
    FairExecutor getClaimExecutor() {
        return claimExecutor;
    }

    /** For entry streams that are behind, whose bulk reads must not delay receipts. */
    FairExecutor getReaderExecutor() {
        return readerExecutor;
    }

    /** For entry streams whose next block is recent, which a slow archive must not delay. */
    FairExecutor getLiveReaderExecutor() {
        return liveReaderExecutor;
    }

    /** For the old blocks that observers request, which may be in a slow archive. */
    FairExecutor getObserverExecutor() {
        return observerExecutor;
    }

    /** For everything else that is sent to observers. */
    FairExecutor getLiveObserverExecutor() {
        return liveObserverExecutor;
    }

    ObserverBudget getObserverBudget() {
        return observerBudget;
    }

    Consumer<Throwable> getFailureHandler() {
        return failureHandler;
    }

    long getUsedNanos(int memberIndex) {
        return serviceBudget.getUsedNanos(memberIndex) + readerBudget.getUsedNanos(memberIndex);
    }

    /** Waits for running reads instead of interrupting them, because an interrupt would close the store's files. */
    @Override
    public void close() {
        archiveThread.close();
        claimThread.close();
        observerThread.close();
        liveObserverThread.close();
        readerThread.close();
        liveReaderThread.close();
    }

    private FairExecutor createExecutor(ScheduledExecutorService thread, CpuBudget budget, long taskOverheadNanos) {
        return new FairExecutor(
                (slice, delayNanos) -> scheduleSlice(thread, slice, delayNanos), budget, taskOverheadNanos);
    }

    private void scheduleSlice(ScheduledExecutorService thread, Runnable slice, long delayNanos) {
        try {
            var _ = thread.schedule(() -> runSlice(slice), delayNanos, TimeUnit.NANOSECONDS);
        } catch (RejectedExecutionException exception) {
            // The validator is stopping, and every call with it.
        }
    }

    private void runSlice(Runnable slice) {
        try {
            slice.run();
        } catch (RuntimeException | Error failure) {
            // A scheduled executor stores the exception in a future and never calls the uncaught-exception handler.
            failureHandler.accept(failure);
        }
    }

    private static ScheduledExecutorService createThread(String name) {
        ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name(name).daemon().factory());
        executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
        return executor;
    }
}
