package org.nauset.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.port.ValidatorStore.LoggedUnit;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.storage.TestLedger;
import org.nauset.storage.TestStore;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.DiskFile;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.Locations;
import org.nauset.storage.log.SegmentFormat;

/** Damage to the data that signing depends on makes a start recover as from an empty disk, and keeps the history. */
class StoreDamageTest {
    private static final int ROUND_COUNT = 260;

    private final SimulatedDisk disk = new SimulatedDisk();
    private final TestStore fixture = new TestStore(disk, TestStore.SETTINGS);
    private final Random random = new Random(1);

    @Test
    void detectsEveryFlippedByteOfTheLastSyncedRecords() throws IOException {
        fixture.getStore().putSafetyRecord("signing", Bytes.EMPTY);
        fixture.runRounds(1, 1);
        String name = FileKind.SEGMENT.formatName(1);
        SimulatedDisk backup = disk.createCopy();
        for (long offset = 0; offset < getSize(backup, name); offset++) {
            disk.rollBackTo(backup);
            disk.flipByte(name, offset);
            if (offset < SegmentFormat.FIRST_RECORD_OFFSET) {
                fixture.openStore();
                assertThat(fixture.getStore().getSafetyRecords()).containsKey("signing");
                fixture.assertStored(1, 1);
            } else {
                assertRecoversAsEmptyDisk();
                assertThat(fixture.getStore().getSafetyRecords()).isEmpty();
            }
        }
    }

    @Test
    void detectsFlippedBytesWhenAPowerLossDroppedTheSyncPoint() throws IOException {
        fixture.getStore().putSafetyRecord("signing", Bytes.EMPTY);
        fixture.runRounds(1, 1);
        String name = FileKind.SEGMENT.formatName(1);
        disk.flipByte(name, SegmentFormat.SYNC_POINT_OFFSET);
        SimulatedDisk backup = disk.createCopy();
        for (long offset = SegmentFormat.FIRST_RECORD_OFFSET; offset < getSize(backup, name); offset++) {
            disk.rollBackTo(backup);
            disk.flipByte(name, offset);
            assertRecoversAsEmptyDisk();
        }
    }

    @Test
    void detectsTheTruncationOfSyncedRecords() throws IOException {
        fixture.runRounds(1, 2);
        try (DiskFile file = disk.openForWriting(FileKind.SEGMENT.formatName(1))) {
            file.truncate(file.getSize() - 1);
            file.sync();
        }
        disk.killProcess();

        assertRecoversAsEmptyDisk();

        assertThat(fixture.getStore().getSafetyRecords()).isEmpty();
    }

    @Test
    void detectsATruncationThatRemovesTheSyncPoint() throws IOException {
        fixture.runRounds(1, 2);
        try (DiskFile file = disk.openForWriting(FileKind.SEGMENT.formatName(1))) {
            file.truncate(SegmentFormat.FIRST_RECORD_OFFSET - 1);
            file.sync();
        }
        disk.killProcess();

        assertRecoversAsEmptyDisk();
    }

    @Test
    void dropsTheSigningRecordOnlyIfRecentDataIsLost() throws IOException {
        fixture.getStore().putSafetyRecord("fork/3", Bytes.EMPTY);
        List<LoggedUnit> units = new ArrayList<>();
        for (long height = 1; height <= ROUND_COUNT; height += 20) {
            fixture.runRounds(height, height + 19);
            units.addAll(fixture.replayUnits(height));
        }
        SimulatedDisk backup = disk.createCopy();
        long floorRound = ROUND_COUNT + 1L - TestLedger.GENESIS.parameters().gcDepth();
        long firstLiveSegment =
                Locations.getSegment(fixture.replayUnits(floorRound).getFirst().location());
        for (long segment = 1; segment <= Locations.getSegment(units.getLast().location()); segment++) {
            long damagedSegment = segment;
            long location = units.stream()
                    .mapToLong(LoggedUnit::location)
                    .filter(value -> Locations.getSegment(value) == damagedSegment)
                    .max()
                    .orElseThrow();
            disk.rollBackTo(backup);
            if (segment % 3 == 0) {
                disk.deleteFile(FileKind.SEGMENT.formatName(segment));
                disk.syncDirectory(Disk.ROOT);
            } else {
                disk.flipByte(FileKind.SEGMENT.formatName(segment), Locations.getOffset(location) + 20);
            }

            StoreCrashTest.crashAndRecover(fixture, random, disk);

            boolean isIntact = segment < firstLiveSegment;
            assertThat(fixture.getStore().getSafetyRecords().containsKey("signing"))
                    .as("segment=%d", segment)
                    .isEqualTo(isIntact);
            assertThat(fixture.getStore().getSafetyRecords()).containsKey("fork/3");
            assertThat(fixture.replayUnits(floorRound)).hasSize(isIntact ? 400 : 0);
            LongStream.rangeClosed(1, ROUND_COUNT).forEach(fixture.getArchive()::readBlock);
            assertThat(fixture.getArchive().getStoredHeights().countValues())
                    .isGreaterThanOrEqualTo(ROUND_COUNT - (segment % 3 == 0 ? 10 : 1));
            fixture.backfillGaps();
            LongStream.rangeClosed(251, ROUND_COUNT)
                    .forEach(height -> fixture.getStore().appendFetchedBlock(fixture.ledger.getBlock(height)));
            fixture.restartStore();
            fixture.assertStored(1, ROUND_COUNT);
        }
    }

