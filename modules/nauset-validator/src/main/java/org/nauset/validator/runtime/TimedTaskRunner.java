package org.nauset.validator.runtime;

import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.nauset.consensus.port.TaskRunner;

/**
 * Times the verification tasks.
 *
 * @param durationRecorder receives each one's elapsed nanoseconds, preemption included, on its worker thread
 */
record TimedTaskRunner(TaskRunner runner, LongConsumer durationRecorder) implements TaskRunner {
    /** Longer than a preempted task on a crowded machine. A frozen process must not count as a slow one. */
    private static final long MAX_SAMPLE_NANOS = 200_000_000;

    @Override
    public <T> void runTask(Priority priority, Supplier<T> task, Consumer<T> onResult) {
        runner.runTask(priority, priority == Priority.VERIFICATION ? () -> runTimedTask(task) : task, onResult);
    }

    private <T> T runTimedTask(Supplier<T> task) {
        long startNanos = System.nanoTime();
        T result = task.get();
        durationRecorder.accept(Math.min(MAX_SAMPLE_NANOS, System.nanoTime() - startNanos));
        return result;
    }
}
