package org.nauset.gateway.internal.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nauset.gateway.internal.journal.SampleRows.CONTEXT;
import static org.nauset.gateway.internal.journal.SampleRows.STATE;
import static org.nauset.gateway.internal.journal.SampleRows.assertTruthful;
import static org.nauset.gateway.internal.journal.SampleRows.createOutcomes;
import static org.nauset.gateway.internal.journal.SampleRows.createPendingRows;
import static org.nauset.gateway.internal.journal.SampleRows.fillJournal;
import static org.nauset.gateway.internal.journal.SampleRows.findOutcomes;
import static org.nauset.gateway.internal.journal.SampleRows.retakeJournal;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.gateway.internal.port.HeldJournal;
import org.nauset.gateway.internal.port.JournalState;
import org.nauset.gateway.internal.port.JournalState.PrunedRange;
import org.nauset.gateway.internal.port.JournalState.UnknownEntries;
import org.nauset.gateway.internal.port.OutcomeRow;
import org.nauset.gateway.internal.port.PendingRow;
import org.nauset.gateway.internal.store.DatabaseFaults;
import org.nauset.gateway.internal.store.TestDatabases;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;

@ParameterizedClass
@EnumSource(TestDatabases.Product.class)
class SqlJournalTest {
    private final List<OutcomeRow> outcomes = createOutcomes(0, 10);
    private final List<PendingRow> pendingRows = createPendingRows(3);
    private final DatabaseFaults faults = new DatabaseFaults();

    @Parameter
    TestDatabases.Product product;

    private TestDatabases databases;
    private SqlJournalPort port;

    @BeforeEach
    void createPort(@TempDir Path directory) throws Exception {
        databases = product.createDatabases(directory);
        port = new SqlJournalPort(faults.wrapConnector(databases.getConnector("a")), CONTEXT);
    }

    @AfterEach
    void closePort() {
        port.close();
    }

    @Test
    void returnsWhatWasCommittedWhileItGrowsAndExpires() throws Exception {
        List<OutcomeRow> rows = createOutcomes(0, 3000);
        HeldJournal journal = fillJournal(port, List.of(), pendingRows);
        for (int start = 0; start < 2000; start += 7) {
            // Each batch also replaces three rows.
            journal.putOutcomes(rows.subList(start, start + 10));
        }
        journal.removeExpiredOutcomes(600, 500);
        journal.removeExpiredOutcomes(600, 500);
        journal.removePendingRows(List.of(pendingRows.get(0).getKeyDigest()));
        PendingRow changedRow = pendingRows.get(1).withSequence(9).withCancelRequest();
        journal.putPendingRows(List.of(changedRow));
        journal.commitChanges(STATE);
        assertThat(Set.copyOf(findOutcomes(journal, rows))).isEqualTo(Set.copyOf(rows.subList(600, 2005)));
        journal.putOutcomes(rows);

        journal = retakeJournal(port);
        assertThat(Set.copyOf(findOutcomes(journal, rows))).isEqualTo(Set.copyOf(rows.subList(600, 2005)));
        assertThat(journal.readPendingRows()).containsExactly(pendingRows.get(2), changedRow);
        assertThat(journal.getState()).isEqualTo(STATE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM nauset_key_outcomes",
                "DELETE FROM nauset_key_outcomes WHERE decided_millis = 3",
                "UPDATE nauset_key_outcomes SET decided_millis = 2 WHERE decided_millis = 3",
                "UPDATE nauset_key_outcomes SET key_digest = substr(key_digest, 15) WHERE decided_millis = 3",
                "UPDATE nauset_key_outcomes SET content = (SELECT content FROM nauset_key_outcomes WHERE decided_millis = 3)"
            })
    void outcomeThatChangesUnderItsHolderIsRebuiltFromTheReceipts(String damage) throws Exception {
        HeldJournal journal = fillJournal(port, outcomes, pendingRows);
        databases.executeSql("a", damage);

        assertThatThrownBy(() -> findOutcomes(journal, outcomes)).hasMessageContaining("the journal is damaged");
        HeldJournal repaired = retakeJournal(port);
        assertTruthful(repaired, outcomes, pendingRows);
        assertThat(repaired.getState()).isEqualTo(CONTEXT.createEmptyState());
        assertThat(repaired.readPendingRows()).isEqualTo(pendingRows);
        repaired.putOutcomes(outcomes);
        repaired.commitChanges(STATE);
        assertThat(retakeJournal(port).getState()).isEqualTo(STATE);
    }

