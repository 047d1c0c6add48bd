package org.nauset.gateway.internal.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nauset.gateway.AmbiguousKeyException;
import org.nauset.gateway.internal.journal.JournalContext;
import org.nauset.gateway.internal.journal.MemoryJournalPort;
import org.nauset.gateway.internal.port.HeldJournal;
import org.nauset.gateway.internal.port.JournalException;
import org.nauset.gateway.internal.port.JournalPort;
import org.nauset.gateway.internal.port.PendingRow;
import org.nauset.gateway.internal.port.RequestSecret;
import org.nauset.gateway.internal.store.MemoryDatabase;
import org.nauset.gateway.internal.store.RowStore;
import org.nauset.gateway.internal.store.Table;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.grpc.ErrorCode;

/** A key counts as new after its retention, and no replay gives its second use the outcome of the first. */
@SuppressWarnings("FutureReturnValueIgnored") // Many tests check only what a request makes the instance sign.
class KeyReuseTest extends ScriptedFixture {
    @ParameterizedTest
    @ValueSource(strings = {"rent", "another amount"})
    void keyCountsAsNewAfterItsRetentionWithoutOtherTraffic(String payload) {
        first.openSession();
        Receipt receipt = payKey(first, "a", "rent");
        skipTime(RETENTION_MILLIS, first);
        assertThat(getOutcome(first.submit("a", "rent")).receipt()).isEqualTo(receipt);

        ledger.nowMillis++;
        ledger.certifyBlock();

        assertError(first.sendRequest(Request.Kind.FIND, "a", ""), ErrorCode.NOT_FOUND);
        assertThat(payKey(first, "a", payload)).isNotEqualTo(receipt);
    }

    @Test
    void replayRevivesNoExpiredKey() {
        first.openSession();
        Receipt receipt = payKey(first, "a", "rent");
        ledger.nowMillis += 4 * RETENTION_MILLIS;

        ScriptedInstance empty = createInstance(new MemoryDatabase());
        empty.openSession();

        assertThat(payKey(empty, "a", "rent")).isNotEqualTo(receipt);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replaySkipsTheExpiredEntriesThatPrecedeEveryPendingRow(boolean hasPendingRow) throws JournalException {
        first.openSession();
        payKey(first, "other", "pay");
        int expiredCount = 20 * ExpiredEntrySearch.MIN_DISTANCE;
        IntStream.range(0, expiredCount / 2).forEach(index -> payKey(first, "early-" + index, "pay"));
        first.submit("pending", "pay");
        MemoryDatabase backup = database.createCopy();
        Receipt pendingReceipt = ledger.orderRow(first.sentRows.get(first.sentRows.size() - 1));
        IntStream.range(0, expiredCount / 2).forEach(index -> payKey(first, "late-" + index, "pay"));
        int expiredEndOrdinal = ledger.receipts.size();
        skipTime(4 * RETENTION_MILLIS, first);
        Receipt retainedReceipt = payKey(first, "retained", "pay");
        database.restoreCopy(hasPendingRow ? backup : database.createCopy());
        damageJournal(/* isHeaderDamaged= */ true);

        ScriptedInstance second = restartInstance(first);
        second.runStep();
        second.readReceipts(1);
        runCluster(10 * ExpiredEntrySearch.PROBE_TIMEOUT_MILLIS, second);

        long endOrdinal = hasPendingRow ? pendingReceipt.leaf().ordinal() : expiredEndOrdinal;
        assertThat((long) second.nextOrdinal).isBetween(endOrdinal - ExpiredEntrySearch.MIN_DISTANCE, endOrdinal);
        second.openSession();
        assertThat(getOutcome(second.submit("retained", "pay")).receipt()).isEqualTo(retainedReceipt);
        if (hasPendingRow) {
            assertThat(getOutcome(second.sendRequest(Request.Kind.FIND, "pending", ""))
                            .receipt())
                    .isEqualTo(pendingReceipt);
        }
        payKey(second, "new", "pay");
    }

    /** A known issue: each receipt of the retention may be the key's outcome, and no validator finds one by its key. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void emptyJournalAcceptsANewKeyBeforeItsReplayHasEnded() {
        first.openSession();
        IntStream.range(0, 100).forEach(index -> payKey(first, "earlier-" + index, "pay"));
        ScriptedInstance second = createInstance(new MemoryDatabase());
        ledger.orderSession(second.attemptSession());

        second.readReceipts(50);

        assertThat(second.submit("new", "pay")).isCompleted();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keyThatIsPendingInAnOldBackupGivesNoSubmissionItsExpiredOutcome(boolean isArchiveDown) {
        first.openSession();
        first.submit("a", "rent");
        ScriptedInstance restored = createInstance(database.createCopy());
        Receipt receipt = ledger.orderRow(first.sentRows.get(0));
        ledger.nowMillis += 4 * RETENTION_MILLIS;

        if (isArchiveDown) {
            restored.skipReceipts();
        }
        restored.openSession();
        ledger.firstRetainedOrdinal = 0;
        runCluster(PrunedRangeReader.MAX_PASS_INTERVAL_MILLIS, restored);

        assertFailure(restored.submit("a", "rent"), AmbiguousKeyException.class);
        assertFailure(restored.submit("a", "another amount"), AmbiguousKeyException.class);
        assertThat(getOutcome(restored.sendRequest(Request.Kind.FIND, "a", "")).receipt())
                .isEqualTo(receipt);
        assertThat(restored.sentRows).isEmpty();
    }

    @Test
    void recoveredKeyWhoseRetentionMayHaveEndedIsNeitherAnsweredNorPaid() {
        first.openSession();
        Receipt receipt = payKey(first, "a", "rent");
        ledger.nowMillis += RETENTION_MILLIS + 1;

        ScriptedInstance empty = createInstance(new MemoryDatabase());
        empty.openSession();

        assertFailure(empty.submit("a", "rent"), AmbiguousKeyException.class)
                .hasMessageContaining("older than the key retention");
        assertThat(getOutcome(empty.sendRequest(Request.Kind.FIND, "a", "")).receipt())
                .isEqualTo(receipt);
        assertThat(empty.sentRows).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"rent, false", "rent, true", "another amount, false"})
    void repairPaysThePendingSecondUseOfAKey(String payload, boolean isHeaderDamaged) throws JournalException {
        first.openSession();
        payKey(first, "a", "rent");
        skipTime(4 * RETENTION_MILLIS, first);
        payKey(first, "other", "pay");
        first.submit("a", payload);

        ScriptedInstance second = restartInstance(first);
        damageJournal(isHeaderDamaged);
        second.openSession();

        assertThat(second.sentRows).containsExactly(ScriptedInstance.createRow("a", payload, 2));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repairPaysAKeyThatWasAcceptedAfterThePrunedEntries(boolean isHeaderDamaged) throws JournalException {
        first.openSession();
        payKey(first, "pruned", "pay");
        int retainedOrdinal = ledger.receipts.size();
        payKey(first, "other", "pay");
        first.submit("accepted", "pay");

        ScriptedInstance second = restartInstance(first);
        damageJournal(isHeaderDamaged);
        second.skipReceipts(retainedOrdinal);
        second.openSession();

        assertThat(second.sentRows).extracting(PendingRow::key).containsExactly("accepted");
    }

    @Test
    void repairPaysAKeyThatWasAcceptedAfterAnEntryWithAnotherSecret() throws JournalException {
        ScriptedInstance earlier = new ScriptedInstance(
                ledger, new MemoryDatabase(), new RequestSecret(new byte[] {1}), nonces::incrementAndGet);
        earlier.openSession();
        payKey(earlier, "a", "pay");
        ledger.nowMillis += 4 * RETENTION_MILLIS;
        first.openSession();
        payKey(first, "other", "pay");
        first.submit("accepted", "pay");

        ScriptedInstance second = restartInstance(first);
        damageJournal(/* isHeaderDamaged= */ false);
        second.openSession();

