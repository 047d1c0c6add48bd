package org.nauset.lab.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoriesTest {
    @Test
    void copiesFilesInSubdirectories(@TempDir Path directory) throws IOException {
        Files.createDirectories(directory.resolve("data/history/0"));
        Files.writeString(directory.resolve("data/0.log"), "log");
        Files.writeString(directory.resolve("data/history/0/1.blocks"), "blocks");

        Directories.copyTree(directory.resolve("data"), directory.resolve("backup"));

        assertThat(directory.resolve("backup/0.log")).hasContent("log");
        assertThat(directory.resolve("backup/history/0/1.blocks")).hasContent("blocks");
    }
}
