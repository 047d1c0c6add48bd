package org.nauset.simulator.disk;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.protocol.block.Snapshot;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.unit.UnitReference;
import org.nauset.storage.LogReader;
import org.nauset.storage.LogStore;
import org.nauset.storage.ManualExecutors;
import org.nauset.storage.StartReserve;
import org.nauset.storage.StorageException;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.TestLedger;
import org.nauset.storage.TestStore;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.DiskFile;
import org.nauset.storage.disk.ForwardingDisk;

/** The store's durability contract on a disk that reorders and drops unsynced writes. */
class StoreCrashTest {
    private static final StoreSettings SETTINGS = TestStore.SETTINGS.withSegmentBytes(6000);

    private final SimulatedDisk disk = new SimulatedDisk();

    static LongStream createSeeds() {
        return LongStream.range(0, Long.getLong("nauset.storeCrashSeedCount", 100));
    }

    @ParameterizedTest
    @MethodSource("createSeeds")
    void keepsAPrefixThatIncludesEveryAcknowledgedWrite(long seed) {
        Random random = new Random(seed);
        TestStore fixture = new TestStore(disk, SETTINGS);
        List<UnitReference> loggedUnits = new ArrayList<>();
        AtomicInteger acknowledgedUnitCount = new AtomicInteger();
        long storedHeight = 0;
        for (int crashIndex = 0; crashIndex < 12; crashIndex++) {
            disk.failAfterMutations(random.nextInt(120));
            long lastHeight = storedHeight + random.nextInt(20);
            for (long height = storedHeight + 1; height <= lastHeight; height++) {
                appendRound(fixture, height);
                fixture.ledger.getRound(height).units().forEach(unit -> loggedUnits.add(unit.getReference()));
                int unitCount = loggedUnits.size();
                fixture.getStore().putSafetyRecord("signing", TestLedger.encodeLong(unitCount));
                if (random.nextBoolean()) {
                    fixture.getStore().requestSync(() -> acknowledgedUnitCount.set(unitCount));
                }
                fixture.getExecutors().runRandomTasks(random, random.nextInt(18));
            }
            crashAndRecover(fixture, random, disk);

            List<UnitReference> replayedUnits = fixture.replayUnits(1).stream()
                    .map(logged -> logged.unit().getReference())
                    .toList();
            // Replay may skip units below the floor.
            int skippedCount = replayedUnits.isEmpty() ? 0 : Collections.indexOfSubList(loggedUnits, replayedUnits);
            long floorRound = fixture.getArchive().findMissingHeight(1)
                    - TestLedger.GENESIS.parameters().gcDepth();
            assertThat(skippedCount).isNotNegative();
            assertThat(loggedUnits.subList(0, skippedCount)).allMatch(unit -> unit.round() < floorRound);
            int survivingCount = skippedCount + replayedUnits.size();
            long signedUnitCount = new ByteReader(
                            fixture.getStore().getSafetyRecords().getOrDefault("signing", TestLedger.encodeLong(0)))
                    .readLong();
            assertThat(signedUnitCount).isBetween((long) acknowledgedUnitCount.get(), (long) survivingCount);
            long previousHeight = storedHeight;
            storedHeight = fixture.getArchive().findMissingHeight(1) - 1;
            long signedRound = signedUnitCount == 0
                    ? 0
                    : loggedUnits.get((int) signedUnitCount - 1).round();
            assertThat(storedHeight).isGreaterThanOrEqualTo(Math.max(previousHeight, signedRound));
            Snapshot snapshot = fixture.getArchive().readNewestSnapshot();
            assertThat(snapshot == null ? 0 : snapshot.getHeight()).isLessThanOrEqualTo(storedHeight);
            loggedUnits.subList(survivingCount, loggedUnits.size()).clear();
            // What a completed recovery has shown must survive every later crash.
            acknowledgedUnitCount.set((int) signedUnitCount);
        }
        fixture.assertStored(1, storedHeight);
    }

