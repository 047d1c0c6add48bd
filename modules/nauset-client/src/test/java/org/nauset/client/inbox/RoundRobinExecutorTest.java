package org.nauset.client.inbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class RoundRobinExecutorTest {
    @Test
    void taskOfOneSubmitterDoesNotWaitForAnothersBacklog() {
        List<Runnable> poolTasks = new ArrayList<>();
        List<String> order = new ArrayList<>();
        RoundRobinExecutor executor = new RoundRobinExecutor(poolTasks::add);
        Executor busySubmitter = executor.createSubmitter();
        List.of("a", "b", "c").forEach(name -> busySubmitter.execute(() -> order.add(name)));
        executor.createSubmitter().execute(() -> order.add("live"));

        poolTasks.forEach(Runnable::run);

        assertThat(order).containsExactly("a", "live", "b", "c");
    }
}
