package org.nauset.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.block.Entry;

/** Costs are counted in disk operations, not in time. */
class LongHistoryTest extends StoreTestBase {
    @Test
    void readsFewFilesOfALogThatSpansSubdirectories() throws IOException {
        StoreSettings settings = initializeArchive(StoreSettings.UNLIMITED_RETENTION)
                .withSegmentBytes(1024)
                .withScrub(1, Integer.MAX_VALUE);
        long lastHeight = 10_100;
        openStore(settings);
        fixture.runRounds(1, lastHeight);
        fixture.advanceTime(11_000);
        assertThat(dataDisk.directory.resolve("00000001/000000010000.log")).exists();

        dataDisk.openCount = 0;
        archiveDisk.openCount = 0;
        openStore(settings.withRetention(fixture.getStore().getUsedBytes(), archiveDisk));
        fixture.advanceTime(100);
        // Most of these check the 132 segments that hold the rounds above the floor.
        assertThat(dataDisk.openCount).isLessThan(400);
        assertThat(archiveDisk.openCount).isLessThan(60);

        dataDisk.openCount = 0;
        Entry entry = fixture.ledger.getBlock(25).entries().getFirst();
        assertThat(fixture.getArchive().findPositionBySequence(entry.clientId(), entry.sequence()))
                .isEqualTo(entry.position());
        assertThat(dataDisk.openCount).isLessThan(100);

        dataDisk.listingCount = 0;
        archiveDisk.listingCount = 0;
        fixture.runRounds(lastHeight + 1, lastHeight + 200);
        assertThat(fixture.getArchive().getLogHeights().getFirst()).isGreaterThan(100);
        assertThat(dataDisk.listingCount + archiveDisk.listingCount).isZero();

        openStore(settings.withRetention(1, archiveDisk));
        fixture.runRounds(lastHeight + 201, lastHeight + 500);
        fixture.restartStore();
        fixture.advanceTime(100);
        assertThat(dataDisk.listNames("")).hasSizeLessThan(320);
        fixture.assertStored(1, 20);
        fixture.assertStored(lastHeight + 300, lastHeight + 500);
    }
}
