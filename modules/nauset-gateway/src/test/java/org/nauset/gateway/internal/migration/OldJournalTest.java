package org.nauset.gateway.internal.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.client.receipt.ReceiptJson;
import org.nauset.client.receipt.ReceiptVerifier;
import org.nauset.gateway.internal.journal.JournalContext;
import org.nauset.gateway.internal.journal.SqlJournalPort;
import org.nauset.gateway.internal.port.EarlierRecords;
import org.nauset.gateway.internal.port.EarlierRecords.Decided;
import org.nauset.gateway.internal.port.HeldJournal;
import org.nauset.gateway.internal.port.JournalException;
import org.nauset.gateway.internal.port.JournalState;
import org.nauset.gateway.internal.port.PendingRow;
import org.nauset.gateway.internal.port.RequestSecret;
import org.nauset.gateway.internal.store.Database;
import org.nauset.gateway.internal.store.JournalIdentity;
import org.nauset.gateway.internal.store.TestDatabases;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.file.GenesisFile;

/** Journals and receipts that release 0.3.0 has written; see checks/gateway/generate_journal_fixtures.py. */
@ParameterizedClass
@EnumSource(TestDatabases.Product.class)
class OldJournalTest {
    private static final long NOW_MILLIS = Instant.parse("2027-01-10T00:00:00Z").toEpochMilli();

    @Parameter
    TestDatabases.Product product;

    private TestDatabases databases;
    private List<Receipt> receipts;
    private SqlJournalPort port;
    private HeldJournal journal;

    @BeforeEach
    void readFixture(@TempDir Path directory) throws Exception {
        databases = product.createDatabases(directory);
        ReceiptVerifier verifier = new ReceiptVerifier(GenesisFile.read(getFixtureFile("genesis.json")));
        receipts = Files.readAllLines(getFixtureFile("receipts.jsonl")).stream()
                .map(line -> ReceiptJson.verifyLine(line, verifier))
                .toList();
        port = new SqlJournalPort(
                databases.getConnector("a"),
                new JournalContext(
                        verifier.getSigningContext().clusterId(),
                        receipts.get(0).leaf().clientId(),
                        0,
                        new RequestSecret(new byte[32]),
                        new FixedHistory(0, verifier)));
    }

    @AfterEach
    void closePort() {
        port.close();
    }

