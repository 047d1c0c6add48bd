package org.nauset.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.storage.MemoryObjectStore.Fault;
import org.nauset.storage.history.ArchiveImport;

class ObjectStorageTest extends ObjectStorageTestBase {
    @Test
    void servesReleasedBlocksFromTheStore() throws IOException {
        openStore(initializeObjects(1));
        fixture.runRounds(1, 305);

        assertThat(getObjectStatus().problem()).isNull();
        assertThat(getObjectStatus().lagFileCount()).isZero();
        assertThat(archiveDisk.listNames(".released")).hasSizeGreaterThan(15);
        assertThat(getObjectStatus().releasedFileCount())
                .isEqualTo(30 - archiveDisk.listNames(".blocks").size());
        fixture.assertStored(1, 305);

        int putCount = objectStore.putCount;
        fixture.restartStore();
        fixture.advanceTime(SCRUB_MILLIS);
        fixture.assertStored(1, 305);
        assertThat(objectStore.putCount).isEqualTo(putCount);
        assertThat(getArchiveStatus().integrity().readErrorCount()).isZero();
    }

    @Test
    void servesInboxesAndBlocksThatSpanFrames() throws IOException {
        fixture = new TestStore(dataDisk, initializeObjects(1), new TestLedger(1, 20, 2, 30_000).withInboxes(8));
        fixture.runRounds(1, 205);

        assertThat(objectStore.objects.get(objectStore.findKey(1, ".blocks"))).hasSizeGreaterThan(1 << 20);
        assertThat(archiveDisk.listNames(".released")).hasSizeGreaterThan(5);
        fixture.assertStored(1, 205);
        for (long ordinal = 0; ordinal < 20; ordinal++) {
            assertThat(fixture.getArchive().readInboxSlice(3, ordinal).entries())
                    .isNotEmpty();
        }
    }

