package org.nauset.gateway.internal.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nauset.client.gateway.AdmissionLimit;
import org.nauset.client.gateway.Outcome;
import org.nauset.gateway.DurableSubmission;
import org.nauset.gateway.internal.port.PendingRow;
import org.nauset.protocol.grpc.ErrorCode;

/** The key "paid" has the sequence number 0, and the validators have room for one more. No overload is known yet. */
class WaitingRequestsTest extends ScriptedFixture {
    @BeforeEach
    void startShortage() {
        first.openSession();
        payKey(first, "paid", "pay");
        first.sentRows.clear();
        first.admissionLimit = new AdmissionLimit(2, false);
    }

    @Test
    void refusesTheOnsetOfAnOverloadWithoutAnyEffect() {
        List<CompletableFuture<DurableSubmission>> replies = submitKeys(3, "pay");
        assertThat(replies).extracting(CompletableFuture::isDone).containsExactly(true, false, false);
        assertThat(first.waitingCount).isEqualTo(2);

        runCluster(1000, first);
        first.admissionLimit = new AdmissionLimit(3, true);
        first.runStep();

        replies.subList(1, 3).forEach(reply -> assertError(reply, ErrorCode.OVERLOADED));
        assertError(first.sendRequest(Request.Kind.FIND, "key-1", ""), ErrorCode.NOT_FOUND);
        assertThat(first.submit("timely", "pay")).isCompleted();
        assertError(first.submit("excess", "pay"), ErrorCode.OVERLOADED);
        assertThat(first.sentRows).extracting(PendingRow::key).containsExactly("key-0", "timely");
    }

    @Test
    void acceptsKeysInTheirOrderAsCreditArrives() {
        submitKeys(3, "pay");

        first.admissionLimit = new AdmissionLimit(3, false);

        assertThat(first.submit("later", "pay")).isNotDone();
        assertThat(first.sentRows).extracting(PendingRow::key).containsExactly("key-0", "key-1");
    }

    @Test
    void acceptsTheBacklogOfAPauseInStepsOfBoundedSize() {
        ledger.maxPayloadBytes = 32 << 10;
        List<CompletableFuture<DurableSubmission>> replies = submitKeys(200, "x".repeat(32 << 10));

        runCluster(3000, first);
        assertThat(first.sentRows).hasSize(1 + GatewayStateMachine.MAX_STEP_PAYLOAD_BYTES / (32 << 10));
        first.runStep();

        assertThat(replies).allSatisfy(reply -> assertThat(reply).isCompleted());
    }

    @Test
    void answersKnownKeysAtOnce() {
        submitKeys(2, "pay");

        assertThat(getOutcome(first.submit("paid", "pay")).status()).isEqualTo(Outcome.Status.FINAL);
        assertThat(first.submit("key-0", "pay")).isCompleted();
    }

    @Test
    void cancellationDoesNotOvertakeItsWaitingSubmission() {
        submitKeys(2, "pay");
        CompletableFuture<DurableSubmission> reply = first.sendRequest(Request.Kind.CANCEL, "key-1", "");

        first.admissionLimit = AdmissionLimit.NONE;
        first.runStep();

        assertThat(reply).isCompleted();
        assertThat(first.sentRows).extracting(PendingRow::isCancelRequested).containsExactly(false, true);
    }

    @Test
    void answersWaitingRequestsWhenTheJournalIsReleased() {
        CompletableFuture<DurableSubmission> reply = submitKeys(2, "pay").get(1);

        first.machine.close();

        assertError(reply, ErrorCode.UNAVAILABLE);
    }

    private List<CompletableFuture<DurableSubmission>> submitKeys(int count, String payload) {
        return IntStream.range(0, count)
                .mapToObj(index -> first.submit("key-" + index, payload))
                .toList();
    }
}
