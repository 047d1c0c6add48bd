package org.nauset.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.protocol.block.Entry;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.history.IntegrityStatus;

/** Damage and read errors in old data, while the store keeps running. */
class RepairTest extends StoreTestBase {
    @ParameterizedTest
    @ValueSource(longs = {16 << 10, 128 << 20})
    void losesOneBlockToAFlippedBitInASealedOrOpenSegment(long segmentBytes) throws IOException {
        openStore(TestStore.SETTINGS.withSegmentBytes(segmentBytes));
        fixture.runRounds(1, 300);
        dataDisk.flipPayloadBit(fixture.ledger.getBlock(25));

        fixture.ledger.assertAbsent(fixture.getArchive(), 25);
        fixture.assertStored(1, 24);
        fixture.assertStored(26, 300);
        fixture.restartStore();

        assertThat(fixture.getStore().getSafetyRecords()).containsEntry("signing", TestLedger.encodeLong(300));
        assertThat(fixture.replayUnits(201)).hasSize(400);
        assertThat(fixture.backfillGaps()).isEqualTo(LongRanges.of(25));
        fixture.restartStore();
        fixture.assertStored(1, 300);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheSigningRecordAfterDetectedDamageInASegmentJustBelowTheFloor(boolean hasEarlierRestart)
            throws IOException {
        openStore(TestStore.SETTINGS);
        fixture.runRounds(1, 60);
        if (hasEarlierRestart) {
            fixture.restartStore();
        }
        // The floor reaches 31: above the segment of round 12, but below the periodic mark at round 33.
        fixture.runRounds(61, 130);
        dataDisk.flipPayloadBit(fixture.ledger.getBlock(12));
        fixture.ledger.assertAbsent(fixture.getArchive(), 12);

        fixture.restartStore();

        assertThat(fixture.getStore().getSafetyRecords()).containsEntry("signing", TestLedger.encodeLong(130));
        assertThat(fixture.replayUnits(31)).hasSize(400);
    }

    @Test
    void scrubFindsDamageThatNobodyReadsAndCountsItOnce() throws IOException {
        openStore(TestStore.SETTINGS);
        fixture.runRounds(1, 300);
        dataDisk.flipPayloadBit(fixture.ledger.getBlock(25));
        dataDisk.flipPayloadBit(fixture.ledger.getBlock(120));

        fixture.advanceTime(SCRUB_MILLIS);
        assertThat(getDataStatus().unrepairedBlockCount()).isEqualTo(2);
        assertThat(fixture.backfillGaps()).containsExactly(25L, 120L);
        fixture.advanceTime(SCRUB_MILLIS);

        assertThat(getDataStatus())
                .isEqualTo(new IntegrityStatus(getDataStatus().scrubbedBytes(), 2, 0, 2, 2, 0));
        fixture.assertStored(1, 300);
    }

    @Test
    void scrubKeepsItsRateAndContinuesAfterARestart() throws IOException {
        // A small block costs 64 KiB, so this is at most 10 blocks per second.
        openStore(TestStore.SETTINGS.withScrub(640 << 10, 30_000));
        fixture.runRounds(1, 500);
        dataDisk.flipPayloadBit(fixture.ledger.getBlock(25));

        // The pass began at height 300, and has reached about 125.
        fixture.restartStore();
        fixture.advanceTime(36_000);
        assertThat(getGaps().missingHeights()).isEqualTo(LongRanges.EMPTY);
        fixture.advanceTime(10_000);
        assertThat(getGaps().missingHeights()).isEqualTo(LongRanges.of(25));
    }

    @Test
    void repairsTheLogAndTheArchiveFromEachOther() throws IOException {
        openStore(initializeArchive(StoreSettings.UNLIMITED_RETENTION));
        fixture.runRounds(1, 300);
        dataDisk.flipPayloadBit(fixture.ledger.getBlock(25));
        archiveDisk.flipPayloadBit(fixture.ledger.getBlock(26));

        fixture.advanceTime(SCRUB_MILLIS);

        assertThat(getDataStatus().repairedBlockCount()).isEqualTo(1);
        assertThat(getArchiveStatus().integrity().repairedBlockCount()).isEqualTo(1);
        assertThat(LogReader.open(TestStore.SETTINGS, List.of(dataDisk)).readBlock(25))
                .isNotNull();
        assertThat(LogReader.open(TestStore.SETTINGS, List.of(archiveDisk)).readBlock(26))
                .isNotNull();
    }

    @Test
    void losesAtMostOneBlockToAnyByteOfASegmentWithoutItsIndex() throws IOException {
        openStore(TestStore.SETTINGS);
        fixture.runRounds(1, 200);
        String name = FileKind.SEGMENT.formatName(2);

        // The step is coprime to the sizes of the records, so every part of a record is hit.
        for (int offset = 0; offset < 3000; offset += 23) {
            dataDisk.flipBit(name, offset);
            dataDisk.deleteFile(FileKind.INDEX.formatName(2));
            assertThat(LongStream.rangeClosed(1, 20)
                            .filter(height -> fixture.getArchive().readBlock(height) == null))
                    .as("offset=%d", offset)
                    .hasSizeLessThanOrEqualTo(2);
            assertThat(getGaps().missingHeights().countValues()).isLessThanOrEqualTo(1);
            dataDisk.flipBit(name, offset);
        }
    }

    @Test
    void changesNoFileDuringAnOutageOfReads() throws IOException {
        openStore(TestStore.SETTINGS.withScrub(1 << 20, 0));
        fixture.runRounds(1, 300);
        List<String> segments = dataDisk.listNames(".log");
        dataDisk.readFault = (_, _, _) -> true;

        Entry entry = fixture.ledger.getBlock(25).entries().getFirst();
        assertThat(fixture.getArchive().readBlock(25)).isNull();
        assertThat(fixture.getArchive().findPositionByOrdinal(entry.clientId(), entry.ordinal()))
                .isEqualTo(BlockArchive.NOT_FOUND);
        assertThat(fixture.getArchive().findMissingHeight(1)).isEqualTo(1);
        fixture.advanceTime(10_000);
        dataDisk.readFault = TestDisk.NO_READ_FAULT;
        fixture.advanceTime(3000);

        assertThat(getDataStatus().readErrorCount()).isPositive();
        assertThat(getDataStatus().damagedBlockCount()).isZero();
        assertThat(fixture.getArchive().findMissingHeight(1)).isEqualTo(301);
        assertThat(dataDisk.listNames(".log")).isEqualTo(segments);
        fixture.assertStored(1, 300);
    }

    @Test
    void keepsSealingSegmentsDuringAnOutageOfReadsRightAfterAStart() {
        openStore(TestStore.SETTINGS);
        fixture.runRounds(1, 20);
        fixture.restartStore();

        dataDisk.readFault = (_, _, _) -> true;
        fixture.runRounds(21, 200);
        dataDisk.readFault = TestDisk.NO_READ_FAULT;

        openStore(TestStore.SETTINGS);
        fixture.assertStored(1, 200);
    }

    @Test
    void startsIntactAfterStartsThatFailedOnReadErrors() {
        openStore(TestStore.SETTINGS);
        fixture.runRounds(1, 120);
        fixture.close();

        for (String suffix : List.of("", ".index", ".snapshot", "10.log")) {
            dataDisk.readFault = (name, _, _) -> name.endsWith(suffix);
            assertThatThrownBy(fixture::openStore)
                    .hasRootCauseMessage("Input/output error")
                    .hasMessageNotContaining("damaged");
        }
        dataDisk.readFault = TestDisk.NO_READ_FAULT;
        fixture.openStore();

        assertThat(fixture.getStore().getSafetyRecords()).containsKey("signing");
        assertThat(fixture.getArchive().readNewestSnapshot().getHeight()).isEqualTo(100);
        fixture.assertStored(1, 120);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacesTheBlockOnABadSector(boolean isInArchive) throws IOException {
        openStore(isInArchive ? initializeArchive(1) : TestStore.SETTINGS);
        fixture.runRounds(1, 300);
        TestDisk disk = isInArchive ? archiveDisk : dataDisk;
        Map.Entry<String, Integer> sector = disk.findPayload(fixture.ledger.getBlock(25));
        disk.readFault = (name, offset, endOffset) ->
                name.equals(sector.getKey()) && offset <= sector.getValue() && sector.getValue() < endOffset;

        fixture.advanceTime(SCRUB_MILLIS);
        assertThat(fixture.backfillGaps()).isEqualTo(LongRanges.of(25));

        // The archive's replacement file lies on other sectors.
        archiveDisk.readFault = TestDisk.NO_READ_FAULT;
        fixture.assertStored(1, 300);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void fetchesEveryUnreadableBlockOfALongHistory(int heightStep) {
        int blockCount = 4200 * heightStep;
        fixture = new TestStore(dataDisk, TestStore.SETTINGS.withSegmentBytes(1 << 20), new TestLedger(1, 20, 0, 40));
        LongStream.rangeClosed(1, blockCount)
                .forEach(height -> fixture.getStore().appendFetchedBlock(fixture.ledger.getBlock(height)));
        fixture.syncStore();
        dataDisk.readFault = (name, _, _) -> name.endsWith(".log");
        LongRanges heights =
                LongRanges.ofValues(LongStream.rangeClosed(1, blockCount).filter(height -> height % heightStep == 0));
        heights.forEach(
                height -> assertThat(fixture.getArchive().readBlock(height)).isNull());

        assertThat(heights.subtract(getGaps().missingHeights())).isEqualTo(LongRanges.EMPTY);
    }

    @Test
    void startsFromAnOlderSnapshotIfTheNewestIsUnreadable() throws IOException {
        openStore(TestStore.SETTINGS);
        fixture.runRounds(1, 160);
        String newestName = dataDisk.listNames(".snapshot").getLast();
        dataDisk.readFault = (name, _, endOffset) -> name.equals(newestName) && endOffset > 100;
        fixture.restartStore();

        assertThat(fixture.getArchive().readNewestSnapshot().getHeight()).isEqualTo(100);
        assertThat(fixture.getStore().getSafetyRecords()).containsKey("signing");
        assertThat(dataDisk.listNames(".snapshot")).contains(newestName);
        fixture.assertStored(1, 160);
    }

    @Test
    void keepsTheSigningRecordWhileAnInstalledSnapshotIsUnreadable() throws IOException {
        openStore(TestStore.SETTINGS);
        fixture.runRounds(1, 60);
        fixture.installSnapshot(130);
        fixture.runRounds(131, 135);
        String newestName = dataDisk.listNames(".snapshot").getLast();
        dataDisk.readFault = (name, _, _) -> name.equals(newestName);
        assertThatThrownBy(fixture::restartStore).hasRootCauseMessage("Input/output error");

        dataDisk.readFault = TestDisk.NO_READ_FAULT;
        fixture.openStore();
        assertThat(fixture.getStore().getSafetyRecords()).containsKey("signing");
    }

    @ParameterizedTest
    @ValueSource(longs = {25, 290})
    void startsDespiteABadSectorInTheNewestSegment(long height) throws IOException {
        openStore(TestStore.SETTINGS.withSegmentBytes(128 << 20));
        fixture.runRounds(1, 300);
        Map.Entry<String, Integer> sector = dataDisk.findPayload(fixture.ledger.getBlock(height));
        dataDisk.readFault = (name, offset, endOffset) ->
                name.equals(sector.getKey()) && offset <= sector.getValue() && sector.getValue() < endOffset;
        fixture.restartStore();
        fixture.restartStore();

        assertThat(fixture.getStore().getSafetyRecords().containsKey("signing")).isEqualTo(height == 25);
        assertThat(fixture.backfillGaps().countValues()).isBetween(1L, 5L);
        fixture.assertStored(1, 300);
    }

    @Test
    void startsDespiteABadSectorInASegmentOfOnePage() throws IOException {
        openStore(TestStore.SETTINGS);
        fixture.runRounds(1, 20);
        fixture.restartStore();
        String name = dataDisk.listNames(".log").getLast();
        assertThat(Files.size(dataDisk.directory.resolve(name))).isBetween(100L, 4096L);
        dataDisk.readFault = (readName, _, _) -> readName.equals(name);
        fixture.restartStore();

        assertThat(fixture.getStore().getSafetyRecords()).doesNotContainKey("signing");
        fixture.assertStored(1, 20);
    }

    @Test
    void countsDamageThatAStartFinds() throws IOException {
        openStore(TestStore.SETTINGS);
        fixture.runRounds(1, 20);
        dataDisk.flipPayloadBit(fixture.ledger.getBlock(20));
        fixture.restartStore();

        assertThat(getDataStatus().damagedBlockCount()).isPositive();
    }

    @Test
    void ignoresACopyInASubdirectoryWithEightDigits() throws IOException {
        openStore(TestStore.SETTINGS);
        fixture.runRounds(1, 60);
        fixture.close();
        TestDisk copy = createDisk("copy");
        dataDisk.copyFilesTo(copy, "");
        Files.move(copy.directory, dataDisk.directory.resolve("20270108"));
        fixture.openStore();
        fixture.runRounds(61, 70);

        assertThat(fixture.replayUnits(1)).hasSize(280);
        assertThat(LogReader.open(TestStore.SETTINGS, List.of(dataDisk)).readStoredHeights())
                .isEqualTo(LongRanges.of(1, 70));
        fixture.assertStored(1, 70);
    }

    @Test
    void fetchesOnlyTheBlocksOfADeletedSegment() throws IOException {
        openStore(TestStore.SETTINGS);
        fixture.runRounds(1, 300);
        dataDisk.deleteFile(FileKind.SEGMENT.formatName(3));
        dataDisk.deleteFile(FileKind.INDEX.formatName(3));
        fixture.restartStore();

        fixture.advanceTime(SCRUB_MILLIS);

        assertThat(fixture.getStore().getSafetyRecords()).containsKey("signing");
        assertThat(fixture.backfillGaps().countValues()).isBetween(5L, 10L);
        fixture.assertStored(1, 300);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 3})
    void countsTheBlocksOfASegmentThatIsMissingWithItsIndexOnce(long number) throws IOException {
        openStore(TestStore.SETTINGS);
        fixture.runRounds(1, 300);
        fixture.close();
        for (String name : dataDisk.listNames(".summary")) {
            dataDisk.deleteFile(name);
        }
        dataDisk.deleteFile(FileKind.SEGMENT.formatName(number));
        dataDisk.deleteFile(FileKind.INDEX.formatName(number));
        fixture.openStore();
        fixture.advanceTime(1000);

        assertThat(getDataStatus().damagedBlockCount())
                .isPositive()
                .isEqualTo(getGaps().missingHeights().countValues());
        fixture.advanceTime(SCRUB_MILLIS);
        fixture.backfillGaps();
        fixture.restartStore();
        fixture.advanceTime(1000);
        assertThat(getDataStatus().damagedBlockCount()).isZero();
        fixture.assertStored(1, 300);
    }

    private IntegrityStatus getDataStatus() {
        return fixture.getStore().getHistoryStatus().data();
    }
}
