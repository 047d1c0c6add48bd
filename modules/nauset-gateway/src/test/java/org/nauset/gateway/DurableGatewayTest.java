package org.nauset.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nauset.client.fake.FakeCluster.waitUntil;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.fake.Behavior;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.gateway.Outcome;
import org.nauset.gateway.DurableStatus.Phase;
import org.nauset.gateway.internal.session.GatewayStateMachine;
import org.nauset.gateway.internal.store.DatabaseFaults;
import org.nauset.gateway.internal.store.TestDatabases;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.grpc.ErrorCode;

/** An intact journal. */
@ParameterizedClass
@EnumSource(TestDatabases.Product.class)
class DurableGatewayTest extends GatewayFixture {
    @Test
    void keyHasOneOutcomeAcrossRetriesAndRestarts() throws Exception {
        DurableGateway first = openActiveGateway("a");
        List<CompletableFuture<DurableSubmission>> retries = Stream.generate(() -> first.submit("k", createPayload(0)))
                .limit(50)
                .toList();
        Outcome outcome = waitForOutcome(retries.get(0));
        assertThat(outcome.status()).isEqualTo(Outcome.Status.FINAL);
        assertThat(retries)
                .allSatisfy(retry -> assertThat(waitForOutcome(retry)).isEqualTo(outcome));
        first.close();

        DurableGateway second = openActiveGateway("a");
        assertThat(waitForOutcome(second.submit("k", createPayload(0)))).isEqualTo(outcome);
        assertThat(waitForOutcome(second.find("k"))).isEqualTo(outcome);
        assertThat(waitForOutcome(second.cancel("k"))).isEqualTo(outcome);
        assertThatThrownBy(() -> waitForResult(second.submit("k", createPayload(1))))
                .hasCauseInstanceOf(KeyConflictException.class);
        assertNotFound(second, "K");
        assertRefused(second.find(".."), ErrorCode.MALFORMED);
        // An equal payload under another key is another payment.
        waitForOutcome(second.submit("other", createPayload(0)));
        assertThat(listOrderedPayloads()).containsExactly(createPayload(0), createPayload(0));
    }

    @Test
    void paymentAndStartTakeOneEntryEach() throws Exception {
        openActiveGateway("a").close();
        payKeys(openActiveGateway("a"), 0, 1);
        assertThat(cluster.getLedger().getEntries())
                .extracting(Entry::kind)
                .containsExactly(EntryKind.OPEN_SESSION, EntryKind.OPEN_SESSION, EntryKind.INSTRUCTION);
    }

    @Test
    void pendingInstructionAndCancellationContinueAfterARestart() throws Exception {
        DurableGateway first = openActiveGateway("a");
        setBehavior(Behavior.CENSOR);
        submitKeys(first, 0, 2);
        waitForResult(first.cancel("k1"));
        DurableSubmission interrupted = waitForResult(first.find("k0"));
        closeConnections(first);
        assertRefused(interrupted.outcome(), ErrorCode.UNAVAILABLE);

        DurableGateway second = openRecoveringGateway("a");
        // Another copy of the journal may have paid that payload.
        assertRefused(second.submit("k0", createPayload(1)), ErrorCode.UNAVAILABLE);
        setBehavior(Behavior.HONEST);
        assertThat(waitForOutcome(second.find("k0")).status()).isEqualTo(Outcome.Status.FINAL);
        assertConflict(second.submit("k0", createPayload(1)));
        assertThat(waitForOutcome(second.submit("k1", createPayload(1))).status())
                .isEqualTo(Outcome.Status.CANCELLED);
        assertOrderedOnce(1);
    }

    @Test
    void firstDeadlineHoldsAfterARestart() throws Exception {
        Instant deadline = Instant.ofEpochSecond(1);
        DurableGateway first = openActiveGateway("a");
        setBehavior(Behavior.CENSOR);
        waitForResult(first.submit("k", createPayload(0), deadline));
        endCensorship(first);

        for (int startIndex = 0; startIndex < 2; startIndex++) {
            DurableGateway gateway = openActiveGateway("a");
            DurableSubmission retry = waitForResult(gateway.submit("k", createPayload(0)));
            assertThat(retry.deadline()).isEqualTo(deadline);
            assertThat(waitForResult(retry.outcome()).status()).isEqualTo(Outcome.Status.EXPIRED);
            gateway.close();
        }
        assertOrderedOnce(0);
    }

