package org.nauset.consensus.sync;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.nauset.consensus.port.Clock;
import org.nauset.consensus.port.TaskRunner;

/**
 * Times the beacon's tasks, and limits how far ahead the beacon works so that the workers' queue stays short. When a quorum
 * needs a validator that is short of CPU, the cluster waits for that queue. See journal/bugs/k14-slow-validator.md.
 */
public final class WorkerBacklog implements TaskRunner {
    /** Longer than the hand-offs of a host that runs only in time slices, which needs the whole prefetch to keep up. */
    private static final long MAX_TASK_MILLIS = 500;

    private static final int MAX_PREFETCH_ROUND_COUNT = 8;

    /** After a pause of the process, the late tasks end together. They halve the prefetch once, which is no shortage. */
    private static final long MIN_REDUCTION_INTERVAL_MILLIS = 150;

    /** So many timely tasks add one round to the prefetch. */
    private static final int TASK_COUNT_PER_ROUND = 16;

    private final TaskRunner tasks;
    private final Clock clock;
    private int prefetchRoundCount = MAX_PREFETCH_ROUND_COUNT;
    private int timelyTaskCount;
    private long reducedMillis = Long.MIN_VALUE;

    public WorkerBacklog(TaskRunner tasks, Clock clock) {
        this.tasks = tasks;
        this.clock = clock;
    }

    @Override
    public <T> void runTask(Priority priority, Supplier<T> task, Consumer<T> onResult) {
        long startMillis = clock.getMonotonicMillis();
        tasks.runTask(priority, task, result -> {
            recordTask(startMillis, clock.getMonotonicMillis());
            onResult.accept(result);
        });
    }

    /** How many rounds above the one that the orderer needs may have their beacon computed. */
    public int getPrefetchRoundCount() {
        return prefetchRoundCount;
    }

    private void recordTask(long startMillis, long endMillis) {
        if (endMillis - startMillis <= MAX_TASK_MILLIS) {
            if (++timelyTaskCount == TASK_COUNT_PER_ROUND) {
                timelyTaskCount = 0;
                prefetchRoundCount = Math.min(MAX_PREFETCH_ROUND_COUNT, prefetchRoundCount + 1);
            }
        } else if (endMillis >= reducedMillis + MIN_REDUCTION_INTERVAL_MILLIS) {
            reducedMillis = endMillis;
            timelyTaskCount = 0;
            prefetchRoundCount /= 2;
        }
    }
}
