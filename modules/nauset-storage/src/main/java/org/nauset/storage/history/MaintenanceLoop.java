package org.nauset.storage.history;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.storage.file.StoreTasks;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a step on an executor at each tick, and again while work remains. At most one run is queued. An I/O error is not
 * fatal here: it becomes the loop's problem, and the step is repeated later.
 */
final class MaintenanceLoop {
    private static final Logger LOGGER = LoggerFactory.getLogger(MaintenanceLoop.class);

    private static final long RETRY_DELAY_MILLIS = 1000;

    /** The longest step, which rewrites one file at the capacity, takes a few seconds. */
    private static final long STALL_TIMEOUT_MILLIS = 30_000;

    private final HistoryContext context;

    /** Names the directory or store in the log. */
    private final Object location;

    private final Executor executor;
    private final StoreTasks.DiskQuery<Boolean> step;
    private final AtomicBoolean isScheduled = new AtomicBoolean();
    private volatile long scheduledMillis;
    private volatile long retryMillis = Long.MIN_VALUE;
    private volatile @Nullable String failure;
    private volatile boolean hasLoggedStall;

    /** @param step returns true if work remains */
    MaintenanceLoop(HistoryContext context, Object location, Executor executor, StoreTasks.DiskQuery<Boolean> step) {
        this.context = context;
        this.location = location;
        this.executor = executor;
        this.step = step;
    }

    void scheduleStep() {
        boolean isStalled = isStalled();
        if (isStalled && !hasLoggedStall) {
            LOGGER.warn("The maintenance of directory={} is stalled: {}", location, findProblem());
        }
        hasLoggedStall = isStalled;
        if (context.nowMillis >= retryMillis && !isScheduled.get()) {
            scheduledMillis = context.nowMillis;
            if (!isScheduled.getAndSet(true)) {
                executor.execute(this::runStep);
            }
        }
    }

    boolean isStalled() {
        return isScheduled.get() && context.nowMillis - scheduledMillis > STALL_TIMEOUT_MILLIS;
    }

    /** Why the work is not getting done, or null. A failure counts until the work that it delayed is complete. */
    @Nullable
    String findProblem() {
        return isStalled() ? "an operation has not returned within timeoutMillis=" + STALL_TIMEOUT_MILLIS : failure;
    }

    private void runStep() {
        boolean hasWork = false;
        try {
            hasWork = step.run();
            if (failure != null && (!hasWork || context.nowMillis - retryMillis > STALL_TIMEOUT_MILLIS)) {
                LOGGER.info("The maintenance of directory={} has resumed", location);
                failure = null;
            }
        } catch (IOException | MalformedException exception) {
            // The message of a FileSystemException may be only a file name.
            String message = exception instanceof FileSystemException
                    ? exception.toString()
                    : String.valueOf(exception.getMessage());
            if (!message.equals(failure)) {
                LOGGER.warn("The maintenance of directory={} has failed, and will be retried: {}", location, message);
            }
            failure = message;
            retryMillis = context.nowMillis + RETRY_DELAY_MILLIS;
        }
        isScheduled.set(false);
        if (hasWork) {
            scheduleStep();
        }
    }
}
