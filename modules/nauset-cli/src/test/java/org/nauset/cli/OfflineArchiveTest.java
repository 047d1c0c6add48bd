package org.nauset.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.admin.cluster.ClusterLayout;
import org.nauset.admin.cluster.TestClusterWriter;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Snapshot;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.ConfigFile;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.storage.LogReader;
import org.nauset.storage.LogStore;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.TestStore;
import org.nauset.storage.disk.LocalDisk;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.history.ArchiveImport;
import org.nauset.validator.monitoring.MonitoringServer;
import org.nauset.validator.peer.LoopbackPorts;

/** The audit, export and import of block files and logs that are incomplete or forged. */
class OfflineArchiveTest extends OfflineTestBase {
    private static final List<CertifiedBlock> CHAIN = TestLog.extendChain(List.of(), 305, Bytes.parseHex("0a0b0c"));

    @Test
    void rejectsACopyWhoseLastFileHasAGap() throws Exception {
        Path copy = TestLog.writeBlockFile(directory.resolve("copy"), 0, CHAIN.subList(0, 99));
        runCommand("audit", "verify", copy).assertSuccess();
        TestLog.writeBlockFile(copy, 1, CHAIN.subList(99, 130));

        assertThat(runCommand("audit", "verify", copy)
                        .assertFailure("problem_count=1")
                        .output())
                .contains("\"problem\":\"gap\",\"first_height\":131,\"last_height\":199");
        runCommand("export", copy).assertFailure("height=131");
        assertThat(runCommand("export", "--to=100", copy).assertSuccess().output())
                .hasLineCount(100);
    }

    @Test
    void exportsNothingByDefaultFromAnArchiveWithoutItsFirstFile() throws Exception {
        Path copy = TestLog.writeBlockFile(directory.resolve("copy"), 1, CHAIN.subList(99, 199));

        runCommand("export", copy).assertFailure("position=0 is not stored");
        assertThat(runCommand("export", "--from=99", copy).assertSuccess().output())
                .hasLineCount(100);
    }

    @Test
    void exportsADataDirectoryFromItsFirstRetainedPosition() throws Exception {
        Path data = directory.resolve("data");
        StoreSettings settings = StoreSettings.createDefaults(TestLog.GENESIS, 0)
                .withSegmentBytes(4096)
                .withRetention(1, null);
        long firstPosition;
        try (TestStore fixture = new TestStore(new LocalDisk(data), settings)) {
            for (CertifiedBlock block : CHAIN) {
                fixture.getStore().appendFetchedBlock(block);
                fixture.syncStore();
            }
            fixture.getStore().saveSnapshot(new Snapshot(CHAIN.getLast().checkpoint(), Bytes.EMPTY));
            fixture.syncStore();
            fixture.getStore().setFloor(1000, 250);
            fixture.advanceTime(1000);
            firstPosition = fixture.getArchive().getFirstRetainedPosition();
        }
        // A block below the retained height, whose file has outlasted its neighbours.
        TestLog.writeBlockFile(data.resolve("history"), 0, CHAIN.subList(9, 10));

        assertThat(firstPosition).isGreaterThan(200);
        assertThat(runCommand("export", data).assertSuccess().output()).hasLineCount((int) (306 - firstPosition));
    }

