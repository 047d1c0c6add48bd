package org.nauset.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.client.receipt.ReceiptJson;
import org.nauset.consensus.port.EpochStatus;
import org.nauset.observer.ObserverConfig;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.KeyPublication;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.file.JsonDocuments;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.sealing.KeyDirectory;
import org.nauset.protocol.sealing.Keyring;
import org.nauset.protocol.sealing.PayloadOpener;
import org.nauset.storage.LogReader;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.TestStore;
import org.nauset.storage.disk.LocalDisk;
import org.nauset.validator.api.ServiceStatus;
import org.nauset.validator.config.ValidatorConfig;
import org.nauset.validator.peer.LoopbackPorts;
import org.nauset.validator.runtime.Validator;
import org.nauset.validator.runtime.ValidatorExtensions;

/** What scripts/generate-release-fixture kept of a cluster that went through all protocol versions of a release. */
class StoredReleaseTest {
    @TempDir
    Path directory;

    private Path cluster;

    @ParameterizedTest
    @ValueSource(strings = {"0.2.0", "0.3.0", "0.4.0"})
    void auditsAndExportsWhatTheReleaseDid(String release) throws Exception {
        copyFixture(release);

        assertKeepsFields(runOffline(0, "audit", "verify"), Files.readString(cluster.resolve("audit.json")));
        assertKeepsFields(runOffline(0, "export"), readEntries());
    }

    @ParameterizedTest
    @CsvSource({"0.2.0, ''", "0.3.0, ''", "0.4.0, open_session encryption_key"})
    void verifiesAndReproducesReceiptsOfEveryKind(String release, String furtherKinds) throws Exception {
        copyFixture(release);
        Path receiptFile = cluster.resolve("receipts.jsonl");
        List<String> lines = Files.readAllLines(receiptFile);

        assertThat(lines)
                .map(line -> JsonDocuments.parseFields(line).get("kind"))
                .hasSameElementsAs(List.of(("instruction cancellation enrolment revocation " + furtherKinds)
                        .strip()
                        .split(" ", -1)));
        assertThat(CommandResult.runCommand(
                                directory,
                                "",
                                "receipt",
                                "verify",
                                "--genesis",
                                cluster.resolve("genesis.json"),
                                receiptFile)
                        .assertSuccess()
                        .output())
                .contains("\"verified_count\":" + lines.size());
        StoreSettings settings = StoreSettings.createDefaults(GenesisFile.read(cluster.resolve("genesis.json")), 0)
                .withRetention(
                        StoreSettings.UNLIMITED_RETENTION, new LocalDisk(cluster.resolve("validators/0/archive")));
        try (TestStore store = new TestStore(new LocalDisk(cluster.resolve("validators/0/data")), settings)) {
            // The archive opens in the background.
            store.advanceTime(1000);
            for (String line : lines) {
                int position = (Integer) JsonDocuments.parseFields(line).get("position");
                CertifiedBlock block =
                        store.getArchive().readBlock(store.getArchive().findHeight(position));
                assertThat(ReceiptJson.formatReceipt(block.createReceipt(
                                (int) (position - block.getHeader().firstPosition()))))
                        .isEqualTo(line);
            }
        }
    }

    @Test
    void opensThePaymentsThatTheReleaseSealed() throws IOException {
        copyFixture("0.4.0");
        Genesis genesis = GenesisFile.read(cluster.resolve("genesis.json"));
        LogReader reader = LogReader.open(
                genesis,
                List.of(
                        new LocalDisk(cluster.resolve("validators/0/data")),
                        new LocalDisk(cluster.resolve("validators/0/archive"))));
        List<Entry> entries = reader.readStoredHeights()
                .streamValues()
                .mapToObj(reader::readBlock)
                .flatMap(block -> block.entries().stream())
                .toList();
        KeyDirectory keys = KeyDirectory.EMPTY.withPublications(entries.stream()
                .filter(entry -> entry.kind() == EntryKind.ENCRYPTION_KEY)
                .map(entry -> ByteReader.decode(entry.payload(), KeyPublication::read))
                .toList());
        PayloadOpener opener = new PayloadOpener(
                genesis.computeSigningContext().clusterId(), Keyring.open(cluster.resolve("keyring-0")));

        assertThat(Files.readAllLines(cluster.resolve("inbox.jsonl")))
                .map(JsonDocuments::parseFields)
                .filteredOn(fields -> fields.get("is_sealed").equals(true))
                .hasSize(3)
                .allSatisfy(fields -> assertThat(opener.openEntry(entries.get((Integer) fields.get("position")), keys)
                                .plaintext()
                                .toByteArray())
                        .asBase64Encoded()
                        .isEqualTo(fields.get("payload_base64")));
    }

