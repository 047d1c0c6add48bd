package org.nauset.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nauset.client.fake.FakeCluster.waitUntil;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.fake.Behavior;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.fake.FakeValidator;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.Outcome;
import org.nauset.gateway.DurableStatus.Phase;
import org.nauset.gateway.internal.journal.Database;
import org.nauset.gateway.internal.journal.Journal;
import org.nauset.gateway.internal.journal.KeyBinding;
import org.nauset.gateway.internal.journal.PendingRow;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.version.ProtocolRules;

/** What holds on every database. */
abstract class DurableGatewayContract extends StaleJournalContract {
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
        assertRefused(second.find("K"), ErrorCode.NOT_FOUND);
        assertRefused(second.find(".."), ErrorCode.MALFORMED);
        // An equal payload under another key is another payment.
        waitForOutcome(second.submit("other", createPayload(0)));
        assertThat(listOrderedPayloads()).containsExactly(createPayload(0), createPayload(0));
    }

    @Test
    void pendingInstructionAndCancellationContinueAfterARestart() throws Exception {
        DurableGateway first = openActiveGateway("a");
        setBehavior(Behavior.CENSOR);
        submitKeys(first, 0, 2);
        waitForResult(first.cancel("k1"));
        assertThatThrownBy(() -> waitForResult(first.submit("k0", createPayload(1))))
                .hasCauseInstanceOf(KeyConflictException.class);
        DurableSubmission interrupted = waitForResult(first.find("k0"));
        closeConnections(first);
        assertRefused(interrupted.outcome(), ErrorCode.UNAVAILABLE);

        startTimeout = Duration.ZERO;
        DurableGateway second = openGateway(getJournal("a"), 0);
        waitUntil(() -> second.getStatus().gateway() != null);
        setBehavior(Behavior.HONEST);
        assertThat(waitForOutcome(second.find("k0")).status()).isEqualTo(Outcome.Status.FINAL);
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
    void commitWithAnUnknownResultOrdersOnce() throws Exception {
        FaultyDatabase.Faults faults = new FaultyDatabase.Faults();
        DurableGateway gateway = openGateway(addFaults(getJournal("a"), faults), 0);
        for (FaultyDatabase.CommitFault fault : FaultyDatabase.CommitFault.values()) {
            waitForPhase(gateway, Phase.ACTIVE);
            int index = fault == FaultyDatabase.CommitFault.ROLLED_BACK ? 0 : 1;
            faults.nextInsertFault.set(fault);
            assertRefused(gateway.submit("k" + index, createPayload(index)), ErrorCode.UNAVAILABLE);
        }
        waitForPhase(gateway, Phase.ACTIVE);

        assertRefused(gateway.find("k0"), ErrorCode.NOT_FOUND);
        assertThat(waitForOutcome(gateway.find("k1")).status()).isEqualTo(Outcome.Status.FINAL);
        assertThat(listOrderedPayloads()).containsExactly(createPayload(1));
        payKeys(gateway, 0, 2);
        assertOrderedOnce(2);
    }

    @Test
    void earlierGenerationCannotCommitEvenWithoutTheLock() throws Exception {
        openActiveGateway("a").close();
        JournalSettings journal = getJournal("a");
        try (Database database = journal.opener.openDatabase(Digest.ZERO)) {
            Journal displaced =
                    createContext(journal, cluster.getGatewayCredentials(0)).openJournal(database, false, () -> {});
            openActiveGateway("a");
            displaced.addPendingRows(List.of(new PendingRow(
                    new KeyBinding("k", 0, Digest.ZERO, null), createPayload(0), 0, PendingRow.CancelRequest.NONE)));
            assertThatThrownBy(displaced::commitChanges).hasMessageContaining("another instance has taken the journal");
        }
    }

    @Test
    void lostJournalFindsFinalPaymentsInTheOrder() throws Exception {
        DurableGateway first = openActiveGateway("a");
        payKeys(first, 0, 5);
        Outcome expected = waitForOutcome(first.find("k3"));
        first.close();

        openActiveGateway("empty").close();
        DurableGateway second = openActiveGateway("empty");
        DurableSubmission recovered = waitForResult(second.submit("k3", createPayload(3)));
        assertThat(recovered.isRecovered()).isTrue();
        assertThat(waitForResult(recovered.outcome())).isEqualTo(expected);
        payKeys(second, 0, 7);
        assertOrderedOnce(7);
    }

    @Test
    void restoredJournalFencesEnvelopesThatValidatorsWithhold() throws Exception {
        openActiveGateway("a").close();
        copyJournal("a", "backup");
        DurableGateway first = openActiveGateway("a");
        setBehavior(Behavior.CENSOR);
        List<DurableSubmission> lost = submitKeys(first, 0, MAX_KEY_COUNT);
        assertRefused(first.submit("excess", createPayload(99)), ErrorCode.OVERLOADED);
        assertRefused(first.find("excess"), ErrorCode.NOT_FOUND);
        endCensorship(first);

        DurableGateway second = openActiveGateway("backup");
        int lastIndex = MAX_KEY_COUNT - 1;
        payKeys(second, lastIndex, 1);
        // The same bytes as the envelope that a validator could still hold.
        FakeCluster.waitForOutcome(
                cluster.openGateway(0).submit(lost.get(lastIndex).sequence(), createPayload(lastIndex)));
        assertThat(listOrderedPayloads()).containsOnlyOnce(createPayload(lastIndex));
        payKeys(second, 0, MAX_KEY_COUNT);
        assertOrderedOnce(MAX_KEY_COUNT);
    }

    @Test
    void instanceWithAnotherJournalStopsTheFormerOne() throws Exception {
        DurableGateway first = openActiveGateway("a");
        payKeys(first, 0, 3);
        DurableGateway second = openActiveGateway("b");
        assertThatThrownBy(() -> waitForResult(first.waitForTermination()))
                .hasMessageContaining("another process has used the gateway key");
        payKeys(second, 0, 6);
        second.close();

        payKeys(openActiveGateway("a"), 0, 9);
        assertOrderedOnce(9);
    }

    @Test
    void keyWhoseSequenceWasTakenIsForgottenAndNotReportedAsDecided() throws Exception {
        DurableGateway first = openActiveGateway("a");
        setBehavior(Behavior.CENSOR);
        int envelopeCount = countEnvelopes();
        long sequence = submitKeys(first, 0, 2).get(0).sequence();
        waitUntil(() -> countEnvelopes() >= envelopeCount + 2);
        endCensorship(first);
        Gateway other = cluster.openGateway(0);
        FakeCluster.waitForOutcome(other.submit(sequence, createPayload(1)));
        FakeCluster.waitForOutcome(other.cancel(sequence + 1));

        DurableGateway second = openActiveGateway("a");
        assertRefused(second.find("k0"), ErrorCode.NOT_FOUND);
        assertRefused(second.find("k1"), ErrorCode.NOT_FOUND);
        payKeys(second, 0, 2);
        assertOrderedOnce(2);
    }

    @Test
    void revocationDecidesPendingAndLaterKeys() throws Exception {
        DurableGateway first = openActiveGateway("a");
        payKeys(first, 0, 1);
        cluster.setLatencyMillis(TimeUnit.HOURS.toMillis(1));
        int envelopeCount = countEnvelopes();
        submitKeys(first, 1, 1);
        waitUntil(() -> countEnvelopes() > envelopeCount);
        closeConnections(first);
        cluster.setLatencyMillis(0);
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
        DurableGateway gateway = openGateway(getJournal("a").withKeyRetention(Duration.ofMillis(1)), 0);
        waitForPhase(gateway, Phase.ACTIVE);
        for (int index = 0; index < 2; index++) {
            payKeys(gateway, index, 1);
            waitForResult(gateway.find("k" + index));
        }
        assertRefused(gateway.find("k0"), ErrorCode.NOT_FOUND);
    }

    @Test
    void journalOfAnotherGatewayIsRejected() throws Exception {
        openActiveGateway("a").close();
        assertThatThrownBy(() -> openGateway(getJournal("a"), 1))
                .hasMessageContaining("the journal belongs to gateway="
                        + cluster.getGatewayCredentials(0).getClientId().toHex());
    }

    @Test
    void knownKeyIsAnsweredWhateverThePayloadLimit() throws Exception {
        Bytes large = Bytes.wrap(new byte[200]);
        committees.maxPayloadBytes = 100;
        DurableGateway gateway = openActiveGateway("a");
        assertRefused(gateway.submit("large", large), ErrorCode.MALFORMED);
        committees.isCurrent = false;
        assertRefused(gateway.submit("large", large), ErrorCode.UNAVAILABLE);
        committees.maxPayloadBytes = 200;
        Outcome outcome = waitForOutcome(gateway.submit("large", large));

        committees.maxPayloadBytes = 100;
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
        committees.maxPayloadBytes = 100;

        assertThat(waitForOutcome(openActiveGateway("a").find("large")).status())
                .isEqualTo(Outcome.Status.CANCELLED);
    }

    @Test
    void deadlineIsNeverAcceptedInProtocolVersion1() throws Exception {
        committees.protocolVersion = ProtocolRules.FIRST_VERSION;
        DurableGateway gateway = openActiveGateway("a");
        committees.isActivationExpected = true;
        assertRefused(gateway.submit("k0", createPayload(0), Instant.now()), ErrorCode.MALFORMED);
        assertRefused(gateway.find("k0"), ErrorCode.NOT_FOUND);
    }

    @Test
    void oneBatchStaysWithinTheInFlightLimit() throws Exception {
        gatewaySettings = gatewaySettings.withMaxInFlightInstructions(3);
        FaultyDatabase.Faults faults = new FaultyDatabase.Faults();
        DurableGateway gateway = openGateway(addFaults(getJournal("a"), faults), 0);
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
    void longFenceStaysWithinTheSequenceWindowOfThePendingRows() throws Exception {
        committees.sequenceWindow = 256;
        DurableGateway first = openActiveGateway("a");
        setBehavior(Behavior.CENSOR);
        submitKeys(first, 0, MAX_KEY_COUNT);
        first.close();
        executeSql("a", "UPDATE nauset_gateway SET reserved_end_sequence = 600");
        startTimeout = Duration.ZERO;
        // The first start defers its fence. The second inherits that as signed.
        for (int minInFlightCount : List.of(1, 200)) {
            DurableGateway gateway = openGateway(getJournal("a"), 0);
            waitUntil(() -> gateway.getStatus().gateway() != null);
            assertThat(gateway.getStatus().gateway().inFlightCount()).isBetween(minInFlightCount, 256);
            gateway.close();
            executeSql("a", "UPDATE nauset_gateway SET deferred_end_sequence = 0");
        }
        setBehavior(Behavior.HONEST);

        payKeys(openActiveGateway("a"), 0, MAX_KEY_COUNT);
        assertOrderedOnce(MAX_KEY_COUNT);
    }

    @Test
    void discoveryIsRepeatedAfterItsTimeout() throws Exception {
        startTimeout = Duration.ZERO;
        discoveryTimeout = Duration.ofSeconds(2);
        setBehavior(Behavior.SILENT);
        DurableGateway gateway = openGateway(getJournal("a"), 0);
        waitUntil(() -> gateway.getStatus().detail().contains("last_error="));
        setBehavior(Behavior.HONEST);

        waitForPhase(gateway, Phase.ACTIVE);
        payKeys(gateway, 0, 1);
    }

    @Test
    void keyThatIsNotEnrolledFailsTheStart() {
        assertThatThrownBy(() -> openGateway(getJournal("a"), createUnknownCredentials()))
                .isInstanceOfSatisfying(
                        ClientException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.NOT_ENROLLED));
    }

    @Test
    void keyThatWasRevokedBeforeItsEnrolmentAnswersRevoked() throws Exception {
        Credentials credentials = createUnknownCredentials();
        Receipt revocation = revokeKey(credentials);

        assertThat(waitForOutcome(openGateway(getJournal("a"), credentials).submit("k0", createPayload(0))))
                .isEqualTo(new Outcome(Outcome.Status.REVOKED, revocation));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replayLeavesAValidatorThatWithholdsTheReceipts(boolean isRevoked) throws Exception {
        DurableGateway first = openActiveGateway("a");
        payKeys(first, 0, 1);
        first.close();
        if (isRevoked) {
            revokeKey(cluster.getGatewayCredentials(0));
        }
        cluster.getValidator(0).setBehavior(Behavior.WITHHOLD);

        payKeys(openActiveGateway("empty"), 0, 1);
        assertOrderedOnce(1);
    }

    /** With a validator down, PRUNED takes longer than the stall after which the fence is otherwise sent. */
    @Test
    void journalSurvivesAStopWhileItsPrunedReceiptIsInDoubt() throws Exception {
        DurableGateway first = openActiveGateway("a");
        orderLastKeyAfterClose(first, 0, 1);
        pruneHistory();
        cluster.getValidator(3).crash();
        int entryCount = cluster.getLedger().getEntries().size();

        startTimeout = Duration.ZERO;
        DurableGateway second = openGateway(getJournal("a"), 0);
        waitUntil(() -> cluster.getLedger().getEntries().size() > entryCount);
        second.close();

        assertRefused(openActiveGateway("a").submit("k0", createPayload(0)), ErrorCode.PRUNED);
        assertOrderedOnce(1);
    }

    @Test
    void replayOfAPendingKeyLeavesAValidatorThatWithholdsTheReceipts() throws Exception {
        DurableGateway first = openActiveGateway("a");
        orderLastKeyAfterClose(first, 0, 1);
        cluster.getValidator(0).setBehavior(Behavior.WITHHOLD);

        payKeys(openActiveGateway("a"), 0, 2);
        assertOrderedOnce(2);
    }

    @Test
    void prunedReceiptCostsOnlyItsOwnKey() throws Exception {
        DurableGateway first = openActiveGateway("a");
        payAndCommitKeys(first, 1);
        orderLastKeyAfterClose(first, 1, 2);
        pruneHistory();

        DurableGateway second = openActiveGateway("a");
        assertRefused(second.submit("k2", createPayload(2)), ErrorCode.PRUNED);
        payKeys(second, 0, 2);
        payKeys(second, 3, 1);
        assertOrderedOnce(4);
    }

    @Test
    void keyWhoseReceiptFollowsAPrunedOneIsAnswered() throws Exception {
        DurableGateway first = openActiveGateway("a");
        setBehavior(Behavior.CENSOR);
        List<DurableSubmission> submissions = submitKeys(first, 0, 2);
        endCensorship(first);
        orderKey(submissions.get(1).sequence(), 1);
        pruneHistory();
        orderKey(submissions.get(0).sequence(), 0);

        DurableGateway second = openActiveGateway("a");
        assertRefused(second.find("k1"), ErrorCode.PRUNED);
        payKeys(second, 0, 1);
        assertOrderedOnce(2);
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
    void drainCompletesTheFence() throws Exception {
        setBehavior(Behavior.CENSOR);
        startTimeout = Duration.ZERO;
        DurableGateway first = openGateway(getJournal("a"), 0);
        waitUntil(() -> countEnvelopes() > 0);
        first.drain(Duration.ZERO);
        setBehavior(Behavior.HONEST);
        waitForResult(first.waitForTermination());
        assertThat(cluster.getLedger().getEntries()).hasSize(MIN_RESERVED_COUNT + 1);
        pruneHistory();

        payKeys(openActiveGateway("a"), 0, 1);
    }

    @Test
    void instanceWhoseDatabaseBlocksIsNotActive() throws Exception {
        journalTimeout = Duration.ofSeconds(2);
        FaultyDatabase.Faults faults = new FaultyDatabase.Faults();
        DurableGateway gateway = openGateway(addFaults(getJournal("a"), faults), 0);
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
    void heartbeatContinuesWhileLargePayloadsAreWrittenAndRead() throws Exception {
        FaultyDatabase.Faults faults = new FaultyDatabase.Faults();
        JournalSettings settings = addFaults(getJournal("a"), faults);
        List<PendingRow> rows = IntStream.range(0, 128)
                .mapToObj(index -> new PendingRow(
                        new KeyBinding("k" + index, index, Digest.ZERO, null),
                        Bytes.wrap(new byte[32 << 10]),
                        0,
                        PendingRow.CancelRequest.NONE))
                .toList();
        try (Database database = settings.opener.openDatabase(Digest.ZERO)) {
            assertThat(database.tryLock()).isTrue();
            Journal journal =
                    createContext(settings, cluster.getGatewayCredentials(0)).openJournal(database, true, () -> {});
            faults.heartbeatCount.set(0);
            journal.addPendingRows(rows);
            assertThat(faults.heartbeatCount.getAndSet(0)).isGreaterThanOrEqualTo(16);
            assertThat(journal.readPendingRows()).isEqualTo(rows);
            assertThat(faults.heartbeatCount.get()).isGreaterThanOrEqualTo(16);
        }
    }

    private int countEnvelopes() {
        return cluster.getValidators().stream()
                .mapToInt(FakeValidator::getEnvelopeCount)
                .sum();
    }

    private static Credentials createUnknownCredentials() {
        return Credentials.create(CallerRole.GATEWAY, 0, new byte[32]);
    }
}
