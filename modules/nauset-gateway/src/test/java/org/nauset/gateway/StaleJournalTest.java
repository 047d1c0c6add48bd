package org.nauset.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nauset.client.fake.FakeCluster.waitUntil;

import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.client.fake.Behavior;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.Outcome;
import org.nauset.gateway.DurableStatus.Phase;
import org.nauset.gateway.internal.store.DatabaseFaults;
import org.nauset.gateway.internal.store.TestDatabases;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.grpc.ErrorCode;

/** A journal that has lost rows, or whose gateway key another journal has used. */
@ParameterizedClass
@EnumSource(TestDatabases.Product.class)
class StaleJournalTest extends GatewayFixture {
    private static final Bytes EQUAL_PAYLOAD = createPayload(0);
    private static final Bytes OTHER_PAYLOAD = createPayload(-1);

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

    @ParameterizedTest
    @CsvSource({"snapshot, 0, 0", "snapshot, 1, 3", "snapshot, 8, 16", "empty, 0, 0", "empty, 1, 1"})
    void withheldInstructionsOfLostRowsPayNothing(String journalName, int earlierKeyCount, int finalCount)
            throws Exception {
        DurableGateway first = openActiveGateway("a");
        payAndCommitKeys(first, earlierKeyCount);
        databases.executeBackup("a", "snapshot");
        withholdKeys(first, earlierKeyCount, KEY_COUNT);
        IntStream.range(earlierKeyCount, earlierKeyCount + finalCount).forEach(this::orderWithheldKey);
        databases.copyJournal("snapshot", "a");

        DurableGateway second = openActiveGateway(journalName.equals("snapshot") ? "a" : journalName);
        assertOrderedOnce(earlierKeyCount + finalCount);
        payKeys(second, 0, earlierKeyCount + KEY_COUNT);
        assertOrderedOnce(earlierKeyCount + KEY_COUNT);
    }

