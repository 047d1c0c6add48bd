package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.message.BlockRequest;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.simulator.cluster.ProcessTiming;
import org.nauset.simulator.host.Host;

/** Validator 3 has too little CPU to follow the cluster, until validator 2 stops and every quorum needs it. */
class SlowValidatorTest {
    private static final long TASK_MICROS = 100_000;

    private long taskMicros;

    /** Runs one task at a time, in order. */
    private final class SerialHost implements Host {
        private final Host.Scheduler scheduler;
        private final Deque<Runnable> tasks = new ArrayDeque<>();

        SerialHost(Host.Scheduler scheduler) {
            this.scheduler = scheduler;
        }

        @Override
        public void scheduleStep(Runnable step) {
            scheduler.scheduleAction(0, step);
        }

        @Override
        public <T> void runTask(TaskRunner.Priority priority, Supplier<T> task, Consumer<T> onResult) {
            tasks.add(() -> onResult.accept(task.get()));
            if (tasks.size() == 1) {
                scheduler.scheduleAction(taskMicros, this::finishTask);
            }
        }

        private void finishTask() {
            tasks.element().run();
            tasks.remove();
            if (!tasks.isEmpty()) {
                scheduler.scheduleAction(taskMicros, this::finishTask);
            }
        }
    }

    private final ScriptedCluster cluster = new ScriptedCluster(script -> {
        script.snapshotInterval = 50;
        script.timingsByValidator = Map.of(3, new ProcessTiming((scheduler, _) -> new SerialHost(scheduler), 0, 0, 0));
    });

    @Test
    void lagStaysBelowTwoSnapshotIntervalsAndOrderingResumes() {
        long height = stopValidatorAfterALag(30_000);
        assertThat(cluster.getStatus(3).certifiedHeight()).isGreaterThan(height - 100);

        cluster.runFor(25_000);

        assertThat(cluster.getReportedHeight()).isGreaterThan(height + 10);
    }

    /** Deciding the 50 blocks of its lag would take 15 s. */
    @Test
    void downloadsItsLagOnceTheClusterWaits() {
        long height = stopValidatorAfterALag(30_000);

        cluster.runFor(8000);

        assertThat(cluster.getReportedHeight()).isGreaterThan(height + 3);
    }

    @Test
    void orderingPausesForUnderThreeSeconds() {
        long height = stopValidatorAfterALag(30_000);

        cluster.runFor(3000);

        assertThat(cluster.getReportedHeight()).isGreaterThan(height + 3);
    }

    /** At some of these times, validator 2 stops with an open request for the next blocks. */
    @ParameterizedTest
    @ValueSource(ints = {4500, 10_730, 12_920, 15_000, 17_300, 20_000})
    void pauseDoesNotDependOnTheTimeOfTheStop(int lagMillis) {
        long height = stopValidatorAfterALag(lagMillis);

        cluster.runFor(3000);

        assertThat(cluster.getReportedHeight()).isGreaterThan(height + 3);
    }

    @Test
    void decidesWithoutDownloadsOnceItHasCpuAgain() {
        taskMicros = TASK_MICROS;
        cluster.runFor(10_000);
        taskMicros = 0;
        cluster.runFor(2000);
        List<BlockRequest> requests = new ArrayList<>();
        cluster.recordBlockRequests(3, requests);

        cluster.runFor(3000);

        assertThat(requests).isEmpty();
        assertThat(cluster.getStatus(3).certifiedHeight()).isGreaterThan(cluster.getReportedHeight() - 3);
    }

    private long stopValidatorAfterALag(int lagMillis) {
        taskMicros = TASK_MICROS;
        cluster.runFor(lagMillis);
        cluster.stopValidator(2);
        cluster.runFor(100);
        return cluster.getReportedHeight();
    }
}
