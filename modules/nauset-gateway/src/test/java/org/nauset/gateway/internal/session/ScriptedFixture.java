package org.nauset.gateway.internal.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.assertj.core.api.AbstractThrowableAssert;
import org.nauset.client.ClientException;
import org.nauset.client.gateway.Outcome;
import org.nauset.gateway.DurableSubmission;
import org.nauset.gateway.internal.store.MemoryDatabase;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.grpc.ErrorCode;

/** One gateway key whose instances and receipts a test controls. */
abstract class ScriptedFixture {
    static final long RETENTION_MILLIS = ScriptedInstance.KEY_RETENTION.toMillis();

    final ScriptedLedger ledger = new ScriptedLedger();
    final MemoryDatabase database = new MemoryDatabase();
    final AtomicLong nonces = new AtomicLong();
    final ScriptedInstance first = createInstance(database);

    ScriptedInstance createInstance(MemoryDatabase usedDatabase) {
        return new ScriptedInstance(ledger, usedDatabase, ScriptedInstance.SECRET, nonces::incrementAndGet);
    }

    ScriptedInstance restartInstance(ScriptedInstance instance) {
        instance.machine.close();
        return createInstance(database);
    }

    Receipt payKey(ScriptedInstance instance, String key, String payload) {
        CompletableFuture<DurableSubmission> reply = instance.submit(key, payload);
        ledger.orderRow(instance.sentRows.get(instance.sentRows.size() - 1));
        instance.readReceipts();
        return getOutcome(reply).receipt();
    }

    void runCluster(long durationMillis, ScriptedInstance... instances) {
        for (long endMillis = ledger.nowMillis + durationMillis; ledger.nowMillis < endMillis; ) {
            ledger.nowMillis += GatewayStateMachine.STEP_INTERVAL_MILLIS;
            ledger.certifyBlock();
            Arrays.stream(instances).forEach(ScriptedInstance::runStep);
        }
    }

    static Outcome getOutcome(CompletableFuture<DurableSubmission> reply) {
        assertThat(reply).isCompleted();
        assertThat(reply.join().outcome()).isCompleted();
        return reply.join().outcome().join();
    }

    static AbstractThrowableAssert<?, ?> assertFailure(CompletableFuture<?> future, Class<?> expectedClass) {
        assertThat(future).isCompletedExceptionally();
        return assertThatThrownBy(future::join).cause().isInstanceOf(expectedClass);
    }

    static AbstractThrowableAssert<?, ?> assertError(CompletableFuture<?> future, ErrorCode expectedCode) {
        return assertFailure(future, ClientException.class).hasFieldOrPropertyWithValue("code", expectedCode);
    }
}