    @Test
    void lateUpgradeKeepsOutcomesOrphansAndPendingRows() throws Exception {
        restoreDump("journal.sql", "");
        // The second take reads format 3.
        for (int takeIndex = 0; takeIndex < 2; takeIndex++) {
            takeJournal();
            assertThat(journal.getState().nextOrdinal()).isGreaterThan(32_768);
            assertThat(journal.getState())
                    .isEqualTo(JournalState.createEmpty(journal.getState().nextOrdinal()));
            assertDecided("old", false);
            assertDecided("lost", true);
            assertThat(journal.readPendingRows())
                    .allMatch(row -> row.payload().equals(createPayload(row.key())))
                    .allMatch(row -> row.isCancelRequested() == row.key().endsWith("cancelled"))
                    .allMatch(row -> (row.deadline() != null) == row.key().endsWith("expired"))
                    .extracting(PendingRow::key)
                    .containsExactlyInAnyOrderElementsOf(listKeys("pending"));
            assertThat(findOutcome("pending-paid-0")).isNull();
        }

        replayReceipts();
        journal.removeExpiredOutcomes(Long.MAX_VALUE, 100);
        assertDecided("pending", false);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void conversionKeepsTheNextSequenceOnlyIfEveryLowerNumberHasAReceiptOrARow(int addedNumberCount) throws Exception {
        restoreDump(
                "backup.sql",
                "UPDATE nauset_gateway SET pending_count = 1, next_sequence = next_sequence + " + addedNumberCount);
        Bytes payload = createPayload("late");
        try (Database database = databases
                        .getConnector("a")
                        .openDatabase(new JournalIdentity(Digest.ZERO, Digest.ZERO, Bytes.EMPTY));
                PreparedStatement insert = database.getConnection()
                        .prepareStatement(
                                "INSERT INTO nauset_pending SELECT next_ordinal, 'late', ?, -1, FALSE, ?, 0, NULL FROM nauset_gateway")) {
            insert.setBytes(1, EntryLeaf.computePayloadDigest(payload).toBytes().toByteArray());
            insert.setBytes(2, payload.toByteArray());
            insert.executeUpdate();
        }

        takeJournal();

        assertThat(journal.getState().nextSequence())
                .isEqualTo(
                        addedNumberCount == 1 ? journal.readPendingRows().get(0).sequence() + 1 : 0);
    }

    @Test
    void keyThatWasUsedAgainAfterTheBackupGetsItsLaterOutcome() throws Exception {
        restoreDump("backup.sql", "UPDATE nauset_outcomes SET idempotency_key = 'lost-paid-1'");
        takeJournal();
        replayReceipts();
        assertDecided("lost", true);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oldBackupAndEmptyJournalFindEveryKeyByItsTag(boolean hasBackup) throws Exception {
        if (hasBackup) {
            restoreDump("backup.sql", "");
        }
        takeJournal();
        replayReceipts();

        assertThat(findOutcome("early").isRecovered()).isEqualTo(!hasBackup);
        for (String prefix : List.of("lost", "old", "pending")) {
            assertDecided(prefix, true);
        }
    }

    @Test
    void oldDumpCanBeRestoredOverAConvertedJournal() throws Exception {
        restoreDump("journal.sql", "");
        takeJournal();
        databases.executeSql("a", "DROP TABLE nauset_gateway; DROP TABLE nauset_pending; DROP TABLE nauset_outcomes");
        restoreDump("backup.sql", "");
        takeJournal();
        assertThat(findOutcome("lost-paid-1")).isNull();

        replayReceipts();
        assertDecided("lost", true);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM nauset_outcomes WHERE idempotency_key = 'old-paid-1'",
                "DELETE FROM nauset_pending",
                "UPDATE nauset_gateway SET next_ordinal = next_sequence - 1",
                "UPDATE nauset_pending SET idempotency_key = '\uFFFDending-paid-1' WHERE idempotency_key = 'pending-paid-1'",
                "UPDATE nauset_pending SET payload = substr(payload, 2) WHERE idempotency_key = 'pending-paid-1'",
                "UPDATE nauset_outcomes SET receipt = substr(receipt, 2) WHERE idempotency_key IS NULL"
            })
    void journalThatWasDamagedInFormat2IsRebuiltFromTheReceipts(String damage) throws Exception {
        restoreDump("journal.sql", damage);
        takeJournal();
        assertThat(journal.readPendingRows()).allMatch(row -> row.payload().equals(createPayload(row.key())));
        assertRebuilt();
    }

    @Test
    void oldOutcomeThatChangesAfterTheConversionIsNotAnswered() throws Exception {
        restoreDump("journal.sql", "");
        takeJournal();
        databases.executeSql("a", """
                UPDATE nauset_outcomes SET idempotency_key = 'unknown' WHERE idempotency_key = 'old-paid-1';
                UPDATE nauset_outcomes SET receipt = (SELECT receipt FROM nauset_outcomes WHERE idempotency_key = 'old-cancelled')
                  WHERE idempotency_key = 'old-paid-2'
                """);
        assertThat(findOutcome("old-paid-1").receipt()).isNull();
        assertThat(findOutcome("old-paid-2").receipt()).isNull();

        takeJournal();
        assertRebuilt();
    }

    @Test
    void keyWhoseReceiptCountedAsPrunedGetsIt() throws Exception {
        restoreDump(
                "journal.sql",
                "UPDATE nauset_gateway SET next_ordinal = 0;"
                        + " UPDATE nauset_outcomes SET receipt = substr(receipt, 1, 0) WHERE idempotency_key LIKE 'old-%'");
        takeJournal();
        assertThat(findOutcome("old-paid-1").receipt()).isNull();

        replayReceipts();
        assertDecided("old", false);
    }

    @Test
    void refusalOfUnknownKeysContinues() throws Exception {
        restoreDump("journal.sql", "UPDATE nauset_gateway SET unattributed_millis = 9, unattributed_ordinal = 4");
        takeJournal();
        assertThat(journal.getState().unattributedEntries()).isEqualTo(new JournalState.UnknownEntries(4, 9));
    }

    @Test
    void earlierRecordsAreRemovedAfterTheirRetention() throws Exception {
        restoreDump("journal.sql", "");
        takeJournal();
        JournalState state = new JournalState(40_000, 1, 40_000, null, null, null);
        journal.commitChanges(state);
        journal.removeExpiredOutcomes(receipts.get(0).checkpoint().header().timestampMillis(), 100);
        assertDecided("old", false);

        journal.removeExpiredOutcomes(NOW_MILLIS, 10);
        journal.commitChanges(state);
        takeJournal();
        assertThat(journal.getState()).isEqualTo(state);
        assertThat(findOutcome("old-paid-1")).isNull();
        assertThat(findOutcome("lost-paid-1")).isNull();
    }

    private void assertRebuilt() throws JournalException {
        assertThat(journal.getState().nextOrdinal()).isZero();
        replayReceipts();
        for (String key : List.of("old-paid-1", "old-paid-2", "lost-paid-1", "pending-paid-1")) {
            assertThat(findOutcome(key).receipt().leaf().payloadDigest())
                    .isEqualTo(EntryLeaf.computePayloadDigest(createPayload(key)));
        }
    }

    /** The instance restarts after every fifth receipt. */
    private void replayReceipts() throws JournalException {
        for (Receipt receipt : receipts) {
            long ordinal = receipt.leaf().ordinal();
            if (ordinal >= journal.getState().nextOrdinal()) {
                assertThat(journal.getEarlierRecords().recordReceipt(receipt, NOW_MILLIS))
                        .isEmpty();
                journal.commitChanges(JournalState.createEmpty(ordinal + 1));
                if (ordinal % 5 == 0) {
                    takeJournal();
                }
            }
        }
        assertThat(findOutcome("unknown")).isNull();
    }

    private void assertDecided(String prefix, boolean isRecovered) throws JournalException {
        for (String key : listKeys(prefix)) {
            Decided outcome = findOutcome(key);
            assertThat(outcome.receipt()).as(key).isIn(receipts);
            EntryLeaf leaf = outcome.receipt().leaf();
            boolean isPaid = key.contains("paid");
            assertThat(leaf.kind()).as(key).isEqualTo(isPaid ? EntryKind.INSTRUCTION : EntryKind.CANCELLATION);
            assertThat(leaf.isExpiry()).as(key).isEqualTo(key.endsWith("expired"));
            assertThat(outcome)
                    .as(key)
                    .isEqualTo(new Decided(
                            leaf.sequence(),
                            isPaid || !isRecovered ? EntryLeaf.computePayloadDigest(createPayload(key)) : null,
                            leaf.isExpiry() && !isRecovered ? Instant.parse("2001-01-01T00:00:00Z") : null,
                            outcome.receipt(),
                            isRecovered));
        }
    }

    private Decided findOutcome(String key) throws JournalException {
        return (Decided) journal.getEarlierRecords()
                .findMatches(List.of(new EarlierRecords.Query(key, createPayload(key))), Long.MIN_VALUE)
                .get(key);
    }

    private void takeJournal() throws JournalException {
        port.releaseJournal();
        journal = port.tryTakeJournal(false);
    }

    private void restoreDump(String fileName, String furtherSql) throws Exception {
        databases.executeSql("a", Files.readString(getFixtureFile(fileName)) + furtherSql);
    }

    private Path getFixtureFile(String fileName) {
        return product.getFixtureDirectory(2).resolve(fileName);
    }

    private static List<String> listKeys(String prefix) {
        return Stream.of("paid-0", "paid-1", "paid-2", "paid-3", "paid-4", "paid-5", "cancelled", "expired")
                .map(suffix -> prefix + "-" + suffix)
                .toList();
    }

    private static Bytes createPayload(String key) {
        return Bytes.wrap(("pay " + key).getBytes(StandardCharsets.US_ASCII));
    }
}