    @Test
    void statusShowsTheLossOfTheJournalBeforeARequestIsRefusedForIt() throws Exception {
        DurableGateway gateway = openGateway(addFaults(getJournal("a")));
        waitForPhase(gateway, Phase.ACTIVE);
        faults.resumeSignal = new CountDownLatch(1);
        faults.nextInsertFault.set(DatabaseFaults.CommitFault.ROLLED_BACK);

        CompletableFuture<Phase> phaseAtRefusal = gateway.submit("k0", createPayload(0))
                .handle((submission, failure) -> gateway.getStatus().phase());
        faults.resumeSignal.countDown();

        assertThat(waitForResult(phaseAtRefusal)).isEqualTo(Phase.CONNECTING);
    }

    @Test
    void commitWithAnUnknownResultOrdersOnce() throws Exception {
        DurableGateway gateway = openGateway(addFaults(getJournal("a")));
        for (DatabaseFaults.CommitFault fault : DatabaseFaults.CommitFault.values()) {
            waitForPhase(gateway, Phase.ACTIVE);
            int index = fault == DatabaseFaults.CommitFault.ROLLED_BACK ? 0 : 1;
            faults.nextInsertFault.set(fault);
            assertRefused(gateway.submit("k" + index, createPayload(index)), ErrorCode.UNAVAILABLE);
        }
        waitForPhase(gateway, Phase.ACTIVE);

        assertNotFound(gateway, "k0");
        assertThat(waitForOutcome(gateway.find("k1")).status()).isEqualTo(Outcome.Status.FINAL);
        assertThat(listOrderedPayloads()).containsExactly(createPayload(1));
        payKeys(gateway, 0, 2);
        assertOrderedOnce(2);
    }

    @Test
    void revocationDecidesPendingAndLaterKeys() throws Exception {
        DurableGateway first = openActiveGateway("a");
        payKeys(first, 0, 1);
        withholdKeys(first, 1, 1);
        Receipt revocation = revokeKey(cluster.getGatewayCredentials(0));

        for (int startIndex = 0; startIndex < 2; startIndex++) {
            DurableGateway gateway = openActiveGateway("a");
            assertThat(waitForOutcome(gateway.find("k0")).status()).isEqualTo(Outcome.Status.FINAL);
            assertThat(List.of(gateway.find("k1"), gateway.submit("new" + startIndex, createPayload(2))))
                    .allSatisfy(reply -> assertThat(waitForOutcome(reply))
                            .isEqualTo(new Outcome(Outcome.Status.REVOKED, revocation)));
            gateway.close();
        }
    }

    @Test
    void keyIsForgottenAfterItsRetention() throws Exception {
        DurableGateway gateway = openGateway(getJournal("a").withKeyRetention(Duration.ofMillis(1)));
        waitForPhase(gateway, Phase.ACTIVE);
        for (int index = 0; index < 2; index++) {
            payKeys(gateway, index, 1);
            waitForResult(gateway.find("k" + index));
        }
        assertNotFound(gateway, "k0");
    }

    @Test
    void journalOfAnotherGatewayIsRejected() throws Exception {
        openActiveGateway("a").close();
        assertThatThrownBy(() -> openGateway(getJournal("a"), cluster.getGatewayCredentials(1)))
                .hasMessageContaining("the journal belongs to gateway="
                        + cluster.getGatewayCredentials(0).getClientId().toHex());
    }

    @Test
    void knownKeyIsAnsweredWhateverThePayloadLimit() throws Exception {
        Bytes large = Bytes.wrap(new byte[200]);
        maxPayloadBytes = 100;
        DurableGateway gateway = openActiveGateway("a");
        assertRefused(gateway.submit("large", large), ErrorCode.MALFORMED);
        limitConfirmation = () -> false;
        assertRefused(gateway.submit("large", large), ErrorCode.UNAVAILABLE);
        maxPayloadBytes = 200;
        Outcome outcome = waitForOutcome(gateway.submit("large", large));

        maxPayloadBytes = 100;
        assertThat(waitForOutcome(gateway.submit("large", large))).isEqualTo(outcome);
        assertThatThrownBy(() -> waitForResult(gateway.submit("large", Bytes.wrap(new byte[300]))))
                .hasCauseInstanceOf(KeyConflictException.class);
        gateway.close();
        assertThat(waitForOutcome(openActiveGateway("empty").submit("large", large)))
                .isEqualTo(outcome);
    }

