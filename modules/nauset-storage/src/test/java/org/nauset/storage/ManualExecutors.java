package org.nauset.storage;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Executor;

/** The store's executors as queues that a test runs on its own thread. */
public final class ManualExecutors {
    public final Queue<Runnable> writeTasks = new ArrayDeque<>();
    public final Queue<Runnable> syncTasks = new ArrayDeque<>();
    public final Queue<Runnable> indexTasks = new ArrayDeque<>();
    public final Queue<Runnable> historyTasks = new ArrayDeque<>();
    public final Queue<Runnable> archiveTasks = new ArrayDeque<>();
    public final Queue<Runnable> callbacks = new ArrayDeque<>();
    public final List<Throwable> fatalErrors = new ArrayList<>();

    private final List<Queue<Runnable>> queues =
            List.of(writeTasks, syncTasks, indexTasks, historyTasks, archiveTasks, callbacks);

    Executor archiveReadExecutor = Runnable::run;
    boolean isArchiveHung;

    public StoreExecutors createStoreExecutors() {
        return new StoreExecutors(
                writeTasks::add,
                syncTasks::add,
                indexTasks::add,
                historyTasks::add,
                archiveTasks::add,
                task -> archiveReadExecutor.execute(task),
                callbacks::add,
                fatalErrors::add);
    }

    public void runAllTasks() {
        List<Queue<Runnable>> runningQueues =
                isArchiveHung ? List.of(writeTasks, syncTasks, indexTasks, historyTasks, callbacks) : queues;
        while (runningQueues.stream().anyMatch(queue -> !queue.isEmpty())) {
            runningQueues.forEach(ManualExecutors::runQueue);
        }
    }

    /** Picks a queue stepCount times, and runs its oldest task if it has one. */
    public void runRandomTasks(Random random, int stepCount) {
        for (int step = 0; step < stepCount; step++) {
            Runnable task = queues.get(random.nextInt(queues.size())).poll();
            if (task != null) {
                task.run();
            }
        }
    }

    public static void runQueue(Queue<Runnable> queue) {
        while (!queue.isEmpty()) {
            queue.remove().run();
        }
    }
}
