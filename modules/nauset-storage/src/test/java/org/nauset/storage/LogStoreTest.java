package org.nauset.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.InboxLengths;
import org.nauset.protocol.block.MerkleTree;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitReference;
import org.nauset.protocol.version.ProtocolRules;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.DiskFile;
import org.nauset.storage.disk.LocalDisk;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.FileListing;
import org.nauset.storage.file.Locations;
import org.nauset.storage.file.LogDirectory;
import org.nauset.storage.file.RecordType;
import org.nauset.storage.file.StoredRecord;
import org.nauset.storage.log.SegmentFormat;

class LogStoreTest {
    @TempDir
    Path directory;

    private TestStore fixture;

    @BeforeEach
    void openStore() {
        fixture = new TestStore(new LocalDisk(directory), TestStore.SETTINGS);
    }

    @AfterEach
    void closeStore() {
        fixture.close();
        assertThat(fixture.getExecutors().fatalErrors).isEmpty();
    }

    @Test
    void offlineReaderSeesABlockForWhichNoSyncWasRequested() {
        fixture.ledger.appendRounds(fixture.getStore(), 1, 1);

        fixture.advanceTime(100);

        assertThat(LogReader.open(TestStore.SETTINGS, List.of(new LocalDisk(directory)))
                        .readBlock(1))
                .isNotNull();
    }

    @Test
    void restoresEverythingAfterRestart() throws IOException {
        fixture.getStore().putSafetyRecord("fork/3", TestLedger.encodeLong(3));
        fixture.runRounds(1, 320);
        fixture.assertStored(1, 320);

        fixture.restartStore();

        fixture.assertStored(1, 320);
        fixture.ledger.assertAbsent(fixture.getArchive(), 321);
        assertThat(fixture.getArchive().findMissingHeight(1)).isEqualTo(321);
        assertThat(fixture.getStore().getSafetyRecords())
                .isEqualTo(Map.of("fork/3", TestLedger.encodeLong(3), "signing", TestLedger.encodeLong(320)));
        assertThat(fixture.getArchive().readNewestSnapshot())
                .isEqualTo(fixture.ledger.getRound(300).snapshot());
        assertThat(listNumbers(FileKind.SNAPSHOT)).containsExactly(200L, 250L, 300L);
        assertThat(listNumbers(FileKind.SUMMARY)).isNotEmpty();
        List<UnitReference> expectedUnits = LongStream.rangeClosed(221, 320)
                .boxed()
                .flatMap(height -> fixture.ledger.getRound(height).units().stream())
                .map(Unit::getReference)
                .toList();
        assertThat(fixture.replayUnits(221))
                .map(logged -> logged.unit().getReference())
                .isEqualTo(expectedUnits);
    }

    @Test
    void defersTheIndexOfTheOpenSegmentUntilALookupOrATimeout() throws IOException {
        fixture.close();
        fixture = new TestStore(new LocalDisk(directory), TestStore.SETTINGS.withSegmentBytes(1 << 30));
        fixture.runRounds(1, 20);
        long segment = listNumbers(FileKind.INDEX).getLast() + 1;

        fixture.restartStore();
        fixture.syncStore();
        assertThat(fixture.getArchive().readBlock(20)).isNotNull();
        assertThat(listNumbers(FileKind.INDEX)).doesNotContain(segment);
        fixture.assertStored(1, 20);
        assertThat(listNumbers(FileKind.INDEX)).contains(segment);

        fixture.runRounds(21, 30);
        fixture.restartStore();
        fixture.runRounds(31, 290);
        assertThat(listNumbers(FileKind.INDEX)).contains(segment + 1);
        fixture.assertStored(1, 290);
    }

    @Test
    void readsUnitsAndBlocksBeforeAnyTaskHasRun() {
        fixture.ledger.appendRounds(fixture.getStore(), 1, 5);
        Unit unit = fixture.ledger.getRound(6).units().getFirst();
        List<UnitReference> hints = List.of(new UnitReference(1, 5, Digest.ZERO));
        long location = fixture.getStore().appendUnit(unit, hints);

        fixture.assertStored(1, 5);
        assertThat(fixture.getStore().readUnit(location).payload()).isEqualTo(unit.payload());
        ManualExecutors.runQueue(fixture.getExecutors().indexTasks);
        fixture.assertStored(1, 5);

        fixture.restartStore();
        assertThat(fixture.getStore().readUnit(location).getReference()).isEqualTo(unit.getReference());
        assertThat(fixture.replayUnits(6)).singleElement().satisfies(logged -> {
            assertThat(logged.location()).isEqualTo(location);
            assertThat(logged.parentHints()).isEqualTo(hints);
        });
    }

