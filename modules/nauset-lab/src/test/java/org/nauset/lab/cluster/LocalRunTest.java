package org.nauset.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class LocalRunTest {
    private static final List<Integer> VALIDATOR_INDEXES = List.of(0, 1, 2, 3, 4);
    private static final int INITIAL_COUNT = 4;

    @Test
    void acceptsAClusterThatWasReadyOnce() throws InterruptedException {
        // Only the first probe of each validator succeeds.
        Set<Integer> probedIndexes = new HashSet<>();

        assertThat(LocalRun.waitUntilReady(
                        VALIDATOR_INDEXES, INITIAL_COUNT, probedIndexes::add, _ -> false, Duration.ZERO))
                .isEmpty();
    }

    @Test
    void returnsTheValidatorThatIsNotReadyAfterTheTimeout() throws InterruptedException {
        assertThat(LocalRun.waitUntilReady(
                        VALIDATOR_INDEXES, INITIAL_COUNT, index -> index != 2, _ -> false, Duration.ZERO))
                .contains(2);
    }

    @Test
    void returnsAFailedValidatorBeforeOneThatIsNotReady() throws InterruptedException {
        assertThat(LocalRun.waitUntilReady(
                        VALIDATOR_INDEXES, INITIAL_COUNT, _ -> false, index -> index == 4, Duration.ZERO))
                .contains(4);
    }
}
