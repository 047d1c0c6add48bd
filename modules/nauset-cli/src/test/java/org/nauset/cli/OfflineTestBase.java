package org.nauset.cli;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.protocol.file.GenesisFile;

/** Runs offline commands with the genesis of {@link TestLog}. */
abstract class OfflineTestBase {
    @TempDir
    Path directory;

    Path genesisFile;

    @BeforeEach
    final void writeGenesis() {
        genesisFile = directory.resolve("genesis.json");
        GenesisFile.write(genesisFile, TestLog.GENESIS);
    }

    final CommandResult runCommand(Object... arguments) throws Exception {
        List<Object> allArguments = new ArrayList<>(List.of(arguments));
        allArguments.add("--genesis=" + genesisFile);
        return CommandResult.runCommand(directory, "", allArguments.toArray());
    }
}