    @Test
    void acknowledgesInOrderAndOnlyAfterTheFsync() {
        ManualExecutors executors = fixture.getExecutors();
        List<String> acknowledgements = new ArrayList<>();
        fixture.getStore().requestSync(() -> acknowledgements.add("empty"));
        assertThat(acknowledgements).isEmpty();
        fixture.ledger.appendRounds(fixture.getStore(), 1, 1);
        fixture.getStore().requestSync(() -> acknowledgements.add("round"));

        ManualExecutors.runQueue(executors.writeTasks);
        ManualExecutors.runQueue(executors.callbacks);
        assertThat(acknowledgements).containsExactly("empty");
        assertThat(fixture.getStore().getBacklogBytes()).isPositive();

        executors.runAllTasks();
        assertThat(acknowledgements).containsExactly("empty", "round");
        assertThat(fixture.getStore().getBacklogBytes()).isZero();
    }

    @Test
    void acknowledgesWhileTheIndexExecutorIsStalled() {
        fixture.runRounds(1, 9);
        fixture.ledger.appendRounds(fixture.getStore(), 10, 60);
        fixture.getStore().saveSnapshot(fixture.ledger.getRound(60).snapshot());
        fixture.ledger.appendRounds(fixture.getStore(), 61, 62);
        AtomicBoolean isDurable = new AtomicBoolean();
        fixture.getStore().requestSync(() -> isDurable.set(true));

        ManualExecutors executors = fixture.getExecutors();
        List.of(executors.writeTasks, executors.syncTasks, executors.callbacks).forEach(ManualExecutors::runQueue);

        assertThat(isDurable).isTrue();
        fixture.assertStored(1, 62);
    }

    @Test
    void storesFetchedBlocksInAnyOrder() {
        List<Long> heights =
                new ArrayList<>(LongStream.rangeClosed(1, 400).boxed().toList());
        Collections.shuffle(heights, new Random(1));
        NavigableSet<Long> missingHeights = new TreeSet<>(heights);
        missingHeights.add(401L);
        for (long height : heights) {
            fixture.ledger.assertAbsent(fixture.getArchive(), height);
            fixture.getStore().appendFetchedBlock(fixture.ledger.getBlock(height));
            fixture.syncStore();
            missingHeights.remove(height);
            assertThat(fixture.getArchive().findMissingHeight(height)).isEqualTo(missingHeights.ceiling(height));
        }
        long usedBytes = fixture.getStore().getUsedBytes();
        fixture.getStore().appendFetchedBlock(fixture.ledger.getBlock(5));
        assertThat(fixture.getStore().getUsedBytes()).isEqualTo(usedBytes);

        fixture.assertStored(1, 400);
        fixture.restartStore();
        fixture.assertStored(1, 400);
    }

    @Test
    void findsRegistrationsOnlyByOrdinal() {
        CertifiedBlock template = fixture.ledger.getBlock(1);
        Digest clientId = new Digest(-1, 2, 3, 4);
        List<Entry> entries =
                new ArrayList<>(List.of(new Entry(0, EntryKind.ENROLMENT, 1, clientId, 0, 0, Bytes.EMPTY)));
        for (int position = 1; position <= 3000; position++) {
            entries.add(
                    new Entry(position, EntryKind.CANCELLATION, 1, clientId, position, 3000 - position, Bytes.EMPTY));
        }
        BlockHeader header = new BlockHeader(
                1,
                Digest.ZERO,
                0,
                entries.size(),
                0,
                new MerkleTree(entries).getRoot(),
                template.getHeader().batchDigest(),
                1,
                Digest.ZERO,
                0);
        fixture.getStore()
                .appendFetchedBlock(CertifiedBlock.verifyContent(
                        new Checkpoint(header, template.checkpoint().signature()),
                        template.batch(),
                        List.of(),
                        InboxLengths.NONE,
                        entries));

        for (Runnable nextStage : List.<Runnable>of(() -> {}, fixture::syncStore, fixture::restartStore)) {
            nextStage.run();
            assertThat(fixture.getArchive().findPositionByOrdinal(clientId, 0)).isZero();
            assertThat(fixture.getArchive().findPositionByOrdinal(clientId, 2500))
                    .isEqualTo(2500);
            assertThat(fixture.getArchive().findPositionBySequence(clientId, 0)).isEqualTo(3000);
            assertThat(fixture.getArchive().findPositionBySequence(clientId, -1))
                    .isEqualTo(BlockArchive.NOT_FOUND);
        }
    }