    @Test
    void rejectsALogThatIsCutOff() throws Exception {
        Path data = TestLog.writeBlocks(directory.resolve("data"), CHAIN);
        assertThat(runCommand("export", data).assertSuccess().output()).hasLineCount(306);
        try (FileChannel segment =
                FileChannel.open(data.resolve(FileKind.SEGMENT.formatName(1)), StandardOpenOption.WRITE)) {
            segment.truncate(segment.size() / 2);
        }

        runCommand("export", data).assertFailure("the end of the order is unknown");
        runCommand("audit", "verify", data).assertFailure("problem_count=1");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void rejectsALogWhoseLastBlockIsDamaged(int startCount) throws Exception {
        Path data = TestLog.writeBlocks(directory.resolve("data"), CHAIN);
        Path segment = data.resolve(FileKind.SEGMENT.formatName(1));
        byte[] content = Files.readAllBytes(segment);
        content[content.length - 10] ^= 1;
        Files.write(segment, content);
        for (int index = 0; index < startCount; index++) {
            TestLog.writeBlocks(data, List.of());
        }

        runCommand("export", data).assertFailure("the end of the order is unknown");
        runCommand("audit", "verify", data).assertFailure("problem_count=1");
    }

    @Test
    void exportsNothingFromAnArchiveThatHasOnlyItsMarker() throws Exception {
        Path archive = directory.resolve("archive");
        LogStore.initializeArchive(createSettings(archive));

        runCommand("export", archive).assertFailure("the end of the order is unknown");
    }

    @Test
    void importOmitsTheUnfinishedFileOfADataDirectory() throws IOException {
        StoreSettings settings = createSettings(directory.resolve("archive"));
        LogStore.initializeArchive(settings);
        LogReader source =
                LogReader.open(settings, List.of(new LocalDisk(TestLog.writeBlocks(directory.resolve("data"), CHAIN))));

        assertThat(new ArchiveImport(settings, source, _ -> true).readFileNumbers())
                .isEqualTo(LongRanges.of(0, 2));
    }

    @Test
    void importNamesTheBlocksOfAnUnfinishedFileUntilTheArchiveHasReachedIt() throws Exception {
        Path configFile = writeValidator();
        Path archive = configFile.resolveSibling("archive");
        LogStore.initializeArchive(createSettings(archive));
        Path data = TestLog.writeBlocks(directory.resolve("data"), CHAIN.subList(0, 130));
        Object[] arguments = {"validator", "import-archive", "--config", configFile, data};

        assertThat(CommandResult.runCommand(directory, "", arguments)
                        .assertFailure("heights=" + LongRanges.of(100, 130), "Keep the copy")
                        .output())
                .contains("\"added_block_count\":99,");

        TestLog.writeBlockFile(archive, 1, CHAIN.subList(130, 199));
        CommandResult.runCommand(directory, "", arguments).assertSuccess();
        assertThat(runCommand("audit", "verify", archive).assertSuccess().output())
                .contains("\"block_count\":199,");
    }

    /** The command makes no request, because the archive has no released file. */
    @Test
    void importLeavesTheFreeSpaceInFrontOfAnObjectStore() throws Exception {
        Path configFile = writeValidator();
        Path archive = configFile.resolveSibling("archive");
        LogStore.initializeArchive(createSettings(archive));
        Files.setPosixFilePermissions(
                Files.writeString(configFile.resolveSibling("s3.toml"), "access_key_id = 'a'\nsecret_access_key = 'b'"),
                PosixFilePermissions.fromString("rw-------"));
        Files.writeString(configFile, """
                archive_url = 'http://127.0.0.1:1/bucket'
                archive_credentials_file = 's3.toml'
                min_free_disk_bytes = 1_000_000_000_000_000
                """ + Files.readString(configFile));
        Path copy = TestLog.writeBlockFile(directory.resolve("copy"), 0, CHAIN.subList(0, 99));

        CommandResult.runCommand(directory, "", "validator", "import-archive", "--config", configFile, copy)
                .assertFailure("min_free_disk_bytes", "repeat the command");

        assertThat(archive.resolve("00000000/000000000000.blocks")).doesNotExist();
    }

    @Test
    void passesNoAuditThatHasCheckedNothing() throws Exception {
        Path data = TestLog.writeBlocks(directory.resolve("data"), CHAIN);

        runCommand("audit", "verify", "--from-height=306", data).assertFailure("no block is stored from height=306");
    }

    @Test
    void readsTheOtherSourcesBesideAnUnreadableDirectory() throws Exception {
        byte[] seed = TestLog.CLUSTER.memberSecrets().get(2).validatorSeed().toByteArray();
        Path data = TestLog.writeBlocks(directory.resolve("backup-12:00"), CHAIN);
        TestLog.writeForkProof(data, TestLog.GENESIS, 2, seed);
        String empty = "--data-dir=" + Files.createDirectory(directory.resolve("empty"));

        assertThat(runCommand("forks", "list", empty, "--data-dir=" + data)
                        .assertFailure("1 of 2 sources failed")
                        .output())
                .contains("\"validator\":2");
        assertThat(runCommand("audit", "compare", empty, "--data-dir=" + data, "--data-dir=" + data)
                        .assertFailure("1 of 3 sources")
                        .output())
                .contains("\"compared_count\":306");
    }

    @Test
    void servesNoRecordOutsideTheHeightsOfItsFile() throws IOException {
        Path archive = TestLog.writeBlockFile(directory.resolve("archive"), 0, CHAIN.subList(0, 99));
        List<CertifiedBlock> blocks = new ArrayList<>(CHAIN.subList(99, 199));
        blocks.add(forgeBlock(50));
        blocks.add(forgeBlock(305));
        TestLog.writeBlockFile(archive, 1, blocks);
        StoreSettings settings = createSettings(archive);
        LogStore.initializeArchive(settings);
        Path data = TestLog.writeBlocks(directory.resolve("data"), List.of());

        try (TestStore fixture = new TestStore(new LocalDisk(data), settings)) {
            fixture.getStore().saveSnapshot(new Snapshot(CHAIN.get(198).checkpoint(), Bytes.EMPTY));
            fixture.getStore().setUnobtainableHeights(LongRanges.of(1, 199));
            fixture.advanceTime(1000);
            assertThat(fixture.getArchive().getStoredHeights()).isEqualTo(LongRanges.of(1, 199));
            assertThat(fixture.getArchive().readBlock(50).checkpoint())
                    .isEqualTo(CHAIN.get(49).checkpoint());
        }
    }

    @Test
    void findsAConflictWithAChainThatHasOnlyEmptyBlocksAfterTheFork() throws Exception {
        Path original = TestLog.writeBlocks(directory.resolve("original"), CHAIN.subList(0, 8));
        List<CertifiedBlock> fork = TestLog.appendEmptyBlocks(CHAIN.subList(0, 6), 12);
        List<CertifiedBlock> forkEnds = new ArrayList<>(fork.subList(0, 6));
        forkEnds.add(fork.getLast());

        for (List<CertifiedBlock> blocks : List.of(fork, forkEnds)) {
            Path other = TestLog.writeBlocks(directory.resolve("fork-" + blocks.size()), blocks);
            runCommand("audit", "compare", "--data-dir=" + original, "--data-dir=" + other)
                    .assertFailure("conflicting certified blocks");
        }
    }

    @Test
    void comparisonFailsOnAGapInADirectory() throws Exception {
        Path data = TestLog.writeBlocks(directory.resolve("data"), CHAIN);
        Path archive = TestLog.writeBlockFile(directory.resolve("archive"), 0, CHAIN.subList(0, 99));
        TestLog.writeBlockFile(archive, 2, CHAIN.subList(199, 299));

        CommandResult result = runCommand("audit", "compare", "--data-dir=" + data, "--data-dir=" + archive);

        result.assertFailure("1 of 2 sources could not be read");
        assertThat(result.output()).contains("heights=[100-199] are not stored");
    }

    @Test
    void importMergesTheValidBlocksOfACopy() throws Exception {
        Path archive = TestLog.writeBlockFile(directory.resolve("archive"), 1, CHAIN.subList(119, 199));
        List<CertifiedBlock> firstBlocks = new ArrayList<>(CHAIN.subList(0, 99));
        firstBlocks.set(49, forgeBlock(50));
        Path copy = TestLog.writeBlockFile(directory.resolve("copy"), 0, firstBlocks);
        TestLog.writeBlockFile(copy, 1, CHAIN.subList(99, 130));
        StoreSettings settings = createSettings(archive);
        assertThatThrownBy(() -> importCopy(settings, copy, 0)).hasMessageContaining("marker");
        LogStore.initializeArchive(settings);

        assertThat(importCopy(settings, copy, 0)).isEqualTo(new ArchiveImport.FileResult(98, LongRanges.of(50)));
        assertThat(importCopy(settings, copy, 1)).isEqualTo(new ArchiveImport.FileResult(20, LongRanges.EMPTY));
        TestLog.writeBlockFile(copy, 0, CHAIN.subList(49, 50));
        assertThat(importCopy(settings, copy, 0).addedBlockCount()).isEqualTo(1);
        assertThat(importCopy(settings, copy, 0).addedBlockCount()).isZero();

        assertThat(runCommand("audit", "verify", archive).assertSuccess().output())
                .contains("\"block_count\":199,");
    }

    @Test
    void importRefusesAFileThatAnotherImportIsReplacing() throws Exception {
        Path archive = TestLog.writeBlockFile(directory.resolve("archive"), 0, CHAIN.subList(0, 90));
        Path copy = TestLog.writeBlockFile(directory.resolve("copy"), 0, CHAIN.subList(90, 99));
        TestLog.writeBlockFile(copy, 1, CHAIN.subList(99, 199));
        StoreSettings settings = createSettings(archive);
        LogStore.initializeArchive(settings);
        List<ArchiveImport.FileResult> results = new ArrayList<>();
        ArchiveImport first =
                new ArchiveImport(settings, LogReader.open(settings, List.of(new LocalDisk(copy))), checkpoint -> {
                    if (checkpoint.header().height() == 95) {
                        assertThatNoException().isThrownBy(() -> results.add(importCopy(settings, copy, 1)));
                        assertThatThrownBy(() -> importCopy(settings, copy, 0)).hasMessageContaining("another import");
                    }
                    return true;
                });

        results.add(first.importFile(0));

        assertThat(results)
                .extracting(ArchiveImport.FileResult::addedBlockCount)
                .containsExactly(100L, 9L);
        assertThat(runCommand("audit", "verify", archive).assertSuccess().output())
                .contains("\"block_count\":199,");
    }

    @Test
    void validatorPublishesNoFileThatAnImportIsReplacing() throws Exception {
        Path archive = directory.resolve("archive");
        StoreSettings settings = createSettings(archive);
        LogStore.initializeArchive(settings);
        Path data = TestLog.writeBlocks(directory.resolve("data"), CHAIN.subList(0, 130));
        Path file = archive.resolve("00000000").resolve(FileKind.BLOCKS.formatName(0));

        Closeable lock = new LocalDisk(archive).acquireFileLock(0);
        try (TestStore fixture = new TestStore(new LocalDisk(data), settings)) {
            try (lock) {
                fixture.advanceTime(60_000);
                assertThat(file).doesNotExist();
            }
            fixture.advanceTime(60_000);
            assertThat(file).exists();
        }
    }

    /** The process at the metrics address finds the file only during the command's third probe. */
    @Test
    void importWaitsUntilTheRunningProcessServesItsBlocks() throws Exception {
        NetworkAddress address = NetworkAddress.parse("127.0.0.1:" + LoopbackPorts.reservePorts(1));
        Path configFile = writeValidator(address);
        Path archive = configFile.resolveSibling("archive");
        LogStore.initializeArchive(createSettings(archive));
        Path copy = TestLog.writeBlockFile(directory.resolve("copy"), 0, CHAIN.subList(0, 99));
        Path data = TestLog.writeBlocks(directory.resolve("data"), List.of());
        AtomicInteger probeCount = new AtomicInteger();
        BiFunction<String, String, MonitoringServer.Health> probeHandler = (_, _) -> {
            if (probeCount.incrementAndGet() == 3) {
                try (TestStore fixture = new TestStore(new LocalDisk(data), createSettings(archive))) {
                    fixture.getStore().saveSnapshot(new Snapshot(CHAIN.get(98).checkpoint(), Bytes.EMPTY));
                    fixture.advanceTime(1000);
                }
            }
            return new MonitoringServer.Health(true, "live");
        };

        try (var _ = new MonitoringServer(address, () -> "", probeHandler, Thread::new)) {
            CommandResult.runCommand(directory, "", "validator", "import-archive", "--config", configFile, copy)
                    .assertSuccess();
        }

        assertThat(archive.resolve("00000000").resolve(FileKind.INDEX.formatName(0)))
                .exists();
    }

    @Test
    void observerImportsACopy() throws Exception {
        Path genesisFile = ConfigFile.read(writeValidator()).getPath("genesis_file");
        Path observerDirectory = directory.resolve("observer");
        CommandResult.runCommand(
                        directory,
                        "",
                        "client",
                        "init",
                        "--dir",
                        observerDirectory,
                        "--role=reader",
                        "--genesis",
                        genesisFile,
                        "--member=index:0")
                .assertSuccess();
        Path configFile = Files.writeString(
                observerDirectory.resolve("observer.toml"),
                Files.readString(observerDirectory.resolve("reader.toml"))
                        + "client_listen_address = \"127.0.0.1:1\"\nmetrics_listen_address = \"127.0.0.1:"
                        + LoopbackPorts.reservePorts(1) + "\"\narchive_directory = \"archive\"\n");
        CommandResult.runCommand(directory, "", "observer", "init-archive", "--new-volume", "--config", configFile)
                .assertSuccess();
        Path copy = TestLog.writeBlockFile(directory.resolve("copy"), 0, CHAIN.subList(0, 99));

        CommandResult.runCommand(directory, "", "observer", "import-archive", "--config", configFile, copy)
                .assertSuccess();

        assertThat(runCommand("audit", "verify", observerDirectory.resolve("archive"))
                        .assertSuccess()
                        .output())
                .contains("\"block_count\":99,");
    }

    private Path writeValidator() {
        return writeValidator(NetworkAddress.parse("127.0.0.1:1"));
    }

    private Path writeValidator(NetworkAddress metricsAddress) {
        ClusterLayout layout = new ClusterLayout(directory);
        TestClusterWriter.writeValidatorFiles(
                layout,
                new DealtCluster(TestLog.GENESIS, TestLog.CLUSTER.memberSecrets(), List.of()),
                0,
                metricsAddress,
                Map.of("archive_directory", "archive"));
        return layout.getValidatorConfigFile(0);
    }

    private static ArchiveImport.FileResult importCopy(StoreSettings settings, Path copy, long number)
            throws IOException {
        LogReader source = LogReader.open(settings, List.of(new LocalDisk(copy)));
        return new ArchiveImport(
                        settings,
                        source,
                        checkpoint -> checkpoint.equals(
                                CHAIN.get((int) checkpoint.header().height() - 1)
                                        .checkpoint()))
                .importFile(number);
    }

    private static CertifiedBlock forgeBlock(int height) {
        CertifiedBlock block = CHAIN.get(height - 1);
        Checkpoint checkpoint =
                new Checkpoint(block.getHeader(), CHAIN.getFirst().checkpoint().signature());
        return new CertifiedBlock(checkpoint, block.batch(), block.entries(), block.tree());
    }

    private static StoreSettings createSettings(Path archive) {
        return StoreSettings.createDefaults(TestLog.GENESIS, 0).withRetention(1, new LocalDisk(archive));
    }
}