    @ParameterizedTest
    @CsvSource({
        "false, false, false",
        "true, false, false",
        "true, true, false",
        "false, false, true",
        "true, false, true",
        "true, true, true"
    })
    void replacedOutcomeThatReappearsIsNeitherReadNorExpired(boolean isRetaken, boolean isExpired, boolean wasRemoved)
            throws Exception {
        HeldJournal filled = fillJournal(port, outcomes, pendingRows);
        databases.executeSql(
                "a", "CREATE TABLE earlier_rows AS SELECT * FROM nauset_key_outcomes WHERE decided_millis = 3");
        List<OutcomeRow> laterUse = List.of(createLaterUse(outcomes.get(3)));
        filled.removeExpiredOutcomes(wasRemoved ? 4 : 0, 100);
        filled.putOutcomes(laterUse);
        filled.commitChanges(STATE);
        databases.executeSql("a", """
                DELETE FROM nauset_key_outcomes WHERE key_digest IN (SELECT key_digest FROM earlier_rows);
                INSERT INTO nauset_key_outcomes SELECT * FROM earlier_rows; DROP TABLE earlier_rows""");
        HeldJournal journal = isRetaken ? retakeJournal(port) : filled;

        assertThatThrownBy(
                        isExpired
                                ? () -> journal.removeExpiredOutcomes(10, 100)
                                : () -> findOutcomes(journal, laterUse))
                .hasMessageContaining("the journal is damaged");
        HeldJournal repaired = retakeJournal(port);
        assertThat(repaired.getState()).isEqualTo(CONTEXT.createEmptyState());
        assertThat(findOutcomes(repaired, outcomes)).hasSize(outcomes.size() - (wasRemoved ? 4 : 1));
        repaired.putOutcomes(laterUse);
        assertThat(findOutcomes(repaired, laterUse)).isEqualTo(laterUse);
    }

    @Test
    void removalEndsWithAWholeMillisecond() throws Exception {
        List<OutcomeRow> batch =
                outcomes.stream().map(SqlJournalTest::createLaterUse).toList();
        HeldJournal journal = fillJournal(port, batch, pendingRows);

        journal.removeExpiredOutcomes(Long.MAX_VALUE, 2);

        assertThat(findOutcomes(journal, batch)).isEmpty();
    }