    @Test
    void writesEachPayloadOnce() {
        TestLedger ledger = new TestLedger(1, 100, 1000, 300);
        ledger.appendRounds(fixture.getStore(), 1, 1);
        long unitBytes = ledger.getRound(1).units().stream()
                .mapToLong(unit -> unit.payload().getLength())
                .sum();

        assertThat(fixture.getStore().getUsedBytes())
                .isBetween(
                        unitBytes,
                        unitBytes + 4096 + 5L * ledger.getBlock(1).entries().size());
    }

    @Test
    void createsADirectoryThatOnlyItsOwnerCanRead() throws IOException {
        Path dataDirectory = directory.resolve("data");
        new LocalDisk(dataDirectory).acquireLock().close();

        assertThat(Files.getPosixFilePermissions(dataDirectory))
                .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    }

    @Test
    void refusesASecondStoreOnTheDirectory() {
        assertThatThrownBy(() -> new TestStore(new LocalDisk(directory), TestStore.SETTINGS))
                .isInstanceOf(StorageException.class)
                .hasMessageContaining("is locked");
    }

    @Test
    void refusesTheDirectoryOfAnotherValidatorOrCluster() throws IOException {
        fixture.runRounds(1, 20);
        fixture.close();
        LocalDisk disk = new LocalDisk(directory);
        List<String> fileNames = disk.listFiles(Disk.ROOT);
        Genesis otherGenesis =
                DealtCluster.dealLocalCluster(4, 1, new Random(2)).genesis();

        assertThatThrownBy(() -> new TestStore(disk, StoreSettings.createDefaults(TestLedger.GENESIS, 1)))
                .hasMessageContaining("validatorIndex=0; expected 1");
        assertThatThrownBy(() -> new TestStore(disk, StoreSettings.createDefaults(otherGenesis, 0)))
                .hasMessageContaining("clusterId=");
        assertThat(disk.listFiles(Disk.ROOT)).hasSameElementsAs(fileNames);
    }

    /** Release 0.3.0 opens the directory exactly if no segment has a version above 3. */
    @Test
    void segmentsHaveFormat4FromTheActivationOn() throws IOException {
        fixture.getStore()
                .selectEpoch(TestLedger.GENESIS
                        .withProtocolVersion(ProtocolRules.TAG_VERSION)
                        .createCommittee());
        fixture.syncStore();
        fixture.restartStore();
        fixture.syncStore();
        assertThat(readSegmentVersions()).containsExactly(3, 3, 3);

        fixture.getStore().selectEpoch(TestLedger.GENESIS.createCommittee());
        fixture.syncStore();
        assertThat(readSegmentVersions()).containsExactly(3, 4, 4);

        fixture.runRounds(1, 20);
        fixture.restartStore();
        fixture.runRounds(21, 40);
        assertThat(readSegmentVersions().stream().skip(1)).hasSizeGreaterThan(4).containsOnly(4);
        fixture.assertStored(1, 40);
    }

    @Test
    void refusesANewerFormat() throws IOException {
        fixture.close();
        LocalDisk disk = new LocalDisk(directory);
        try (DiskFile file = disk.openForWriting(FileKind.SEGMENT.formatName(1))) {
            SegmentFormat.writeRecord(
                    file,
                    StoredRecord.encode(
                            RecordType.FILE_HEADER,
                            Locations.createLocation(1, 0),
                            0,
                            writer -> writer.writeInt(0x4E415553).writeInt(5)));
        }

        assertThatThrownBy(() -> new TestStore(disk, TestStore.SETTINGS))
                .hasMessageContaining("formatVersion=5; expected 4");
    }

    @Test
    void readsOfflineWhileTheStoreHoldsTheLock() {
        fixture.runRounds(1, 40);

        LogReader reader = LogReader.open(TestLedger.GENESIS, List.of(new LocalDisk(directory)));

        assertThat(reader.getSafetyRecords()).isEqualTo(fixture.getStore().getSafetyRecords());
        for (long height = 1; height <= 40; height++) {
            assertThat(reader.readBlock(height).entries())
                    .isEqualTo(fixture.ledger.getBlock(height).entries());
        }
        assertThat(reader.readStoredHeights()).isEqualTo(LongRanges.of(1, 40));
    }

    private List<Integer> readSegmentVersions() throws IOException {
        LogDirectory log = LogDirectory.readTree(new LocalDisk(directory), TestLedger.GENESIS);
        List<Integer> versions = new ArrayList<>();
        for (long segment : log.getSegments()) {
            versions.add(log.files().readSegmentVersion(segment));
        }
        return versions;
    }

    private LongRanges listNumbers(FileKind kind) throws IOException {
        return FileListing.listRoot(new LocalDisk(directory)).getNumbers(kind);
    }
}