    @ParameterizedTest
    @MethodSource("createSeeds")
    void ordersAnInstalledSnapshotBetweenItsNeighbours(long seed) {
        Random random = new Random(seed);
        TestStore fixture = new TestStore(disk, SETTINGS);
        AtomicBoolean isAcknowledged = new AtomicBoolean();
        disk.failAfterMutations(random.nextInt(40));
        fixture.getStore().putSafetyRecord("before", Bytes.EMPTY);
        fixture.getStore().saveSnapshot(fixture.ledger.getRound(30).snapshot());
        fixture.ledger.appendRounds(fixture.getStore(), 31, 33);
        fixture.getStore().requestSync(() -> isAcknowledged.set(true));
        fixture.getExecutors().runRandomTasks(random, random.nextInt(105));

        crashAndRecover(fixture, random, disk);

        boolean hasSnapshot = fixture.getArchive().readNewestSnapshot() != null;
        assertThat(fixture.getStore().getSafetyRecords().containsKey("before") || !hasSnapshot)
                .isTrue();
        assertThat(fixture.replayUnits(1).size()).isBetween(isAcknowledged.get() ? 12 : 0, hasSnapshot ? 12 : 0);
    }

    @ParameterizedTest
    @MethodSource("createSeeds")
    void losesNoBlockBetweenTheDataAndArchiveDirectories(long seed) {
        Random random = new Random(seed);
        SimulatedDisk archiveDisk = new SimulatedDisk();
        LogStore.initializeArchive(SETTINGS.withRetention(1, archiveDisk));
        TestStore fixture = new TestStore(disk, SETTINGS.withRetention(1, archiveDisk));
        long storedHeight = 0;
        for (int crashIndex = 0; crashIndex < 8; crashIndex++) {
            (random.nextBoolean() ? disk : archiveDisk).failAfterMutations(random.nextInt(200));
            for (long height = storedHeight + 1; height <= storedHeight + 25; height++) {
                appendRound(fixture, height);
                fixture.getStore().setFloor(height - 3, height);
                fixture.startMaintenance();
                fixture.getExecutors().runRandomTasks(random, random.nextInt(60));
            }
            crashAndRecover(fixture, random, disk, archiveDisk);
            storedHeight = Math.max(0, fixture.getArchive().getLogHeights().getLast());
            fixture.advanceTime(100);
            assertThat(fixture.getArchive().findMissingHeight(1)).isGreaterThan(storedHeight);
        }
        fixture.assertStored(1, storedHeight);
        fixture.syncStore();
        LogReader reader = LogReader.open(SETTINGS, List.of(disk, archiveDisk));
        for (long height = 1; height <= storedHeight; height++) {
            assertThat(reader.readBlock(height)).as("height=%d", height).isNotNull();
        }
    }

    @ParameterizedTest
    @MethodSource("createSeeds")
    void keepsEveryBackfilledBlockThatWasOnceStored(long seed) {
        Random random = new Random(seed);
        TestStore fixture = new TestStore(disk, SETTINGS.withFileBlockCount(4));
        fixture.installSnapshot(80);
        for (int crashIndex = 0; crashIndex < 5; crashIndex++) {
            disk.failAfterMutations(random.nextInt(400));
            // Every block is published at once, so most files are replaced several times.
            fixture.getStore().setUnobtainableHeights(LongRanges.of(1, 80));
            random.longs(25, 1, 81)
                    .forEach(height -> fixture.getStore().storeBackfilledBlock(fixture.ledger.getBlock(height)));
            fixture.advanceTime(crashIndex == 3 ? 11_000 : 200);
            LongRanges storedHeights = fixture.getArchive().getStoredHeights();

            crashAndRecover(fixture, random, disk);
            fixture.advanceTime(100);

            assertThat(fixture.getArchive().getStoredHeights().containsAll(storedHeights))
                    .isTrue();
        }
        fixture.getArchive().getStoredHeights().forEach(height -> fixture.assertStored(height, height));
    }

