package org.nauset.gateway.internal.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.sqlite.Function;

class SqliteDatabaseTest {
    @ParameterizedTest
    @CsvSource({"3.49.1, 250", "3.51.2, 250", "3.51.3, 32768", "3.100.0, 32768"})
    void commitsRunTheCheckpointsIfTheLibraryHasTheWalResetBug(
            String version, String expectedPageCount, @TempDir Path directory) throws Exception {
        try (Database database = new SqliteDatabase(directory.resolve("journal"))) {
            Function.create(database.getConnection(), "sqlite_version", new Function() {
                @Override
                protected void xFunc() throws SQLException {
                    result(version);
                }
            });

            assertThat(database.tryLock(/* isForced= */ false)).isTrue();

            assertThat(PostgresDatabases.queryValue(database, "PRAGMA wal_autocheckpoint"))
                    .isEqualTo(expectedPageCount);
        }
    }
}
