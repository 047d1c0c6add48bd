package org.nauset.validator.runtime;

import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.validator.config.ThreadCounts;

/** Gives each priority its own threads and its own result queue, so that no task waits behind another priority. */
final class PooledTaskRunner implements TaskRunner {
    private record Pool(ExecutorService executor, CallbackQueue results, int maxResultsPerStep) {}

    private final Pool criticalPool;
    private final Pool verificationPool;
    private final Pool backgroundPool;
    private final Pool signingPool;
    private final List<Pool> pools;
    private volatile boolean isStopped;

    PooledTaskRunner(ThreadPools threadPools, ThreadCounts counts, WakeUpSignal signal) {
        criticalPool = new Pool(
                threadPools.createExecutor("critical", counts.criticalThreadCount()),
                new CallbackQueue(signal::wakeUp),
                64);
        verificationPool = new Pool(
                threadPools.createExecutor("verification", counts.verificationThreadCount()),
                new CallbackQueue(signal::wakeUpDeferrably),
                256);
        // One background result can apply megabytes of fetched blocks.
        backgroundPool = new Pool(
                threadPools.createExecutor("background", counts.backgroundThreadCount()),
                new CallbackQueue(signal::wakeUp),
                1);
        signingPool = new Pool(threadPools.createExecutor("signing", 1), new CallbackQueue(signal::wakeUp), 1);
        pools = List.of(criticalPool, signingPool, verificationPool, backgroundPool);
    }

    @Override
    public <T> void runTask(Priority priority, Supplier<T> task, Consumer<T> onResult) {
        Pool pool = switch (priority) {
            case CRITICAL -> criticalPool;
            case VERIFICATION, FORWARDED_VERIFICATION -> verificationPool;
            case BACKGROUND -> backgroundPool;
            case SIGNING -> signingPool;
        };
        pool.executor().execute(() -> {
            if (!isStopped) {
                T result = task.get();
                pool.results().execute(() -> onResult.accept(result));
            }
        });
    }

    /** Called on the consensus thread. */
    void deliverResults() {
        for (Pool pool : pools) {
            pool.results().runCallbacks(pool.maxResultsPerStep());
        }
    }

    boolean hasCriticalResults() {
        return !criticalPool.results().isEmpty();
    }

    boolean hasResults() {
        return hasCriticalResults()
                || !verificationPool.results().isEmpty()
                || !signingPool.results().isEmpty()
                || !backgroundPool.results().isEmpty();
    }

    /** Skips the queued tasks and waits for the running ones. */
    void stopThreads() throws InterruptedException {
        isStopped = true;
        for (Pool pool : pools) {
            ThreadPools.stopExecutor(pool.executor());
        }
    }
}
