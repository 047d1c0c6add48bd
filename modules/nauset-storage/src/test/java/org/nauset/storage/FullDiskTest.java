package org.nauset.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class FullDiskTest extends StoreTestBase {
    private static final StoreSettings SETTINGS = TestStore.SETTINGS.withMinFreeDiskBytes(100_000);

    @Test
    void isFullBelowTheReserveAndResumesWithSomeMargin() {
        openStore(SETTINGS);
        List<String> states = new ArrayList<>();

        for (long freeBytes : List.of(100_000L, 50_000L, 49_999L, 74_999L, 75_000L, 100_000L)) {
            dataDisk.freeBytes = freeBytes;
            fixture.advanceTime(100);
            states.add(
                    fixture.getStore().isFull() ? "full" : fixture.getStore().isNearlyFull() ? "nearly full" : "free");
        }

        assertThat(states).containsExactly("free", "nearly full", "full", "full", "nearly full", "free");
    }

    @Test
    void repeatsTheWritesThatFoundNoSpaceAndOnlyThenAcknowledges() {
        openStore(SETTINGS.withMinFreeDiskBytes(0));
        fixture.runRounds(1, 40);
        dataDisk.freeBytes = 0;
        fixture.runRounds(41, 60);
        AtomicBoolean isDurable = new AtomicBoolean();
        fixture.getStore().requestSync(() -> isDurable.set(true));

        fixture.advanceTime(1000);
        assertThat(fixture.getStore().isFull()).isTrue();
        assertThat(isDurable).isFalse();
        fixture.assertStored(1, 60);

        dataDisk.freeBytes = 1 << 20;
        fixture.advanceTime(200);
        assertThat(fixture.getStore().isFull()).isFalse();
        assertThat(isDurable).isTrue();
        fixture.restartStore();
        assertThat(fixture.getArchive().readNewestSnapshot().getHeight()).isEqualTo(50);
        fixture.assertStored(1, 60);
    }

    @Test
    void prunesAFullDiskOnceRetentionIsSetWithoutAnyNewBlock() {
        openStore(SETTINGS);
        fixture.runRounds(1, 400);
        long usedBytes = fixture.getStore().getUsedBytes();
        dataDisk.freeBytes = 40_000;

        openStore(SETTINGS.withRetention(1, null));
        assertThat(fixture.getStore().isFull()).isTrue();
        fixture.getStore().setFloor(301, 400);
        fixture.advanceTime(1000);

        assertThat(fixture.getStore().getUsedBytes()).isLessThan(usedBytes / 2);
        assertThat(fixture.replayUnits(301)).hasSize(400);
    }
}
