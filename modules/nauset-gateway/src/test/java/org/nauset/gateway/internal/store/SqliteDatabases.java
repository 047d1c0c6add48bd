package org.nauset.gateway.internal.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Each journal is a file. */
public record SqliteDatabases(Path directory) implements TestDatabases {
    @Override
    public Database.Connector getConnector(String name) {
        return identity -> new SqliteDatabase(directory.resolve(name));
    }

    @Override
    public void copyJournal(String sourceName, String targetName) throws IOException {
        Files.write(directory.resolve(targetName), Files.readAllBytes(directory.resolve(sourceName)));
    }

    @Override
    public void executeBackup(String sourceName, String targetName) throws Exception {
        executeSql(sourceName, "VACUUM INTO '" + directory.resolve(targetName) + "'");
    }
}