    @Test
    void startsAndRemovesOldBlocksWithoutAnyFreeByte() {
        StoreSettings settings = SETTINGS.withMinFreeDiskBytes(100_000);
        StartReserve.openStore(disk, settings, new ManualExecutors().createStoreExecutors())
                .close();
        try (TestStore fixture = new TestStore(disk, settings)) {
            fixture.runRounds(1, 200);
        }
        disk.setCapacityBytes(disk.getUsedBytes() - 1000);
        ManualExecutors executors = new ManualExecutors();
        assertThatThrownBy(() -> LogStore.open(disk, settings, executors.createStoreExecutors()))
                .hasMessageContaining("No space left");

        try (LogStore store =
                StartReserve.openStore(disk, settings.withRetention(1, null), executors.createStoreExecutors())) {
            store.setFloor(101, 200);
            for (long nowMillis = 0; nowMillis < 1000; nowMillis += 100) {
                store.runMaintenance(nowMillis);
                executors.runAllTasks();
            }
            assertThat(store.getSafetyRecords()).containsKey("signing");
            assertThat(store.getArchive().getFirstRetainedHeight()).isGreaterThan(1);

            assertThat(disk.listAllFiles()).doesNotContain("reserve");
            disk.setCapacityBytes(Long.MAX_VALUE);
            store.runMaintenance(1000);
            executors.runAllTasks();
            assertThat(disk.listAllFiles()).contains("reserve");
        }
    }

    /** Every byte that the store frees is taken at once, as by a logger. */
    @Test
    void startsRepeatedlyWhileAnotherProgramTakesAllFreeSpace() {
        StoreSettings settings = SETTINGS.withMinFreeDiskBytes(100_000);
        StartReserve.openStore(disk, settings, new ManualExecutors().createStoreExecutors())
                .close();
        TestStore fixture = new TestStore(disk, settings);
        fixture.runRounds(1, 200);
        fixture.close();
        Disk contendedDisk = new ForwardingDisk(disk) {
            @Override
            public DiskFile openForReading(String name) throws IOException {
                StoreCrashTest.this.disk.setCapacityBytes(StoreCrashTest.this.disk.getUsedBytes());
                return super.openForReading(name);
            }
        };

        for (int startIndex = 0; startIndex < 5; startIndex++) {
            disk.setCapacityBytes(disk.getUsedBytes());
            ManualExecutors executors = new ManualExecutors();
            StoreSettings startSettings = startIndex < 4 ? settings : settings.withRetention(1, null);
            try (LogStore store =
                    StartReserve.openStore(contendedDisk, startSettings, executors.createStoreExecutors())) {
                fixture.ledger.assertStored(store.getArchive(), 1);
                store.setFloor(101, 200);
                for (long nowMillis = 0; nowMillis < 1000; nowMillis += 100) {
                    store.runMaintenance(nowMillis);
                    executors.runAllTasks();
                }
                assertThat(store.getSafetyRecords()).containsEntry("signing", TestLedger.encodeLong(200));
                assertThat(store.getHistoryStatus().data().damagedBlockCount()).isZero();
                assertThat(store.getArchive().getFirstRetainedHeight() > 1).isEqualTo(startIndex == 4);
            }
            disk.crash(new Random(startIndex));
        }
    }

    @Test
    void startsRepeatedlyOnADiskWithoutSpaceForAnIndex() {
        StoreSettings settings = SETTINGS.withSegmentBytes(8 << 20);
        long lastHeight = 1000;
        try (TestStore fixture = new TestStore(disk, settings)) {
            fixture.runRounds(1, lastHeight);
        }
        disk.setCapacityBytes(disk.getUsedBytes() + 30_000);

        for (int startIndex = 0; startIndex < 3; startIndex++) {
            try (TestStore fixture = new TestStore(disk, settings)) {
                fixture.advanceTime(1000);
                fixture.assertStored(1, lastHeight);
                assertThat(disk.listAllFiles()).noneMatch(name -> name.endsWith(".tmp"));
            }
        }

        disk.setCapacityBytes(Long.MAX_VALUE);
        try (TestStore fixture = new TestStore(disk, settings)) {
            fixture.assertStored(1, lastHeight);
        }
    }

