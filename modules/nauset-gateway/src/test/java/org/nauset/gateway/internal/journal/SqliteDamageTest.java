package org.nauset.gateway.internal.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nauset.gateway.internal.journal.SampleRows.CONTEXT;
import static org.nauset.gateway.internal.journal.SampleRows.assertTruthful;
import static org.nauset.gateway.internal.journal.SampleRows.retakeJournal;

import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.gateway.internal.port.HeldJournal;
import org.nauset.gateway.internal.port.JournalException;
import org.nauset.gateway.internal.port.OutcomeRow;
import org.nauset.gateway.internal.port.PendingRow;
import org.nauset.gateway.internal.store.Database;
import org.nauset.gateway.internal.store.PostgresDatabases;
import org.nauset.gateway.internal.store.SqliteDatabase;
import org.nauset.gateway.internal.store.SqliteDatabases;

class SqliteDamageTest {
    private static final int FLIP_COUNT = 300;

    /** SQLite has no page checksums. A journal may refuse to open, but most are repaired. */
    @Test
    void flippedBitChangesNoRowAndHidesNoKey(@TempDir Path directory) throws Exception {
        List<OutcomeRow> outcomes = SampleRows.createOutcomes(0, 12);
        List<PendingRow> pendingRows = SampleRows.createPendingRows(6);
        SqliteDatabases databases = new SqliteDatabases(directory);
        try (SqlJournalPort port = new SqlJournalPort(databases.getConnector("intact"), CONTEXT)) {
            SampleRows.fillJournal(port, outcomes, pendingRows);
        }
        byte[] intact = Files.readAllBytes(directory.resolve("intact"));
        int[] usedOffsets = IntStream.range(0, intact.length)
                .filter(offset -> intact[offset] != 0)
                .toArray();
        Random random = new Random(1);
        int servedCount = 0;
        for (int flipIndex = 0; flipIndex < FLIP_COUNT; flipIndex++) {
            byte[] damaged = intact.clone();
            damaged[usedOffsets[random.nextInt(usedOffsets.length)]] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            Files.deleteIfExists(directory.resolve("damaged-wal"));
            Files.write(directory.resolve("damaged"), damaged);
            try (SqlJournalPort port = new SqlJournalPort(databases.getConnector("damaged"), CONTEXT)) {
                try {
                    assertTruthful(port.tryTakeJournal(false), outcomes, pendingRows);
                } catch (JournalException damage) {
                    assertTruthful(retakeJournal(port), outcomes, pendingRows);
                }
                servedCount++;
            } catch (JournalException | IllegalStateException refusal) {
                assertThat(refusal.getMessage()).isNotBlank();
            }
        }
        assertThat(servedCount).isGreaterThan(FLIP_COUNT * 2 / 3);
    }

    /** SQLite cannot drop a b-tree with a damaged page. */
    @ParameterizedTest
    @ValueSource(
            strings = {"nauset_key_outcomes_by_time", "sqlite_autoindex_nauset_key_outcomes_1", "nauset_key_outcomes"})
    void zeroedPageIsRepairedAndOnlyThatOfTheTableLosesOutcomes(String name, @TempDir Path directory) throws Exception {
        List<OutcomeRow> outcomes = SampleRows.createOutcomes(0, 600);
        List<PendingRow> pendingRows = SampleRows.createPendingRows(6);
        SqliteDatabases databases = new SqliteDatabases(directory);
        try (SqlJournalPort port = new SqlJournalPort(databases.getConnector("a"), CONTEXT)) {
            SampleRows.fillJournal(port, outcomes, pendingRows);
        }
        Path file = directory.resolve("a");
        int pageBytes = Integer.parseInt(queryValue(file, "PRAGMA page_size"));
        int rootPage =
                Integer.parseInt(queryValue(file, "SELECT rootpage FROM sqlite_master WHERE name = '" + name + "'"));
        byte[] content = Files.readAllBytes(file);
        // An interior page has the number of its last child at offset 8.
        int leafPage = ByteBuffer.wrap(content).getInt((rootPage - 1) * pageBytes + 8);
        Arrays.fill(content, (leafPage - 1) * pageBytes, leafPage * pageBytes, (byte) 0);
        Files.write(file, content);

        try (SqlJournalPort port = new SqlJournalPort(databases.getConnector("a"), CONTEXT)) {
            for (int attemptIndex = 0; attemptIndex < 2; attemptIndex++) {
                try {
                    assertTruthful(retakeJournal(port), outcomes, pendingRows);
                } catch (JournalException damage) {
                    assertThat(damage.isTransient()).isTrue();
                }
            }
            HeldJournal journal = retakeJournal(port);

            assertTruthful(journal, outcomes, pendingRows);
            assertThat(journal.readPendingRows()).isEqualTo(pendingRows);
            assertThat(SampleRows.findOutcomes(journal, outcomes))
                    .hasSizeBetween(name.equals("nauset_key_outcomes") ? 500 : 600, 600);
        }
        assertThat(queryValue(file, "PRAGMA integrity_check")).isEqualTo("ok");
    }

    private static String queryValue(Path file, String sql) throws SQLException {
        try (Database database = new SqliteDatabase(file)) {
            return PostgresDatabases.queryValue(database, sql);
        }
    }
}
