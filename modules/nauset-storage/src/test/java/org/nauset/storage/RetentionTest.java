package org.nauset.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Entry;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.FileListing;

class RetentionTest extends StoreTestBase {
    private static final long RETENTION_BYTES = 600_000;

    @Test
    void removesOldBlocksAndKeepsSafetyRecords() throws IOException {
        Disk disk = createDisk("data");
        try (TestStore fixture = new TestStore(disk, TestStore.SETTINGS.withRetention(RETENTION_BYTES, null))) {
            fixture.getStore().putSafetyRecord("fork/3", TestLedger.encodeLong(3));
            fixture.runRounds(1, 700);
            fixture.advanceTime(300);
            long firstHeight = fixture.getArchive().getFirstRetainedHeight();
            assertThat(firstHeight).isBetween(300L, 600L);
            assertThat(fixture.getStore().getUsedBytes()).isLessThanOrEqualTo(RETENTION_BYTES);
            assertThat(FileListing.listRoot(disk).getNumbers(FileKind.SEGMENT).getFirst())
                    .isGreaterThan(16)
                    .isEqualTo(FileListing.listRoot(disk)
                            .getNumbers(FileKind.INDEX)
                            .getFirst());

            fixture.restartStore();
            fixture.getStore().appendFetchedBlock(fixture.ledger.getBlock(firstHeight - 1));

            assertThat(fixture.getStore().getSafetyRecords()).containsKeys("fork/3", "signing");
            assertThat(fixture.getArchive().getFirstRetainedHeight()).isEqualTo(firstHeight);
            assertThat(fixture.getArchive().getFirstRetainedPosition())
                    .isEqualTo(fixture.ledger.getBlock(firstHeight).getHeader().firstPosition());
            assertThat(fixture.getArchive().findMissingHeight(1)).isEqualTo(701);
            LongStream.range(1, firstHeight)
                    .forEach(height -> fixture.ledger.assertAbsent(fixture.getArchive(), height));
            fixture.assertStored(firstHeight, 700);
        }
    }