    @Test
    void keepsFilesWhileTheDataDirectoryHasTheirBlocks() throws IOException {
        openStore(initializeObjects(StoreSettings.UNLIMITED_RETENTION));
        fixture.runRounds(1, 35);

        assertThat(archiveDisk.listNames(".released")).isEmpty();
        assertThat(objectStore.objects).hasSize(6);
        byte[] object = objectStore.objects.get(objectStore.findKey(1, ".blocks"));
        try (InputStream content = new ZstdInputStream(new ByteArrayInputStream(object))) {
            assertThat(archiveDisk.directory.resolve("00000000/000000000001.blocks"))
                    .hasBinaryContent(content.readAllBytes());
        }
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
    void releasesNothingToAFaultyStore(Fault fault) throws IOException {
        objectStore.fault = fault;
        openStore(initializeObjects(1));
        fixture.runRounds(1, 305);

        assertThat(archiveDisk.listNames(".released")).isEmpty();
        assertThat(getObjectStatus().problem()).isNotNull();
        assertThat(getArchiveStatus().problem()).isNull();
        assertThat(fixture.getArchive().getLogHeights().getFirst()).isGreaterThan(150);
        fixture.assertStored(1, 305);

        objectStore.fault = Fault.NONE;
        fixture.advanceTime(30_000);
        assertThat(archiveDisk.listNames(".released")).hasSizeGreaterThan(15);
        assertThat(getObjectStatus().problem()).isNull();
        fixture.assertStored(1, 305);
    }

    /** The alert NausetObjectStoreFailing restarts its timer after any break. The loop spans three retries. */
    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
    void reportsAFaultyStoreWithoutABreak(Fault fault) {
        objectStore.fault = fault;
        openStore(initializeObjects(1));
        fixture.runRounds(1, 205);

        for (int stepCount = 0; stepCount < 60; stepCount++) {
            fixture.advanceTime(500);
            assertThat(getObjectStatus().problem()).isNotNull();
        }
    }

    @Test
    void hungStoreDelaysNeitherArchivingNorRetention() {
        heldTransfers = new ArrayList<>();
        openStore(initializeObjects(1));
        fixture.runRounds(1, 405);

        assertThat(heldTransfers).hasSize(1);
        assertThat(getObjectStatus().problem()).contains("has not returned");
        assertThat(getObjectStatus().lagFileCount()).isEqualTo(40);
        assertThat(fixture.getArchive().getLogHeights().getFirst()).isGreaterThan(250);
        fixture.assertStored(1, 405);
    }

    @ParameterizedTest
    @EnumSource(names = {"ABSENT", "FLIPS_READS", "EMPTY"})
    void failedReadsNeitherPruneNorDropABlock(Fault fault) {
        openStore(initializeObjects(1));
        fixture.runRounds(1, 305);
        fixture.restartStore();
        fixture.advanceTime(100);
        fixture.getStore().setUnobtainableHeights(LongRanges.of(1, 150));

        objectStore.fault = fault;
        for (long height = 1; height <= 50; height++) {
            assertThat(fixture.getArchive().readBlock(height)).isNull();
        }
        fixture.advanceTime(SCRUB_MILLIS);
        assertNothingIsPruned();
        assertThat(fixture.getArchive().hasUnreadableBlocks()).isTrue();
        assertThat(getObjectStatus().problem()).isNotNull();
        assertThat(getArchiveStatus().integrity().damagedBlockCount()).isZero();

        objectStore.fault = Fault.NONE;
        fixture.advanceTime(40_000);
        fixture.assertStored(1, 305);
        assertThat(getObjectStatus().problem()).isNull();
    }

    @Test
    void outageCostsOneRequestAndNoFetchFromPeers() {
        openStore(initializeObjects(1));
        fixture.runRounds(1, 305);

        objectStore.fault = Fault.ABSENT;
        objectStore.readCount = 0;
        for (long height = 1; height <= 50; height++) {
            assertThat(fixture.getArchive().readBlock(height)).isNull();
        }
        fixture.advanceTime(5000);

        assertThat(objectStore.readCount).isEqualTo(1);
        assertThat(getGaps().archiveHeights()).isEqualTo(LongRanges.EMPTY);
    }

    @ParameterizedTest
    @ValueSource(strings = {"deleted", "flipped", "swapped"})
    void replacesADamagedObjectFromPeers(String fault) throws IOException {
        openStore(initializeObjects(1));
        fixture.runRounds(1, 305);
        String key = objectStore.findKey(2, ".blocks");
        byte[] original = objectStore.objects.get(key).clone();
        switch (fault) {
            case "deleted" -> objectStore.objects.remove(key);
            case "flipped" -> objectStore.objects.get(key)[original.length / 2] ^= 1;
            default -> objectStore.objects.put(key, objectStore.objects.get(objectStore.findKey(3, ".blocks")));
        }

        assertThat(fixture.getArchive().readBlock(25)).isNull();
        fixture.advanceTime(200);
        assertThat(getObjectStatus().problem()).contains("missing or damaged");
        assertThat(fixture.backfillGaps()).isEqualTo(LongRanges.of(20, 29));
        fixture.advanceTime(30_000);

        fixture.assertStored(1, 305);
        if (fault.equals("swapped")) {
            assertThat(getObjectStatus().problem()).contains("holds other blocks");
            objectStore.objects.remove(key);
            fixture.advanceTime(30_000);
        }
        assertThat(objectStore.objects.get(key)).isEqualTo(original);
        assertThat(archiveDisk.directory.resolve("00000000/000000000002.blocks"))
                .doesNotExist();
        assertThat(getObjectStatus().problem()).isNull();
    }

    @Test
    void samplingFindsLostObjectsThatNobodyReads() {
        openStore(initializeObjects(1));
        fixture.runRounds(1, 305);
        objectStore.objects.clear();

        fixture.advanceTime(SCRUB_MILLIS);

        assertThat(getObjectStatus().problem()).contains("missing or damaged");
        assertThat(getGaps().archiveHeights().isEmpty()).isFalse();
    }

    @Test
    void restoresTheHistoryAfterTheLossOfBothVolumes() throws IOException {
        openStore(initializeObjects(1));
        fixture.runRounds(1, 300);
        archiveDisk = createDisk("new-archive");
        objectStore.fault = Fault.ABSENT;
        replaceDataDisk(initializeObjects(1), 300);
        fixture.getStore().setUnobtainableHeights(LongRanges.of(1, 299));
        fixture.runRounds(301, 505);
        assertNothingIsPruned();

        objectStore.fault = Fault.NONE;
        fixture.advanceTime(30_000);

        fixture.assertStored(1, 299);
        assertThat(archiveDisk.directory.resolve("00000000/000000000000.released"))
                .exists();
        assertThat(getObjectStatus().problem()).isNull();
    }

    @Test
    void emptyListingPrunesNothingAfterTheLossOfBothVolumes() {
        openStore(initializeObjects(1));
        fixture.runRounds(1, 300);
        archiveDisk = createDisk("new-archive");
        objectStore.fault = Fault.EMPTY;
        replaceDataDisk(initializeObjects(1), 300);
        fixture.getStore().setUnobtainableHeights(LongRanges.of(1, 299));
        fixture.runRounds(301, 305);
        fixture.advanceTime(30_000);
        assertNothingIsPruned();
        assertThat(getObjectStatus().problem()).contains("lists no block file");
        assertThat(fixture.getArchive().awaitsObjectListing()).isTrue();

        objectStore.fault = Fault.NONE;
        fixture.advanceTime(30_000);

        fixture.assertStored(1, 299);
        assertThat(fixture.getArchive().awaitsObjectListing()).isFalse();
        assertThat(getObjectStatus().problem()).isNull();
    }

    @Test
    void listsAgainBeforeItAbandonsHeights() {
        openStore(initializeObjects(1));
        fixture.runRounds(1, 300);
        // Another writer, such as a standby, uploads these after the first listing.
        Map<String, byte[]> lateObjects =
                new TreeMap<>(objectStore.objects.headMap(objectStore.findKey(20, ".blocks")));
        objectStore.objects.keySet().removeAll(lateObjects.keySet());
        archiveDisk = createDisk("new-archive");
        replaceDataDisk(initializeObjects(1), 300);
        fixture.advanceTime(1000);
        objectStore.objects.putAll(lateObjects);

        fixture.getStore().setUnobtainableHeights(LongRanges.of(1, 199));
        assertNothingIsPruned();
        fixture.advanceTime(30_000);

        fixture.assertStored(1, 299);
    }

    /** A new bucket cannot be told from one that hides its objects. */
    @Test
    void onlyTheSettingConfirmsALossBeforeANewBucket() {
        openStore(initializeArchive(1));
        fixture.runRounds(1, 300);
        archiveDisk = createDisk("new-archive");
        replaceDataDisk(initializeObjects(1), 300);
        fixture.getStore().setUnobtainableHeights(LongRanges.of(1, 300));
        fixture.runRounds(301, 325);
        fixture.advanceTime(30_000);
        assertNothingIsPruned();
        assertThat(getObjectStatus().problem()).contains("archive_first_height=301");

        openStore(initializeObjects(1).withArchiveFirstHeight(301));
        fixture.getStore().setUnobtainableHeights(LongRanges.of(1, 300));
        fixture.advanceTime(1000);

        assertThat(fixture.getArchive().getFirstRetainedHeight()).isEqualTo(301);
        assertThat(getObjectStatus().problem()).isNull();
    }

    @Test
    void neitherUploadsNorRestoresAnInvalidSignature() {
        forgedHeight = 25;
        openStore(initializeObjects(1));
        fixture.runRounds(1, 60);
        assertThat(getObjectStatus().problem()).contains("signature at height=25");
        assertThat(getObjectStatus().lagFileCount()).isEqualTo(1);

        forgedHeight = 15;
        archiveDisk = createDisk("new-archive");
        replaceDataDisk(initializeObjects(1), 100);
        fixture.advanceTime(1000);
        assertThat(getObjectStatus().problem()).contains("signature at height=15");
        assertThat(fixture.getArchive().getStoredHeights())
                .isEqualTo(LongRanges.of(1, 9).unite(LongRanges.of(30, 59)));
    }

    @Test
    void neverReplacesTheObjectsOfAnotherHistory() throws IOException {
        openStore(initializeObjects(1));
        fixture.runRounds(1, 205);
        closeStore();
        Map<String, byte[]> firstObjects = new TreeMap<>(objectStore.objects);

        archiveDisk = createDisk("other-archive");
        heldTransfers = new ArrayList<>();
        fixture = new TestStore(createDisk("other-data"), initializeObjects(1), new TestLedger(2));
        fixture.runRounds(1, 205);
        Runnable transfer = heldTransfers.getFirst();
        heldTransfers = null;
        transfer.run();
        fixture.advanceTime(30_000);

        assertThat(objectStore.objects).containsExactlyEntriesOf(firstObjects);
        assertThat(archiveDisk.listNames(".released")).isEmpty();
        assertThat(getObjectStatus().problem()).contains("holds other blocks");
    }

    @Test
    void repairsADamagedFileInsteadOfUploadingIt() throws IOException {
        objectStore.fault = Fault.ABSENT;
        openStore(initializeObjects(StoreSettings.UNLIMITED_RETENTION));
        fixture.runRounds(1, 35);
        archiveDisk.flipBit("00000000/000000000001.blocks", 1000);

        objectStore.fault = Fault.NONE;
        fixture.advanceTime(15_000);

        assertThat(getArchiveStatus().integrity().repairedBlockCount()).isEqualTo(1);
        assertThat(getObjectStatus().problem()).isNull();
        assertReadableOffline(openReader(), 29);
    }

    @ParameterizedTest
    @ValueSource(strings = {"index", "released"})
    void survivesTheDamageOrLossOfALocalRecord(String suffix) throws IOException {
        openStore(initializeObjects(1));
        fixture.runRounds(1, 305);
        Files.write(archiveDisk.directory.resolve("00000000/000000000001." + suffix), new byte[0]);
        Files.delete(archiveDisk.directory.resolve("00000000/000000000002." + suffix));

        fixture.restartStore();
        fixture.advanceTime(2 * SCRUB_MILLIS);

        fixture.assertStored(1, 305);
    }

    @Test
    void releasedBlocksStayRetainedWithoutTheSetting() {
        openStore(initializeObjects(1));
        fixture.runRounds(1, 305);

        openStore(initializeArchive(1));
        fixture.getStore().setUnobtainableHeights(LongRanges.of(1, 150));
        fixture.advanceTime(SCRUB_MILLIS);
        assertThat(fixture.getArchive().readBlock(5)).isNull();
        assertNothingIsPruned();
        assertThatThrownBy(() ->
                        LogReader.open(TestStore.SETTINGS, List.of(archiveDisk)).readBlock(5))
                .hasMessageContaining("archive_url");

        openStore(initializeObjects(1));
        fixture.advanceTime(100);
        fixture.assertStored(1, 305);
    }

    @Test
    void offlineReaderReadsTheStoreBesideAnOlderArchive() throws IOException {
        openStore(initializeObjects(1));
        fixture.runRounds(1, 305);
        TestDisk copyDisk = createDisk("copy");
        StoreSettings copySettings = TestStore.SETTINGS.withRetention(1, copyDisk);
        LogStore.initializeArchive(copySettings);
        assertReadableOffline(openReader(copyDisk), 299);

        ArchiveImport archiveImport = new ArchiveImport(copySettings, openReader(), _ -> true);
        archiveImport.importFile(0);
        archiveImport.importFile(1);
        assertReadableOffline(openReader(copyDisk), 299);

        objectStore.fault = Fault.EMPTY;
        assertThatThrownBy(() -> openReader(copyDisk)).hasMessageContaining("lists no block file");
    }

    @Test
    void offlineReaderNamesAMissingObjectBelowTheLastOne() {
        openStore(initializeObjects(1));
        fixture.runRounds(1, 305);
        objectStore.objects.remove(objectStore.findKey(4, ".blocks"));

        LogReader reader = openReader();
        reader.expectReleasedFiles(archiveDisk);

        assertThat(reader.readMissingReleasedHeights()).isEqualTo(LongRanges.of(40, 49));
    }

    @Test
    void offlineReaderExpectsTheReleasedObjects() {
        openStore(initializeObjects(1));
        fixture.runRounds(1, 305);
        objectStore.objects.tailMap(objectStore.findKey(10, ".blocks")).clear();

        LogReader reader = openReader();
        reader.expectReleasedFiles(archiveDisk);

        assertThat(reader.readStoredHeights()).isEqualTo(LongRanges.of(1, 99));
        assertThat(reader.readLastExpectedHeight())
                .isEqualTo(10 * getObjectStatus().releasedFileCount() - 1);
    }

    @Test
    void offlineReaderReadsTheStoreWithAndWithoutTheDirectories() {
        openStore(initializeObjects(1));
        fixture.runRounds(1, 305);

        assertReadableOffline(openReader(), 299);
        assertReadableOffline(openReader(archiveDisk), 299);
        assertReadableOffline(openReader(dataDisk), 305);
        assertReadableOffline(openReader(dataDisk, archiveDisk), 305);
    }

    @Test
    void outageOfTheStoreIsNoDamageOffline() throws IOException {
        openStore(initializeObjects(1));
        fixture.runRounds(1, 305);
        StoreSettings copySettings = TestStore.SETTINGS.withRetention(1, createDisk("copy"));
        LogStore.initializeArchive(copySettings);
        LogReader reader = openReader();
        ArchiveImport archiveImport = new ArchiveImport(copySettings, reader, _ -> true);
        assertThat(archiveImport.readFileNumbers().contains(2)).isTrue();

        for (Fault fault : List.of(Fault.ABSENT, Fault.FAILS_READS)) {
            objectStore.fault = fault;
            assertThatThrownBy(() -> reader.readBlock(25)).isInstanceOf(ObjectStoreOutageException.class);
            assertThatThrownBy(() -> archiveImport.importFile(2)).hasMessageContaining("repeat the import");
        }

        objectStore.fault = Fault.FLIPS_READS;
        assertThatThrownBy(() -> reader.readBlock(35)).isExactlyInstanceOf(StorageException.class);
    }

    @ParameterizedTest
    @CsvSource({".blocks, unreadable", ".blocks, table", ".blocks, frame", ".index, unreadable", ".index, table"})
    void failedObjectAffectsOnlyItsFileOffline(String suffix, String failure) throws IOException {
        openStore(initializeObjects(1));
        fixture.runRounds(1, 309);
        fixture.advanceTime(1000);
        String key = objectStore.findKey(2, suffix);
        byte[] content = objectStore.objects.get(key);
        switch (failure) {
            case "table" -> content[20] ^= 1;
            case "frame" -> content[content.length - 10] ^= 1;
            default -> objectStore.unreadableKeys.add(key);
        }
        LongRanges lostHeights = suffix.equals(".blocks") ? LongRanges.of(20, 29) : LongRanges.EMPTY;

        for (LogReader reader : List.of(openReader(), openReader(archiveDisk))) {
            assertThat(reader.readStoredHeights()).isEqualTo(LongRanges.of(1, 309));
            for (long height : LongRanges.of(1, 309)) {
                int readCount = objectStore.readCount;
                if (lostHeights.contains(height)) {
                    assertThatThrownBy(() -> reader.readBlock(height))
                            .isExactlyInstanceOf(StorageException.class)
                            .hasMessageContaining(key);
                    assertThat(height == 20 || objectStore.readCount == readCount)
                            .as("no further request for height=%s", height)
                            .isTrue();
                } else {
                    assertThat(reader.readBlock(height)).isNotNull();
                }
            }
        }
        StoreSettings copySettings = TestStore.SETTINGS.withRetention(1, createDisk("copy"));
        LogStore.initializeArchive(copySettings);
        assertThat(new ArchiveImport(copySettings, openReader(), _ -> true).importFile(2))
                .isEqualTo(new ArchiveImport.FileResult(10 - lostHeights.countValues(), lostHeights));
    }

    @Test
    void offlineReaderOfARangeReadsNoOtherFilesTable() {
        openStore(initializeObjects(1));
        fixture.runRounds(1, 305);
        LogReader reader = openReader();
        objectStore.readCount = 0;

        assertThat(reader.readStoredHeights(LongRanges.of(25, 32))).isEqualTo(LongRanges.of(25, 32));

        assertThat(objectStore.readCount).as("reads for 2 of 30 files").isLessThan(15);
    }
}
