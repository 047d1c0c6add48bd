package org.nauset.gateway.internal.session;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.gateway.AmbiguousKeyException;
import org.nauset.gateway.DurableStatus.Phase;
import org.nauset.gateway.internal.port.PendingRow;
import org.nauset.gateway.internal.port.RequestSecret;
import org.nauset.gateway.internal.store.MemoryDatabase;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.grpc.ErrorCode;

/** A refusal for pruned receipts ends when a validator delivers them. */
@SuppressWarnings("FutureReturnValueIgnored") // Many tests check only what a request makes the instance sign.
class PrunedRangeTest extends ScriptedFixture {
    @Test
    void runningInstanceRecoversLostKeysWhenTheArchiveReturns() {
        first.openSession();
        first.submit("unpaid", "pay");
        first.submit("cancelled", "pay");
        first.sendRequest(Request.Kind.CANCEL, "cancelled", "");
        first.submit("paid", "pay");
        ScriptedInstance restored = createInstance(database.createCopy());
        Receipt paidReceipt = ledger.orderRow(first.sentRows.get(3));
        Receipt lostReceipt = payKey(first, "lost", "pay");
        restored.skipReceipts();
        restored.openSession();
        runCluster(PrunedRangeReader.MAX_PASS_INTERVAL_MILLIS, restored);
        assertFailure(restored.submit("new", "pay"), AmbiguousKeyException.class);
        assertError(restored.submit("unpaid", "pay"), ErrorCode.PRUNED);

        ledger.firstRetainedOrdinal = 0;
        runCluster(PrunedRangeReader.MAX_PASS_INTERVAL_MILLIS, restored);

        assertThat(getOutcome(restored.submit("paid", "pay")).receipt()).isEqualTo(paidReceipt);
        assertThat(getOutcome(restored.submit("lost", "pay")).receipt()).isEqualTo(lostReceipt);
        assertError(restored.submit("cancelled", "pay"), ErrorCode.PRUNED);
        assertThat(restored.sentRows).isEmpty();
        restored.submit("unpaid", "pay");
        restored.submit("new", "pay");
        assertThat(restored.sentRows).extracting(PendingRow::key).containsExactly("unpaid", "new");
        assertThat(restored.attemptedIds).hasSize(1);
    }

    @Test
    void startRequestsThePrunedReceiptsBeforeItRefusesAKey() {
        ScriptedInstance lost = createInstance(new MemoryDatabase());
        lost.openSession();
        Receipt receipt = payKey(lost, "lost", "pay");
        first.skipReceipts();
        first.openSession();
        ledger.firstRetainedOrdinal = 0;

        ScriptedInstance second = restartInstance(first);
        ledger.orderSession(second.attemptSession());
        second.readReceipts();

        assertThat(second.getPhase()).isEqualTo(Phase.RECOVERING);
        assertThat(getOutcome(second.submit("lost", "pay")).receipt()).isEqualTo(receipt);
        assertThat(second.getPhase()).isEqualTo(Phase.ACTIVE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void archiveThatLacksTheFirstReceiptsEndsTheRefusalOnlyIfItCoversTheRetention(boolean isCovered) {
        ScriptedInstance lost = createInstance(new MemoryDatabase());
        lost.openSession();
        payKey(lost, "pruned", "pay");
        int archivedOrdinal = ledger.receipts.size();
        payKey(lost, "archived", "pay");
        ledger.nowMillis += isCovered ? 2 * RETENTION_MILLIS : RETENTION_MILLIS / 2;
        first.skipReceipts();
        first.openSession();

        ledger.firstRetainedOrdinal = archivedOrdinal;
        runCluster(PrunedRangeReader.MAX_PASS_INTERVAL_MILLIS, first);

        assertThat(first.submit("new", "pay").isCompletedExceptionally()).isEqualTo(!isCovered);
    }

    @Test
    void archivedReceiptWithAnotherSecretKeepsTheRefusal() {
        first.openSession();
        first.submit("pending", "pay");
        ScriptedInstance other = new ScriptedInstance(
                ledger, new MemoryDatabase(), new RequestSecret(new byte[] {1}), nonces::incrementAndGet);
        other.openSession();
        payKey(other, "pending", "pay");
        ScriptedInstance second = restartInstance(first);
        second.skipReceipts();
        second.openSession();

        ledger.firstRetainedOrdinal = 0;
        runCluster(PrunedRangeReader.MAX_PASS_INTERVAL_MILLIS, second);

        assertError(second.submit("pending", "pay"), ErrorCode.PRUNED);
        assertFailure(second.submit("new", "pay"), AmbiguousKeyException.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void prunedEntriesWithoutASessionHoldNoKeyIfTheGenesisHadSessions(boolean hasStartedWithSessions) {
        first.hasStartedWithSessions = hasStartedWithSessions;
        ledger.orderSessionlessInstruction();
        first.skipReceipts();
        first.openSession();

        assertThat(first.submit("new", "pay").isCompletedExceptionally()).isEqualTo(!hasStartedWithSessions);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1})
    void idleGatewayRefusesKeysForOneRetentionAfterTheOldestRetainedBlock(long excessMillis) {
        ScriptedInstance lost = createInstance(new MemoryDatabase());
        lost.openSession();
        payKey(lost, "pruned", "pay");
        ledger.prunedEndMillis = ledger.nowMillis;
        ledger.nowMillis += RETENTION_MILLIS + excessMillis;

        first.skipReceipts();
        first.openSession();

        assertThat(first.submit("new", "pay").isCompletedExceptionally()).isEqualTo(excessMillis == 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void longerRetentionRevivesNoRefusal(boolean wasRefusing) {
        ScriptedInstance lost = createInstance(new MemoryDatabase());
        lost.openSession();
        payKey(lost, "pruned", "pay");
        ledger.prunedEndMillis = ledger.nowMillis;
        ledger.nowMillis += wasRefusing ? RETENTION_MILLIS / 2 : 2 * RETENTION_MILLIS;
        first.skipReceipts();
        first.openSession();
        runCluster(1000, first);
        ledger.nowMillis += RETENTION_MILLIS * 3 / 4;
        first.openSession();
        first.machine.close();

        ScriptedInstance second = new ScriptedInstance(
                ledger,
                database,
                ScriptedInstance.SECRET,
                nonces::incrementAndGet,
                ScriptedInstance.KEY_RETENTION.multipliedBy(10));
        second.openSession();

        payKey(second, "new", "pay");
    }
}
