package org.nauset.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.port.HistoryGaps;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.DiskFile;
import org.nauset.storage.file.FileBuilder;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.RecordType;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.history.ArchiveImport;
import org.nauset.storage.index.BlockIndex;
import org.nauset.storage.log.BlockRecords;
import org.slf4j.LoggerFactory;

class ArchiveTest extends StoreTestBase {
    private static final String THIRD_FILE = "00000000/000000000002.blocks";

    @Test
    void servesFromTheArchiveWhatRetentionHasRemoved() {
        openStore(initializeArchive(1));
        fixture.runRounds(1, 305);

        assertThat(getArchiveStatus().lagBlockCount()).isEqualTo(6);
        assertThat(fixture.getArchive().getLogHeights().getFirst()).isGreaterThan(150);
        assertThat(fixture.getArchive().getFirstRetainedPosition()).isZero();
        fixture.assertStored(1, 305);
        fixture.restartStore();
        fixture.advanceTime(100);
        fixture.assertStored(1, 305);
    }

    /** Release 0.3.0 refuses a marker above version 3. */
    @Test
    void markerHasFormat4FromTheFirstBlockOfProtocolVersion4On() throws IOException {
        openStore(initializeArchive(1));
        fixture.runRounds(1, 2);
        assertThat(readMarkerVersion()).isEqualTo(2);

        fixture.runRounds(3, 30);
        assertThat(readMarkerVersion()).isEqualTo(4);
        fixture.restartStore();
        fixture.advanceTime(100);
        assertThat(getArchiveStatus().problem()).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"lostMarker", "damagedMarker", "outdatedMarker", "truncatedLastFile"})
    void initializationGivesAnArchiveOfProtocolVersion4AMarkerOfFormat4(String fault) throws IOException {
        StoreSettings settings = initializeArchive(1);
        Path marker = archiveDisk.directory.resolve("000000000000.archive");
        byte[] firstMarker = Files.readAllBytes(marker);
        openStore(settings);
        fixture.runRounds(1, 30);
        closeStore();
        fixture = null;
        Files.delete(marker);
        switch (fault) {
            case "damagedMarker" -> Files.write(marker, new byte[firstMarker.length]);
            case "outdatedMarker" -> Files.write(marker, firstMarker);
            case "truncatedLastFile" ->
                Files.write(archiveDisk.directory.resolve("00000000/000000000002.blocks"), new byte[0]);
            default -> {}
        }

        ArchiveSetup.initializeArchive(dataDisk, settings, false);

        assertThat(readMarkerVersion()).isEqualTo(4);
    }

    @Test
    void writesTheSameFilesFromOwnUnitsAndFromShuffledBackfill() throws IOException {
        openStore(initializeArchive(StoreSettings.UNLIMITED_RETENTION));
        fixture.runRounds(1, 60);
        TestDisk builtArchive = archiveDisk;

        archiveDisk = createDisk("backfilled");
        replaceDataDisk(initializeArchive(StoreSettings.UNLIMITED_RETENTION), 59);
        List<Long> heights =
                new ArrayList<>(LongStream.rangeClosed(1, 59).boxed().toList());
        Collections.shuffle(heights, new Random(1));
        for (long height : heights) {
            fixture.getStore().storeBackfilledBlock(fixture.ledger.getBlock(height));
            // Some files are published with gaps in between.
            fixture.advanceTime(height % 20 == 0 ? 11_000 : 100);
        }

        assertThat(archiveDisk.listNames(".blocks")).hasSize(6).isEqualTo(builtArchive.listNames(".blocks"));
        for (String name : archiveDisk.listNames(".blocks")) {
            assertThat(archiveDisk.directory.resolve(name))
                    .hasSameBinaryContentAs(builtArchive.directory.resolve(name));
        }
    }

    @Test
    void keepsEveryBlockOfANewDiskUntilTheArchiveIsMounted() throws IOException {
        StoreSettings settings = initializeArchive(1);
        openStore(settings);
        fixture.runRounds(1, 200);
        closeStore();
        Path volume = unmountArchive();

        replaceDataDisk(settings, 199);
        fixture.runRounds(200, 300);
        fixture.restartStore();
        fixture.runRounds(301, 500);
        assertThat(getArchiveStatus().problem()).contains("marker", "init-archive");
        assertThat(fixture.getArchive().getLogHeights()).isEqualTo(LongRanges.of(200, 500));

        mountArchive(volume);
        fixture.runRounds(501, 560);
        assertThat(getArchiveStatus().problem()).isNull();
        assertThat(fixture.getArchive().getLogHeights().getFirst()).isGreaterThan(400);
        fixture.assertStored(1, 560);
    }

    @Test
    void countsNothingAsLostWhileARunningArchiveIsUnmounted() throws IOException {
        openStore(initializeArchive(1));
        fixture.runRounds(1, 200);
        Path volume = unmountArchive();

        assertThat(fixture.getArchive().readBlock(5)).isNull();
        fixture.runRounds(201, 400);
        assertThat(fixture.getArchive().findMissingHeight(1)).isEqualTo(1);
        fixture.assertStored(200, 400);

        mountArchive(volume);
        fixture.runRounds(401, 420);
        assertThat(getArchiveStatus().integrity().damagedBlockCount()).isZero();
        fixture.assertStored(1, 420);
    }

    @Test
    void keepsWritingAndRemovesNothingWhileTheArchiveHangs() throws IOException {
        openStore(initializeArchive(1));
        fixture.runRounds(1, 20);
        fixture.getExecutors().isArchiveHung = true;

        fixture.runRounds(21, 400);
        assertThat(fixture.getStore().getBacklogBytes()).isZero();
        assertThat(dataDisk.listNames(".index")).hasSizeGreaterThan(40);
        assertThat(getArchiveStatus().problem()).contains("has not returned");
        assertThat(getArchiveStatus().lagBlockCount()).isEqualTo(381);
        assertThat(fixture.getArchive().getLogHeights()).isEqualTo(LongRanges.of(1, 400));

        fixture.getExecutors().isArchiveHung = false;
        assertArchiveCatchesUp();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1 << 30})
    void keepsWritingAndRemovesNothingWhileTheArchiveIsFull(long minFreeDiskBytes) {
        openStore(initializeArchive(1).withMinFreeDiskBytes(minFreeDiskBytes));
        archiveDisk.freeBytes = 0;

        fixture.runRounds(1, 400);
        assertThat(getArchiveStatus().problem()).containsAnyOf("is full", "No space left");
        assertThat(fixture.getStore().isFull()).isFalse();
        assertThat(fixture.getArchive().getLogHeights()).isEqualTo(LongRanges.of(1, 400));

        archiveDisk.freeBytes = Long.MAX_VALUE;
        assertArchiveCatchesUp();
    }

    @Test
    void abandonsOneHungReadAndStartsNoOther() throws Exception {
        openStore(initializeArchive(1));
        fixture.runRounds(1, 200);
        CompletableFuture<Boolean> readResult = new CompletableFuture<>();
        archiveDisk.readFault = (_, _, _) -> readResult.join();
        List<Thread> readThreads = new ArrayList<>();
        fixture.getExecutors().archiveReadExecutor =
                task -> readThreads.add(Thread.ofPlatform().daemon().start(task));

        fixture.ledger.assertAbsent(fixture.getArchive(), 5);
        fixture.ledger.assertAbsent(fixture.getArchive(), 25);
        fixture.assertStored(150, 200);
        assertThat(readThreads).hasSize(1);
        assertThat(fixture.getArchive().findMissingHeight(1)).isEqualTo(1);
        assertThat(getArchiveStatus().problem()).contains("a read has not returned");

        readResult.complete(false);
        readThreads.getFirst().join();
        fixture.getExecutors().archiveReadExecutor = Runnable::run;
        fixture.advanceTime(100);
        fixture.assertStored(1, 200);
    }

    @Test
    void archivesAPeersCopyInPlaceOfADamagedBlock() throws IOException {
        openStore(initializeArchive(1));
        fixture.getExecutors().isArchiveHung = true;
        fixture.runRounds(1, 30);
        dataDisk.flipPayloadBit(fixture.ledger.getBlock(25));
        fixture.getExecutors().isArchiveHung = false;

        fixture.runRounds(31, 40);
        assertThat(getGaps().archiveHeights()).isEqualTo(LongRanges.of(25));
        fixture.backfillGaps();
        fixture.runRounds(41, 300);

        assertThat(fixture.getArchive().getLogHeights().getFirst()).isGreaterThan(100);
        fixture.assertStored(1, 300);
    }

    @Test
    void publishesNoFileThatWasDamagedWhileItWasStaged() throws IOException {
        openStore(initializeArchive(StoreSettings.UNLIMITED_RETENTION));
        fixture.runRounds(1, 26);
        archiveDisk.flipPayloadBit(fixture.ledger.getBlock(25));

        fixture.runRounds(27, 50);

        assertReadableOffline(49, archiveDisk);
    }

    @Test
    void archivesNoBlockThatDiffersFromItsCheckpoint() {
        openStore(initializeArchive(StoreSettings.UNLIMITED_RETENTION));
        fixture.runRounds(1, 24);
        CertifiedBlock block = fixture.ledger.getBlock(25);
        fixture.getStore()
                .appendFetchedBlock(new CertifiedBlock(block.checkpoint(), List.of(), block.entries(), block.tree()));
        fixture.runRounds(26, 50);

        assertThat(fixture.backfillGaps()).isEqualTo(LongRanges.of(25));
        assertReadableOffline(49, archiveDisk);
    }

    @Test
    void replacesLostAndDamagedCopiesBeforeRetentionRemovesTheOriginals() throws IOException {
        openStore(initializeArchive(1));
        fixture.runRounds(1, 60);
        Files.delete(archiveDisk.directory.resolve(THIRD_FILE));
        archiveDisk.flipPayloadBit(fixture.ledger.getBlock(45));

        fixture.runRounds(61, 300);

        assertThat(fixture.getArchive().getLogHeights().getFirst()).isGreaterThan(100);
        assertThat(getArchiveStatus().integrity().repairedBlockCount()).isEqualTo(11);
        fixture.assertStored(1, 300);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void checksACopyAgainIfRetentionHasPausedSinceItsCheck(boolean isFileDeleted) throws IOException {
        openStore(initializeArchive(600_000));
        long height = 0;
        while (fixture.getArchive().getLogHeights().getFirst() <= 1) {
            height++;
            fixture.runRounds(height, height);
        }
        fixture.advanceTime(1000);
        assertThat(fixture.getArchive().getLogHeights().getFirst()).isLessThan(20);
        if (isFileDeleted) {
            Files.delete(archiveDisk.directory.resolve(THIRD_FILE));
        } else {
            archiveDisk.flipPayloadBit(fixture.ledger.getBlock(25));
        }
        fixture.advanceTime(6000);
        fixture.runRounds(height + 1, height + 60);

        assertThat(fixture.getArchive().getLogHeights().getFirst()).isGreaterThan(30);
        fixture.assertStored(1, height + 60);
    }

    @Test
    void removesNoBlockWhoseCopyHasAnotherCheckpoint() throws IOException {
        StoreSettings settings = initializeArchive(1);
        openStore(settings);
        fixture.runRounds(1, 60);
        byte[] original = Files.readAllBytes(archiveDisk.directory.resolve(THIRD_FILE));
        StoreFiles files = StoreFiles.createForBlockFiles(archiveDisk, settings);
        FileBuilder builder = files.createBuilder(FileKind.BLOCKS, 2);
        for (long height : files.getFileHeights(2)) {
            CertifiedBlock block = fixture.ledger.getBlock(height);
            byte[] signature = block.checkpoint().signature().toByteArray();
            signature[0] ^= 1;
            BlockRecords.BlockContent forged = new BlockRecords.BlockContent(
                    new Checkpoint(block.getHeader(), Bytes.wrap(signature)),
                    block.batch(),
                    block.records(),
                    block.inboxes().getLengths(),
                    block.entries());
            builder.addRecord(RecordType.WHOLE_BLOCK, writer -> BlockRecords.writeWholeBlock(forged, writer));
        }
        builder.addRecord(RecordType.SEAL, LongRanges.EMPTY::write);
        files.publishFile(builder);
        fixture.runRounds(61, 300);

        assertThat(getArchiveStatus().problem()).contains("height=20", "import-archive");
        assertThat(getArchiveStatus().lagBlockCount()).isEqualTo(1);
        fixture.assertStored(1, 300);

        Files.write(archiveDisk.directory.resolve(THIRD_FILE), original);
        fixture.runRounds(301, 330);
        assertThat(getArchiveStatus().problem()).isNull();
        assertThat(fixture.getArchive().getLogHeights().getFirst()).isGreaterThan(100);
    }

    @Test
    void repeatsACheckThatAHungReadHasInterrupted() {
        // The first segment, and so the first check, includes the third file.
        openStore(initializeArchive(StoreSettings.UNLIMITED_RETENTION).withSegmentBytes(100_000));
        fixture.runRounds(1, 250);
        openStore(TestStore.SETTINGS.withRetention(1, archiveDisk));
        AtomicBoolean hasHung = new AtomicBoolean();
        archiveDisk.readFault = (name, _, _) -> {
            if (name.equals(THIRD_FILE) && !hasHung.getAndSet(true)) {
                fixture.getExecutors().isArchiveHung = true;
                fixture.advanceTime(40_000);
                fixture.getExecutors().isArchiveHung = false;
                assertThatNoException().isThrownBy(() -> archiveDisk.flipPayloadBit(fixture.ledger.getBlock(5)));
            }
            return false;
        };
        fixture.runRounds(251, 280);

        assertThat(hasHung).isTrue();
        assertThat(fixture.getArchive().getLogHeights().getFirst()).isGreaterThan(30);
        fixture.assertStored(1, 280);
    }

    @Test
    void servesFilesThatAreAddedBelowTheFirstConfiguredHeight() throws IOException {
        openStore(initializeArchive(1));
        fixture.runRounds(1, 200);
        TestDisk copy = archiveDisk;
        archiveDisk = createDisk("new-archive");
        openStore(initializeArchive(1).withArchiveFirstHeight(150));
        fixture.runRounds(201, 400);
        fixture.ledger.assertAbsent(fixture.getArchive(), 25);

        copy.copyFilesTo(archiveDisk, ".blocks");
        fixture.advanceTime(10_100);
        assertThat(fixture.getArchive().getFirstRetainedHeight()).isEqualTo(1);
        fixture.assertStored(1, 400);
    }

    @ParameterizedTest
    @ValueSource(ints = {StoreFiles.HEADER_BYTES + 1, Integer.MAX_VALUE})
    void replacesAFileWithAnUnreadableHeader(int unreadableBytes) throws IOException {
        openStore(initializeArchive(StoreSettings.UNLIMITED_RETENTION));
        fixture.runRounds(1, 60);
        Path file = archiveDisk.directory.resolve(THIRD_FILE);
        Path original = Files.createLink(directory.resolve("original"), file);
        archiveDisk.readFault = (name, offset, _) ->
                name.equals(THIRD_FILE) && offset < unreadableBytes && archiveDisk.isSameFile(name, original);
        fixture.advanceTime(2 * SCRUB_MILLIS);
        fixture.runRounds(61, 100);

        assertThat(Files.isSameFile(file, original)).isFalse();
        assertThat(getArchiveStatus().problem()).isNull();
        assertReadableOffline(99, archiveDisk);
    }

    @Test
    void archivesNewBlocksWhileAnOlderFileCannotBeReplaced() throws IOException {
        openStore(initializeArchive(StoreSettings.UNLIMITED_RETENTION));
        fixture.runRounds(1, 60);
        fixture.close();
        Files.delete(archiveDisk.directory.resolve(THIRD_FILE));
        Files.delete(archiveDisk.directory.resolve(THIRD_FILE.replace("blocks", "index")));
        Files.createDirectories(archiveDisk.directory.resolve(THIRD_FILE).resolve("obstacle"));
        fixture.openStore();
        fixture.runRounds(61, 200);

        assertThat(archiveDisk.listNames(".blocks")).hasSizeGreaterThan(17);
    }

    @Test
    void servesAndFillsTheArchiveDespiteAnUnreadableSegmentHeader() throws IOException {
        StoreSettings settings = initializeArchive(StoreSettings.UNLIMITED_RETENTION);
        openStore(settings);
        fixture.runRounds(1, 200);
        String oldestSegment = dataDisk.listNames(".log").getFirst();
        dataDisk.readFault = (name, offset, _) -> name.equals(oldestSegment) && offset < DiskFile.SECTOR_BYTES;
        openStore(settings);
        fixture.runRounds(201, 250);

        assertThat(getArchiveStatus().problem()).isNull();
        assertReadableOffline(249, archiveDisk);
        fixture.assertStored(1, 250);
    }

    @Test
    void restoresTheExactFileAfterAFlipAnywhereInIt() throws IOException {
        openStore(initializeArchive(1).withScrub(1 << 30, 500));
        fixture.runRounds(1, 200);
        Path file = archiveDisk.directory.resolve(THIRD_FILE);
        byte[] original = Files.readAllBytes(file);

        for (int offset : List.of(3, StoreFiles.HEADER_BYTES + 2, original.length / 2, original.length - 2)) {
            archiveDisk.flipBit(THIRD_FILE, offset);
            fixture.advanceTime(1000);
            assertThat(fixture.backfillGaps().countValues()).isLessThanOrEqualTo(1);
            assertThat(file).as("offset=%d", offset).hasBinaryContent(original);
        }
        fixture.assertStored(1, 200);
    }

    @Test
    void fillsTheArchiveOfAValidatorThatWasDownLongerThanItsRetention() {
        openStore(initializeArchive(1));
        fixture.runRounds(1, 25);
        fixture.installSnapshot(200);
        fixture.runRounds(201, 500);

        assertThat(fixture.getArchive().getLogHeights().getFirst()).isGreaterThan(300);
        assertThat(getGaps())
                .isEqualTo(new HistoryGaps(LongRanges.of(26, 200), LongRanges.of(26, 200), LongRanges.EMPTY));
        fixture.backfillGaps();
        assertReadableOffline(500, dataDisk, archiveDisk);
    }

    @Test
    void publishesAFileWithoutItsUnobtainableHeightsAndCompletesItLater() {
        replaceDataDisk(initializeArchive(StoreSettings.UNLIMITED_RETENTION), 24);
        fixture.getStore().setUnobtainableHeights(LongRanges.of(1, 24));
        fixture.runRounds(25, 30);

        assertThat(LogReader.open(TestStore.SETTINGS, List.of(archiveDisk)).readStoredHeights())
                .isEqualTo(LongRanges.of(25, 29));
        assertThat(fixture.getArchive().getFirstRetainedPosition())
                .isEqualTo(fixture.ledger.getBlock(25).getHeader().firstPosition());
        assertThat(fixture.getArchive().findMissingHeight(1)).isEqualTo(31);

        assertThat(fixture.backfillGaps()).isEqualTo(LongRanges.of(1, 24));
        assertThat(fixture.getArchive().getFirstRetainedHeight()).isEqualTo(1);
        assertReadableOffline(29, archiveDisk);
    }

    @Test
    void archivesTheLastBlocksOfAChainThatHasEnded() throws IOException {
        openStore(initializeArchive(StoreSettings.UNLIMITED_RETENTION));
        long firstHeight = 1;
        for (long lastHeight : List.of(25, 27, 43)) {
            fixture.runRounds(firstHeight, lastHeight);
            fixture.advanceTime(11_000);
            firstHeight = lastHeight + 1;

            LogReader reader = LogReader.open(TestStore.SETTINGS, List.of(archiveDisk));
            assertThat(reader.readStoredHeights()).isEqualTo(LongRanges.of(1, lastHeight));
            assertThat(reader.readLastExpectedHeight()).isEqualTo(lastHeight);
            assertThat(archiveDisk.listNames(".end")).hasSize(1);
        }
    }

    @Test
    void abandonsAGapThatNoPeerSuppliesUntilItIsFilled() {
        openStore(initializeArchive(StoreSettings.UNLIMITED_RETENTION));
        fixture.runRounds(1, 25);
        fixture.installSnapshot(60);
        fixture.runRounds(61, 80);
        assertThat(fixture.getArchive().getAbandonedHeights()).isEqualTo(LongRanges.EMPTY);

        fixture.getStore().setUnobtainableHeights(LongRanges.of(26, 60));
        assertThat(fixture.getArchive().getAbandonedHeights()).isEqualTo(LongRanges.of(26, 60));
        fixture.backfillGaps();
        assertThat(fixture.getArchive().getAbandonedHeights()).isEqualTo(LongRanges.EMPTY);
    }

    @Test
    void requiresNoHeightBelowTheFirstConfiguredOne() throws IOException {
        openStore(initializeArchive(1).withArchiveFirstHeight(45));
        fixture.runRounds(1, 300);

        assertThat(archiveDisk.listNames(".blocks").getFirst()).endsWith("04.blocks");
        assertThat(getGaps().missingHeights().isEmpty()).isTrue();
        assertThat(fixture.getArchive().getFirstRetainedPosition())
                .isEqualTo(fixture.ledger.getBlock(45).getHeader().firstPosition());
        fixture.assertStored(45, 300);
    }

    @Test
    void restoresAllHistoryFromAnotherMembersFilesWithoutPeers() throws IOException {
        openStore(initializeArchive(1));
        fixture.runRounds(1, 400);
        TestDisk otherArchive = archiveDisk;
        archiveDisk = createDisk("new-archive");
        replaceDataDisk(initializeArchive(StoreSettings.UNLIMITED_RETENTION), 399);
        fixture.runRounds(400, 420);

        otherArchive.copyFilesTo(archiveDisk, ".blocks");
        fixture.advanceTime(11_000);

        assertThat(fixture.getArchive().getLogHeights()).isEqualTo(LongRanges.of(1, 420));
        fixture.assertStored(1, 420);
    }

    @Test
    void findsAnIntactCopyThatHasReplacedADamagedFile() throws IOException {
        openStore(initializeArchive(1));
        fixture.runRounds(1, 200);
        byte[] original = Files.readAllBytes(archiveDisk.directory.resolve(THIRD_FILE));
        archiveDisk.flipPayloadBit(fixture.ledger.getBlock(25));
        fixture.ledger.assertAbsent(fixture.getArchive(), 25);

        Files.write(archiveDisk.directory.resolve(THIRD_FILE), original);
        fixture.advanceTime(10_100);

        fixture.assertStored(25, 25);
    }

    @Test
    void auditsARestoredBackupTogetherWithTheNewerArchive() throws IOException {
        openStore(initializeArchive(1));
        fixture.runRounds(1, 25);
        TestDisk backup = createDisk("backup");
        dataDisk.copyFilesTo(backup, "");
        fixture.restartStore();
        fixture.runRounds(26, 300);

        assertReadableOffline(299, backup, archiveDisk);
    }

    @Test
    void findsAnEntryOfflineWithAndWithoutIndexes() throws IOException {
        openStore(initializeArchive(1));
        fixture.runRounds(1, 400);
        TestDisk blocksOnly = createDisk("blocks-only");
        archiveDisk.copyFilesTo(blocksOnly, ".blocks");
        Entry entry = fixture.ledger.getBlock(25).entries().getLast();

        for (Disk disk :
                List.of(archiveDisk, blocksOnly, createDisk("archive/00000000"), createDisk("blocks-only/00000000"))) {
            LogReader reader = LogReader.open(TestStore.SETTINGS, List.of(disk));
            assertThat(reader.findPositionBySequence(entry.clientId(), entry.sequence()))
                    .isEqualTo(entry.position());
            assertThat(reader.findBlock(entry.position()).entries()).contains(entry);
            assertThat(reader.findPositionBySequence(entry.clientId(), 1 << 30)).isNull();
            assertThat(reader.findBlock(1 << 30)).isNull();
        }
    }

    @Test
    void usesNoArchiveOfAnotherCluster() throws IOException {
        Genesis otherGenesis =
                DealtCluster.dealLocalCluster(4, 1, new Random(2)).genesis();
        LogStore.initializeArchive(StoreSettings.createDefaults(otherGenesis, 0).withRetention(1, archiveDisk));

        openStore(TestStore.SETTINGS.withRetention(1, archiveDisk));
        fixture.runRounds(1, 200);

        assertThat(getArchiveStatus().problem()).contains("clusterId=");
        assertThat(archiveDisk.listNames(".blocks")).isEmpty();
        assertThat(fixture.getArchive().getLogHeights()).isEqualTo(LongRanges.of(1, 200));
    }

    @Test
    void importSeesWhenTheStoreServesItsFiles() throws IOException {
        openStore(initializeArchive(1));
        fixture.runRounds(1, 200);
        TestDisk copy = archiveDisk;
        archiveDisk = createDisk("new-archive");
        StoreSettings settings = initializeArchive(1).withArchiveFirstHeight(150);
        openStore(settings);
        fixture.runRounds(201, 400);
        ArchiveImport archiveImport =
                new ArchiveImport(settings, LogReader.open(TestStore.SETTINGS, List.of(copy)), _ -> true);
        archiveImport.importFile(2);
        fixture.ledger.assertAbsent(fixture.getArchive(), 25);
        assertThat(archiveImport.countUnindexedFiles()).isOne();

        for (int stepCount = 0; stepCount < 40 && archiveImport.countUnindexedFiles() > 0; stepCount++) {
            assertThat(fixture.getArchive().readBlock(25)).isNull();
            fixture.advanceTime(500);
        }

        assertThat(fixture.getArchive().readBlock(25)).isNotNull();
        assertThat(archiveImport.countUnindexedFiles()).isZero();
    }

    @Test
    void readOfAFileThatAnImportHasReplacedLogsNoDamage() throws IOException {
        openStore(initializeArchive(1));
        fixture.runRounds(1, 200);
        TestDisk copy = archiveDisk;
        archiveDisk = createDisk("new-archive");
        StoreSettings settings = initializeArchive(1).withArchiveFirstHeight(195);
        openStore(settings);
        fixture.runRounds(201, 400);
        new ArchiveImport(settings, LogReader.open(TestStore.SETTINGS, List.of(copy)), _ -> true).importFile(19);
        Logger logger = (Logger) LoggerFactory.getLogger(BlockIndex.class);
        ListAppender<ILoggingEvent> events = new ListAppender<>();
        events.start();
        logger.addAppender(events);
        logger.setLevel(Level.INFO);

        try {
            fixture.assertStored(197, 197);
        } finally {
            logger.setLevel(null);
            logger.detachAppender(events);
        }

        assertThat(events.list).extracting(ILoggingEvent::getLevel).containsExactly(Level.INFO);
    }

    private void assertArchiveCatchesUp() {
        fixture.runRounds(401, 430);
        assertThat(getArchiveStatus().problem()).isNull();
        assertThat(fixture.getArchive().getLogHeights().getFirst()).isGreaterThan(250);
        fixture.assertStored(1, 430);
    }

    private void assertReadableOffline(long lastHeight, Disk... disks) {
        LogReader reader = LogReader.open(TestStore.SETTINGS, List.of(disks));
        assertThat(reader.getFirstExpectedHeight()).isEqualTo(1);
        assertThat(reader.readStoredHeights()).isEqualTo(LongRanges.of(1, lastHeight));
        for (long height = 1; height <= lastHeight; height++) {
            assertThat(reader.readBlock(height).checkpoint())
                    .isEqualTo(fixture.ledger.getBlock(height).checkpoint());
        }
    }

    /** Leaves an empty mount point, and returns where the volume's files are meanwhile. */
    private Path unmountArchive() throws IOException {
        Path volume = Files.move(archiveDisk.directory, directory.resolve("volume"));
        Files.createDirectory(archiveDisk.directory);
        return volume;
    }

    /** Fails if anything was written to the mount point. */
    private void mountArchive(Path volume) throws IOException {
        Files.delete(archiveDisk.directory);
        Files.move(volume, archiveDisk.directory);
    }

    private int readMarkerVersion() throws IOException {
        byte[] marker = Files.readAllBytes(archiveDisk.directory.resolve("000000000000.archive"));
        // The record's type, length and checksum, and the magic number, precede it.
        return ByteBuffer.wrap(marker).getInt(1 + 3 * Integer.BYTES);
    }
}
