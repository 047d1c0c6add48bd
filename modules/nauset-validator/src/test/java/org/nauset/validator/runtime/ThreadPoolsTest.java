package org.nauset.validator.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class ThreadPoolsTest {
    private final ThreadPools pools = new ThreadPools(_ -> {});

    @Test
    void poolsOfARoundPrecedeTheChecksWhichKeepTheNormalPriority() {
        assertThat(List.of("consensus", "peer", "critical", "store-write", "store-sync"))
                .allMatch(poolName -> getPriority(poolName) == Thread.MAX_PRIORITY);
        assertThat(getPriority("verification")).isEqualTo(Thread.NORM_PRIORITY);
    }

    private int getPriority(String poolName) {
        return pools.createThreadFactory(poolName).newThread(() -> {}).getPriority();
    }
}
