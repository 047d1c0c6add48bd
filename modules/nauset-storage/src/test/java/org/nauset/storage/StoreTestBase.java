package org.nauset.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.consensus.port.HistoryGaps;
import org.nauset.storage.history.HistoryStatus;

/** A data and an archive directory, and a store that no test may stop with a fatal error. */
abstract class StoreTestBase {
    /** Longer than a pause and a pass of the scrub over a test's history. */
    static final long SCRUB_MILLIS = 70_000;

    @TempDir
    Path directory;

    TestDisk dataDisk;
    TestDisk archiveDisk;
    TestStore fixture;

    @BeforeEach
    final void createDisks() {
        dataDisk = createDisk("data");
        archiveDisk = createDisk("archive");
    }

    @AfterEach
    final void closeStore() {
        if (fixture != null) {
            fixture.close();
            assertThat(fixture.getExecutors().fatalErrors).isEmpty();
        }
    }

    final TestDisk createDisk(String name) {
        return new TestDisk(directory.resolve(name));
    }

    /** Closes the previous store. */
    final void openStore(StoreSettings settings) {
        closeStore();
        fixture = new TestStore(dataDisk, settings);
    }

    final StoreSettings initializeArchive(long retentionBytes) {
        StoreSettings settings = TestStore.SETTINGS.withRetention(retentionBytes, archiveDisk);
        LogStore.initializeArchive(settings);
        return settings;
    }

    /** Starts on an empty data disk, and installs a peer's snapshot. */
    final void replaceDataDisk(StoreSettings settings, long snapshotHeight) {
        dataDisk = createDisk("data-" + snapshotHeight);
        openStore(settings);
        fixture.installSnapshot(snapshotHeight);
    }

    final HistoryStatus.ArchiveStatus getArchiveStatus() {
        return fixture.getStore().getHistoryStatus().archive();
    }

    final HistoryGaps getGaps() {
        return fixture.getStore().getHistoryGaps();
    }
}