    @Test
    void outcomeThatIsWrittenBackIsNoDamageAndLeavesNoRowAfterItsRetention() throws Exception {
        HeldJournal journal = fillJournal(port, outcomes, pendingRows);
        journal.putOutcomes(List.of(createLaterUse(outcomes.get(3))));

        journal.putOutcomes(outcomes);
        journal.commitChanges(STATE);

        journal = retakeJournal(port);
        assertThat(findOutcomes(journal, outcomes)).containsExactlyInAnyOrderElementsOf(outcomes);
        journal.removeExpiredOutcomes(Long.MAX_VALUE, 100);
        journal.commitChanges(STATE);
        // A remaining row would be missed, and cause a repair.
        databases.executeSql("a", "DELETE FROM nauset_key_outcomes");
        assertThat(retakeJournal(port).getState()).isEqualTo(STATE);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "DELETE FROM nauset_pending | 1",
                "UPDATE nauset_pending SET sequence = 7 WHERE sequence = 1 | 50",
                "UPDATE nauset_pending SET content = substr(content, 2) | 50",
                "UPDATE nauset_gateway SET content = substr(content, 2) | 1"
            })
    void repairKeepsTheIntactOutcomes(String damage, long expectedOrdinal) throws Exception {
        for (int repairIndex = 0; repairIndex < 2; repairIndex++) {
            fillJournal(port, outcomes, pendingRows);
            databases.executeSql("a", damage);

            HeldJournal journal = retakeJournal(port);
            assertTruthful(journal, outcomes, pendingRows);
            assertThat(findOutcomes(journal, outcomes)).hasSameSizeAs(outcomes);
            assertThat(journal.getState()).isEqualTo(JournalState.createEmpty(expectedOrdinal));
            port.releaseJournal();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM nauset_gateway",
                "DROP TABLE nauset_pending",
                "DROP TABLE nauset_gateway",
                "DROP INDEX nauset_key_outcomes_by_time"
            })
    void incompleteJournalIsNotOpened(String damage) throws Exception {
        fillJournal(port, outcomes, pendingRows);
        databases.executeSql("a", damage);

        assertThatThrownBy(() -> retakeJournal(port)).hasMessageContaining("the journal is incomplete");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removedRowThatReappearsIsDamageOnlyForTheCurrentGeneration(boolean isReplaced) throws Exception {
        HeldJournal journal = fillJournal(port, outcomes, pendingRows);
        databases.executeSql("a", "CREATE TABLE earlier_rows AS SELECT * FROM nauset_pending");
        journal.removePendingRows(
                pendingRows.stream().map(PendingRow::getKeyDigest).toList());
        journal.commitChanges(STATE);
        databases.executeSql("a", "INSERT INTO nauset_pending SELECT * FROM earlier_rows; DROP TABLE earlier_rows");
        if (isReplaced) {
            databases.executeSql("a", "UPDATE nauset_gateway SET generation = 7");
        }

        journal.putPendingRows(pendingRows);
        assertThatThrownBy(() -> journal.commitChanges(STATE))
                .hasMessageContaining(isReplaced ? "another instance has taken" : "the journal is damaged");
        assertTruthful(retakeJournal(port), outcomes, pendingRows);
    }

    @ParameterizedTest
    @ValueSource(strings = {"owner", "secret_id"})
    void damagedIdentityColumnOfIntactCountersIsIgnored(String column) throws Exception {
        fillJournal(port, outcomes, pendingRows);
        databases.executeSql("a", "UPDATE nauset_gateway SET " + column + " = 'damaged'");

        assertThat(retakeJournal(port).getState()).isEqualTo(STATE);
    }

    @Test
    void newKeysRarelyNeedAQuery() throws Exception {
        HeldJournal journal = fillJournal(port, List.of(), List.of());
        for (int start = 0; start < 1000; start += 10) {
            journal.putOutcomes(createOutcomes(start, start + 10));
        }
        faults.heartbeatCount.set(0);
        for (OutcomeRow unknown : createOutcomes(1000, 2000)) {
            assertThat(findOutcomes(journal, List.of(unknown))).isEmpty();
        }
        // A heartbeat precedes each round trip.
        assertThat(faults.heartbeatCount.get()).isLessThan(100);
    }

    @Test
    void onlyTheDocumentedStatementEndsTheRefusalOfUnknownKeys() throws Exception {
        JournalState refusing = new JournalState(50, 3, 40, null, new JournalState.UnknownEntries(7, 1024), null);
        port.tryTakeJournal(false).commitChanges(refusing);
        for (String assignment : List.of("unattributed_millis = 0", "generation = 0")) {
            databases.executeSql("a", "UPDATE nauset_gateway SET " + assignment);
            assertThat(retakeJournal(port).getState()).isEqualTo(refusing);
        }

        databases.executeSql("a", "UPDATE nauset_gateway SET unattributed_millis = 0, generation = 0");
        assertThat(retakeJournal(port).getState())
                .isEqualTo(new JournalState(50, 3, 40, null, new JournalState.UnknownEntries(7, 0), null));
    }

    @Test
    void keepsThePrunedRangesAndEndsTheirRefusalOnRequest() throws Exception {
        JournalState refusing = new JournalState(
                50,
                3,
                40,
                new UnknownEntries(45, 48, 2048),
                null,
                List.of(new PrunedRange(new UnknownEntries(7, 9, 1024), 4096)),
                null);
        port.tryTakeJournal(false).commitChanges(refusing);
        assertThat(retakeJournal(port).getState()).isEqualTo(refusing);

        databases.executeSql("a", "UPDATE nauset_gateway SET unattributed_millis = 0, generation = 0");
        assertThat(retakeJournal(port).getState().prunedRanges())
                .containsExactly(new PrunedRange(new UnknownEntries(7, 9, 0), 4096));
    }

    @Test
    void cancellationWritesNoPayload() throws Exception {
        HeldJournal journal = fillJournal(port, List.of(), createLargeRows());
        List<PendingRow> cancelledRows =
                createLargeRows().stream().map(PendingRow::withCancelRequest).toList();
        faults.heartbeatCount.set(0);

        journal.putPendingRows(cancelledRows);
        journal.commitChanges(STATE);

        // A heartbeat precedes each round trip, and the payloads would take over 40.
        assertThat(faults.heartbeatCount.get()).isLessThan(5);
        assertThat(retakeJournal(port).readPendingRows()).isEqualTo(cancelledRows);
    }

    @Test
    void earlierGenerationCannotCommitEvenWithTheLock() throws Exception {
        HeldJournal displaced = fillJournal(port, outcomes, List.of());
        databases.executeSql("a", "UPDATE nauset_gateway SET generation = 7");

        assertThatThrownBy(() -> displaced.commitChanges(STATE)).hasMessageContaining("another instance has taken");
        displaced.putPendingRows(pendingRows);
        assertThatThrownBy(() -> displaced.commitChanges(STATE)).hasMessageContaining("another instance has taken");
        assertThat(retakeJournal(port).readPendingRows()).isEmpty();
    }

    @Test
    void instanceWithAnotherKeyOrSecretFailsWithoutReplacingTheHolder() throws Exception {
        HeldJournal journal = fillJournal(port, outcomes, pendingRows);
        journal.publishHeight(1);
        try (SqlJournalPort otherKey = new SqlJournalPort(
                        databases.getConnector("a"), SampleRows.createContext(Digest.ZERO, new byte[32]));
                SqlJournalPort otherSecret = new SqlJournalPort(
                        databases.getConnector("a"), SampleRows.createContext(CONTEXT.gatewayId(), new byte[] {1}))) {
            assertThatThrownBy(() -> otherKey.tryTakeJournal(true))
                    .hasMessageContaining("the journal belongs to gateway="
                            + CONTEXT.gatewayId().toHex());
            assertThatThrownBy(() -> otherSecret.tryTakeJournal(true)).hasMessageContaining("request_secret_file");
        }
        journal.commitChanges(STATE);
    }

    @Test
    void heartbeatContinuesWhileLargePayloadsAreWrittenAndRead() throws Exception {
        List<PendingRow> rows = createLargeRows();
        fillJournal(port, List.of(), rows);
        assertThat(faults.heartbeatCount.getAndSet(0)).isGreaterThanOrEqualTo(64);
        assertThat(retakeJournal(port).readPendingRows()).isEqualTo(rows);
        assertThat(faults.heartbeatCount.get()).isGreaterThanOrEqualTo(64);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "1000, 2"})
    void renumberingWritesNoPayload(long sequenceOffset, int expectedRoundTripCount) throws Exception {
        HeldJournal journal = fillJournal(port, List.of(), createLargeRows());
        // A heartbeat precedes each round trip.
        faults.heartbeatCount.set(0);
        journal.commitChanges(CONTEXT.createEmptyState());
        int commitRoundTripCount = faults.heartbeatCount.getAndSet(0);
        List<PendingRow> renumberedRows = createLargeRows().stream()
                .map(row -> row.withSequence(row.sequence() + sequenceOffset))
                .toList();

        journal.putPendingRows(renumberedRows);
        journal.commitChanges(STATE);
        assertThat(faults.heartbeatCount.get() - commitRoundTripCount).isEqualTo(expectedRoundTripCount);
        HeldJournal retaken = retakeJournal(port);
        assertThat(retaken.readPendingRows()).isEqualTo(renumberedRows);
        assertThat(retaken.getState()).isEqualTo(STATE);
    }

    private static OutcomeRow createLaterUse(OutcomeRow row) {
        return new OutcomeRow(row.requestDigest(), 100, null, row.receipt(), /* isRecovered= */ false, 1000);
    }

    private static List<PendingRow> createLargeRows() {
        return IntStream.range(0, 512)
                .mapToObj(index -> SampleRows.createPendingRow(index, Bytes.wrap(new byte[32 << 10])))
                .toList();
    }
}
