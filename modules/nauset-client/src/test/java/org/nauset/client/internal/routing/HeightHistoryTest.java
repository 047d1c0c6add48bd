package org.nauset.client.internal.routing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeightHistoryTest {
    private static final long MILLISECOND_NANOS = 1_000_000;

    private final HeightHistory history = new HeightHistory(1);

    @Test
    void takesNoOldCheckpointForProgress() {
        history.recordHeight(0, 5, 0);
        history.recordHeight(0, 6, 1);
        history.recordHeight(1, 100, 2);
        assertThat(history.countBlocksSince(0)).isZero();
        assertThat(history.getHeightAt(1)).isZero();
        history.recordHeight(2, 100, 2);
        assertThat(history.countBlocksSince(0)).isZero();

        recordHeightTwice(112, 3);
        assertThat(history.countBlocksSince(0)).isEqualTo(12);
        assertThat(history.countBlocksSince(3)).isZero();
        assertThat(history.getHeightAt(2)).isEqualTo(100);
    }

    @Test
    void allowsTimeToRejoinOnlyAfterAStall() {
        history.recordHeight(0, 100, 0);
        history.recordHeight(1, 100, 0);
        recordHeightTwice(101, 500 * MILLISECOND_NANOS);
        assertThat(history.isResuming(500 * MILLISECOND_NANOS)).isFalse();
        recordHeightTwice(102, 10_000 * MILLISECOND_NANOS);
        assertThat(history.isResuming(12_900 * MILLISECOND_NANOS)).isTrue();
        assertThat(history.isResuming(13_000 * MILLISECOND_NANOS)).isFalse();
    }

    @Test
    void takesNoLeadOfTheFaultyValidatorsForProgress() {
        recordHeightTwice(100, 0);

        history.recordHeight(3, 120, 1);

        assertThat(history.countBlocksSince(0)).isZero();
        assertThat(history.getHeightAt(1)).isEqualTo(100);
    }

    private void recordHeightTwice(long height, long nowNanos) {
        history.recordHeight(1, height, nowNanos);
        history.recordHeight(2, height, nowNanos);
    }
}
