package org.nauset.simulator.host;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.simulator.engine.SeededRandom;

/** Delays each step and each task at random, whatever the load. */
public record RandomDelayHost(Host.Scheduler scheduler, SeededRandom random, long maxStepMicros, long maxTaskMicros)
        implements Host {
    @Override
    public void scheduleStep(Runnable step) {
        scheduler.scheduleAction(random.nextLong(maxStepMicros + 1), step);
    }

    @Override
    public <T> void runTask(TaskRunner.Priority priority, Supplier<T> task, Consumer<T> onResult) {
        scheduler.scheduleAction(random.nextLong(maxTaskMicros + 1), () -> onResult.accept(task.get()));
    }
}
