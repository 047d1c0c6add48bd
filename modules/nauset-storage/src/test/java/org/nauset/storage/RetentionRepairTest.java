package org.nauset.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Damage removes the newest retention record while the segments that it released still exist. */
class RetentionRepairTest extends StoreTestBase {
    private static final int ROUND_COUNT = 200;

    @Test
    void findsEveryEntryAfterReleasedSegmentsReturn() throws IOException {
        long fetchedCount = 0;
        // Only with some of these sizes does a released segment hold a payload of a block in a retained one.
        for (int segmentBytes = 5000; segmentBytes < 9000; segmentBytes += 700) {
            dataDisk = createDisk("data-" + segmentBytes);
            fetchedCount += loseRetentionRecord(TestStore.SETTINGS.withSegmentBytes(segmentBytes));
        }
        assertThat(fetchedCount).isPositive();
    }

    /** Returns the number of blocks that had to be fetched afterwards. */
    private long loseRetentionRecord(StoreSettings settings) throws IOException {
        openStore(settings);
        fixture.runRounds(1, ROUND_COUNT);
        closeStore();
        TestDisk beforeRetention = createDisk("before-retention-" + settings.segmentBytes());
        dataDisk.copyFilesTo(beforeRetention, "");
        String preparedSegment = dataDisk.listNames(".log").getLast();

        openStore(settings.withRetention(1, null));
        fixture.runRounds(ROUND_COUNT + 1, ROUND_COUNT + 3);
        assertThat(fixture.getArchive().getFirstRetainedHeight()).isGreaterThan(50);

        // The next start writes indexes and summaries without the released segments.
        closeStore();
        for (String name : dataDisk.listNames("")) {
            if (name.endsWith(".index") || name.endsWith(".summary")) {
                dataDisk.deleteFile(name);
            }
        }
        openStore(settings);
        fixture.advanceTime(100);
        closeStore();

        beforeRetention.copyFilesTo(dataDisk, ".log");
        beforeRetention.copyFilesTo(dataDisk, ".index");
        for (String name : dataDisk.listNames(".log")) {
            if (name.compareTo(preparedSegment) >= 0) {
                dataDisk.deleteFile(name);
            }
        }
        openStore(settings);

        assertThat(fixture.getArchive().getFirstRetainedHeight()).isEqualTo(1);
        // The block whose payloads were released when its index was rebuilt counts as missing, not as stored without
        // entries.
        long fetchedCount = fixture.backfillGaps().countValues();
        fixture.assertStored(1, ROUND_COUNT);
        return fetchedCount;
    }
}
