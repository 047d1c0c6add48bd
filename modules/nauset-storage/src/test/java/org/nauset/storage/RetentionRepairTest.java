package org.nauset.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Damage removes the newest retention record while the segments that it released still exist. */
class RetentionRepairTest extends StoreTestBase {
    private static final int ROUND_COUNT = 200;

    /** Most segments then end within a round, and hold payloads of a block in the next one. */
    private static final StoreSettings SETTINGS = TestStore.SETTINGS.withSegmentBytes(3500);

    @Test
    void findsEveryEntryAfterReleasedSegmentsReturn() throws IOException {
        openStore(SETTINGS);
        fixture.runRounds(1, ROUND_COUNT);
        closeStore();
        TestDisk beforeRetention = createDisk("before-retention");
        dataDisk.copyFilesTo(beforeRetention, "");
        String preparedSegment = dataDisk.listNames(".log").getLast();

        openStore(SETTINGS.withRetention(1, null));
        fixture.runRounds(ROUND_COUNT + 1, ROUND_COUNT + 3);
        assertThat(fixture.getArchive().getFirstRetainedHeight()).isGreaterThan(50);

        // The next start writes indexes and summaries without the released segments.
        closeStore();
        for (String name : dataDisk.listNames("")) {
            if (name.endsWith(".index") || name.endsWith(".summary")) {
                dataDisk.deleteFile(name);
            }
        }
        openStore(SETTINGS);
        fixture.advanceTime(100);
        closeStore();

        beforeRetention.copyFilesTo(dataDisk, ".log");
        beforeRetention.copyFilesTo(dataDisk, ".index");
        for (String name : dataDisk.listNames(".log")) {
            if (name.compareTo(preparedSegment) >= 0) {
                dataDisk.deleteFile(name);
            }
        }
        openStore(SETTINGS);

        assertThat(fixture.getArchive().getFirstRetainedHeight()).isEqualTo(1);
        // The block whose payloads were released when its index was rebuilt counts as missing, not as stored without
        // entries.
        assertThat(fixture.backfillGaps().countValues()).isEqualTo(1);
        fixture.assertStored(1, ROUND_COUNT);
    }
}
