package org.nauset.gateway.internal.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nauset.gateway.internal.journal.SampleRows.CONTEXT;
import static org.nauset.gateway.internal.journal.SampleRows.assertTruthful;
import static org.nauset.gateway.internal.journal.SampleRows.retakeJournal;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.gateway.internal.port.JournalException;
import org.nauset.gateway.internal.port.OutcomeRow;
import org.nauset.gateway.internal.port.PendingRow;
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
}