    @Test
    void pendingKeyAboveALoweredPayloadLimitIsCancelled() throws Exception {
        DurableGateway first = openActiveGateway("a");
        setBehavior(Behavior.CENSOR);
        waitForResult(first.submit("large", Bytes.wrap(new byte[200])));
        endCensorship(first);
        maxPayloadBytes = 100;

        assertThat(waitForOutcome(openActiveGateway("a").find("large")).status())
                .isEqualTo(Outcome.Status.CANCELLED);
    }

    @Test
    void oneBatchStaysWithinTheInFlightLimit() throws Exception {
        gatewaySettings = gatewaySettings.withMaxInFlightInstructions(3);
        DurableGateway gateway = openGateway(addFaults(getJournal("a")));
        setBehavior(Behavior.CENSOR);
        faults.resumeSignal = new CountDownLatch(1);
        List<CompletableFuture<Boolean>> replies = IntStream.range(0, 20)
                .mapToObj(index ->
                        gateway.submit("k" + index, createPayload(index)).handle((result, failure) -> failure == null))
                .toList();
        faults.resumeSignal.countDown();

        assertThat(replies).filteredOn(GatewayFixture::waitForResult).hasSize(3);
    }

    @Test
    void keyThatWasRevokedBeforeItsEnrolmentAnswersRevoked() throws Exception {
        Credentials credentials = createUnknownCredentials();
        Receipt revocation = revokeKey(credentials);

        assertThat(waitForOutcome(openGateway(getJournal("a"), credentials).submit("k0", createPayload(0))))
                .isEqualTo(new Outcome(Outcome.Status.REVOKED, revocation));
    }

    @Test
    void keyThatIsNotEnrolledFailsTheStart() {
        assertThatThrownBy(() -> openGateway(getJournal("a"), createUnknownCredentials()))
                .isInstanceOfSatisfying(
                        ClientException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.NOT_ENROLLED));
    }

    @Test
    void drainRecordsThePendingOutcomes() throws Exception {
        DurableGateway first = openActiveGateway("a");
        submitKeys(first, 0, 10);
        first.drain(FakeCluster.TIMEOUT);
        assertRefused(first.find("k0"), ErrorCode.UNAVAILABLE);
        first.close();
        pruneHistory();

        payKeys(openActiveGateway("a"), 0, 10);
        assertOrderedOnce(10);
    }

    @Test
    void instanceWhoseDatabaseBlocksIsNotActive() throws Exception {
        journalTimeout = Duration.ofSeconds(2);
        DurableGateway gateway = openGateway(addFaults(getJournal("a")));
        faults.heartbeatSignal = new CountDownLatch(1);
        try {
            waitUntil(() -> faults.isHeartbeatSuspended);
            waitForPhase(gateway, Phase.CONNECTING);
            assertThat(gateway.find("k0")).isCompletedExceptionally();
        } finally {
            faults.heartbeatSignal.countDown();
        }
        waitForPhase(gateway, Phase.ACTIVE);
    }

    @Test
    void slowJournalRefusesWhatItCannotAnswerInTime() throws Exception {
        int stepCount = GatewayStateMachine.MAX_STEP_REQUEST_COUNT;
        DurableGateway gateway = openGateway(addFaults(getJournal("a")));
        waitForPhase(gateway, Phase.ACTIVE);
        payAndCommitKeys(gateway, 1);
        faults.heartbeatSignal = new CountDownLatch(1);
        CompletableFuture<List<CompletableFuture<DurableSubmission>>> refusals;
        try {
            waitUntil(() -> faults.isHeartbeatSuspended);
            List<CompletableFuture<DurableSubmission>> replies = findPaidKey(gateway, stepCount + 1);
            assertThat(replies).noneMatch(CompletableFuture::isDone);
            // These run on the journal's thread: within the full step, and within the next one.
            var unused = replies.get(0).handle((submission, failure) -> skippedMillis.addAndGet(2000));
            refusals = replies.get(stepCount)
                    .handle((submission, failure) -> findPaidKey(gateway, stepCount + 5).stream()
                            .filter(CompletableFuture::isDone)
                            .toList());
        } finally {
            faults.heartbeatSignal.countDown();
        }

        assertThat(waitForResult(refusals)).hasSize(5).allSatisfy(reply -> assertRefused(reply, ErrorCode.OVERLOADED));
        submitUntilAccepted(gateway, 1);
    }

    private static List<CompletableFuture<DurableSubmission>> findPaidKey(DurableGateway gateway, int count) {
        return Stream.generate(() -> gateway.find("k0")).limit(count).toList();
    }

    private static Credentials createUnknownCredentials() {
        return Credentials.create(CallerRole.GATEWAY, 0, new byte[32]);
    }
}
