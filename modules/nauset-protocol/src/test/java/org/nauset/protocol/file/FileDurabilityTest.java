package org.nauset.protocol.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.protocol.genesis.DealtCluster;

class FileDurabilityTest {
    @TempDir
    private Path directory;

    @Test
    void syncsAKeyFileAndItsDirectory() throws IOException {
        Path file = directory.resolve("validator.key");
        assertThat(recordSyncedPaths(() -> SecretKeyFile.write(file, new byte[32])))
                .containsExactly(directory.resolve(".validator.key.tmp"), directory);
        assertThat(SecretKeyFile.read(file)).isEqualTo(new byte[32]);
    }

    /** An interrupt closes the channel between the file's creation and its first write. */
    @Test
    void failedWriteOfAKeyLeavesNoFile() {
        Path file = directory.resolve("validator.key");

        Thread.currentThread().interrupt();
        assertThatThrownBy(() -> SecretKeyFile.write(file, new byte[32])).isInstanceOf(ConfigException.class);
        assertThat(Thread.interrupted()).isTrue();

        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void writeOfAKeyRemovesTheRemainsOfACrashAndReplacesNoKey() throws IOException {
        Path file = directory.resolve("validator.key");
        Path temporaryFile = Files.createFile(directory.resolve(".validator.key.tmp"));

        SecretKeyFile.write(file, new byte[32]);

        assertThatThrownBy(() -> TextFiles.writeSecretText(file, "other")).isInstanceOf(ConfigException.class);
        assertThat(SecretKeyFile.read(file)).isEqualTo(new byte[32]);
        assertThat(temporaryFile).doesNotExist();
    }

    @Test
    void syncsTheGenesisFileAndItsDirectory() throws IOException {
        Path file = directory.resolve("genesis.json");
        DealtCluster cluster = DealtCluster.dealLocalCluster(4, 1, new Random(1));
        assertThat(recordSyncedPaths(() -> GenesisFile.write(file, cluster.genesis())))
                .satisfiesExactly(
                        path -> assertThat(path.toString()).startsWith(directory + "/.genesis.json."),
                        path -> assertThat(path).isEqualTo(directory));
        assertThat(GenesisFile.read(file)).isEqualTo(cluster.genesis());
    }

    @Test
    void syncsAConfigurationFileAndItsDirectory() throws IOException {
        assertThat(recordSyncedPaths(
                        () -> ConfigFile.write(directory.resolve("member.toml"), Map.of("member_index", 1))))
                .hasSize(2)
                .endsWith(directory);
    }

    @Test
    void syncsTheEntryOfEachNewDirectory() throws IOException {
        assertThat(recordSyncedPaths(() -> TextFiles.createDirectories(directory.resolve("member/keys"))))
                .containsExactly(directory, directory.resolve("member"));
    }

    private List<Path> recordSyncedPaths(Runnable action) throws IOException {
        Path recordingFile = directory.resolve("events.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
            recording.start();
            action.run();
            recording.stop();
            recording.dump(recordingFile);
        }
        return RecordingFile.readAllEvents(recordingFile).stream()
                .map(event -> Path.of(event.getString("path")))
                .filter(path -> path.startsWith(directory))
                .toList();
    }
}