    @Test
    void validatorThatConcealsTheLostSessionHidesNoPayment() throws Exception {
        DurableGateway first = openActiveGateway("a");
        payKeys(first, 0, 2);
        withholdKeys(first, 2, 2);
        cluster.getValidator(0).setBehavior(Behavior.LOW_HINT);

        payKeys(openActiveGateway("empty"), 0, 5);
        assertOrderedOnce(5);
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
    void journalsThatStartTogetherPayOnce() throws Exception {
        List<DurableGateway> instances = List.of(openRecoveringGateway("a"), openRecoveringGateway("b"));
        setBehavior(Behavior.HONEST);
        waitUntil(() -> instances.stream()
                .anyMatch(instance -> instance.waitForTermination().isDone()));

        DurableGateway survivor =
                instances.get(instances.get(0).waitForTermination().isDone() ? 1 : 0);
        waitForPhase(survivor, Phase.ACTIVE);
        payKeys(survivor, 0, 1);
        survivor.close();
        payKeys(openActiveGateway("a"), 0, 1);
        assertOrderedOnce(1);
    }

    @Test
    void keyWhoseSequenceAnotherProgramHasTakenGetsAnotherOne() throws Exception {
        withholdKeys(openActiveGateway("a"), 0, 2);
        try (Gateway other = cluster.openGateway(0)) {
            FakeCluster.waitForOutcome(other.submit(0, createPayload(2)));
            FakeCluster.waitForOutcome(other.cancel(1));
        }

        payKeys(openActiveGateway("a"), 0, 2);
        assertOrderedOnce(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failbackNeitherRepeatsNorCancelsWhatTheReplacementHasPaid(boolean isRevoked) throws Exception {
        DurableGateway first = openActiveGateway("a");
        databases.executeBackup("a", "replica");
        setBehavior(Behavior.CENSOR);
        submitKeys(first, 0, KEY_COUNT);
        waitForResult(first.cancel("k1"));
        endCensorship(first);
        DurableGateway second = openActiveGateway("replica");
        payKeys(second, 1, 1);
        payKeys(second, 0, 1);
        second.close();
        if (isRevoked) {
            revokeKey(cluster.getGatewayCredentials(0));
        }

        int expectedCount = isRevoked ? 2 : KEY_COUNT;
        payKeys(openActiveGateway("a"), 0, expectedCount);
        assertOrderedOnce(expectedCount);
    }

    @Test
    void keyThatAnotherJournalHasCancelledIsNotPaid() throws Exception {
        withholdKeys(openActiveGateway("a"), 0, 2);
        databases.executeBackup("a", "backup");
        DurableGateway second = openRecoveringGateway("a");
        DurableSubmission cancelled = waitForResult(second.cancel("k1"));
        setBehavior(Behavior.HONEST);
        Outcome expected = waitForResult(cancelled.outcome());
        assertThat(expected.status()).isEqualTo(Outcome.Status.CANCELLED);
        second.close();

        DurableGateway restored = openActiveGateway("backup");
        assertThat(waitForOutcome(restored.find("k1"))).isEqualTo(expected);
        payKeys(restored, 0, 1);
        assertOrderedOnce(1);
    }

    @Test
    void runningInstanceDoesNotTakeAnotherProgramsCancellationForItsOwn() throws Exception {
        DurableGateway gateway = openActiveGateway("a");
        setBehavior(Behavior.CENSOR);
        submitKeys(gateway, 0, 1);
        DurableSubmission cancelled = waitForResult(gateway.cancel("k0"));
        cluster.orderEnvelope(Envelope.createUnsigned(
                EntryKind.CANCELLATION,
                false,
                cluster.getGatewayCredentials(0).getClientId(),
                cancelled.sequence(),
                List.of(Bytes.EMPTY)));

        assertRefused(cancelled.outcome(), ErrorCode.UNAVAILABLE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rowOfAnAbandonedJournalTakesNoOtherKeysReceipt(boolean isExpiry) throws Exception {
        Instant deadline = isExpiry ? Instant.ofEpochSecond(1) : null;
        DurableGateway first = openActiveGateway("a");
        databases.executeBackup("a", "replica");
        setBehavior(Behavior.CENSOR);
        long sequence =
                waitForResult(first.submit("first", EQUAL_PAYLOAD, deadline)).sequence();
        endCensorship(first);
        DurableGateway second = openActiveGateway("replica");
        Outcome other = waitForOutcome(second.submit("second", EQUAL_PAYLOAD, deadline));
        second.close();
        assertThat(other.receipt().leaf().sequence()).isEqualTo(sequence);

        Outcome own = waitForOutcome(openActiveGateway("a").find("first"));
        assertThat(own.status()).isEqualTo(other.status());
        assertThat(own.receipt()).isNotEqualTo(other.receipt());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM nauset_key_outcomes",
                "UPDATE nauset_key_outcomes SET content = substr(content, 2)",
                "BEGIN; DELETE FROM nauset_key_outcomes; DELETE FROM nauset_gateway; INSERT INTO nauset_gateway SELECT * FROM earlier; COMMIT",
                "BEGIN; DELETE FROM nauset_key_outcomes; DELETE FROM nauset_gateway; INSERT INTO nauset_gateway SELECT * FROM later; COMMIT"
            })
    void restoreOrDamageUnderARunningInstanceRepeatsNoPayment(String sql) throws Exception {
        DurableGateway gateway = openActiveGateway("a");
        databases.executeSql("a", "CREATE TABLE earlier AS SELECT * FROM nauset_gateway");
        payAndCommitKeys(gateway, 1);
        databases.executeSql("a", "CREATE TABLE later AS SELECT * FROM nauset_gateway");
        databases.executeSql("a", sql);

        waitUntil(() -> submitUntilAccepted(gateway, 0).isRecovered());
        assertOrderedOnce(1);
    }

    @Test
    void damagedPendingRowIsNotSigned() throws Exception {
        withholdKeys(openActiveGateway("a"), 0, 3);
        orderWithheldKey(1);
        databases.executeSql("a", "UPDATE nauset_pending SET content = substr(content, 2) WHERE sequence > 0");

        DurableGateway second = openActiveGateway("a");
        assertNotFound(second, "k2");
        payKeys(second, 0, 3);
        assertOrderedOnce(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"backup", "empty"})
    void lostKeyRefusesAnotherPayload(String journalName) throws Exception {
        DurableGateway first = openActiveGateway("a");
        databases.executeBackup("a", "backup");
        payKeys(first, 0, 1);
        first.close();

        DurableGateway second = openActiveGateway(journalName);
        assertThatThrownBy(() -> waitForResult(second.submit("k0", OTHER_PAYLOAD)))
                .hasCauseInstanceOf(KeyConflictException.class);
        payKeys(second, 0, 2);
        assertOrderedOnce(2);
    }

    @Test
    void gatewayKeyThatAnotherProgramHasUsedAcceptsNewKeys() throws Exception {
        FakeCluster.waitForOutcome(cluster.openGateway(0).submit(0, createPayload(0)));

        payKeys(openActiveGateway("empty"), 1, 1);
        assertOrderedOnce(2);
    }

    @Test
    void lostExpiredKeyIsNotBoundToThePayloadOfItsFirstRetry() throws Exception {
        DurableGateway first = openActiveGateway("a");
        Outcome expiry = waitForOutcome(first.submit("k0", createPayload(0), Instant.ofEpochSecond(1)));
        first.close();

        DurableGateway second = openActiveGateway("empty");
        assertConflict(second.submit("k0", OTHER_PAYLOAD));
        assertThat(waitForOutcome(second.submit("k0", createPayload(0)))).isEqualTo(expiry);
    }

    @Test
    void cancelledAndExpiredKeysKeepTheirOutcomesAfterALoss() throws Exception {
        DurableGateway first = openActiveGateway("a");
        Outcome expiry = waitForOutcome(first.submit("k2", createPayload(2), Instant.ofEpochSecond(1)));
        setBehavior(Behavior.CENSOR);
        submitKeys(first, 0, 1);
        waitForResult(first.submit("other", createPayload(1)));
        waitForResult(first.cancel("k0"));
        waitForResult(first.cancel("other"));
        endCensorship(first);
        DurableGateway second = openActiveGateway("a");
        List<Outcome> expected =
                List.of(waitForOutcome(second.find("k0")), waitForOutcome(second.find("other")), expiry);
        assertThat(expected)
                .extracting(Outcome::status)
                .containsExactly(Outcome.Status.CANCELLED, Outcome.Status.CANCELLED, Outcome.Status.EXPIRED);
        second.close();

        DurableGateway third = openActiveGateway("empty");
        assertThat(List.of(
                        waitForOutcome(third.submit("k0", createPayload(0))),
                        waitForOutcome(third.submit("other", createPayload(1))),
                        waitForOutcome(third.submit("k2", createPayload(2)))))
                .isEqualTo(expected);
        assertOrderedOnce(0);
    }

    @Test
    void equalPayloadsKeepTheirKeysAfterALoss() throws Exception {
        DurableGateway first = openActiveGateway("a");
        Outcome monday = waitForOutcome(first.submit("monday", EQUAL_PAYLOAD));
        Outcome tuesday = waitForOutcome(first.submit("tuesday", EQUAL_PAYLOAD));
        first.close();

        DurableGateway second = openActiveGateway("empty");
        for (String newKey : List.of("wednesday", "k0")) {
            DurableSubmission submission = waitForResult(second.submit(newKey, EQUAL_PAYLOAD));
            assertThat(submission.isRecovered()).isFalse();
            assertThat(waitForResult(submission.outcome()).status()).isEqualTo(Outcome.Status.FINAL);
        }
        assertThatThrownBy(() -> waitForResult(second.submit("monday", createPayload(1))))
                .hasCauseInstanceOf(KeyConflictException.class);
        assertThat(waitForOutcome(second.submit("monday", EQUAL_PAYLOAD))).isEqualTo(monday);
        assertThat(waitForOutcome(second.submit("tuesday", EQUAL_PAYLOAD))).isEqualTo(tuesday);
        assertThat(listOrderedPayloads()).hasSize(4);
    }

    @Test
    void runningInstanceWaitsForTheWholeRestore() throws Exception {
        DurableGateway first = openActiveGateway("whole");
        payAndCommitKeys(first, 3);
        first.close();
        databases.copyJournal("whole", "partial");
        databases.executeSql("partial", "DELETE FROM nauset_key_outcomes; DROP INDEX nauset_key_outcomes_by_time");
        AtomicReference<JournalSettings> current = new AtomicReference<>(getJournal("whole"));
        JournalSettings restored = new JournalSettings(
                id -> current.get().connector.openDatabase(id), JournalSettings.DEFAULT_KEY_RETENTION);
        DurableGateway gateway = openGateway(addFaults(restored));
        waitForPhase(gateway, Phase.ACTIVE);

        current.set(getJournal("empty"));
        faults.nextInsertFault.set(DatabaseFaults.CommitFault.ROLLED_BACK);
        assertRefused(gateway.submit("k3", createPayload(3)), ErrorCode.UNAVAILABLE);
        waitUntil(() -> gateway.getStatus().detail().contains("tables have disappeared"));
        current.set(getJournal("partial"));
        waitUntil(() -> gateway.getStatus().detail().contains("the journal is incomplete"));
        assertRefused(gateway.submit("k0", createPayload(0)), ErrorCode.UNAVAILABLE);
        current.set(getJournal("whole"));
        waitForPhase(gateway, Phase.ACTIVE);
        payKeys(gateway, 0, 4);
        assertOrderedOnce(4);
    }
}
