package org.nauset.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.LocalDisk;
import org.nauset.storage.file.FileKind;

class RetentionTest {
    private static final long RETENTION_BYTES = 600_000;

    @TempDir
    Path directory;

    @Test
    void removesOldBlocksAndKeepsSafetyRecords() throws IOException {
        Disk disk = createDisk("data");
        try (TestStore fixture = new TestStore(disk, TestStore.SETTINGS.withRetention(RETENTION_BYTES, null))) {
            fixture.getStore().putSafetyRecord("fork/3", TestLedger.encodeLong(3));
            fixture.runRounds(1, 700);
            long firstHeight = fixture.getArchive().getFirstRetainedHeight();
            assertThat(firstHeight).isBetween(300L, 600L);
            assertThat(fixture.getStore().getUsedBytes()).isLessThanOrEqualTo(RETENTION_BYTES);
            assertThat(FileKind.SEGMENT.listNumbers(disk).first())
                    .isGreaterThan(16)
                    .isEqualTo(FileKind.INDEX.listNumbers(disk).first());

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
    void readerExpectsOnlyTheBlocksOfItsDirectories() {
        Disk data = createDisk("data");
        Disk archive = createDisk("archive");
        try (TestStore fixture = new TestStore(data, TestStore.SETTINGS.withRetention(RETENTION_BYTES, archive))) {
            fixture.runRounds(1, 700);

            assertThat(LogReader.open(TestLedger.GENESIS, List.of(data)).getFirstExpectedHeight())
                    .isGreaterThan(1)
                    .isEqualTo(fixture.getArchive().getFirstRetainedHeight());
            assertThat(LogReader.open(TestLedger.GENESIS, List.of(archive)).getFirstExpectedHeight())
                    .isEqualTo(1);
            assertThat(LogReader.open(TestLedger.GENESIS, List.of(data, archive))
                            .getFirstExpectedHeight())
                    .isEqualTo(1);
        }
    }

    @Test
    void keepsUnitsAtOrAboveTheFloor() {
        try (TestStore fixture = new TestStore(createDisk("data"), TestStore.SETTINGS.withRetention(1, null))) {
            fixture.runRounds(1, 300);
            fixture.restartStore();

            assertThat(fixture.getArchive().getFirstRetainedHeight()).isBetween(180L, 202L);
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
            fixture.syncStore();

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
            fixture.syncStore();

            assertThat(fixture.getArchive().getFirstRetainedHeight()).isBetween(2L, 61L);
            fixture.assertStored(61, 120);
        }
    }

    @Test
    void movesSegmentsToTheArchiveDirectory() {
        Disk disk = createDisk("data");
        Disk archiveDisk = createDisk("archive");
        try (TestStore fixture = new TestStore(disk, TestStore.SETTINGS.withRetention(1, archiveDisk))) {
            fixture.runRounds(1, 300);

            LogReader reader = LogReader.open(TestLedger.GENESIS, List.of(disk, archiveDisk));

            for (long height = 1; height <= 300; height++) {
                assertThat(reader.readBlock(height).entries())
                        .isEqualTo(fixture.ledger.getBlock(height).entries());
            }
            assertThat(LogReader.open(TestLedger.GENESIS, List.of(archiveDisk)).readBlock(100))
                    .isNotNull();
            assertThat(LogReader.open(TestLedger.GENESIS, List.of(disk)).findStoredHeight(1))
                    .isGreaterThan(100);
        }
    }

    @Test
    void continuesAboveArchivedSegmentsAfterAWipe() throws IOException {
        Disk archiveDisk = createDisk("archive");
        StoreSettings settings = TestStore.SETTINGS.withRetention(1, archiveDisk);
        try (TestStore fixture = new TestStore(createDisk("data"), settings)) {
            fixture.runRounds(1, 200);
        }
        Disk emptyDisk = createDisk("wiped");
        try (TestStore fixture = new TestStore(emptyDisk, settings)) {
            fixture.runRounds(1, 30);
            fixture.restartStore();

            assertThat(FileKind.SEGMENT.listNumbers(emptyDisk).first())
                    .isEqualTo(FileKind.SEGMENT.listNumbers(archiveDisk).last() + 1);
            fixture.assertStored(1, 30);
        }
    }

    private Disk createDisk(String name) {
        return new LocalDisk(directory.resolve(name));
    }
}