        assertThat(second.sentRows).extracting(PendingRow::key).containsExactly("accepted");
    }

    @Test
    void repairKeepsTheIntactOutcomes() throws JournalException {
        first.openSession();
        payKey(first, "a", "pay");
        payKey(first, "other", "pay");

        ScriptedInstance second = restartInstance(first);
        damageJournal(/* isHeaderDamaged= */ false);
        second.openSession();

        assertThat(second.submit("a", "pay").join().isRecovered()).isFalse();
        assertThat(second.submit("other", "pay").join().isRecovered()).isTrue();
    }

    @Test
    void repairGivesAnUnknownOutcomeNoReceiptOfAnEarlierUse() throws JournalException {
        first.openSession();
        payKey(first, "a", "rent");
        skipTime(4 * RETENTION_MILLIS, first);
        payKey(first, "other", "pay");
        first.submit("a", "rent");
        int prunedOrdinal = ledger.receipts.size();
        ledger.orderRow(first.sentRows.get(1));
        first.skipReceipts();
        first.openSession();

        ScriptedInstance second = restartInstance(first);
        damageJournal(/* isHeaderDamaged= */ false);
        second.runStep();
        second.readReceipts(prunedOrdinal);
        second.skipReceipts(prunedOrdinal + 1);
        ledger.orderSession(second.attemptSession());
        second.readReceipts();
        runCluster(1000, second);

        assertError(second.submit("a", "rent"), ErrorCode.PRUNED);
    }

    @Test
    void rowWithoutItsOrdinalGetsNoOutcomeThatMayBeAnEarlierUse() throws JournalException {
        first.openSession();
        payKey(first, "a", "rent");
        ledger.nowMillis += 4 * RETENTION_MILLIS;
        MemoryDatabase converted = new MemoryDatabase();
        JournalPort port = new MemoryJournalPort(
                converted, new JournalContext(Digest.ZERO, Digest.ZERO, 0, ScriptedInstance.SECRET, first));
        HeldJournal journal = Objects.requireNonNull(port.tryTakeJournal(/* isForced= */ false));
        journal.putPendingRows(List.of(ScriptedInstance.createRow("a", "rent", 1)));
        journal.commitChanges(journal.getState());
        port.releaseJournal();

        ScriptedInstance second = createInstance(converted);
        second.openSession();

        assertError(second.submit("a", "rent"), ErrorCode.PRUNED);
        assertThat(second.sentRows).isEmpty();
    }

    /** The jump ends the instance's session. */
    private void skipTime(long durationMillis, ScriptedInstance instance) {
        ledger.nowMillis += durationMillis;
        instance.openSession();
    }

    /** Replaces the counters, or removes the outcome of the key "other". */
    private void damageJournal(boolean isHeaderDamaged) throws JournalException {
        RowStore store = database.startGeneration();
        if (!isHeaderDamaged) {
            assertThat(store.removeRows(Table.OUTCOMES, List.of(ScriptedInstance.SECRET.computeKeyDigest("other"))))
                    .isOne();
        }
        store.commitChanges(new RowStore.Header(isHeaderDamaged ? Bytes.EMPTY : database.getHeader(), 0));
        database.endConnection();
    }
}
