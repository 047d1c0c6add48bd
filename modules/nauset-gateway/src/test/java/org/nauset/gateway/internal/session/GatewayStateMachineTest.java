package org.nauset.gateway.internal.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nauset.client.gateway.Outcome;
import org.nauset.gateway.AmbiguousKeyException;
import org.nauset.gateway.DurableStatus.Phase;
import org.nauset.gateway.DurableSubmission;
import org.nauset.gateway.KeyConflictException;
import org.nauset.gateway.internal.journal.JournalContext;
import org.nauset.gateway.internal.journal.MemoryJournalPort;
import org.nauset.gateway.internal.port.ClusterEvent;
import org.nauset.gateway.internal.port.HeldJournal;
import org.nauset.gateway.internal.port.JournalException;
import org.nauset.gateway.internal.port.JournalPort;
import org.nauset.gateway.internal.port.PendingRow;
import org.nauset.gateway.internal.port.RequestSecret;
import org.nauset.gateway.internal.store.MemoryDatabase;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.CheckedSession;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.SessionId;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.version.ProtocolRules;

@SuppressWarnings("FutureReturnValueIgnored") // Many tests check only what a request makes the instance sign.
class GatewayStateMachineTest extends ScriptedFixture {
    @Test
    void paysWithOneEntryAndRepeatsItsReceipt() {
        first.openSession();
        CompletableFuture<DurableSubmission> reply = first.submit("a", "pay");
        assertThat(first.sentRows).containsExactly(ScriptedInstance.createRow("a", "pay", 0));

        Receipt receipt = ledger.orderRow(first.sentRows.get(0));
        first.readReceipts();

        assertThat(getOutcome(reply)).isEqualTo(new Outcome(Outcome.Status.FINAL, receipt));
        assertThat(getOutcome(first.submit("a", "pay")).receipt()).isEqualTo(receipt);
        assertFailure(first.submit("a", "other"), KeyConflictException.class);
        assertThat(first.sentRows).hasSize(1);
    }

    @Test
    void advancesItsHeightWithoutReceiptsOnlyWhileItAwaitsCredit() {
        first.openSession();
        first.submit("a", "pay");
        first.submit("b", "pay");
        long height = database.getHolderHeight().orElseThrow();
        ledger.orderRow(first.sentRows.get(0));

        first.runStep();
        assertThat(database.getHolderHeight()).hasValue(height);
        first.isAwaitingCredit = true;
        first.runStep();

        assertThat(database.getHolderHeight().orElseThrow()).isGreaterThan(height);
    }

    @Test
    void reportsAnUndeliverableInstruction() {
        first.openSession();
        CompletableFuture<DurableSubmission> reply = first.submit("a", "pay");
        ledger.orderRow(first.sentRows.get(0), EntryKind.UNDELIVERABLE);
        first.readReceipts();

        assertThat(getOutcome(reply).status()).isEqualTo(Outcome.Status.UNDELIVERABLE);
    }

    @Test
    void leavesTheJournalUntouchedBeforeVersion4() {
        ledger.protocolVersion = 3;
        ledger.certifyBlock();

        assertError(first.submit("a", "pay"), ErrorCode.UNAVAILABLE).hasMessageContaining("protocol_version=3");
        assertThat(database.getHeader()).isNull();
        assertThat(first.attemptedIds).isEmpty();

        ledger.protocolVersion = 4;
        first.openSession();
    }

    @Test
    void signsNothingAfterAFailedCommit() {
        first.openSession();
        database.failNextCommit(/* isApplied= */ true);

        assertError(first.submit("a", "pay"), ErrorCode.UNAVAILABLE);
        assertThat(first.sentRows).isEmpty();

        first.openSession();
        assertThat(first.sentRows).extracting(PendingRow::key).containsExactly("a");
    }

    @Test
    void renumbersOnlyTheRowsThatTheEarlierSessionLeftOpen() {
        first.openSession();
        List.of("a", "b", "c").forEach(key -> first.submit(key, "pay"));
        first.sendRequest(Request.Kind.CANCEL, "c", "");
        ledger.orderRow(first.sentRows.get(1));

        ScriptedInstance second = restartInstance(first);
        second.openSession();

        assertThat(second.sentRows)
                .containsExactly(
                        ScriptedInstance.createRow("a", "pay", 2),
                        ScriptedInstance.createRow("c", "pay", 3).withCancelRequest());
    }