    @Test
    void startsOnADiskWithoutSpaceForTheDamagedIndexOfABlockFile() throws IOException {
        StoreSettings settings = SETTINGS.withFileBlockCount(1000);
        try (TestStore fixture = new TestStore(disk, settings)) {
            fixture.installSnapshot(999);
            fixture.backfillGaps();
        }
        try (DiskFile index = disk.openForWriting("history/00000000/000000000000.index")) {
            assertThat(index.getSize()).isGreaterThan(30_000);
            index.truncate(100);
        }
        disk.setCapacityBytes(disk.getUsedBytes() + 30_000);

        for (int startIndex = 0; startIndex < 2; startIndex++) {
            try (TestStore fixture = new TestStore(disk, settings)) {
                fixture.advanceTime(1000);
                fixture.assertStored(1, 999);
            }
        }
    }

    @Test
    void acknowledgesNothingUnsavedOnAFullDisk() {
        disk.setCapacityBytes(100_000);
        TestStore fixture = new TestStore(disk, SETTINGS.withMinFreeDiskBytes(30_000));
        assertThat(fixture.getStore().isNearlyFull()).isFalse();
        AtomicLong acknowledgedHeight = new AtomicLong();
        for (long height = 1; height <= 100; height++) {
            long appendedHeight = height;
            appendRound(fixture, height);
            fixture.startMaintenance();
            fixture.getStore().requestSync(() -> acknowledgedHeight.set(appendedHeight));
            fixture.getExecutors().runAllTasks();
        }
        assertThat(fixture.getStore().isFull()).isTrue();
        assertThat(fixture.getExecutors().fatalErrors).isEmpty();
        assertThat(acknowledgedHeight.get()).isBetween(10L, 99L);

        disk.setCapacityBytes(1_000_000);
        crashAndRecover(fixture, new Random(1), disk);

        fixture.assertStored(1, acknowledgedHeight.get());
        assertThat(fixture.getStore().isNearlyFull()).isFalse();
    }

    @ParameterizedTest
    @MethodSource("createSeeds")
    void keepsTheSigningRecordWhenAPowerLossInterruptsTheRetryOfAShortWrite(long seed) {
        Random random = new Random(seed);
        TestStore fixture = new TestStore(disk, SETTINGS);
        fixture.runRounds(1, 1);
        disk.setCapacityBytes(disk.getUsedBytes() + random.nextInt(1, 1000));
        fixture.getStore()
                .putSafetyRecord("unsynced", Bytes.wrap("x".repeat(1000).getBytes(US_ASCII)));
        fixture.syncStore();

        // The retry writes the whole record, and no sync task runs after it.
        disk.setCapacityBytes(Long.MAX_VALUE);
        long usedBytes = disk.getUsedBytes();
        fixture.startMaintenance();
        ManualExecutors.runQueue(fixture.getExecutors().writeTasks);
        assertThat(disk.getUsedBytes()).isGreaterThan(usedBytes);
        disk.crash(random);
        fixture.openStore();

        assertThat(fixture.getStore().getSafetyRecords()).containsEntry("signing", TestLedger.encodeLong(1));
        fixture.assertStored(1, 1);
    }

    private static void appendRound(TestStore fixture, long height) {
        fixture.ledger.appendRounds(fixture.getStore(), height, height);
        if (height % 5 == 0) {
            fixture.getStore().saveSnapshot(fixture.ledger.getRound(height).snapshot());
        }
    }

    /** Crashes, interrupts up to three recoveries with further crashes, and lets the last one finish. */
    static void crashAndRecover(TestStore fixture, Random random, SimulatedDisk... disks) {
        for (int remainingCount = random.nextInt(4); remainingCount >= 0; remainingCount--) {
            boolean isPowerLoss = random.nextInt(4) > 0;
            for (SimulatedDisk crashedDisk : disks) {
                if (isPowerLoss) {
                    crashedDisk.crash(random);
                } else {
                    crashedDisk.killProcess();
                }
            }
            if (remainingCount > 0) {
                disks[0].failAfterMutations(random.nextInt(35));
                try {
                    fixture.openStore();
                } catch (StorageException exception) {
                    assertThat(exception).hasMessageContaining("Input/output error");
                }
            }
        }
        fixture.openStore();
    }
}
