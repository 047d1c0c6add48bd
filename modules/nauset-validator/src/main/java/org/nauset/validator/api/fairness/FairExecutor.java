package org.nauset.validator.api.fairness;

import org.jspecify.annotations.Nullable;
import org.nauset.validator.api.fairness.FairTaskQueue.Task;

/**
 * Runs tasks on one thread, within a {@link CpuBudget} and fairly among accounts. It works in short slices, between which
 * an event loop serves its sockets. Its queue holds a task at most once, so the limits on calls and connections bound it.
 * Thread-safe.
 */
public final class FairExecutor {
    /** The thread that runs the slices. An event loop must poll its sockets first, even if delayNanos is 0. */
    @FunctionalInterface
    public interface Scheduler {
        void scheduleSlice(Runnable slice, long delayNanos);
    }

    private static final long MIN_SLICE_NANOS = 1_000_000;
    private static final long MAX_SLICE_NANOS = 50_000_000;

    /** A slice lasts this fraction of its wait for the thread, or a saturated event loop would admit almost nobody. */
    private static final double SLICE_PER_WAIT = 0.25;

    private final Scheduler scheduler;
    private final CpuBudget budget;
    private final long taskOverheadNanos;

    // The monitor of this object guards these fields.
    private final FairTaskQueue queue = new FairTaskQueue();
    private boolean isSliceScheduled;
    private long pauseEndNanos;

    /** @param taskOverheadNanos charged per task, for the work that it causes outside its own run */
    public FairExecutor(Scheduler scheduler, CpuBudget budget, long taskOverheadNanos) {
        this.scheduler = scheduler;
        this.budget = budget;
        this.taskOverheadNanos = taskOverheadNanos;
        pauseEndNanos = budget.getMonotonicNanos();
        budget.registerExecutor();
    }

    /** A run of action starts after this call. It must be short; longer work submits itself again. */
    public synchronized void submitTask(Account account, Runnable action) {
        queue.addTask(new Task(account, action));
        scheduleSlice();
    }

    public synchronized void cancelTask(Account account, Runnable action) {
        queue.removeTask(new Task(account, action));
    }

    private void scheduleSlice() {
        if (!isSliceScheduled && !queue.isEmpty()) {
            isSliceScheduled = true;
            long nowNanos = budget.getMonotonicNanos();
            long delayNanos = Math.max(0, pauseEndNanos - nowNanos);
            scheduler.scheduleSlice(() -> runSlice(nowNanos + delayNanos), delayNanos);
        }
    }

    private void runSlice(long dueNanos) {
        long waitNanos = budget.getMonotonicNanos() - dueNanos;
        long sliceNanos = Math.clamp((long) (SLICE_PER_WAIT * (double) waitNanos), MIN_SLICE_NANOS, MAX_SLICE_NANOS);
        long usedNanos = 0;
        for (Task task = pollTask(); task != null; task = usedNanos < sliceNanos ? pollTask() : null) {
            long startNanos = budget.getThreadCpuNanos();
            task.action().run();
            long costNanos = budget.getThreadCpuNanos() - startNanos + taskOverheadNanos;
            usedNanos += costNanos;
            budget.recordUsage(task.account(), costNanos);
            synchronized (this) {
                queue.recordCost(task.account(), costNanos);
            }
        }
        synchronized (this) {
            pauseEndNanos = budget.getMonotonicNanos() + budget.consumeTime(usedNanos);
            isSliceScheduled = false;
            scheduleSlice();
        }
    }

    private synchronized @Nullable Task pollTask() {
        return queue.pollTask();
    }
}
