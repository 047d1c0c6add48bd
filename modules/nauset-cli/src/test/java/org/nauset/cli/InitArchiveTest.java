package org.nauset.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.storage.LogStore;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.TestStore;
import org.nauset.storage.disk.LocalDisk;
import org.nauset.storage.file.FileKind;
import org.nauset.validator.config.ValidatorConfig;

class InitArchiveTest {
    @TempDir
    Path directory;

    @Test
    void firstStartWaitsForTheInitializedVolume() throws Exception {
        Path configFile = writeCluster();
        runCommand(configFile, "init-archive").assertSuccess();
        Path archiveDirectory = configFile.resolveSibling("archive");
        Path unmountedVolume = Files.move(archiveDirectory, directory.resolve("volume"));
        ValidatorConfig config = ValidatorConfig.read(configFile);

        try (TestStore fixture = new TestStore(
                new LocalDisk(config.storage().dataDirectory()),
                config.storage().createSettings(config.genesis(), config.validatorIndex()))) {
            fixture.advanceTime(2000);
            assertThat(archiveDirectory).doesNotExist();
            assertThat(fixture.getStore().getHistoryStatus().archive().problem())
                    .contains("marker");

            Files.move(unmountedVolume, archiveDirectory);
            fixture.advanceTime(2000);
            assertThat(fixture.getStore().getHistoryStatus().archive().problem())
                    .isNull();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"initialized", "restored", "lost"})
    void initializesNoMountPointOfAnEarlierArchive(String pastEvent) throws Exception {
        Path configFile = writeCluster();
        Path archiveDirectory = configFile.resolveSibling("archive");
        switch (pastEvent) {
            case "initialized" -> {
                runCommand(configFile, "init-archive").assertSuccess();
                runCommand(configFile, "init-archive").assertSuccess();
                Files.move(archiveDirectory, directory.resolve("volume"));
            }
            case "restored" -> runCommand(configFile, "mark-recovering").assertSuccess();
            default -> Files.move(configFile.resolveSibling("data"), directory.resolve("volume"));
        }
        Files.createDirectory(archiveDirectory);

        runCommand(configFile, "init-archive").assertFailure("Mount its volume", "--new-volume");
        assertThat(archiveDirectory).isEmptyDirectory();

        CommandResult.runCommand(directory, "", "validator", "init-archive", "--new-volume", "--config", configFile)
                .assertSuccess();
        assertThat(archiveDirectory.resolve(FileKind.ARCHIVE_MARKER.formatName(0)))
                .exists();
    }

    @Test
    void refusesANewArchiveOnAnotherVolumeThanTheRecordedOne() throws Exception {
        Path configFile = writeCluster();
        runCommand(configFile, "init-archive").assertSuccess();
        Path recordFile = configFile.resolveSibling("data/archive-mount-point");
        String archivePath = Files.readAllLines(recordFile).getFirst();
        Files.writeString(recordFile, archivePath + "\n" + archivePath + "\n");
        runCommand(configFile, "init-archive").assertSuccess();

        Files.move(configFile.resolveSibling("archive"), directory.resolve("volume"));

        CommandResult.runCommand(directory, "", "validator", "init-archive", "--new-volume", "--config", configFile)
                .assertFailure("which is not mounted");
    }

    @Test
    void refusesAnExistingArchiveThatALinkPutsIntoTheDataDirectory() throws Exception {
        Path configFile = writeCluster();
        runCommand(configFile, "init-archive").assertSuccess();
        Path archiveDirectory = configFile.resolveSibling("archive");
        Path copyDirectory = Files.move(archiveDirectory, directory.resolve("copy"));
        CommandResult.runCommand(directory, "", "validator", "init-archive", "--new-volume", "--config", configFile)
                .assertSuccess();
        Files.createSymbolicLink(
                archiveDirectory, Files.move(archiveDirectory, configFile.resolveSibling("data/archive")));

        runCommand(configFile, "init-archive").assertFailure("inside data_directory=");
        CommandResult.runCommand(directory, "", "validator", "import-archive", "--config", configFile, copyDirectory)
                .assertFailure("inside data_directory=");
    }

    @Test
    void restoresTheSameMarkerToAnArchiveOfRelease030() throws Exception {
        Path fixture = Path.of("src/test/fixtures/release-0.3.0");
        Path archiveDirectory = directory.resolve("archive");
        Files.createDirectories(archiveDirectory.resolve("00000000"));
        String lastFile = "00000000/" + FileKind.BLOCKS.formatName(3);
        Files.copy(fixture.resolve("validators/0/archive/" + lastFile), archiveDirectory.resolve(lastFile));

        LogStore.initializeArchive(StoreSettings.createDefaults(GenesisFile.read(fixture.resolve("genesis.json")), 0)
                .withRetention(StoreSettings.UNLIMITED_RETENTION, new LocalDisk(archiveDirectory)));

        String markerName = FileKind.ARCHIVE_MARKER.formatName(0);
        assertThat(archiveDirectory.resolve(markerName))
                .hasSameBinaryContentAs(fixture.resolve("validators/0/archive/" + markerName));
    }

    private CommandResult runCommand(Path configFile, String name) throws Exception {
        return CommandResult.runCommand(directory, "", "validator", name, "--config", configFile);
    }

    private Path writeCluster() throws Exception {
        Path cluster = directory.resolve("cluster");
        CommandResult.runCommand(directory, "", "cluster", "init", "--dir", cluster, "--validators=4", "--gateways=1")
                .assertSuccess();
        Path configFile = cluster.resolve("validators/0/validator.toml");
        Files.writeString(configFile, "archive_directory = \"archive\"\n" + Files.readString(configFile));
        return configFile;
    }
}
