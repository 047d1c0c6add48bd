package org.nauset.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A copy of the data and archive directories that a release wrote with scripts/generate-archive-fixture. */
abstract class StoredArchiveTestBase {
    private final Path fixtureDirectory;

    @TempDir
    Path directory;

    Path dataDirectory;
    Path archiveDirectory;

    StoredArchiveTestBase(Path fixtureDirectory) {
        this.fixtureDirectory = fixtureDirectory;
    }

    @BeforeEach
    final void copyDirectories() throws IOException {
        dataDirectory = StoredFormatTest.copyDirectory(fixtureDirectory.resolve("data"), directory);
        archiveDirectory = StoredFormatTest.copyDirectory(fixtureDirectory.resolve("archive"), directory);
    }

    final String runAudit(Object... options) throws Exception {
        List<Object> arguments = new ArrayList<>(List.of(
                "audit", "--genesis", fixtureDirectory.resolve("genesis.json"), dataDirectory, archiveDirectory));
        arguments.addAll(1, List.of(options));
        return CommandResult.runCommand(directory, "", arguments.toArray())
                .assertSuccess()
                .output();
    }

    final JsonNode readFixtureJson(String name) throws IOException {
        return new ObjectMapper().readTree(fixtureDirectory.resolve(name).toFile());
    }
}
