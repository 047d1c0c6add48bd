package org.nauset.simulator.scripted;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.simulator.host.Host;

/** Runs the verification tasks one after another, and everything else at once. */
record SlowVerificationHost(Host.Scheduler scheduler, long signatureMicros, Queue<Runnable> openTasks) implements Host {
    SlowVerificationHost(Host.Scheduler scheduler, long signatureMicros) {
        this(scheduler, signatureMicros, new ArrayDeque<>());
    }

    @Override
    public void scheduleStep(Runnable step) {
        scheduler.scheduleAction(0, step);
    }

    @Override
    public <T> void runTask(TaskRunner.Priority priority, Supplier<T> task, Consumer<T> onResult) {
        if (priority != TaskRunner.Priority.VERIFICATION) {
            scheduler.scheduleAction(0, () -> onResult.accept(task.get()));
            return;
        }
        openTasks.add(() -> {
            T checkedCount = task.get();
            scheduler.scheduleAction(signatureMicros * (Integer) checkedCount, () -> {
                openTasks.remove();
                if (!openTasks.isEmpty()) {
                    openTasks.element().run();
                }
                onResult.accept(checkedCount);
            });
        });
        if (openTasks.size() == 1) {
            openTasks.element().run();
        }
    }
}
