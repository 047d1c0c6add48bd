package org.nauset.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.recovery.SigningState;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.TestStore;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.DiskFile;
import org.nauset.storage.disk.ForwardingDisk;
import org.nauset.storage.disk.LocalDisk;
import org.nauset.storage.file.FileKind;
import org.slf4j.LoggerFactory;

/** The data and archive directories that release 0.1.0 wrote with scripts/generate-archive-fixture. */
class StoredArchiveTest extends StoredArchiveTestBase {
    private static final Path FIXTURE_DIRECTORY =
            Path.of("src/test/fixtures/archive-1").toAbsolutePath();
    private static final Path GENESIS_FILE = FIXTURE_DIRECTORY.resolve("genesis.json");

    StoredArchiveTest() {
        super(FIXTURE_DIRECTORY);
    }

    @Test
    void auditsAndProvesEntriesWithoutConversion() throws Exception {
        assertAuditMatchesTheRelease();

        Path payloadFile = directory.resolve("payload");
        Object[] arguments = {
            "receipt",
            "verify",
            "--genesis",
            GENESIS_FILE,
            "--payload",
            payloadFile,
            FIXTURE_DIRECTORY.resolve("receipt.json")
        };
        CommandResult.runCommand(directory, "", arguments).assertSuccess();
        Files.writeString(payloadFile, "another payment");
        CommandResult.runCommand(directory, "", arguments).assertFailure("payload_digest=");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void convertsEveryBlockAndServesEveryEntry(boolean wasArchivingInterrupted) throws Exception {
        if (wasArchivingInterrupted) {
            Path lastSegment = listFormat1Files().getLast();
            Files.move(lastSegment, dataDirectory.resolve(lastSegment.getFileName()));
        }
        List<Path> format1Files = listFormat1Files();
        long entryCount = readFixtureJson("audit.json").get("entry_count").asLong();
        Digest gatewayId = Digest.decode(
                Bytes.parseHex(readFixtureJson("receipt.json").get("gateway").asText()));
        StoreSettings settings = StoreSettings.createDefaults(GenesisFile.read(GENESIS_FILE), 0)
                .withRetention(1, new LocalDisk(archiveDirectory));

        try (TestStore fixture = new TestStore(new LocalDisk(dataDirectory), settings)) {
            long firstLogHeight = fixture.getArchive().getLogHeights().getFirst();
            fixture.getStore().setFloor(1, Long.MAX_VALUE);
            fixture.advanceTime(1000);

            assertThat(fixture.getStore().getSafetyRecords()).containsKey(SigningState.RECORD_KEY);
            assertThat(fixture.getStore().getHistoryGaps().missingHeights()).isEqualTo(LongRanges.EMPTY);
            assertThat(fixture.getArchive().getLogHeights().getFirst()).isGreaterThan(firstLogHeight);
            for (long sequence = 0; sequence < entryCount; sequence++) {
                assertThat(fixture.getArchive().findPositionBySequence(gatewayId, sequence))
                        .isNotNegative();
            }
        }

        for (Path file : format1Files) {
            Files.delete(file);
        }
        assertAuditMatchesTheRelease();
    }

    @Test
    void auditsAndExportsAnArchiveFromItsFirstHeight() throws Exception {
        for (Path file : listFormat1Files().subList(0, 10)) {
            Files.delete(file);
        }

        assertThat(CommandResult.runCommand(
                                directory,
                                "",
                                "audit",
                                "verify",
                                "--genesis",
                                GENESIS_FILE,
                                dataDirectory,
                                archiveDirectory)
                        .assertFailure("problem_count=")
                        .output())
                .contains("\"problem\":\"gap\",\"first_height\":1,");
        CommandResult.runCommand(directory, "", "export", "--genesis", GENESIS_FILE, dataDirectory, archiveDirectory)
                .assertFailure("position=0 is not stored");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void logsTheEndOfTheConversionAtEachStartUnlessABlockIsLost(boolean isBlockLost) throws IOException {
        if (isBlockLost) {
            Path segment = archiveDirectory.resolve(FileKind.SEGMENT.formatName(5));
            Files.writeString(
                    segment, Files.readString(segment, ISO_8859_1).replaceFirst("0{100}", "1".repeat(100)), ISO_8859_1);
        }
        StoreSettings settings = StoreSettings.createDefaults(GenesisFile.read(GENESIS_FILE), 0)
                .withRetention(StoreSettings.UNLIMITED_RETENTION, new LocalDisk(archiveDirectory));
        Logger logger = (Logger) LoggerFactory.getLogger("org.nauset.storage.history");
        ListAppender<ILoggingEvent> events = new ListAppender<>();
        events.start();
        logger.addAppender(events);
        logger.setLevel(Level.INFO);
        try (TestStore fixture = new TestStore(new LocalDisk(dataDirectory), settings)) {
            fixture.advanceTime(12_000);
            fixture.restartStore();
            fixture.advanceTime(1000);
        } finally {
            logger.setLevel(null);
            logger.detachAppender(events);
        }

        assertThat(events.list)
                .map(ILoggingEvent::getFormattedMessage)
                .filteredOn(message ->
                        message.startsWith("Converted the segments") && message.contains(archiveDirectory.toString()))
                .hasSize(isBlockLost ? 0 : 2);
    }

    @Test
    void auditsEachDirectoryAlone() throws Exception {
        for (Path source : List.of(dataDirectory, archiveDirectory)) {
            CommandResult.runCommand(directory, "", "audit", "verify", "--genesis", GENESIS_FILE, source)
                    .assertSuccess();
            CommandResult.runCommand(directory, "", "export", "--genesis", GENESIS_FILE, source)
                    .assertSuccess();
        }
    }

    @Test
    void deletesAReleasedSegmentOnlyAfterItsConversion() throws Exception {
        Path lastSegment = listFormat1Files().getLast();
        Path releasedSegment = Files.move(lastSegment, dataDirectory.resolve(lastSegment.getFileName()));
        Path volume = Files.move(archiveDirectory, directory.resolve("volume"));
        StoreSettings settings = StoreSettings.createDefaults(GenesisFile.read(GENESIS_FILE), 0)
                .withRetention(1, new LocalDisk(archiveDirectory));
        try (TestStore fixture = new TestStore(new LocalDisk(dataDirectory), settings)) {
            fixture.getStore().setFloor(1, Long.MAX_VALUE);
            fixture.advanceTime(2000);
            assertThat(releasedSegment).exists();

            Files.move(volume, archiveDirectory);
            fixture.advanceTime(3000);
            assertThat(releasedSegment).doesNotExist();
        }
        CommandResult.runCommand(directory, "", "audit", "verify", "--genesis", GENESIS_FILE, dataDirectory)
                .assertSuccess();
        assertAuditMatchesTheRelease();
    }

    @Test
    void keepsAndConvertsEveryBlockDespiteAnOutageOfReads() throws Exception {
        AtomicBoolean areReadsFailing = new AtomicBoolean(true);
        Disk archiveDisk = new ForwardingDisk(new LocalDisk(archiveDirectory)) {
            @Override
            public DiskFile openForReading(String name) throws IOException {
                boolean isConverting = disk.hasFile("000000000000.archive");
                if (isConverting && name.endsWith(".log") && areReadsFailing.get()) {
                    throw new IOException("Input/output error");
                }
                return disk.openForReading(name);
            }
        };
        StoreSettings settings =
                StoreSettings.createDefaults(GenesisFile.read(GENESIS_FILE), 0).withRetention(1, archiveDisk);

        try (TestStore fixture = new TestStore(new LocalDisk(dataDirectory), settings)) {
            fixture.getStore().setFloor(1, Long.MAX_VALUE);
            fixture.advanceTime(60_000);
            assertThat(fixture.getStore().getHistoryGaps().missingHeights().getFirst())
                    .isEqualTo(1);
            // The log's first segment has the records of blocks whose payloads are in the archive.
            assertAuditMatchesTheRelease();

            areReadsFailing.set(false);
            fixture.advanceTime(30_000);
            assertThat(fixture.getStore().getHistoryGaps().missingHeights()).isEqualTo(LongRanges.EMPTY);
        }
        for (Path file : listFormat1Files()) {
            Files.delete(file);
        }

        assertAuditMatchesTheRelease();
    }

    private void assertAuditMatchesTheRelease() throws Exception {
        // The release's fields, followed by the one that it lacks.
        assertThat(runAudit("verify"))
                .isEqualTo(Files.readString(FIXTURE_DIRECTORY.resolve("audit.json"))
                        .replace("}", ",\"epoch_end_heights\":[]}"));
        String gatewayId = readFixtureJson("receipt.json").get("gateway").asText();
        Path payloadFile = directory.resolve("payload");
        Files.deleteIfExists(payloadFile);
        assertThat(runAudit("receipt", "--gateway", gatewayId, "--sequence", 0, "--payload-output", payloadFile))
                .isEqualTo(Files.readString(FIXTURE_DIRECTORY.resolve("receipt.json")));
        assertThat(payloadFile).hasContent("0".repeat(2000));
    }

    private List<Path> listFormat1Files() throws IOException {
        try (Stream<Path> files = Files.list(archiveDirectory)) {
            return files.filter(file -> file.toString().matches(".*\\.(log|index)"))
                    .sorted()
                    .toList();
        }
    }
}
