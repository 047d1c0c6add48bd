package org.nauset.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.client.receipt.ReceiptJson;
import org.nauset.client.receipt.ReceiptVerifier;
import org.nauset.consensus.block.ReplicatedState;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.crypto.NativeSignatureSchemes;
import org.nauset.consensus.ledger.ClientRecord;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.consensus.recovery.SigningState;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.block.Snapshot;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitPayload;
import org.nauset.storage.LogStore;
import org.nauset.storage.ManualExecutors;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.disk.LocalDisk;

/**
 * Opens a copy of a data directory in format version 1, which every later release must be able to read.
 * scripts/generate-format-fixture wrote it: two enrolments, 300 instructions and the gateway's revocation.
 */
class StoredFormatTest {
    private static final Path FIXTURE_DIRECTORY = Path.of("src/test/fixtures/format-1");
    private static final Path GENESIS_FILE = FIXTURE_DIRECTORY.resolve("genesis.json");
    private static final int INSTRUCTION_COUNT = 300;
    private static final int ENTRY_COUNT = INSTRUCTION_COUNT + 3;

    @TempDir
    Path directory;

    private final Genesis genesis = GenesisFile.read(GENESIS_FILE);
    private final ClusterContext cluster = new ClusterContext(genesis, new NativeSignatureSchemes());
    private final ManualExecutors executors = new ManualExecutors();
    private Path dataDirectory;

    @BeforeEach
    void copyDataDirectory() throws IOException {
        dataDirectory = copyDirectory(FIXTURE_DIRECTORY.resolve("data"), directory);
    }

    /** Copies the files of source to a new directory of the same name in targetParent, and returns that. */
    static Path copyDirectory(Path source, Path targetParent) throws IOException {
        Path target = targetParent.resolve(source.getFileName());
        try (Stream<Path> files = Files.walk(source)) {
            for (Path file : files.toList()) {
                Files.copy(file, target.resolve(source.relativize(file)));
            }
        }
        return target;
    }

    @AfterEach
    void checkNoDamageWasFound() {
        assertThat(executors.fatalErrors).isEmpty();
        try (LogStore store = openStore()) {
            assertThat(store.getSafetyRecords()).containsKey(SigningState.RECORD_KEY);
            assertThat(store.getHistoryGaps().missingHeights()).isEqualTo(LongRanges.EMPTY);
        }
    }

    @Test
    void passesTheAudit() throws Exception {
        JsonNode summary = CommandResult.runCommand(
                        directory, "", "audit", "verify", "--genesis", GENESIS_FILE, dataDirectory)
                .assertSuccess()
                .parseLines()
                .getLast();

        assertThat(summary.get("first_height").asLong()).isEqualTo(1);
        assertThat(summary.get("entry_count").asLong()).isEqualTo(ENTRY_COUNT);
    }

    @Test
    void readsAndIndexesEveryEntry() throws IOException {
        List<Entry> expectedEntries = readExpectedEntries();
        assertThat(expectedEntries)
                .hasSize(ENTRY_COUNT)
                .filteredOn(entry -> entry.kind() == EntryKind.INSTRUCTION)
                .map(entry -> new String(entry.payload().toByteArray(), UTF_8))
                .isEqualTo(IntStream.range(0, INSTRUCTION_COUNT)
                        .mapToObj(sequence -> "payment " + sequence)
                        .toList());

        try (LogStore store = openStore()) {
            BlockArchive archive = store.getArchive();
            for (Entry expected : expectedEntries) {
                assertThat(findBlock(archive, expected.position()).entries()).contains(expected);
                assertThat(archive.findPositionByOrdinal(expected.clientId(), expected.ordinal()))
                        .isEqualTo(expected.position());
                if (expected.kind() == EntryKind.INSTRUCTION) {
                    assertThat(archive.findPositionBySequence(expected.clientId(), expected.sequence()))
                            .isEqualTo(expected.position());
                }
            }
            assertThat(archive.findHeight(ENTRY_COUNT)).isEqualTo(BlockArchive.NOT_FOUND);
        }
    }