    @Test
    void readerExpectsOnlyTheRetainedBlocksOfADataDirectory() {
        openStore(initializeArchive(RETENTION_BYTES));
        fixture.runRounds(1, 700);
        fixture.advanceTime(300);

        assertThat(LogReader.open(TestStore.SETTINGS, List.of(dataDisk)).getFirstExpectedHeight())
                .isGreaterThan(1)
                .isEqualTo(fixture.getArchive().getLogHeights().getFirst());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readerFollowsBlocksThatMoveToTheArchive(boolean hasReadHeights) {
        openStore(initializeArchive(1));
        fixture.runRounds(1, 205);
        LogReader reader = LogReader.open(TestStore.SETTINGS, List.of(dataDisk, archiveDisk));
        if (hasReadHeights) {
            reader.readStoredHeights();
        }
        fixture.runRounds(206, 400);

        assertThat(reader.readStoredHeights().containsAll(LongRanges.of(1, 205)))
                .isTrue();
        for (long height = 1; height <= 205; height++) {
            CertifiedBlock block = fixture.ledger.getBlock(height);
            assertThat(reader.readBlock(height).checkpoint()).isEqualTo(block.checkpoint());
            for (Entry entry : block.entries()) {
                assertThat(reader.findBlock(entry.position()).getHeight()).isEqualTo(height);
            }
        }
    }

    @Test
    void keepsUnitsAtOrAboveTheFloor() {
        try (TestStore fixture = new TestStore(createDisk("data"), TestStore.SETTINGS.withRetention(1, null))) {
            fixture.runRounds(1, 300);
            fixture.restartStore();

            assertThat(fixture.getArchive().getFirstRetainedHeight()).isBetween(160L, 202L);
            assertThat(fixture.replayUnits(201)).hasSize(400);
        }
    }

    @Test
    void keepsBlocksAboveTheDurableSnapshot() {
        try (TestStore fixture = new TestStore(createDisk("data"), TestStore.SETTINGS.withRetention(1, null))) {
            fixture.runRounds(1, 99);
            fixture.ledger.appendRounds(fixture.getStore(), 100, 120);
            fixture.syncStore();
            fixture.getStore().saveSnapshot(fixture.ledger.getRound(120).snapshot());

            fixture.getStore().setFloor(1000, 120);
            fixture.advanceTime(300);

            assertThat(fixture.getArchive().getFirstRetainedHeight()).isBetween(30L, 51L);
            fixture.assertStored(51, 120);
        }
    }

    @Test
    void keepsBlocksAboveTheReplicatedHeight() {
        try (TestStore fixture = new TestStore(createDisk("data"), TestStore.SETTINGS.withRetention(1, null))) {
            for (long height = 1; height <= 120; height++) {
                fixture.ledger.appendRounds(fixture.getStore(), height, height);
                fixture.syncStore();
            }
            fixture.getStore().saveSnapshot(fixture.ledger.getRound(120).snapshot());
            fixture.syncStore();

            fixture.getStore().setFloor(1000, 60);
            fixture.advanceTime(300);

            assertThat(fixture.getArchive().getFirstRetainedHeight()).isBetween(2L, 61L);
            fixture.assertStored(61, 120);
        }
    }

    @Test
    void endsABackfillWithTheNewestHeightsThatFit() {
        replaceDataDisk(TestStore.SETTINGS.withRetention(RETENTION_BYTES, null), 2000);
        fixture.runRounds(2001, 2010);

        LongRanges fetchedHeights = fixture.backfillGaps();
        // The first segments have become removable, and removing them would hide every backfilled block.
        fixture.runRounds(2011, 2160);
        fixture.advanceTime(300);

        long firstHeight = fixture.getArchive().getFirstRetainedHeight();
        assertThat(fetchedHeights.getFirst()).isGreaterThan(1300);
        assertThat(firstHeight).isLessThan(1950);
        assertThat(fixture.getStore().getUsedBytes()).isBetween(RETENTION_BYTES - 20_000, RETENTION_BYTES);
        fixture.restartStore();
        assertThat(getGaps().missingHeights()).isEqualTo(LongRanges.EMPTY);
        fixture.assertStored(firstHeight, 2160);
    }

    @Test
    void pausesABackfillWhileRetentionWaitsForTheArchive() {
        replaceDataDisk(TestStore.SETTINGS.withRetention(1, archiveDisk), 2000);

        while (!getGaps().logHeights().isEmpty()) {
            fixture.getStore()
                    .storeBackfilledBlock(
                            fixture.ledger.getBlock(getGaps().logHeights().getLast()));
            fixture.advanceTime(100);
        }

        assertThat(fixture.getStore().getUsedBytes()).isLessThan(100_000);
        assertThat(getGaps().missingHeights().getFirst()).isEqualTo(1);
    }

    @Test
    void endsABackfillAtTheLimitAlthoughTheOpenSegmentHasOlderBlocks() {
        openStore(TestStore.SETTINGS.withRetention(RETENTION_BYTES, null).withSegmentBytes(128 << 20));
        fixture.runRounds(1, 10);
        fixture.installSnapshot(2000);
        fixture.runRounds(2001, 2002);
        fixture.backfillGaps();
        fixture.advanceTime(300);

        assertThat(fixture.getStore().getUsedBytes()).isLessThan(RETENTION_BYTES + 100_000);
        fixture.assertStored(fixture.getArchive().getFirstRetainedHeight(), 2002);
    }

    @Test
    void pausesABackfillBeforeTheDiskIsFull() {
        replaceDataDisk(TestStore.SETTINGS, 200);
        dataDisk.freeBytes = StoreSettings.DEFAULT_MIN_FREE_DISK_BYTES - 1;
        fixture.advanceTime(200);
        assertThat(getGaps().logHeights()).isEqualTo(LongRanges.EMPTY);

        dataDisk.freeBytes = StoreSettings.DEFAULT_MIN_FREE_DISK_BYTES;
        fixture.advanceTime(200);
        assertThat(getGaps().logHeights()).isEqualTo(LongRanges.of(1, 200));
    }

    @Test
    void deletesNoFileThatAnOperatorHasMovedBack() throws IOException {
        openStore(initializeArchive(1));
        fixture.runRounds(1, 60);
        TestDisk oldFiles = createDisk("old");
        dataDisk.copyFilesTo(oldFiles, ".log");
        dataDisk.copyFilesTo(oldFiles, ".index");
        archiveDisk.copyFilesTo(createDisk("old/history"), ".blocks");
        archiveDisk.copyFilesTo(createDisk("old/history"), ".index");
        Files.writeString(oldFiles.directory.resolve("notes.tmp"), "");
        fixture.runRounds(61, 300);

        fixture.close();
        oldFiles.copyFilesTo(dataDisk, "");
        fixture.openStore();
        fixture.runRounds(301, 420);

        assertThat(dataDisk.listNames("")).containsAll(oldFiles.listNames(""));
        assertThat(fixture.getArchive().getLogHeights().getFirst()).isGreaterThan(250);
    }
}