    @Test
    void signsNoRowBeyondTheSequenceWindowOfTheOldestOne() {
        first.openSession();
        IntStream.range(0, 300).forEach(index -> first.submit("k" + index, "pay"));
        ledger.sequenceWindow = 256;
        ScriptedInstance second = restartInstance(first);
        second.openSession();
        assertThat(second.sentRows).hasSize(256);

        ledger.orderRow(second.sentRows.get(1));
        second.readReceipts();
        assertThat(second.sentRows).hasSize(256);
        ledger.orderRow(second.sentRows.get(0));
        second.readReceipts();
        assertThat(second.sentRows).hasSize(258);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cancelsARowOnlyIfItExceedsTheLimitOfItsSessionsEpoch(boolean isLimitCurrent) {
        first.openSession();
        first.submit("a", "x".repeat(65));
        ScriptedInstance second = restartInstance(first);
        ledger.maxPayloadBytes = 64;
        second.runStep();
        ledger.maxPayloadBytes = isLimitCurrent ? 64 : 100;

        second.openSession();

        assertThat(second.sentRows).extracting(PendingRow::isCancelRequested).containsExactly(isLimitCurrent);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdsARowBackUntilAQuorumHasConfirmedTheLimitThatItExceeds(boolean isLimitCurrent) {
        first.openSession();
        first.submit("a", "x".repeat(65));
        ScriptedInstance second = restartInstance(first);
        ledger.maxPayloadBytes = 64;
        second.confirmation = CompletableFuture.completedFuture(false);
        second.openSession();
        second.confirmation = new CompletableFuture<>();
        runCluster(1000, second);
        assertThat(second.sentRows).isEmpty();

        ledger.maxPayloadBytes = isLimitCurrent ? 64 : 100;
        second.confirmation.complete(true);
        second.runStep();

        assertThat(second.sentRows).extracting(PendingRow::isCancelRequested).containsExactly(isLimitCurrent);
    }

    @Test
    void replayRemovesNoEarlierOutcomeThatDecidesAPendingRow() throws JournalException {
        PendingRow row = ScriptedInstance.createRow("invoice-7", "invoice-7: pay", 0);
        JournalPort port = new MemoryJournalPort(
                database, new JournalContext(Digest.ZERO, Digest.ZERO, 0, ScriptedInstance.SECRET, first));
        HeldJournal converted = Objects.requireNonNull(port.tryTakeJournal(/* isForced= */ false));
        converted.putPendingRows(List.of(row));
        converted.commitChanges(converted.getState());
        port.releaseJournal();
        ledger.orderEarlierInstruction(row.payload());
        first.runStep();
        first.readReceipts();
        ScriptedInstance copy = createInstance(database.createCopy());
        copy.openSession();
        payKey(copy, "other", "pay");
        ledger.nowMillis += 2 * RETENTION_MILLIS;
        ledger.certifyBlock();

        ScriptedInstance late = restartInstance(first);
        late.runStep();
        late.readReceipts();
        late.openSession();

        assertThat(late.sentRows).isEmpty();
    }

    @Test
    void repeatsAnAttemptThatAnotherSessionHasPreceded() {
        SessionId lostId = first.attemptSession();
        ledger.orderSession(new SessionId(1, lostId.nonce() + 100));
        first.readReceipts();

        assertThat(first.getPhase()).isEqualTo(Phase.RECOVERING);
        first.openSession();
        assertThat(first.attemptedIds).extracting(SessionId::number).containsExactly(1L, 2L);
    }

    @Test
    void opensAnotherSessionIfTheReceiptOfItsOwnIsPruned() {
        ledger.orderSession(first.attemptSession());
        first.runStep(new ClusterEvent.SessionReported(ledger.sessionId));
        first.skipReceipts();
        runCluster(SessionOpener.RECEIPT_TIMEOUT_MILLIS, first);

        first.openSession();
        assertThat(first.submit("a", "pay")).isCompleted();
    }

    @Test
    void anotherPayloadWaitsForTheReceiptOfAPendingKey() {
        first.openSession();
        MemoryDatabase backup = database.createCopy();
        first.submit("a", "withheld");
        ScriptedInstance restored = createInstance(backup);
        restored.openSession();
        Receipt receipt = payKey(restored, "a", "paid");

        ScriptedInstance second = restartInstance(first);
        CompletableFuture<DurableSubmission> withheld = second.submit("a", "withheld");
        CompletableFuture<DurableSubmission> paid = second.submit("a", "paid");
        assertThat(paid).isNotDone();
        second.openSession();

        assertThat(getOutcome(paid).receipt()).isEqualTo(receipt);
        assertFailure(withheld.join().outcome(), KeyConflictException.class);
        assertThat(second.sentRows).isEmpty();
    }

    @Test
    void anotherPayloadGetsNoConflictWithoutAReceipt() {
        first.openSession();
        first.submit("a", "pay");
        CompletableFuture<DurableSubmission> reply = first.submit("a", "other");
        runCluster(ConflictingRequests.TIMEOUT_MILLIS, first);

        assertError(reply, ErrorCode.UNAVAILABLE);
    }

    @Test
    void interruptedAndPrunedStartsRefuseNothing() {
        first.openSession();
        payKey(first, "paid", "pay");
        first.submit("pending", "pay");
        ScriptedInstance instance = first;
        for (int count = 0; count < 3; count++) {
            instance = restartInstance(instance);
            ledger.orderSession(instance.attemptSession());
        }

        instance = restartInstance(instance);
        instance.skipReceipts();
        instance.openSession();
        instance.submit("new", "pay");

        assertThat(instance.sentRows).extracting(PendingRow::key).containsExactly("pending", "new");
    }

    @Test
    void prunedReceiptOfAnIntactJournalAffectsOnlyTheRowsThatMayBeFinal() {
        first.openSession();
        List.of("a", "b").forEach(key -> first.submit(key, "pay"));
        ledger.orderRow(first.sentRows.get(0));

        first.skipReceipts();
        assertThat(first.getPhase()).isEqualTo(Phase.RECOVERING);
        first.openSession();

        assertError(first.submit("a", "pay"), ErrorCode.PRUNED)
                .hasMessageContaining(
                        ScriptedInstance.SECRET.computeKeyDigest("a").toHex());
        first.submit("c", "pay");
        assertThat(first.sentRows).extracting(PendingRow::key).containsExactly("b", "c");
    }

    @Test
    void staleJournalRefusesUnknownKeysForTheRetentionAfterPrunedReceipts() {
        first.openSession();
        first.submit("pending", "pay");
        ScriptedInstance restored = createInstance(database.createCopy());
        payKey(first, "lost", "pay");

        restored.skipReceipts();
        restored.openSession();

        assertError(restored.submit("pending", "pay"), ErrorCode.PRUNED);
        assertFailure(restored.submit("lost", "pay"), AmbiguousKeyException.class);
        assertFailure(restored.sendRequest(Request.Kind.FIND, "lost", ""), AmbiguousKeyException.class);

        restored.wallOffsetMillis = 2 * RETENTION_MILLIS;
        restored.openSession();
        assertFailure(restored.submit("lost", "pay"), AmbiguousKeyException.class);

        ledger.nowMillis += RETENTION_MILLIS + 1;
        restored.openSession();
        restored.submit("new", "pay");
        assertThat(restored.sentRows).extracting(PendingRow::key).containsExactly("new");
    }

    @Test
    void receiptWithAnotherSecretMayBeAnyKeysOutcome() {
        first.openSession();
        payKey(first, "a", "pay");

        ScriptedInstance second = new ScriptedInstance(
                ledger, new MemoryDatabase(), new RequestSecret(new byte[] {1}), nonces::incrementAndGet);
        second.openSession();

        assertFailure(second.submit("a", "pay"), AmbiguousKeyException.class);
    }

    @Test
    void replayAnswersWithNoOutcomeThatALaterUseOfTheKeyMayHaveReplaced() {
        first.openSession();
        payKey(first, "a", "first use");
        int firstUseEndOrdinal = ledger.receipts.size();
        ledger.nowMillis += RETENTION_MILLIS + 1;
        first.openSession();
        payKey(first, "b", "removes the expired outcome");
        Receipt receipt = payKey(first, "a", "second use");

        ScriptedInstance empty = createInstance(new MemoryDatabase());
        empty.runStep();
        empty.readReceipts(firstUseEndOrdinal);
        assertError(empty.submit("a", "second use"), ErrorCode.UNAVAILABLE);

        empty.openSession();
        assertThat(getOutcome(empty.submit("a", "second use")).receipt()).isEqualTo(receipt);
    }

    @Test
    void revocationDecidesPendingAndNewKeys() {
        first.openSession();
        CompletableFuture<DurableSubmission> reply = first.submit("a", "pay");
        ledger.orderRevocation();
        first.readReceipts();

        assertThat(getOutcome(reply).status()).isEqualTo(Outcome.Status.REVOKED);
        assertThat(getOutcome(restartInstance(first).submit("b", "pay")).status())
                .isEqualTo(Outcome.Status.REVOKED);
    }

    @Test
    void revocationAfterAPrunedReceiptDecidesNoKey() {
        first.openSession();
        first.submit("a", "pay");
        ledger.orderRow(first.sentRows.get(0));
        first.skipReceipts();
        ledger.orderRevocation();
        first.readReceipts();

        assertError(first.submit("a", "pay"), ErrorCode.PRUNED);
        assertFailure(first.submit("b", "pay"), AmbiguousKeyException.class);
    }

    @ParameterizedTest
    @EnumSource(names = {"FIND", "CANCEL"})
    void outdatedInstanceDeniesNoKeyThatItsSuccessorHasPaid(Request.Kind kind) {
        first.openSession();
        assertError(first.sendRequest(kind, "a", ""), ErrorCode.NOT_FOUND);
        ScriptedInstance successor = createInstance(database.createCopy());
        successor.openSession();
        payKey(successor, "a", "pay");

        assertError(first.sendRequest(kind, "a", ""), ErrorCode.UNAVAILABLE);
    }

    @Test
    void replacedInstanceBecomesAStandby() {
        first.openSession();
        database.endConnection();
        ScriptedInstance second = createInstance(database);
        second.openSession();
        payKey(second, "a", "pay");

        first.readReceipts();
        first.runStep();

        assertThat(first.getPhase()).isEqualTo(Phase.STANDBY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void instanceThatStillHoldsItsJournalStopsAtAnotherWriter(boolean hasSession) {
        first.openSession();
        if (hasSession) {
            createInstance(new MemoryDatabase()).openSession();
        } else {
            ledger.orderSessionlessInstruction();
        }

        assertThatThrownBy(first::readReceipts).hasMessageContaining("another process has used the gateway key");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void standbyReplacesAHolderThatMakesNoProgress(boolean isIsolated) {
        first.openSession();
        first.isIsolated = isIsolated;
        if (!isIsolated) {
            first.submit("withheld", "pay");
        }
        ScriptedInstance standby = createInstance(database);

        runCluster(TakeoverTimer.TAKEOVER_TIMEOUT_MILLIS - 1000, first, standby);
        assertThat(standby.getPhase()).isEqualTo(Phase.STANDBY);
        runCluster(2000, first, standby);
        standby.openSession();

        assertThat(first.getPhase()).isEqualTo(Phase.STANDBY);
    }

    @Test
    void standbyReplacesAHolderWhoseSessionsAreFinalButWhoseReceiptsNeverArrive() {
        ledger.orderSession(first.attemptSession());
        ScriptedInstance standby = createInstance(database);
        long startMillis = ledger.nowMillis;
        long timeoutMillis = JournalHolder.PROGRESS_TIMEOUT_MILLIS;

        while (standby.getPhase() != Phase.RECOVERING && ledger.nowMillis - startMillis < 2 * timeoutMillis) {
            SessionId attemptedId = first.attemptSession();
            if (!attemptedId.equals(ledger.sessionId)) {
                ledger.orderSession(attemptedId);
            }
            runCluster(500, first, standby);
        }

        assertThat(ledger.nowMillis - startMillis).isStrictlyBetween(timeoutMillis, 2 * timeoutMillis);
    }

    @Test
    void standbyReplacesAHolderThatNeverGetsCredit() {
        first.openSession();
        ScriptedInstance standby = createInstance(database);
        runCluster(JournalHolder.PROGRESS_TIMEOUT_MILLIS, first, standby);
        first.isAwaitingCredit = true;
        first.submit("a", "pay");

        runCluster(JournalHolder.PROGRESS_TIMEOUT_MILLIS, first, standby);
        assertThat(standby.getPhase()).isEqualTo(Phase.STANDBY);
        runCluster(TakeoverTimer.TAKEOVER_TIMEOUT_MILLIS + 1000, first, standby);
        standby.openSession();

        assertThat(first.getPhase()).isEqualTo(Phase.STANDBY);
    }

    @Test
    void neitherIdlenessNorAnOutageReplacesTheHolder() {
        first.openSession();
        ScriptedInstance standby = createInstance(database);
        runCluster(60_000, first, standby);
        first.submit("a", "pay");
        runCluster(500, first, standby);

        for (int seconds = 0; seconds < 60; seconds++) {
            ledger.nowMillis += 1000;
            first.runStep();
            standby.runStep();
        }
        runCluster(3000, first, standby);

        assertThat(first.getPhase()).isEqualTo(Phase.ACTIVE);
        assertThat(first.attemptedIds).hasSize(1);
    }

    /** The original of the snapshot has paid the key under a number that the resumed process would not choose. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumedSnapshotOpensASessionBeforeItSigns(boolean hasMonotonicClockStopped) {
        first.openSession();
        Receipt receipt = ledger.orderRow(ScriptedInstance.createRow("a", "pay", 1));
        if (hasMonotonicClockStopped) {
            first.wallOffsetMillis = SuspensionDetector.MAX_CLOCK_STEP_MILLIS + 1;
        } else {
            ledger.nowMillis += SuspensionDetector.MAX_CHECK_INTERVAL_MILLIS + 1;
        }

        assertError(first.submit("a", "pay"), ErrorCode.UNAVAILABLE);
        first.openSession();

        assertThat(getOutcome(first.submit("a", "pay")).receipt()).isEqualTo(receipt);
        assertThat(first.sentRows).isEmpty();
    }

    /** The original has paid "a" under number 0, and the copy gives it number 1. MemorySnapshotTest has the real ledger. */
    @Test
    void resumedSnapshotWhoseClocksContinueStatesThatItHasNotReadThePaidKey() {
        ledger.protocolVersion = ProtocolRules.NEWEST_VERSION;
        first.openSession();
        Receipt receipt = ledger.orderRow(ScriptedInstance.createRow("a", "pay", 0));

        first.submit("b", "pay");
        CompletableFuture<DurableSubmission> reply = first.submit("a", "pay");

        assertThat(CheckedSession.isRequestedBy(ledger.sessionId)).isTrue();
        Bytes requestDigest = first.sentRows.get(1).requestDigest().encoded();
        assertThat(CheckedSession.countUnreadEntries(requestDigest, ledger.receipts.size()))
                .isEqualTo(1);
        ledger.orderStaleEntry(1);
        first.readReceipts();
        first.openSession();
        assertThat(getOutcome(reply).receipt()).isEqualTo(receipt);
        assertThat(first.sentRows).containsExactly(ScriptedInstance.createRow("b", "pay", 2));
    }

    @Test
    void staleEntryDecidesNoKeyAndEndsTheSession() {
        ledger.protocolVersion = ProtocolRules.NEWEST_VERSION;
        first.openSession();
        CompletableFuture<DurableSubmission> reply = first.submit("a", "pay");
        ledger.orderStaleEntry(0);

        first.readReceipts();
        assertThat(first.getPhase()).isEqualTo(Phase.RECOVERING);
        first.openSession();

        Bytes requestDigest = first.sentRows.get(0).requestDigest().encoded();
        assertThat(CheckedSession.countUnreadEntries(requestDigest, ledger.receipts.size()))
                .isZero();
        Receipt receipt = ledger.orderRow(first.sentRows.get(0));
        first.readReceipts();
        assertThat(getOutcome(reply).receipt()).isEqualTo(receipt);
        ScriptedInstance second = restartInstance(first);
        second.openSession();
        assertThat(getOutcome(second.submit("a", "pay")).receipt()).isEqualTo(receipt);
    }

    @Test
    void opensACheckedSessionAfterTheActivation() {
        first.openSession();
        first.submit("a", "pay");
        ledger.protocolVersion = ProtocolRules.NEWEST_VERSION;

        first.openSession();

        assertThat(CheckedSession.isRequestedBy(ledger.sessionId)).isTrue();
        assertThat(first.sentRows).containsExactly(ScriptedInstance.createRow("a", "pay", 0));
    }

    @Test
    void anotherKeysReceiptUnderItsNumberEndsTheSession() {
        first.openSession();
        CompletableFuture<DurableSubmission> reply = first.submit("a", "pay");
        ledger.orderRow(ScriptedInstance.createRow("b", "pay", 0));

        first.readReceipts();
        assertThat(first.getPhase()).isEqualTo(Phase.RECOVERING);
        assertThat(reply.join().outcome()).isNotDone();
        first.openSession();

        assertThat(first.sentRows).containsExactly(ScriptedInstance.createRow("a", "pay", 1));
    }

    @Test
    void resumedSnapshotWhoseClockIsSetLateAttributesNoPrunedReceiptToItsRows() {
        first.openSession();
        ledger.orderRow(ScriptedInstance.createRow("paid by the original", "pay", 0));
        first.submit("new", "pay");
        first.wallOffsetMillis = 60_000;

        first.skipReceipts();
        first.openSession();

        assertFailure(first.submit("paid by the original", "pay"), AmbiguousKeyException.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumedSnapshotWhoseClocksAreBehindAttributesNoPrunedReceiptToItsRows(boolean setsClockWhileOpening) {
        first.openSession();
        ledger.orderRow(ScriptedInstance.createRow("paid by the original", "pay", 0));
        ledger.nowMillis += 3_600_000;
        first.wallOffsetMillis = -3_600_000;
        first.monotonicOffsetMillis = -3_600_000;
        first.submit("new", "pay");

        first.skipReceipts();
        if (setsClockWhileOpening) {
            first.wallOffsetMillis = 0;
        }
        first.openSession();

        assertFailure(first.submit("paid by the original", "pay"), AmbiguousKeyException.class);
    }

    @Test
    void instanceWhoseClockIsAlwaysBehindAttributesPrunedReceiptsToItsRows() {
        first.wallOffsetMillis = -3_600_000;
        first.openSession();
        first.submit("a", "pay");
        ledger.orderRow(first.sentRows.get(0));

        first.skipReceipts();
        first.openSession();

        payKey(first, "new", "pay");
    }

    @Test
    void resumedSnapshotDeniesNoKeyWhileTheOrderHasMoreEntriesThanItHasNumbered() {
        first.openSession();
        first.submit("a", "pay");
        ledger.orderRow(first.sentRows.get(0));
        assertError(first.sendRequest(Request.Kind.FIND, "paid by the original", ""), ErrorCode.NOT_FOUND);

        ledger.orderRow(ScriptedInstance.createRow("paid by the original", "pay", 1));

        assertError(first.sendRequest(Request.Kind.FIND, "paid by the original", ""), ErrorCode.UNAVAILABLE);
    }

    /** A known issue: the snapshot is under a minute old, and has numbered as many keys as the pruned receipts have. See journal/bugs/memory-snapshot-pays-twice.md. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void resumedSnapshotWhoseClocksContinueAttributesNoPrunedReceiptToItsRows() {
        ledger.protocolVersion = ProtocolRules.NEWEST_VERSION;
        first.openSession();
        ledger.orderRow(ScriptedInstance.createRow("paid by the original", "pay", 0));
        first.submit("new", "pay");

        first.skipReceipts();
        first.openSession();

        assertFailure(first.submit("paid by the original", "pay"), AmbiguousKeyException.class);
    }

    @Test
    void resumedSnapshotDoesNotUseTheSessionThatItHadAttempted() {
        ledger.orderSession(first.attemptSession());
        first.wallOffsetMillis = 60_000;

        first.readReceipts();

        assertThat(first.getPhase()).isEqualTo(Phase.RECOVERING);
    }

    @Test
    void isReadyOnlyWhileTheClusterAdvances() {
        first.openSession();
        runCluster(20_000, first);
        assertThat(first.machine.getStatus().isReady()).isTrue();

        first.isIsolated = true;
        runCluster(11_000, first);
        assertThat(first.machine.getStatus().isReady()).isFalse();
        assertThat(first.machine.getStatus().detail()).contains("no validator has recently sent a checkpoint");
        assertThat(first.submit("a", "pay")).isCompleted();

        first.isIsolated = false;
        first.runStep();
        assertThat(first.machine.getStatus().isReady()).isTrue();
    }
}
