package org.nauset.validator.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LiveHeapGaugeTest {
    private long usedMebibytes;
    private long liveMebibytes;
    private int fullCollectionCount;
    private final LiveHeapGauge gauge = new LiveHeapGauge(() -> usedMebibytes << 20, () -> {
        usedMebibytes = liveMebibytes;
        fullCollectionCount++;
    });

    @Test
    void collectsFullyOnlyAboveTheThreshold() {
        assertThat(runYoungCollection(1024, 300)).isEqualTo(1024);
        assertThat(fullCollectionCount).isZero();

        assertThat(runYoungCollection(1025, 300)).isEqualTo(300);
        assertThat(fullCollectionCount).isEqualTo(1);
    }

    @Test
    void reportsALargeLiveHeapWithoutRepeatedFullCollections() {
        assertThat(runYoungCollection(1300, 1200)).isEqualTo(1200);
        assertThat(runYoungCollection(1800, 1200)).isEqualTo(1800);
        assertThat(fullCollectionCount).isEqualTo(1);

        runYoungCollection(400, 300);

        assertThat(runYoungCollection(1100, 300)).isEqualTo(300);
    }

    /** Returns the gauge in MiB. */
    private long runYoungCollection(long newUsedMebibytes, long newLiveMebibytes) {
        usedMebibytes = newUsedMebibytes;
        liveMebibytes = newLiveMebibytes;
        gauge.handleCollection();
        return gauge.getHeapBytes() >> 20;
    }
}
