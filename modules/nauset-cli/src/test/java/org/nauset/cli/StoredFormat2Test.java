package org.nauset.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.consensus.recovery.SigningState;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.TestStore;
import org.nauset.storage.disk.LocalDisk;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.LogDirectory;
import org.nauset.storage.recovery.LogTail;

/** The data and archive directories of format 2 that commit cbb17fb wrote with scripts/generate-archive-fixture. */
class StoredFormat2Test extends StoredArchiveTestBase {
    private static final Path FIXTURE_DIRECTORY =
            Path.of("src/test/fixtures/archive-2").toAbsolutePath();
    private static final Path GENESIS_FILE = FIXTURE_DIRECTORY.resolve("genesis.json");

    private StoreSettings settings;

    StoredFormat2Test() {
        super(FIXTURE_DIRECTORY);
    }

    @BeforeEach
    void createSettings() {
        settings = StoreSettings.createDefaults(GenesisFile.read(GENESIS_FILE), 0)
                .withRetention(1, new LocalDisk(archiveDirectory));
    }

    @Test
    void servesEveryEntryAndKeepsTheSigningStateAcrossStarts() throws Exception {
        assertAuditMatchesTheRelease();
        long entryCount = readFixtureJson("audit.json").get("entry_count").asLong();
        Digest gatewayId = Digest.decode(
                Bytes.parseHex(readFixtureJson("receipt.json").get("gateway").asText()));

        try (TestStore fixture = new TestStore(new LocalDisk(dataDirectory), settings)) {
            long firstLogHeight = fixture.getArchive().getLogHeights().getFirst();
            assertSigningStateIsIntact(fixture);
            fixture.restartStore();
            assertSigningStateIsIntact(fixture);
            fixture.getStore().setFloor(Integer.MAX_VALUE, Long.MAX_VALUE);
            fixture.advanceTime(15_000);

            BlockArchive archive = fixture.getArchive();
            assertThat(archive.getLogHeights().getFirst()).isGreaterThan(firstLogHeight);
            assertThat(fixture.getStore().getHistoryGaps().missingHeights()).isEqualTo(LongRanges.EMPTY);
            assertThat(LongStream.range(0, entryCount)
                            .map(sequence -> archive.findPositionBySequence(gatewayId, sequence)))
                    .doesNotHaveDuplicates()
                    .allMatch(position -> archive.readBlock(archive.findHeight(position)) != null);
            assertThat(fixture.getExecutors().fatalErrors).isEmpty();
        }
        assertAuditMatchesTheRelease();
    }

    /** The sync point of format 2 may be one fsync behind, so only bytes that an interrupted write can leave are discarded. */
    @ParameterizedTest
    @ValueSource(bytes = {0, 1})
    void discardsOnlyATornTail(byte tailByte) throws IOException {
        LocalDisk disk = new LocalDisk(dataDirectory);
        long openSegment = LogTail.findTail(LogDirectory.readEnds(disk, settings.genesis(), 0))
                .getLastSegment();
        byte[] tail = new byte[2000];
        Arrays.fill(tail, tailByte);
        Files.write(dataDirectory.resolve(FileKind.SEGMENT.formatName(openSegment)), tail, StandardOpenOption.APPEND);

        try (TestStore fixture = new TestStore(disk, settings)) {
            assertThat(SigningState.isOriginalRecord(
                            fixture.getStore().getSafetyRecords().get(SigningState.RECORD_KEY)))
                    .isEqualTo(tailByte == 0);
        }
    }

    private static void assertSigningStateIsIntact(TestStore fixture) {

        assertThat(new SigningState(fixture.getStore()).getLastRound()).isPositive();
    }

    private void assertAuditMatchesTheRelease() throws Exception {
        assertThat(runAudit("verify")).isEqualTo(Files.readString(FIXTURE_DIRECTORY.resolve("audit.json")));
        String position = "--position=" + readFixtureJson("receipt.json").get("position");
        assertThat(runAudit("receipt", position))
                .isEqualTo(Files.readString(FIXTURE_DIRECTORY.resolve("receipt.json")));
    }
}
