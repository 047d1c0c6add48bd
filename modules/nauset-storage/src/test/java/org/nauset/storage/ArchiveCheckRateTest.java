package org.nauset.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LongSummaryStatistics;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** The rate, in simulated time, at which the archive's copies are read again before retention removes the originals. */
class ArchiveCheckRateTest extends StoreTestBase {
    private static final long MIB = 1 << 20;

    @Test
    void spreadsChecksOverTicks() {
        // The check of the first segment lasts for all 20 ticks.
        openStoreAboveLimit(MIB, 62 * MIB);

        LongSummaryStatistics tickBytes = measureReadBytesPerTick(20);

        assertThat(tickBytes.getMax()).isLessThan(8 * MIB);
        assertThat(tickBytes.getSum()).isBetween(60 * MIB, 70 * MIB);
        fixture.advanceTime(500);
        assertThat(fixture.getArchive().getLogHeights().getFirst()).isGreaterThan(1);
    }

    @Test
    void keepsTheRateAcrossASegmentBoundary() {
        openStoreAboveLimit(40 * MIB, 32 * MIB);

        LongSummaryStatistics tickBytes = measureReadBytesPerTick(20);

        assertThat(tickBytes.getMax()).isLessThan(8 * MIB);
        assertThat(tickBytes.getSum()).isBetween(60 * MIB, 70 * MIB);
        assertThat(fixture.getArchive().getLogHeights().getFirst()).isGreaterThan(1);
    }

    @Test
    void raisesTheRateWithTheExcessOverRetentionBytes() {
        openStoreAboveLimit(120 * MIB, 32 * MIB);

        assertThat(measureReadBytesPerTick(5).getSum()).isBetween(27 * MIB, 38 * MIB);
    }

    /** Archives about 130 MiB, and restarts with a retention limit that the data directory exceeds by excessBytes. */
    private void openStoreAboveLimit(long excessBytes, long segmentBytes) {
        TestLedger ledger = new TestLedger(1, 20, 12, 30_000);
        StoreSettings settings =
                initializeArchive(StoreSettings.UNLIMITED_RETENTION).withSegmentBytes(segmentBytes);
        fixture = new TestStore(dataDisk, settings, ledger);
        fixture.runRounds(1, 220);
        long retentionBytes = fixture.getStore().getUsedBytes() - excessBytes;
        closeStore();
        fixture = new TestStore(dataDisk, settings.withRetention(retentionBytes, archiveDisk), ledger);
        fixture.runRounds(221, 221);
    }

    private LongSummaryStatistics measureReadBytesPerTick(int tickCount) {
        AtomicLong readBytes = new AtomicLong();
        archiveDisk.readFault = (_, offset, endOffset) -> {
            readBytes.addAndGet(endOffset - offset);
            return false;
        };
        LongSummaryStatistics tickBytes = new LongSummaryStatistics();
        while (tickBytes.getCount() < tickCount) {
            fixture.advanceTime(100);
            tickBytes.accept(readBytes.getAndSet(0));
        }
        return tickBytes;
    }
}
