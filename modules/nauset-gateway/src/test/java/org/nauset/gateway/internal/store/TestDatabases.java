package org.nauset.gateway.internal.store;

import java.nio.file.Path;
import java.sql.Statement;
import java.util.Locale;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;

/** The journals of one test. Equal names give the same journal. */
public interface TestDatabases {
    /** PostgreSQL needs its server programs. */
    enum Product {
        SQLITE,
        POSTGRES;

        public TestDatabases createDatabases(Path directory) {
            return this == SQLITE ? new SqliteDatabases(directory) : new PostgresDatabases();
        }

        public Path getFixtureDirectory(int formatVersion) {
            return Path.of("src/test/fixtures/format-" + formatVersion + "-" + name().toLowerCase(Locale.ROOT));
        }
    }

    Database.Connector getConnector(String name) throws Exception;

    /** Like a disk snapshot, keeps every identifier of the target. No gateway has either journal open. */
    void copyJournal(String sourceName, String targetName) throws Exception;

    /** Copies a journal that may be open. */
    void executeBackup(String sourceName, String targetName) throws Exception;

    default void executeSql(String name, String sql) throws Exception {
        try (Database database =
                        getConnector(name).openDatabase(new JournalIdentity(Digest.ZERO, Digest.ZERO, Bytes.EMPTY));
                Statement statement = database.getConnection().createStatement()) {
            statement.executeUpdate(sql);
        }
    }
}
