package org.nauset.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.storage.MemoryObjectStore.Fault;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.history.ArchiveImport;

/** A validator claims only the objects that it can read, and the failure of one object stays with it. */
class ObjectFailureTest extends ObjectStorageTestBase {
    private static final long PROBE_MILLIS = 11_000;

    @ParameterizedTest
    @EnumSource(names = {"ABSENT", "FAILS_READS", "EMPTY"})
    void claimsNoBlockOfALostStoreThatNobodyReads(Fault fault) {
        releaseHistory();
        assertThat(fixture.getArchive().getStoredHeights()).isEqualTo(LongRanges.of(1, 305));
        long firstLocalHeight = 10 * getObjectStatus().releasedFileCount();

        objectStore.fault = fault;
        fixture.advanceTime(PROBE_MILLIS);
        assertThat(fixture.getArchive().getStoredHeights()).isEqualTo(LongRanges.of(firstLocalHeight, 305));
        assertThat(getObjectStatus().problem()).isNotNull();
        assertNothingIsPruned();

        objectStore.fault = Fault.NONE;
        fixture.advanceTime(PROBE_MILLIS);
        assertThat(fixture.getArchive().getStoredHeights()).isEqualTo(LongRanges.of(1, 305));
        assertThat(getObjectStatus().problem()).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"no setting", "hung store"})
    void claimsNoReleasedBlockBeforeAListing(String cause) {
        releaseHistory();
        long firstLocalHeight = 10 * getObjectStatus().releasedFileCount();

        heldTransfers = new ArrayList<>();
        openStore(cause.equals("no setting") ? initializeArchive(1) : initializeObjects(1));
        fixture.advanceTime(200);

        assertThat(fixture.getArchive().getStoredHeights()).isEqualTo(LongRanges.of(firstLocalHeight, 305));
    }

    @Test
    void claimsNoBlockOfAnObjectWhoseRequestHasJustFailed() {
        releaseHistory();
        fixture.restartStore();
        fixture.advanceTime(200);
        objectStore.fault = Fault.FAILS_READS;
        assertThat(fixture.getArchive().readBlock(55)).isNull();
        objectStore.fault = Fault.NONE;

        assertThat(fixture.getArchive().getStoredHeights())
                .isEqualTo(LongRanges.of(1, 305).subtract(LongRanges.of(50, 59)));

        fixture.advanceTime(PROBE_MILLIS);
        assertThat(fixture.getArchive().getStoredHeights()).isEqualTo(LongRanges.of(1, 305));
        assertThat(fixture.getArchive().readBlock(55)).isNotNull();
    }

    @Test
    void transfersContinueDuringASlowListing() {
        releaseHistory();
        long releasedCount = getObjectStatus().releasedFileCount();
        AtomicLong lagFileCount = new AtomicLong(-1);
        objectStore.listingHandler = () -> {
            objectStore.listingHandler = () -> {};
            // An unfinished last file would count as lag.
            fixture.runRounds(306, 409);
            fixture.advanceTime(4 * PROBE_MILLIS);
            lagFileCount.set(getObjectStatus().lagFileCount());
        };
        heldListings = new ArrayList<>();
        fixture.advanceTime(PROBE_MILLIS);

        heldListings.forEach(Runnable::run);
        fixture.advanceTime(200);

        assertThat(lagFileCount).hasValue(0);
        assertThat(getObjectStatus().releasedFileCount()).isGreaterThan(releasedCount + 5);
        assertThat(getObjectStatus().problem()).isNull();
        assertThat(fixture.getArchive().getStoredHeights()).isEqualTo(LongRanges.of(1, 409));
    }

    @Test
    void claimsNoDamagedObjectAfterARestart() {
        releaseHistory();
        Map<String, byte[]> originals = new TreeMap<>(objectStore.objects);
        objectStore.objects.compute(
                objectStore.findKey(5, ".blocks"), (_, content) -> Arrays.copyOf(content, content.length / 2));
        fixture.advanceTime(SCRUB_MILLIS);
        assertThat(fixture.getArchive().getStoredHeights().contains(55)).isFalse();

        fixture.restartStore();
        for (int stepCount = 0; stepCount < 20; stepCount++) {
            fixture.advanceTime(100);
            assertThat(fixture.getArchive().getStoredHeights().contains(55)).isFalse();
        }

        assertThat(fixture.backfillGaps()).isEqualTo(LongRanges.of(50, 59));
        assertRebuilt(originals);
        assertThat(archiveDisk.directory.resolve("00000000/000000000005.damaged"))
                .doesNotExist();
    }

    @Test
    void claimsNoObjectThatWasDamagedBesideAFullVolumeAfterARestart() {
        releaseHistory();
        archiveDisk.freeBytes = 0;
        objectStore.objects.compute(
                objectStore.findKey(5, ".blocks"), (_, content) -> Arrays.copyOf(content, content.length / 2));
        fixture.advanceTime(SCRUB_MILLIS);
        assertThat(fixture.getArchive().getStoredHeights().contains(55)).isFalse();
        archiveDisk.freeBytes = Long.MAX_VALUE;
        fixture.advanceTime(PROBE_MILLIS);

        fixture.restartStore();

        for (int stepCount = 0; stepCount < 20; stepCount++) {
            fixture.advanceTime(100);
            assertThat(fixture.getArchive().getStoredHeights().contains(55)).isFalse();
        }
    }

    @Test
    void claimsNoReleasedBlockWhileAListingDoesNotEnd() {
        releaseHistory();
        heldListings = new ArrayList<>();

        fixture.advanceTime(320_000);
        assertThat(fixture.getArchive().getStoredHeights().contains(55)).isFalse();
        assertThat(getObjectStatus().problem()).contains("listing of subdirectory=0");

        List<Runnable> listings = heldListings;
        heldListings = null;
        listings.forEach(Runnable::run);
        fixture.advanceTime(200);
        assertThat(fixture.getArchive().getStoredHeights()).isEqualTo(LongRanges.of(1, 305));
        assertThat(getObjectStatus().problem()).isNull();
    }

    @Test
    void listingFindsDeletedObjects() {
        releaseHistory();
        Map<String, byte[]> originals = new TreeMap<>(objectStore.objects);
        // The reader's cache now has this object.
        fixture.assertStored(40, 49);
        List.of(4, 5, 9).forEach(number -> objectStore.objects.remove(objectStore.findKey(number, ".blocks")));

        fixture.advanceTime(PROBE_MILLIS);

        LongRanges lostHeights = LongRanges.of(40, 59).unite(LongRanges.of(90, 99));
        assertThat(fixture.getArchive().getStoredHeights())
                .isEqualTo(LongRanges.of(1, 305).subtract(lostHeights));
        assertThat(fixture.backfillGaps()).isEqualTo(lostHeights);
        assertRebuilt(originals);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, StoreSettings.UNLIMITED_RETENTION})
    void scrubPassFindsEveryDamagedObject(long retentionBytes) {
        openStore(initializeObjects(retentionBytes));
        fixture.runRounds(1, 305);
        Map<String, byte[]> originals = new TreeMap<>(objectStore.objects);
        for (int number : List.of(3, 7, 11)) {
            objectStore.objects.compute(
                    objectStore.findKey(number, ".blocks"), (_, content) -> Arrays.copyOf(content, content.length / 2));
        }

        for (int stepCount = 0; getArchiveStatus().integrity().scrubPassCount() == 0; stepCount++) {
            assertThat(stepCount).isLessThan(1000);
            fixture.advanceTime(100);
        }

        assertThat(fixture.backfillGaps().countValues()).isEqualTo(retentionBytes == 1 ? 30 : 0);
        assertRebuilt(originals);
    }

    @Test
    void scrubCompletesNoPassWithoutTheStore() {
        releaseHistory();
        objectStore.fault = Fault.ABSENT;
        fixture.advanceTime(SCRUB_MILLIS);

        assertThat(getArchiveStatus().integrity().scrubPassCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void unreadableObjectIsRebuiltAndBlocksNoOther(int number) {
        releaseHistory();
        Map<String, byte[]> originals = new TreeMap<>(objectStore.objects);
        objectStore.unreadableKeys.add(objectStore.findKey(number, ".blocks"));

        for (long height = 30; height < 150; height++) {
            assertThat(fixture.getArchive().readBlock(10 * number + 5)).isNull();
            fixture.assertStored(height, height);
            fixture.advanceTime(200);
        }

        LongRanges lostHeights = LongRanges.of(Math.max(1, 10 * number), 10 * number + 9);
        assertThat(fixture.getArchive().getStoredHeights())
                .isEqualTo(LongRanges.of(1, 305).subtract(lostHeights));
        assertThat(fixture.backfillGaps()).isEqualTo(lostHeights);
        assertRebuilt(originals);
        assertThat(objectStore.unreadableKeys).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.1, 0.3, 0.6})
    void throttledStoreCausesNeitherAFetchNorAnUpload(double errorRate) {
        releaseHistory();
        int putCount = objectStore.putCount;
        objectStore.readErrorRate = errorRate;

        for (int stepCount = 0; stepCount < 150; stepCount++) {
            fixture.advanceTime(1000);
            assertThat(getGaps().missingHeights()).isEqualTo(LongRanges.EMPTY);
        }

        assertThat(objectStore.putCount).isEqualTo(putCount);
        assertThat(getArchiveStatus().integrity().scrubPassCount()).isPositive();
    }

    @Test
    void throttledStoreLosesNoObjectOfAnotherHistory() {
        openStore(initializeObjects(StoreSettings.UNLIMITED_RETENTION));
        fixture.runRounds(1, 209);
        fixture.advanceTime(1000);
        byte[] otherContent = objectStore.objects.get(objectStore.findKey(20, ".blocks"));
        LongRanges.of(0, 19)
                .forEach(number -> objectStore.objects.put(objectStore.findKey(number, ".blocks"), otherContent));
        int putCount = objectStore.putCount;
        objectStore.readErrorRate = 0.3;

        fixture.restartStore();
        fixture.advanceTime(2 * SCRUB_MILLIS);

        assertThat(objectStore.putCount).isEqualTo(putCount);
        assertThat(getObjectStatus().lagFileCount()).isEqualTo(20);
    }

    @Test
    void claimsNoBlockOfAnUnreadableStoreAfterARestart() {
        releaseHistory();
        objectStore.fault = Fault.FAILS_READS;
        fixture.restartStore();

        for (int stepCount = 0; stepCount < 150; stepCount++) {
            fixture.advanceTime(100);
            assertThat(fixture.getArchive().getStoredHeights().contains(1)).isFalse();
        }
    }

    @Test
    void rebuildingWaitsWhileFilesCannotLeave() {
        releaseHistory();
        objectStore.refusedSuffix = ".zst";
        fixture.runRounds(306, 805);
        objectStore.objects.remove(objectStore.findKey(2, ".blocks"));
        fixture.advanceTime(PROBE_MILLIS);
        assertThat(getGaps().missingHeights()).isEqualTo(LongRanges.of(20, 29));
        assertThat(getGaps().archiveHeights()).isEqualTo(LongRanges.EMPTY);

        objectStore.refusedSuffix = null;
        fixture.advanceTime(PROBE_MILLIS);
        assertThat(fixture.backfillGaps()).isEqualTo(LongRanges.of(20, 29));
    }

    /** The history has 51 files. maxFileCount includes those that cannot be released yet. */
    @ParameterizedTest
    @CsvSource({"1000000000, 35", "1, 4"})
    void backfillWaitsWhileFilesCannotLeave(long spareBytes, int maxFileCount) throws IOException {
        archiveDisk.freeBytes = TestStore.SETTINGS.minFreeDiskBytes() + spareBytes;
        objectStore.refusedSuffix = ".zst";
        replaceDataDisk(initializeObjects(1), 500);
        fixture.runRounds(501, 505);

        supplyArchiveRequests();
        assertThat(archiveDisk.listNames(".blocks")).hasSizeLessThanOrEqualTo(maxFileCount);
        assertThat(getArchiveStatus().problem()).isNull();

        objectStore.refusedSuffix = null;
        fixture.advanceTime(PROBE_MILLIS);
        supplyArchiveRequests();
        fixture.assertStored(1, 505);
    }

    /** The data directory requests the history too, and its blocks reach the archive. The history has 101 files. */
    @ParameterizedTest
    @CsvSource({"16384, true", "16384, false", "67108864, true", "67108864, false"})
    void backfillOfAnEmptyDataDirectoryWaitsWhileFilesCannotLeave(long segmentBytes, boolean isNewestFirst)
            throws IOException {
        objectStore.refusedSuffix = ".zst";
        replaceDataDisk(initializeObjects(1).withSegmentBytes(segmentBytes), 1000);
        fixture.runRounds(1001, 1005);

        for (int stepCount = 0; stepCount < 1100; stepCount++) {
            LongRanges logHeights = getGaps().logHeights();
            long height = !getGaps().archiveHeights().isEmpty()
                    ? getGaps().archiveHeights().getFirst()
                    : isNewestFirst ? logHeights.getLast() : logHeights.getFirst();
            if (height != LongRanges.NONE) {
                fixture.getStore().storeBackfilledBlock(fixture.ledger.getBlock(height));
            }
            fixture.advanceTime(100);
        }
        assertThat(archiveDisk.listNames(".blocks").size()).isLessThan(40);

        objectStore.refusedSuffix = null;
        fixture.advanceTime(PROBE_MILLIS);
        supplyArchiveRequests();
        fixture.assertStored(1, 1005);
    }

    @Test
    void repairsALocalFileWhileFilesCannotLeave() throws IOException {
        objectStore.refusedSuffix = ".zst";
        openStore(initializeObjects(1));
        fixture.runRounds(1, 505);
        archiveDisk.flipPayloadBit(fixture.ledger.getBlock(25));
        fixture.advanceTime(SCRUB_MILLIS);

        assertThat(fixture.backfillGaps()).isEqualTo(LongRanges.of(25));
    }

    @Test
    void settingGivesUpOnlyTheLostObjectsBelowIt() {
        releaseHistory();
        Map<String, byte[]> originals = new TreeMap<>(objectStore.objects);
        List.of(0, 1, 4).forEach(number -> objectStore.objects.remove(objectStore.findKey(number, ".blocks")));

        openStore(initializeObjects(1).withArchiveFirstHeight(50));
        fixture.advanceTime(PROBE_MILLIS);

        assertThat(fixture.getArchive().getFirstRetainedPosition())
                .isEqualTo(fixture.ledger.getBlock(20).getHeader().firstPosition());
        assertThat(fixture.getArchive().getAbandonedHeights())
                .isEqualTo(LongRanges.of(1, 19).unite(LongRanges.of(40, 49)));
        assertThat(getObjectStatus().problem()).isNull();
        fixture.assertStored(20, 39);

        objectStore.objects.putAll(originals);
        fixture.advanceTime(2 * PROBE_MILLIS);
        fixture.assertStored(1, 305);
    }

    @Test
    void unreadableObjectOfALocalFileIsReplaced() {
        openStore(initializeObjects(1));
        fixture.runRounds(1, 25);
        objectStore.unreadableKeys.add(objectStore.findKey(1, ".blocks"));

        fixture.runRounds(26, 305);
        fixture.advanceTime(PROBE_MILLIS);

        assertThat(objectStore.unreadableKeys).isEmpty();
        assertThat(archiveDisk.directory.resolve("00000000/000000000001.blocks"))
                .doesNotExist();
    }

    @Test
    void savesThePartOfALostObjectThatPeersHave() {
        releaseHistory();
        objectStore.objects.remove(objectStore.findKey(2, ".blocks"));
        fixture.advanceTime(PROBE_MILLIS);

        fixture.getStore().setUnobtainableHeights(LongRanges.of(20, 24));
        LongRanges.of(25, 29)
                .forEach(height -> fixture.getStore().storeBackfilledBlock(fixture.ledger.getBlock(height)));
        fixture.advanceTime(PROBE_MILLIS);

        fixture.assertStored(25, 305);
        assertNothingIsPruned();
        assertThat(getArchiveStatus().problem()).isNull();
        assertThat(openReader().readStoredHeights())
                .isEqualTo(LongRanges.of(1, 19).unite(LongRanges.of(25, 299)));
    }

    @Test
    void importOverADamagedObjectIsUploaded() throws IOException {
        releaseHistory();
        Map<String, byte[]> originals = new TreeMap<>(objectStore.objects);
        TestDisk copyDisk = createDisk("copy");
        StoreSettings copySettings = TestStore.SETTINGS.withRetention(1, copyDisk);
        LogStore.initializeArchive(copySettings);
        new ArchiveImport(copySettings, openReader(), _ -> true).importFile(2);
        objectStore.unreadableKeys.add(objectStore.findKey(2, ".blocks"));
        assertThat(fixture.getArchive().readBlock(25)).isNull();
        fixture.advanceTime(1000);

        new ArchiveImport(initializeObjects(1), LogReader.open(TestStore.SETTINGS, List.of(copyDisk)), _ -> true)
                .importFile(2);

        assertRebuilt(originals);
        assertThat(objectStore.unreadableKeys).isEmpty();
    }

    @Test
    void importSavesThePartOfALostObjectThatACopyHas() throws IOException {
        releaseHistory();
        TestDisk copyDisk = createDisk("copy");
        StoreSettings copySettings = TestStore.SETTINGS.withRetention(1, copyDisk);
        LogStore.initializeArchive(copySettings);
        new ArchiveImport(
                        copySettings,
                        openReader(),
                        checkpoint -> checkpoint.header().height() >= 25)
                .importFile(2);
        String key = objectStore.findKey(2, ".blocks");
        byte[] original = objectStore.objects.remove(key);
        fixture.getStore().setUnobtainableHeights(LongRanges.of(20, 29));
        fixture.advanceTime(SCRUB_MILLIS);

        new ArchiveImport(initializeObjects(1), LogReader.open(TestStore.SETTINGS, List.of(copyDisk)), _ -> true)
                .importFile(2);
        fixture.advanceTime(2 * PROBE_MILLIS);

        fixture.assertStored(25, 305);
        assertNothingIsPruned();
        objectStore.objects.put(key, original);
        fixture.advanceTime(2 * PROBE_MILLIS);
        fixture.assertStored(1, 305);
    }

    @Test
    void importReplacesNoObjectDuringAnOutage() throws IOException {
        releaseHistory();
        TestDisk copyDisk = createDisk("copy");
        StoreSettings copySettings = TestStore.SETTINGS.withRetention(1, copyDisk);
        LogStore.initializeArchive(copySettings);
        new ArchiveImport(
                        copySettings,
                        openReader(),
                        checkpoint -> checkpoint.header().height() >= 25)
                .importFile(2);
        ArchiveImport archiveImport = new ArchiveImport(
                initializeObjects(1), LogReader.open(TestStore.SETTINGS, List.of(copyDisk)), _ -> true);
        // A damaged object may have intact blocks.
        StoreFiles files = StoreFiles.createForBlockFiles(archiveDisk, TestStore.SETTINGS);
        files.publishFile(files.createBuilder(FileKind.DAMAGE_MARK, 2));
        objectStore.fault = Fault.ABSENT;

        assertThatThrownBy(() -> archiveImport.importFile(2)).isInstanceOf(IOException.class);
    }

    /** A validator that was down at its removal ends with a snapshot, and no peer supplies the blocks before it. */
    @Test
    void uploadsTheLastBlocksBelowAGapThatStays() {
        openStore(initializeObjects(1));
        fixture.runRounds(1, 25);
        fixture.installSnapshot(57);

        fixture.advanceTime(340_000);

        assertThat(fixture.getArchive().getUnarchivedHeights()).isEqualTo(LongRanges.EMPTY);
        assertThat(openReader().readStoredHeights()).isEqualTo(LongRanges.of(1, 25));
    }

    @Test
    void lastBlocksOfAChainCountAsUnarchivedUntilTheyAreUploaded() {
        openStore(initializeObjects(1));
        fixture.runRounds(1, 25);
        fixture.advanceTime(2 * PROBE_MILLIS);
        assertThat(getArchiveStatus().lagBlockCount()).isZero();
        assertThat(fixture.getArchive().getUnarchivedHeights()).isEqualTo(LongRanges.of(20, 25));

        fixture.advanceTime(300_000);

        assertThat(fixture.getArchive().getUnarchivedHeights()).isEqualTo(LongRanges.EMPTY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void damagedIndexOfAnUnreadableObjectAffectsOnlyItsFile(boolean hasSetting) throws IOException {
        releaseHistory();
        objectStore.unreadableKeys.add(objectStore.findKey(0, ".blocks"));
        Files.write(archiveDisk.directory.resolve("00000000/000000000000.index"), new byte[0]);
        for (String name : archiveDisk.listNames(".summary")) {
            Files.delete(archiveDisk.directory.resolve(name));
        }

        openStore(hasSetting ? initializeObjects(1) : initializeArchive(1));
        fixture.getStore().setUnobtainableHeights(LongRanges.of(1, 9));
        fixture.runRounds(306, 505);

        assertThat(getArchiveStatus().problem()).isNull();
        assertThat(fixture.getArchive().getLogHeights().getFirst()).isGreaterThan(305);
        assertNothingIsPruned();

        objectStore.unreadableKeys.clear();
        openStore(initializeObjects(1));
        fixture.advanceTime(PROBE_MILLIS);
        fixture.assertStored(1, 505);
    }

    @Test
    void bucketThatHidesOldObjectsPrunesAndOverwritesNothing() {
        releaseHistory();
        Map<String, byte[]> hiddenObjects = new TreeMap<>(objectStore.objects);
        objectStore.objects.clear();
        archiveDisk = createDisk("new-archive");
        replaceDataDisk(initializeObjects(1), 300);
        fixture.getStore().setUnobtainableHeights(LongRanges.of(1, 294).unite(LongRanges.of(300)));
        LongRanges.of(295, 299)
                .forEach(height -> fixture.getStore().storeBackfilledBlock(fixture.ledger.getBlock(height)));
        fixture.runRounds(301, 355);
        fixture.advanceTime(SCRUB_MILLIS);

        assertNothingIsPruned();
        assertThat(fixture.getArchive().awaitsObjectListing()).isTrue();
        assertThat(objectStore.objects)
                .isNotEmpty()
                .doesNotContainKeys(hiddenObjects.keySet().toArray(String[]::new));

        objectStore.objects.putAll(hiddenObjects);
        fixture.advanceTime(PROBE_MILLIS);
        fixture.assertStored(1, 299);
    }

    @Test
    void bucketRestoresTheFilesAtTheEndsOfGaps() {
        objectStore.isWriteOnce = true;
        openStore(initializeObjects(1).withArchiveFirstHeight(13));
        fixture.runRounds(1, 44);
        fixture.installSnapshot(57);
        fixture.getStore().setUnobtainableHeights(LongRanges.of(45, 57));
        fixture.runRounds(58, 299);
        fixture.advanceTime(PROBE_MILLIS);
        assertThat(getObjectStatus().lagFileCount()).isZero();
        LongRanges heights = LongRanges.of(13, 44).unite(LongRanges.of(58, 299));
        assertThat(openReader().readStoredHeights()).isEqualTo(heights);

        archiveDisk = createDisk("new-archive");
        int putCount = objectStore.putCount;
        openStore(initializeObjects(1).withArchiveFirstHeight(13));
        fixture.advanceTime(PROBE_MILLIS);
        heights.forEach(height -> fixture.assertStored(height, height));
        assertThat(objectStore.putCount).isEqualTo(putCount);

        assertThat(fixture.backfillGaps()).isEqualTo(LongRanges.of(45, 57));
        fixture.advanceTime(PROBE_MILLIS);
        assertThat(getObjectStatus().problem()).isNull();
        assertThat(openReader().readStoredHeights()).isEqualTo(LongRanges.of(13, 299));
    }

    @Test
    void uploadsTheLastBlocksOfAChainThatHasEnded() {
        objectStore.isWriteOnce = true;
        openStore(initializeObjects(1));
        fixture.runRounds(1, 25);
        fixture.advanceTime(310_000);

        assertThat(getObjectStatus().lagFileCount()).isZero();
        assertReadableOffline(openReader(), 25);
        assertThat(openReader().readLastExpectedHeight()).isEqualTo(25);

        fixture.runRounds(26, 39);
        fixture.advanceTime(PROBE_MILLIS);
        assertThat(getObjectStatus().problem()).isNull();
        assertReadableOffline(openReader(), 39);
    }

    @Test
    void rebuiltArchiveOfAChainThatHasEndedExpectsNoLaterBlock() {
        openStore(initializeObjects(1));
        fixture.runRounds(1, 25);
        fixture.advanceTime(310_000);
        archiveDisk = createDisk("new-archive");
        dataDisk = createDisk("new-data");
        openStore(initializeObjects(1));
        fixture.advanceTime(PROBE_MILLIS);

        assertThat(openReader(archiveDisk).readLastExpectedHeight()).isEqualTo(25);
    }

    @Test
    void findsAPositionInABucketWithoutReadingEveryTable() {
        releaseHistory();
        LogReader reader = openReader();
        long position = fixture.ledger.getBlock(15).getHeader().getEndPosition() - 1;
        objectStore.readCount = 0;

        assertThat(reader.findBlock(position).getHeader().getEndPosition()).isEqualTo(position + 1);

        assertThat(objectStore.readCount).as("reads for 30 files").isLessThan(30);
    }

    @Test
    void findsTheEndOfABucketWithoutReadingEveryTable() {
        releaseHistory();
        LogReader reader = openReader();
        objectStore.readCount = 0;

        assertThat(reader.readStoredHeights().getLast()).isEqualTo(299);

        assertThat(objectStore.readCount).as("reads for 30 files").isLessThan(30);
    }

    @Test
    void completesAFailedUploadInAWriteOnceBucket() {
        objectStore.isWriteOnce = true;
        objectStore.refusedSuffix = "01.blocks.zst";
        openStore(initializeObjects(1));
        fixture.runRounds(1, 35);
        assertThat(getObjectStatus().problem()).contains("status=503");

        objectStore.refusedSuffix = null;
        fixture.advanceTime(PROBE_MILLIS);

        assertThat(getObjectStatus().problem()).isNull();
        assertReadableOffline(openReader(), 29);
    }

    @Test
    void releasesNothingWhileRelease030AcceptsTheArchive() throws IOException {
        objectStore.fault = Fault.ABSENT;
        openStore(initializeObjects(1));
        fixture.runRounds(1, 299);
        // The marker of an archive without a block of protocol version 4.
        StoreFiles files = StoreFiles.createForBlockFiles(archiveDisk, TestStore.SETTINGS);
        files.publishFile(files.createBuilder(FileKind.ARCHIVE_MARKER, 0));
        objectStore.fault = Fault.NONE;
        fixture.advanceTime(PROBE_MILLIS);

        assertThat(archiveDisk.listNames(".released")).isEmpty();
        assertThat(files.hasOutdatedArchiveMarker()).isTrue();
        assertReadableOffline(openReader(), 299);

        fixture.runRounds(300, 315);
        assertThat(archiveDisk.listNames(".released")).hasSizeGreaterThan(15);
    }

    private void supplyArchiveRequests() {
        for (int stepCount = 0; stepCount < 700; stepCount++) {
            long height = getGaps().archiveHeights().getFirst();
            if (height != LongRanges.NONE) {
                fixture.getStore().storeBackfilledBlock(fixture.ledger.getBlock(height));
            }
            fixture.advanceTime(100);
        }
    }

    private void releaseHistory() {
        openStore(initializeObjects(1));
        fixture.runRounds(1, 305);
        assertThat(getObjectStatus().releasedFileCount()).isGreaterThan(15);
    }

    private void assertRebuilt(Map<String, byte[]> originals) {
        fixture.advanceTime(PROBE_MILLIS);
        assertThat(objectStore.objects).containsExactlyEntriesOf(originals);
        assertThat(getObjectStatus().problem()).isNull();
        assertThat(fixture.getArchive().getStoredHeights()).isEqualTo(LongRanges.of(1, 305));
        fixture.assertStored(1, 305);
    }
}
