package org.nauset.simulator.cluster;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.nauset.simulator.engine.EventScheduler;

/** The threads of one process. Its actions never run after it has ended, and wait while it is paused. */
final class ProcessLoop {
    private final EventScheduler scheduler;
    private final Consumer<RuntimeException> failureHandler;
    private final Deque<Runnable> deferredActions = new ArrayDeque<>();
    private boolean isPaused;
    private boolean hasEnded;

    /** @param failureHandler receives every exception that an action throws */
    ProcessLoop(EventScheduler scheduler, Consumer<RuntimeException> failureHandler) {
        this.scheduler = scheduler;
        this.failureHandler = failureHandler;
    }

    void runAction(Runnable action) {
        if (hasEnded) {
            return;
        }
        if (isPaused) {
            deferredActions.add(action);
            return;
        }
        try {
            action.run();
        } catch (RuntimeException exception) {
            failureHandler.accept(exception);
        }
    }

    void scheduleAction(long delayMicros, Runnable action) {
        scheduler.scheduleAfter(delayMicros, () -> runAction(action));
    }

    /** Returns a thread that runs its tasks in submission order, each after a delay that it draws. */
    Executor createExecutor(LongSupplier delayMicros) {
        Deque<Runnable> tasks = new ArrayDeque<>();
        return task -> {
            tasks.add(task);
            scheduleAction(delayMicros.getAsLong(), () -> tasks.remove().run());
        };
    }

    void setPaused(boolean isPaused) {
        this.isPaused = isPaused;
        while (!this.isPaused && !deferredActions.isEmpty()) {
            runAction(deferredActions.remove());
        }
    }

    boolean hasEnded() {
        return hasEnded;
    }

    void endProcess() {
        hasEnded = true;
    }
}
