package org.nauset.protocol.block;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

public final class BlockAgeLimitTest {
    private final BlockAgeLimit limit = new BlockAgeLimit();

    @Test
    void followsTheBlockIntervalWithinTheRangeOfTheSetting() {
        limit.recordAdvance(100, 5000);
        assertThat(limit.getMaxAgeMillis()).isEqualTo(5000);
        limit.recordAdvance(2, 4000);
        assertThat(limit.getMaxAgeMillis()).isEqualTo(11_000);
        limit.recordAdvance(1, 3_600_000);
        assertThat(limit.getMaxAgeMillis()).isEqualTo(13_000);
        limit.recordAdvance(1, 0);
        assertThat(limit.getMaxAgeMillis()).isGreaterThan(11_000);
        for (int index = 0; index < 20; index++) {
            limit.recordAdvance(1, 500);
        }
        assertThat(limit.getMaxAgeMillis()).isEqualTo(5000);
    }

    @Test
    void allowsForLongRoundsBeforeBlockTimesShowThem() {
        limit.recordArrival(100, 0);
        for (long nowMillis = 2500; nowMillis <= 10_000; nowMillis += 2500) {
            // These blocks have the times of the load's last rounds, which ended at 0.
            limit.recordAdvance(1, 50);
            limit.recordArrival(1, nowMillis);
            assertThat(limit.computeMaxAgeMillis(nowMillis + 2500)).isGreaterThan(nowMillis + 2500);
        }
        assertThat(limit.computeMaxAgeMillis(3_600_000)).isEqualTo(13_000);

        limit.recordArrival(50, 20_000);
        assertThat(limit.computeMaxAgeMillis(20_000)).as("during a catch-up").isEqualTo(5000);
    }
}