    @Test
    void stopsAcknowledgingWhenAUnitAboveTheFloorIsDamaged() throws IOException {
        fixture.runRounds(1, ROUND_COUNT);
        long location = fixture.replayUnits(200).getFirst().location();
        disk.flipByte(FileKind.SEGMENT.formatName(Locations.getSegment(location)), Locations.getOffset(location));

        assertThatThrownBy(() -> fixture.getStore().readUnit(location)).hasMessageContaining(".log is damaged");
        AtomicBoolean isAcknowledged = new AtomicBoolean();
        fixture.getStore().requestSync(() -> isAcknowledged.set(true));
        fixture.getExecutors().runAllTasks();

        assertThat(isAcknowledged).isFalse();
        assertThat(fixture.getExecutors().fatalErrors).hasSize(1);
        assertRecoversAsEmptyDisk();
    }

    @Test
    void doesNotTakeAnErasedFirstSectorForAnEmptySegment() throws IOException {
        fixture.runRounds(1, 20);
        long segment = Locations.getSegment(fixture.replayUnits(20).getLast().location());
        try (DiskFile file = disk.openForWriting(FileKind.SEGMENT.formatName(segment))) {
            file.write(0, Bytes.wrap(new byte[DiskFile.SECTOR_BYTES]));
            file.sync();
        }

        assertRecoversAsEmptyDisk();
    }

    @Test
    void replacesDamagedIndexesSummariesAndSnapshotsWithoutStopping() throws IOException {
        fixture.runRounds(1, ROUND_COUNT);
        SimulatedDisk backup = disk.createCopy();
        for (int trial = 0; trial < 10; trial++) {
            disk.rollBackTo(backup);
            for (String name : disk.listAllFiles()) {
                if (!name.endsWith(".log")) {
                    disk.flipByte(name, random.nextLong(getSize(disk, name)));
                }
            }

            fixture.openStore();

            fixture.assertStored(1, ROUND_COUNT);
            fixture.runRounds(ROUND_COUNT + 1, ROUND_COUNT + 20);
            fixture.assertStored(1, ROUND_COUNT + 20);
            assertThat(fixture.replayUnits(ROUND_COUNT)).hasSize(84);
            assertThat(fixture.getExecutors().fatalErrors).isEmpty();
        }
    }

    @Test
    void treatsTheLossOfAnInstalledSnapshotAsDamage() throws IOException {
        fixture.getStore().saveSnapshot(fixture.ledger.getRound(30).snapshot());
        fixture.runRounds(31, 35);
        disk.flipByte(FileKind.SNAPSHOT.formatName(30), 100);
        disk.killProcess();

        assertRecoversAsEmptyDisk();

        assertThat(fixture.getStore().getSafetyRecords()).isEmpty();
        assertThat(fixture.getArchive().readNewestSnapshot()).isNull();
        assertThat(fixture.replayUnits(1)).isEmpty();
    }

    /** The first start already repairs, also if further crashes interrupt it. */
    private void assertRecoversAsEmptyDisk() {
        StoreCrashTest.crashAndRecover(fixture, random, disk);
        assertThat(fixture.getStore().getSafetyRecords()).doesNotContainKey("signing");
        assertThat(fixture.replayUnits(1)).isEmpty();
    }

    private static long getSize(Disk source, String name) throws IOException {
        try (DiskFile file = source.openForReading(name)) {
            return file.getSize();
        }
    }
}
