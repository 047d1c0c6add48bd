package org.nauset.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nauset.client.fake.FakeCluster.createPayload;
import static org.nauset.client.fake.FakeCluster.waitUntil;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nauset.client.ClientException;
import org.nauset.client.fake.Behavior;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.client.gateway.Outcome;
import org.nauset.client.member.MemberClient;
import org.nauset.gateway.DurableStatus.Phase;
import org.nauset.gateway.internal.journal.Database;
import org.nauset.gateway.internal.journal.Journal;
import org.nauset.gateway.internal.journal.KeyBinding;
import org.nauset.gateway.internal.journal.PendingRow;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.grpc.ErrorCode;

/** What holds on every database. Closing a gateway writes nothing, so it leaves the journal as a crash does. */
abstract class DurableGatewayContract {
    static final int MAX_PENDING_SPAN = 32;

    FakeCluster cluster;
    private final List<DurableGateway> gateways = new ArrayList<>();

    /** Equal names give the same journal within one test. */
    abstract JournalSettings getJournal(String name) throws Exception;

    /** Restores a backup of a journal that no gateway has open. */
    abstract void copyJournal(String sourceName, String targetName) throws Exception;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new FakeCluster(4, 2);
    }

    @AfterEach
    void stopCluster() {
        gateways.forEach(DurableGateway::close);
        cluster.close();
    }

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
        // An equal payload under another key is another payment, and an intact journal needs no fence.
        assertThat(waitForOutcome(second.submit("other", createPayload(0)))
                        .receipt()
                        .leaf()
                        .position())
                .isEqualTo(1);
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
        first.close();
        assertRefused(interrupted.outcome(), ErrorCode.UNAVAILABLE);

        // An envelope of the first instance must not arrive after the censorship.
        DurableGateway second = openActiveGateway("a");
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
        first.close();
        setBehavior(Behavior.HONEST);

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
        JournalSettings journal = getJournal("a");
        DurableGateway gateway = openGateway(
                new JournalSettings(
                        id -> new FaultyDatabase(journal.opener.openDatabase(id), faults), journal.keyRetention),
                0);
        for (FaultyDatabase.CommitFault fault : FaultyDatabase.CommitFault.values()) {
            waitForPhase(gateway, Phase.ACTIVE);
            int index = fault == FaultyDatabase.CommitFault.ROLLED_BACK ? 0 : 1;
            faults.nextInsertFault.set(fault);
            assertRefused(gateway.submit("k" + index, createPayload(index)), ErrorCode.UNAVAILABLE);
        }
        waitForPhase(gateway, Phase.ACTIVE);

        assertRefused(gateway.find("k0"), ErrorCode.NOT_FOUND);
        assertThat(waitForOutcome(gateway.find("k1")).receipt().leaf().position())
                .isZero();
        payKeys(gateway, 0, 2);
        assertOrderedOnce(2);
    }

    @Test
    void earlierGenerationCannotCommitEvenWithoutTheLock() throws Exception {
        openActiveGateway("a").close();
        JournalSettings journal = getJournal("a");
        try (Database database = journal.opener.openDatabase(Digest.ZERO)) {
            Journal displaced = createContext(journal, 0).openJournal(database);
            openActiveGateway("a");
            displaced.addPendingRows(
                    List.of(new PendingRow(new KeyBinding("k", 0, Digest.ZERO, null), createPayload(0), false)));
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
        submitKeys(first, 0, MAX_PENDING_SPAN);
        assertRefused(first.submit("excess", createPayload(99)), ErrorCode.OVERLOADED);
        assertRefused(first.find("excess"), ErrorCode.NOT_FOUND);
        first.close();
        setBehavior(Behavior.HONEST);

        DurableGateway second = openActiveGateway("backup");
        int lastIndex = MAX_PENDING_SPAN - 1;
        payKeys(second, lastIndex, 1);
        // The same bytes as the envelope that a validator could still hold.
        FakeCluster.waitForOutcome(cluster.openGateway(0).submit(lastIndex, createPayload(lastIndex)));
        assertThat(listOrderedPayloads()).containsOnlyOnce(createPayload(lastIndex));
        payKeys(second, 0, MAX_PENDING_SPAN);
        assertOrderedOnce(MAX_PENDING_SPAN);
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
        submitKeys(first, 0, 2);
        waitUntil(() -> cluster.getValidator(0).getEnvelopeCount() >= 2);
        first.close();
        setBehavior(Behavior.HONEST);
        Gateway other = cluster.openGateway(0);
        FakeCluster.waitForOutcome(other.submit(0, createPayload(1)));
        FakeCluster.waitForOutcome(other.cancel(1));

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
        submitKeys(first, 1, 1);
        waitUntil(() -> cluster.getValidator(0).getEnvelopeCount() >= 2);
        first.close();
        cluster.setLatencyMillis(0);
        Receipt revocation = new MemberClient(cluster.getContext(), cluster.getMemberCredentials(0))
                .revokeClient(cluster.getGatewayCredentials(0).getCaller().toIdentity(), FakeCluster.TIMEOUT);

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

    DurableGateway openGateway(JournalSettings journal, int gatewayIndex) {
        DurableGateway gateway = new DurableGateway(createContext(journal, gatewayIndex));
        gateways.add(gateway);
        return gateway;
    }

    DurableGateway openActiveGateway(String journalName) throws Exception {
        DurableGateway gateway = openGateway(getJournal(journalName), 0);
        waitForPhase(gateway, Phase.ACTIVE);
        return gateway;
    }

    /** The order holds each of the first payloadCount payloads once, and no other. */
    void assertOrderedOnce(int payloadCount) {
        assertThat(listOrderedPayloads())
                .containsExactlyInAnyOrderElementsOf(LongStream.range(0, payloadCount)
                        .mapToObj(FakeCluster::createPayload)
                        .toList());
    }

    static void waitForPhase(DurableGateway gateway, Phase phase) {
        waitUntil(() -> gateway.getStatus().phase() == phase);
    }

    static void payKeys(DurableGateway gateway, int firstIndex, int count) {
        assertThat(submitKeys(gateway, firstIndex, count))
                .allSatisfy(submission ->
                        assertThat(waitForResult(submission.outcome()).status()).isEqualTo(Outcome.Status.FINAL));
    }

    static void assertRefused(CompletableFuture<?> reply, ErrorCode expectedCode) {
        assertThatThrownBy(() -> waitForResult(reply))
                .isInstanceOfSatisfying(
                        ClientException.class,
                        error -> assertThat(error.getCode()).isEqualTo(expectedCode));
    }

    private SessionContext createContext(JournalSettings journal, int gatewayIndex) {
        return new SessionContext(
                cluster.getContext(),
                cluster.getGatewayCredentials(gatewayIndex),
                GatewaySettings.DEFAULTS,
                journal,
                MAX_PENDING_SPAN,
                () -> {});
    }

    private List<Bytes> listOrderedPayloads() {
        return cluster.getLedger().getEntries().stream()
                .filter(entry -> entry.kind() == EntryKind.INSTRUCTION)
                .map(Entry::payload)
                .toList();
    }

    private void setBehavior(Behavior behavior) {
        cluster.getValidators().forEach(validator -> validator.setBehavior(behavior));
    }

    private static List<DurableSubmission> submitKeys(DurableGateway gateway, int firstIndex, int count) {
        List<CompletableFuture<DurableSubmission>> replies = IntStream.range(firstIndex, firstIndex + count)
                .mapToObj(index -> gateway.submit("k" + index, createPayload(index)))
                .toList();
        return replies.stream().map(DurableGatewayContract::waitForResult).toList();
    }

    private static Outcome waitForOutcome(CompletableFuture<DurableSubmission> reply) {
        return waitForResult(waitForResult(reply).outcome());
    }

    private static <T> T waitForResult(CompletableFuture<T> future) {
        return ClientException.joinCall(future.orTimeout(FakeCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS));
    }
}
