package org.nauset.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.storage.TestStore;
import org.nauset.storage.disk.LocalDisk;
import org.nauset.validator.config.ValidatorConfig;

class InitArchiveTest {
    @TempDir
    Path directory;

    @Test
    void firstStartWaitsForTheInitializedVolume() throws Exception {
        Path cluster = directory.resolve("cluster");
        CommandResult.runCommand(directory, "", "cluster", "init", "--dir", cluster, "--validators=4", "--gateways=1")
                .assertSuccess();
        Path configFile = cluster.resolve("validators/0/validator.toml");
        Files.writeString(configFile, "archive_directory = \"archive\"\n" + Files.readString(configFile));
        CommandResult.runCommand(directory, "", "validator", "init-archive", "--config", configFile)
                .assertSuccess();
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
}
