package org.nauset.storage;

import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Where the store runs its work. Each executor except archiveReadExecutor runs its tasks one at a time in submission order.
 * The store waits for none of those, so they may all share one thread.
 *
 * @param writeExecutor writes records; on the latency path
 * @param syncExecutor runs fsync on the log; on the latency path
 * @param indexExecutor builds indexes, saves snapshots and creates segments
 * @param historyExecutor stores backfilled blocks in the data directory, scrubs it and applies retention
 * @param archiveExecutor fills and scrubs the archive; it may hang
 * @param archiveReadExecutor reads the archive for other threads, which wait until a timeout. It may run tasks in
 *     parallel, or within the call that submits them.
 * @param callbackExecutor runs sync callbacks on the consensus thread, never within the call that submits them
 * @param fatalErrorHandler called at most once, on any thread; it must stop the validator
 */
public record StoreExecutors(
        Executor writeExecutor,
        Executor syncExecutor,
        Executor indexExecutor,
        Executor historyExecutor,
        Executor archiveExecutor,
        Executor archiveReadExecutor,
        Executor callbackExecutor,
        Consumer<Throwable> fatalErrorHandler) {

    /** Submits every task to executor, and reads the archive on the calling thread. */
    public static StoreExecutors shareExecutor(Executor executor, Consumer<Throwable> fatalErrorHandler) {
        return new StoreExecutors(
                executor, executor, executor, executor, executor, Runnable::run, executor, fatalErrorHandler);
    }
}
