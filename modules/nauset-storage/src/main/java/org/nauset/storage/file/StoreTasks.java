package org.nauset.storage.file;

import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.storage.StorageException;
import org.nauset.storage.StoreExecutors;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.DiskFullException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the store's disk work, stops all of it at the first failure, and reports that failure once. A full disk is no
 * failure: the task waits, with all later ones of its executor, and runs again. So every task must be repeatable.
 */
public final class StoreTasks {
    /** Disk work without a result. */
    public interface DiskTask {
        void run() throws IOException;
    }

    /** Disk work with a result. */
    public interface DiskQuery<T extends @Nullable Object> {
        T run() throws IOException;
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(StoreTasks.class);

    private final Disk disk;
    private final StoreExecutors executors;
    private final TaskQueue writeQueue;
    private final TaskQueue syncQueue;
    private final TaskQueue indexQueue;
    private final AtomicBoolean hasFailed = new AtomicBoolean();

    /** Tasks share it, and closing takes it exclusively. */
    private final ReadWriteLock closeLock = new ReentrantReadWriteLock();

    private volatile boolean isClosed;

    public StoreTasks(Disk disk, StoreExecutors executors) {
        this.disk = disk;
        writeQueue = new TaskQueue(executors.writeExecutor());
        syncQueue = new TaskQueue(executors.syncExecutor());
        indexQueue = new TaskQueue(executors.indexExecutor());
        this.executors = executors;
    }

    public void submitWrite(DiskTask task) {
        writeQueue.addTask(task);
    }

    public void submitSync(DiskTask task) {
        syncQueue.addTask(task);
    }

    public void submitBackground(DiskTask task) {
        indexQueue.addTask(task);
    }

    /** Runs task on the index executor, ahead of the tasks that wait for space. */
    public void submitMeasurement(DiskTask task) {
        submitTask(executors.indexExecutor(), () -> runTask(() -> runUnlessClosed(task)));
    }

    public void submitHistory(DiskTask task) {
        submitTask(executors.historyExecutor(), () -> runTask(() -> runUnlessClosed(task)));
    }

    /** Closing the store does not wait for task, because the archive may hang. */
    public void submitArchive(DiskTask task) {
        submitTask(executors.archiveExecutor(), () -> runTask(task));
    }

    public Executor getArchiveReadExecutor() {
        return executors.archiveReadExecutor();
    }

    /** True if a task has failed for lack of space, and has not succeeded since. */
    public boolean isWaitingForSpace() {
        return writeQueue.isWaitingForSpace || syncQueue.isWaitingForSpace || indexQueue.isWaitingForSpace;
    }

    public void retryWaitingTasks() {
        List.of(writeQueue, syncQueue, indexQueue).forEach(TaskQueue::retryTasks);
    }

    public void submitCallback(Runnable callback) {
        submitTask(executors.callbackExecutor(), callback);
    }

    /** False after a failure or close. From then on nothing is written or acknowledged. */
    public boolean isRunning() {
        return !isClosed && !hasFailed.get();
    }

    /** Runs query on the calling thread. A failure stops the store and is also thrown as a {@link StorageException}. */
    public <T extends @Nullable Object> T runQuery(DiskQuery<T> query) {
        try {
            return query.run();
        } catch (ClosedByInterruptException exception) {
            // Each read has its own file handle, so an interrupt affects no other thread.
            throw new StorageException("a read in directory=" + disk + " was interrupted", exception);
        } catch (IOException | MalformedException exception) {
            throw reportFailure(exception);
        }
    }

    /** Waits for running tasks, cancels queued ones and runs lastTask. Later calls do nothing. */
    public void closeWith(DiskTask lastTask) {
        closeLock.writeLock().lock();
        try {
            if (!isClosed) {
                isClosed = true;
                lastTask.run();
            }
        } catch (IOException exception) {
            throw createException(exception);
        } finally {
            closeLock.writeLock().unlock();
        }
    }

    public boolean hasFailed() {
        return hasFailed.get();
    }

    private void submitTask(Executor executor, Runnable task) {
        try {
            executor.execute(task);
        } catch (RejectedExecutionException exception) {
            LOGGER.debug("Dropped a storage task because its executor has shut down", exception);
        }
    }

    private void runTask(DiskTask task) {
        try {
            task.run();
        } catch (IOException | RuntimeException | Error failure) {
            reportFailure(failure);
        }
    }

    private void runUnlessClosed(DiskTask task) throws IOException {
        closeLock.readLock().lock();
        try {
            if (isRunning()) {
                task.run();
            }
        } finally {
            closeLock.readLock().unlock();
        }
    }

    private StorageException reportFailure(Throwable cause) {
        StorageException failure = createException(cause);
        if (!isClosed && !hasFailed.getAndSet(true)) {
            executors.fatalErrorHandler().accept(failure);
        }
        return failure;
    }

    private StorageException createException(Throwable cause) {
        String problem = cause instanceof DamageException
                ? cause.getMessage() + "; restart the validator to recover from its peers"
                : cause.toString();
        return new StorageException("storage in directory=" + disk + " failed: " + problem, cause);
    }

    /** The tasks of one executor, in order. */
    private final class TaskQueue {
        private final Executor executor;

        /** Belongs to the executor. Bounded, because the core appends no unit or block while the disk is full. */
        private final Queue<DiskTask> tasks = new ArrayDeque<>();

        private volatile boolean isWaitingForSpace;

        TaskQueue(Executor executor) {
            this.executor = executor;
        }

        void addTask(DiskTask task) {
            submitTask(executor, () -> {
                tasks.add(task);
                if (!isWaitingForSpace) {
                    runTask(this::runQueuedTasks);
                }
            });
        }

        void retryTasks() {
            if (isWaitingForSpace) {
                submitTask(executor, () -> runTask(this::runQueuedTasks));
            }
        }

        private void runQueuedTasks() throws IOException {
            try {
                for (; !tasks.isEmpty(); tasks.remove()) {
                    runUnlessClosed(tasks.element());
                }
                isWaitingForSpace = false;
            } catch (DiskFullException exception) {
                isWaitingForSpace = true;
            }
        }
    }
}