    /** With one peer, no height is confirmed, so the empty validator applies each block of each protocol version. */
    @ParameterizedTest
    @CsvSource({"0.3.0, 3", "0.4.0, 1"})
    @Timeout(600)
    void votesWithTheStoredSharesAndSuppliesAnEmptyValidatorWithEveryEpoch(String release, int lastEpoch)
            throws Exception {
        copyFixture(release);
        int basePort = LoopbackPorts.reservePorts(12);
        long lastHeight = ((Number) JsonDocuments.parseFields(Files.readString(cluster.resolve("audit.json")))
                        .get("last_height"))
                .longValue();

        try (Validator upgraded = Validator.start(writeConfig(0, basePort), ValidatorExtensions.NONE);
                Validator empty = Validator.start(writeConfig(1, basePort), ValidatorExtensions.NONE)) {
            while (empty.getStatus().core().backfill().storedHeights().countValues() < lastHeight) {
                Thread.sleep(50);
            }
            ServiceStatus status = upgraded.getStatus();
            assertThat(status.epoch().role()).isEqualTo(EpochStatus.Role.VOTING);
            assertThat(status.core().lastSignedRound()).isGreaterThan(lastHeight);
            assertThat(empty.getStatus().getCommittee()).isEqualTo(status.getCommittee());
            assertThat(status.getCommittee().epoch()).isEqualTo(lastEpoch);
        }

        assertKeepsFields(runOffline(0, "export"), readEntries());
        assertKeepsFields(runOffline(1, "export"), readEntries());
    }

    /** The observer's own directory has no proof, as after reconfigurations that it went through as the validator. */
    @Test
    void demotedStandbyKnowsTheEpochsOfItsValidator() throws IOException {
        copyFixture("0.3.0");
        Files.writeString(cluster.resolve("validators/0/validator.toml"), "");
        Path file = Files.writeString(
                cluster.resolve("observer.toml"),
                Files.readString(cluster.resolve("reader.toml"))
                        + "client_listen_address = '127.0.0.1:0'\nvalidator_config_file = 'validators/0/validator.toml'\n");

        assertThat(ObserverConfig.read(file).readEpochs().getNewest().getNumber())
                .isEqualTo(3);
    }

    @Test
    void refusesToStartInAnEarlierProtocolVersionAndChangesNoFile() throws IOException {
        copyFixture("0.2.0");
        ValidatorConfig config = writeConfig(0, LoopbackPorts.reservePorts(12));
        Map<Path, Bytes> files = readFiles();

        assertThatThrownBy(
                        () -> Validator.start(config, ValidatorExtensions.NONE).close())
                .hasCauseInstanceOf(ConfigException.class)
                .hasMessageContainingAll("protocol_version=2", "release 0.3.0", "activate protocol version 3");
        assertThat(readFiles()).isEqualTo(files);
    }

    /** Git keeps no permissions. */
    private void copyFixture(String release) throws IOException {
        cluster = StoredFormatTest.copyDirectory(Path.of("src/test/fixtures/release-" + release), directory);
        for (Path file : readFiles().keySet()) {
            Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
        }
    }

    private Map<Path, Bytes> readFiles() throws IOException {
        Map<Path, Bytes> contents = new TreeMap<>();
        try (Stream<Path> paths = Files.walk(cluster)) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                contents.put(file, Bytes.wrap(Files.readAllBytes(file)));
            }
        }
        return contents;
    }

    private ValidatorConfig writeConfig(int index, int basePort) throws IOException {
        List<String> lines = new ArrayList<>(List.of(
                "genesis_file = '../../genesis.json'",
                "validator_index = " + index,
                "min_free_disk_bytes = 0",
                index == 0 ? "archive_directory = 'archive'" : "",
                "peer_listen_address = '127.0.0.1:%s'".formatted(basePort + index),
                "client_listen_address = '127.0.0.1:%s'".formatted(basePort + 4 + index),
                "metrics_listen_address = '127.0.0.1:%s'".formatted(basePort + 8 + index),
                "[peer_addresses]"));
        for (int peer = 0; peer < 4; peer++) {
            lines.add("%s = '127.0.0.1:%s'".formatted(peer, basePort + peer));
        }
        return ValidatorConfig.read(Files.write(cluster.resolve("validators/" + index + "/validator.toml"), lines));
    }

    private String runOffline(int validatorIndex, String... command) throws Exception {
        List<Object> arguments = new ArrayList<>(List.of(command));
        arguments.add("--genesis=" + cluster.resolve("genesis.json"));
        Stream.of("data", "archive")
                .map(cluster.resolve("validators/" + validatorIndex)::resolve)
                .filter(Files::exists)
                .forEach(arguments::add);
        return CommandResult.runCommand(directory, "", arguments.toArray())
                .assertSuccess()
                .output();
    }

    private String readEntries() throws IOException {
        try (InputStream input = new GZIPInputStream(Files.newInputStream(cluster.resolve("entries.jsonl.gz")))) {
            return new String(input.readAllBytes(), UTF_8);
        }
    }

    /** A later release may add fields to each JSON line. */
    private static void assertKeepsFields(String actual, String expected) {
        assertThat(actual.lines().toList())
                .isNotEmpty()
                .zipSatisfy(
                        expected.lines().toList(),
                        (actualLine, expectedLine) -> assertThat(JsonDocuments.parseFields(actualLine))
                                .containsAllEntriesOf(JsonDocuments.parseFields(expectedLine)));
    }
}