    @Test
    void verifiesAndReproducesTheStoredReceipts() throws IOException {
        List<String> lines = Files.readAllLines(FIXTURE_DIRECTORY.resolve("receipts.jsonl"));
        assertThat(lines).hasSize(5);

        try (LogStore store = openStore()) {
            for (String line : lines) {
                Receipt receipt = ReceiptJson.verifyLine(line, new ReceiptVerifier(genesis));
                long position = receipt.leaf().position();
                CertifiedBlock block = findBlock(store.getArchive(), position);
                int entryIndex = (int) (position - block.getHeader().firstPosition());
                assertThat(ReceiptJson.formatReceipt(block.createReceipt(entryIndex)))
                        .isEqualTo(line);
            }
        }
    }

    @Test
    void restoresTheClientRegistryFromTheSnapshot() throws IOException {
        ReplicatedState state = new ReplicatedState(cluster);
        try (LogStore store = openStore()) {
            Snapshot snapshot = requireNonNull(store.getArchive().readNewestSnapshot());
            snapshot.verifyState();
            state.installSnapshot(snapshot.state());
        }

        List<Entry> entries = readExpectedEntries();
        ClientRecord gateway = requireNonNull(
                state.getLedger().getRegistry().findClient(entries.get(0).clientId()));
        ClientRecord reader = requireNonNull(
                state.getLedger().getRegistry().findClient(entries.get(1).clientId()));
        assertThat(state.getLedger().getNextPosition()).isEqualTo(ENTRY_COUNT);
        assertThat(gateway.isRevoked()).isTrue();
        assertThat(gateway.getLowestOpenSequence()).isEqualTo(INSTRUCTION_COUNT);
        assertThat(reader.isRevoked()).isFalse();
    }

    @Test
    void replaysTheUnitsAndTheSigningState() {
        List<Unit> units = new ArrayList<>();
        long lastSignedRound;
        try (LogStore store = openStore()) {
            store.replayUnits(0, loggedUnit -> units.add(loggedUnit.unit()));
            lastSignedRound = new SigningState(store).getLastRound();
        }

        assertThat(units)
                .allMatch(unit -> unit.signedHeader()
                        .verifySignature(
                                cluster.getSigningContext(),
                                cluster.getValidatorKeys().get(unit.getHeader().creator())))
                .flatMap(unit ->
                        UnitPayload.parseEnvelopes(unit.payload(), genesis.parameters(), genesis.protocolVersion()))
                .isNotEmpty();
        assertThat(units.stream()
                        .filter(unit -> unit.getHeader().creator() == 0)
                        .mapToLong(unit -> unit.getHeader().round())
                        .max())
                .hasValue(lastSignedRound);
    }

    private LogStore openStore() {
        return LogStore.open(
                new LocalDisk(dataDirectory),
                StoreSettings.createDefaults(genesis, 0),
                executors.createStoreExecutors());
    }

    private static CertifiedBlock findBlock(BlockArchive archive, long position) {
        return requireNonNull(archive.readBlock(archive.findHeight(position)));
    }

    /** The output of {@code nauset tail} at another validator. */
    private static List<Entry> readExpectedEntries() throws IOException {
        List<Entry> entries = new ArrayList<>();
        ObjectMapper mapper = new ObjectMapper();
        for (String line : Files.readAllLines(FIXTURE_DIRECTORY.resolve("entries.jsonl"))) {
            JsonNode fields = mapper.readTree(line);
            entries.add(new Entry(
                    WireFormat.V1,
                    fields.get("position").asLong(),
                    EntryKind.valueOf(fields.get("kind").asText().toUpperCase(Locale.ROOT)),
                    fields.get("member").asInt(),
                    Digest.decode(Bytes.parseHex(fields.get("gateway").asText())),
                    fields.get("ordinal").asLong(),
                    fields.get("sequence").asLong(),
                    Bytes.wrap(Base64.getDecoder()
                            .decode(fields.get("payload_base64").asText())),
                    Attributes.NONE));
        }
        return entries;
    }
}
