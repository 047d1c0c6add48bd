package org.nauset.client.inbox;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/** Shares an executor among submitters, which take turns whatever their backlogs and its own order. Thread-safe. */
final class RoundRobinExecutor {
    private final Executor executor;

    /** The queues that have a task, in the order of their turns. All are guarded by this. */
    private final Queue<Queue<Runnable>> activeQueues = new ArrayDeque<>();

    RoundRobinExecutor(Executor executor) {
        this.executor = executor;
    }

    /** Returns the executor of a further submitter, whose tasks start in order. */
    Executor createSubmitter() {
        Queue<Runnable> tasks = new ArrayDeque<>();
        return task -> {
            addTask(tasks, task);
            executor.execute(() -> takeNextTask().run());
        };
    }

    private synchronized void addTask(Queue<Runnable> tasks, Runnable task) {
        if (tasks.isEmpty()) {
            activeQueues.add(tasks);
        }
        tasks.add(task);
    }

    private synchronized Runnable takeNextTask() {
        Queue<Runnable> tasks = activeQueues.remove();
        Runnable task = tasks.remove();
        if (!tasks.isEmpty()) {
            activeQueues.add(tasks);
        }
        return task;
    }
}
