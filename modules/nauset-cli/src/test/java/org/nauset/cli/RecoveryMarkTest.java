package org.nauset.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.admin.cluster.ClusterLayout;
import org.nauset.admin.cluster.TestClusterOptions;
import org.nauset.admin.cluster.TestClusterWriter;
import org.nauset.admin.cluster.ValidatorAddresses;
import org.nauset.admin.validator.OfflineStore;
import org.nauset.consensus.recovery.SigningState;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.GenesisFile;

/** The commands that set and remove the mark of a restored data directory. */
class RecoveryMarkTest {
    @TempDir
    Path directory;

    private ClusterLayout layout;

    @BeforeEach
    void writeCluster() {
        layout = new ClusterLayout(directory.resolve("cluster"));
        List<ValidatorAddresses> addresses =
                ValidatorAddresses.assignAddresses(4, List.of(ValidatorAddresses.LOOPBACK_HOST), 20_000);
        TestClusterWriter.writeCluster(TestClusterOptions.createDefaults(layout.directory(), addresses, 1));
    }

    @Test
    void removingTheMarkRestoresTheSigningRecord() throws Exception {
        Bytes originalRecord = readSigningRecord();

        runCommand("mark-recovering").assertSuccess();
        runCommand("mark-recovering").assertSuccess();
        assertThat(readSigningRecord()).isNotEqualTo(originalRecord);
        runCommand("unmark-recovering").assertSuccess();

        assertThat(readSigningRecord()).isEqualTo(originalRecord);
    }

    @Test
    void changesNeitherAMissingDirectoryNorAnEmptyMountPoint() throws Exception {
        Files.move(layout.getDataDirectory(0), directory.resolve("volume"));
        runCommand("mark-recovering").assertFailure("does not exist");
        runCommand("unmark-recovering").assertFailure("does not exist");
        assertThat(layout.getDataDirectory(0)).doesNotExist();

        Files.createDirectory(layout.getDataDirectory(0));
        runCommand("mark-recovering").assertFailure("does not exist");
        runCommand("unmark-recovering").assertFailure("does not exist");
        assertThat(layout.getDataDirectory(0)).isEmptyDirectory();
    }

    @Test
    void markStaysOnADirectoryWithoutASigningRecord() throws Exception {
        Files.move(layout.getDataDirectory(0), directory.resolve("lost"));
        assertThat(readSigningRecord()).isNull();

        runCommand("mark-recovering").assertSuccess();
        runCommand("unmark-recovering").assertFailure("must recover from its peers");
    }

    @Test
    void backupWithoutItsOldestSegmentIsMarked() throws Exception {
        // Each opening of the store starts a segment.
        Bytes originalRecord = readSigningRecord();
        try (Stream<Path> files = Files.list(layout.getDataDirectory(0))) {
            Files.delete(files.filter(file -> file.toString().endsWith(".log"))
                    .sorted()
                    .findFirst()
                    .orElseThrow());
        }

        runCommand("mark-recovering").assertSuccess();

        assertThat(readSigningRecord()).isNotNull().isNotEqualTo(originalRecord);
    }

    private CommandResult runCommand(String name) throws IOException, InterruptedException {
        return CommandResult.runCommand(directory, "", "validator", name, "--config", layout.getValidatorConfigFile(0));
    }

    private Bytes readSigningRecord() {
        Map<String, Bytes> records = new HashMap<>();
        OfflineStore.updateStore(
                layout.getDataDirectory(0),
                GenesisFile.read(layout.getGenesisFile()),
                0,
                store -> records.putAll(store.getSafetyRecords()));
        return records.get(SigningState.RECORD_KEY);
    }
}
