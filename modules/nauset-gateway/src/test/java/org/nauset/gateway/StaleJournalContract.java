package org.nauset.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nauset.client.fake.FakeCluster.waitUntil;

import com.google.common.io.Resources;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.client.fake.Behavior;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.client.gateway.Outcome;
import org.nauset.client.gateway.Submission;
import org.nauset.gateway.DurableStatus.Phase;
import org.nauset.gateway.internal.journal.Database;
import org.nauset.gateway.internal.journal.Journal;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.version.ProtocolRules;

/** What holds on every database after the journal has lost rows. */
abstract class StaleJournalContract extends GatewayFixture {
    private static final Bytes EQUAL_PAYLOAD = createPayload(0);
    /** Its reference is the key "k0" too. */
    private static final Bytes OTHER_PAYLOAD = Bytes.wrap("k0 = 2".getBytes(StandardCharsets.US_ASCII));
    /** The documented command. */
    static final String ACCEPT_UNKNOWN_KEYS_SQL = "UPDATE nauset_gateway SET unattributed_millis = 0, generation = 0";

    @ParameterizedTest
    @ValueSource(ints = {0, 1, MAX_KEY_COUNT / 2})
    void rollbackInPlaceFencesEveryWithheldInstruction(int earlierKeyCount) throws Exception {
        DurableGateway first = openActiveGateway("a");
        payAndCommitKeys(first, earlierKeyCount);
        setBehavior(Behavior.CENSOR);
        executeBackup("a", "snapshot");
        List<DurableSubmission> lost = submitKeysSeparately(first, earlierKeyCount, MAX_KEY_COUNT);
        List<DurableSubmission> signed = lost.subList(0, countSignedKeys(first, "k" + earlierKeyCount));
        first.close();
        copyJournal("snapshot", "a");
        setBehavior(Behavior.HONEST);

        DurableGateway second = openActiveGateway("a");
        assertThat(signed).hasSizeGreaterThanOrEqualTo(RESERVED_KEY_COUNT);
        payKeys(second, earlierKeyCount + signed.size() - 1, 1);
        releaseInstructions(signed, earlierKeyCount);
        payKeys(second, earlierKeyCount, MAX_KEY_COUNT);
        assertOrderedOnce(earlierKeyCount + MAX_KEY_COUNT);
    }

    /** The first tags are final, and a validator holds their instructions and the other tags. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3, MAX_KEY_COUNT})
    void rollbackFencesTheWithheldInstructionsOfARun(int finalTagCount) throws Exception {
        openActiveGateway("a").close();
        long firstSequence = cluster.getLedger().getEntries().size();
        for (int index = 0; index < finalTagCount; index++) {
            orderEntry(
                    EntryKind.CANCELLATION,
                    firstSequence + index,
                    createKeyTag(Tags.Kind.KEY_IN_RUN_OF_16, "k" + index));
        }

        DurableGateway second = openActiveGateway("a");
        payKeys(second, finalTagCount - 1, 1);
        for (int index = 0; index < finalTagCount; index++) {
            queueEntry(EntryKind.INSTRUCTION, firstSequence + MAX_KEY_COUNT + index, createPayload(index));
        }
        payKeys(second, 0, MAX_KEY_COUNT);
        assertOrderedOnce(MAX_KEY_COUNT);
    }

    @ParameterizedTest
    @ValueSource(ints = {6, MAX_KEY_COUNT})
    void keysOfARunKeepTheirReceiptsAfterALoss(int keyCount) throws Exception {
        gatewaySettings = gatewaySettings.withMaxEnvelopeInstructions(MAX_KEY_COUNT);
        FaultyDatabase.Faults faults = new FaultyDatabase.Faults();
        DurableGateway first = openGateway(addFaults(getJournal("a"), faults), 0);
        faults.heartbeatSignal = new CountDownLatch(1);
        waitUntil(() -> faults.isHeartbeatSuspended);
        List<CompletableFuture<DurableSubmission>> replies = IntStream.range(0, keyCount)
                .mapToObj(index ->
                        first.submit("equal" + index, EQUAL_PAYLOAD, index == 2 ? Instant.ofEpochSecond(1) : null))
                .toList();
        faults.heartbeatSignal.countDown();
        List<Outcome> expected =
                replies.stream().map(GatewayFixture::waitForOutcome).toList();
        first.close();
        assertThat(expected.get(3).receipt().leaf().sequence())
                .isEqualTo(expected.get(0).receipt().leaf().sequence() + 3);

        DurableGateway second = openActiveGateway("empty");
        payKeys(second, 0, 1);
        for (int index = keyCount - 1; index >= 0; index--) {
            assertThat(waitForOutcome(second.submit("equal" + index, EQUAL_PAYLOAD)))
                    .isEqualTo(expected.get(index));
        }
        assertThat(listOrderedPayloads()).hasSize(keyCount);
    }

    @Test
    void sessionTagRevealsALostSessionThatTheValidatorsConceal() throws Exception {
        // Its fence has the numbers that a second empty journal would cancel too.
        DurableGateway first = openActiveGateway("a");
        setBehavior(Behavior.CENSOR);
        List<DurableSubmission> signed = submitKeys(first, 0, RESERVED_KEY_COUNT);
        closeConnections(first);
        setBehavior(Behavior.LOW_HINT);

        DurableGateway second = openActiveGateway("empty");
        setBehavior(Behavior.HONEST);
        payKeys(second, RESERVED_KEY_COUNT - 1, 1);
        releaseInstructions(signed, 0);
        payKeys(second, 0, RESERVED_KEY_COUNT);
        assertOrderedOnce(RESERVED_KEY_COUNT);
    }

    @Test
    void fenceEndsWithoutLookingUpTheNumbersWhoseReceiptsItHas() throws Exception {
        DurableGateway first = openActiveGateway("a");
        payKeys(first, 0, MAX_KEY_COUNT);
        first.close();
        setBehavior(Behavior.LOW_HINT);

        payKeys(openActiveGateway("empty"), 0, MAX_KEY_COUNT + 1);
        assertOrderedOnce(MAX_KEY_COUNT + 1);
    }

    @Test
    void returnToAnAbandonedJournalDoesNotSignTheRowsThatItsReplacementHasPaid() throws Exception {
        DurableGateway first = openActiveGateway("a");
        executeBackup("a", "replica");
        setBehavior(Behavior.CENSOR);
        submitKeys(first, 0, MAX_KEY_COUNT);
        waitForResult(first.cancel("k" + (MAX_KEY_COUNT - 1)));
        endCensorship(first);
        DurableGateway second = openActiveGateway("replica");
        payKeys(second, MAX_KEY_COUNT - 2, 2);
        second.close();

        payKeys(openActiveGateway("a"), 0, MAX_KEY_COUNT);
        assertOrderedOnce(MAX_KEY_COUNT);
    }

    @Test
    void failbackDoesNotTakeTheOtherJournalsFenceForAnUntaggedCancellation() throws Exception {
        committees.protocolVersion = ProtocolRules.DEADLINE_VERSION;
        DurableGateway first = openActiveGateway("a");
        executeBackup("a", "replica");
        setBehavior(Behavior.CENSOR);
        submitKeys(first, 0, 1);
        waitForResult(first.cancel("k0"));
        endCensorship(first);
        DurableGateway second = openActiveGateway("replica");
        payKeys(second, 0, 1);
        second.close();

        payKeys(openActiveGateway("a"), 0, 1);
        assertOrderedOnce(1);
    }

    @Test
    void runningInstanceDoesNotTakeAnotherFenceForAnUntaggedCancellation() throws Exception {
        committees.protocolVersion = ProtocolRules.DEADLINE_VERSION;
        DurableGateway gateway = openActiveGateway("a");
        setBehavior(Behavior.WITHHOLD);
        // The last row is not signed before the first one's receipt.
        submitKeys(gateway, 0, MIN_RESERVED_COUNT + 1);
        DurableSubmission cancelled = waitForResult(gateway.cancel("k" + MIN_RESERVED_COUNT));
        Gateway other = cluster.openGateway(0);
        for (long sequence : List.of(cancelled.sequence(), cancelled.sequence() + 1)) {
            other.cancel(sequence);
            waitForEntry(sequence);
        }
        setBehavior(Behavior.HONEST);

        assertRefused(cancelled.outcome(), ErrorCode.UNAVAILABLE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unsignedRowOfAnAbandonedJournalTakesNoOtherKeysReceipt(boolean isExpiry) throws Exception {
        committees.protocolVersion = ProtocolRules.DEADLINE_VERSION;
        Instant deadline = isExpiry ? Instant.ofEpochSecond(1) : null;
        DurableGateway first = openActiveGateway("a");
        executeBackup("a", "replica");
        setBehavior(Behavior.CENSOR);
        long lastSequence = 0;
        for (int index = 0; index < MAX_PENDING_SPAN; index++) {
            lastSequence = waitForResult(first.submit("first" + index, EQUAL_PAYLOAD, deadline))
                    .sequence();
        }
        endCensorship(first);
        DurableGateway second = openActiveGateway("replica");
        long sequence = waitForOutcome(second.submit("second", EQUAL_PAYLOAD, deadline))
                .receipt()
                .leaf()
                .sequence();
        second.close();
        assertThat(sequence).isLessThanOrEqualTo(lastSequence);

        DurableGateway third = openActiveGateway("a");
        for (int index = 0; index < MAX_PENDING_SPAN; index++) {
            assertRefused(third.find("first" + index), ErrorCode.NOT_FOUND);
        }
    }

    @Test
    void failbackNoticesAFenceThatCoversOnlyRequestedCancellations() throws Exception {
        committees.protocolVersion = ProtocolRules.DEADLINE_VERSION;
        DurableGateway first = openActiveGateway("a");
        executeBackup("a", "replica");
        setBehavior(Behavior.CENSOR);
        for (int index = 0; index < MAX_KEY_COUNT; index++) {
            waitForResult(first.submit("first" + index, EQUAL_PAYLOAD));
            if (index <= MIN_RESERVED_COUNT) {
                waitForResult(first.cancel("first" + index));
            }
        }
        endCensorship(first);
        DurableGateway second = openActiveGateway("replica");
        waitForOutcome(second.submit("first" + (MAX_KEY_COUNT - 1), EQUAL_PAYLOAD));
        second.close();

        assertRefused(openActiveGateway("a").find("first" + (MIN_RESERVED_COUNT + 1)), ErrorCode.NOT_FOUND);
        assertThat(listOrderedPayloads()).hasSize(1);
    }

    @Test
    void rowsOfAnAbandonedJournalAreNotAnsweredAsRevoked() throws Exception {
        DurableGateway first = openActiveGateway("a");
        executeBackup("a", "replica");
        setBehavior(Behavior.CENSOR);
        submitKeys(first, 0, MAX_KEY_COUNT);
        endCensorship(first);
        DurableGateway second = openActiveGateway("replica");
        payKeys(second, MAX_KEY_COUNT - 1, 1);
        second.close();
        revokeKey(cluster.getGatewayCredentials(0));

        payKeys(openActiveGateway("a"), MAX_KEY_COUNT - 1, 1);
    }

    @Test
    void restoreThatEndsNoConnectionEndsTheSession() throws Exception {
        DurableGateway gateway = openActiveGateway("a");
        executeSql("a", "CREATE TABLE backup AS SELECT * FROM nauset_gateway");
        payAndCommitKeys(gateway, 1);
        executeSql(
                "a",
                "BEGIN; DELETE FROM nauset_outcomes; DELETE FROM nauset_gateway;"
                        + " INSERT INTO nauset_gateway SELECT * FROM backup; COMMIT");

        assertThat(submitUntilAccepted(gateway, 0).isRecovered()).isTrue();
        assertOrderedOnce(1);
    }

    @Test
    void cancellationIsTaggedAlthoughTheInstanceHadNotLearnedTheProtocolVersion() throws Exception {
        DurableGateway first = openActiveGateway("a");
        setBehavior(Behavior.CENSOR);
        submitKeys(first, 0, 1);
        endCensorship(first);
        setBehavior(Behavior.SILENT);
        committees.protocolVersion = ProtocolRules.FIRST_VERSION;
        startTimeout = Duration.ZERO;
        DurableGateway second = openGateway(getJournal("a"), 0);
        waitForPhase(second, Phase.RECOVERING);
        waitForResult(second.cancel("k0"));
        second.close();
        committees.protocolVersion = ProtocolRules.TAG_VERSION;
        setBehavior(Behavior.HONEST);
        DurableGateway third = openActiveGateway("a");
        Outcome expected = waitForOutcome(third.find("k0"));
        third.close();

        assertThat(waitForOutcome(openActiveGateway("empty").submit("k0", createPayload(0))))
                .isEqualTo(expected);
        assertOrderedOnce(0);
    }

    @Test
    void intactJournalCancelsOnlyItsReservation() throws Exception {
        openActiveGateway("a").close();
        DurableGateway second = openActiveGateway("a");
        assertThat(cluster.getLedger().getEntries()).hasSize(2 * (MIN_RESERVED_COUNT + 1));
        payKeys(second, 0, 1);
        assertThat(cluster.getLedger().getEntries()).hasSize(2 * (MIN_RESERVED_COUNT + 1) + 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"backup", "empty"})
    void lostReferenceKeyRefusesAnotherPayload(String journalName) throws Exception {
        DurableGateway first = openActiveGateway("a");
        executeBackup("a", "backup");
        payKeys(first, 0, 1);
        first.close();

        DurableGateway second = openActiveGateway(journalName);
        assertThatThrownBy(() -> waitForResult(second.submit("k0", OTHER_PAYLOAD)))
                .hasCauseInstanceOf(KeyConflictException.class);
        payKeys(second, 0, 2);
        assertOrderedOnce(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostUntaggedPaymentRefusesUnknownKeys(boolean isOrderedAfterActivation) throws Exception {
        committees.protocolVersion = ProtocolRules.DEADLINE_VERSION;
        DurableGateway first = openActiveGateway("a");
        executeBackup("a", "backup");
        payKeys(first, 0, 1);
        long paymentHeight = getHeight(first, "k0");
        first.close();
        if (isOrderedAfterActivation) {
            committees.lastUntaggedHeight = paymentHeight - 1;
            committees.protocolVersion = ProtocolRules.TAG_VERSION;
        }

        DurableGateway second = openActiveGateway("backup");
        assertThatThrownBy(() -> waitForResult(second.submit("k0", OTHER_PAYLOAD)))
                .hasCauseInstanceOf(AmbiguousKeyException.class);
        payKeys(second, 0, 1);
        assertOrderedOnce(1);
    }

    @Test
    void restoreOnAnUpgradedClusterAcceptsNewKeysIfTheLostOnesHaveTags() throws Exception {
        committees.protocolVersion = ProtocolRules.DEADLINE_VERSION;
        DurableGateway first = openActiveGateway("a");
        payAndCommitKeys(first, 1);
        executeBackup("a", "backup");
        committees.lastUntaggedHeight = getHeight(first, "k0");
        committees.protocolVersion = ProtocolRules.TAG_VERSION;
        payKeys(first, 1, 2);
        waitForOutcome(first.submit("expired", createPayload(9), Instant.ofEpochSecond(1)));
        first.close();

        payKeys(openActiveGateway("backup"), 0, 4);
        assertOrderedOnce(4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostCancellationThatWasInFlightDuringTheActivationRefusesUnknownKeys(boolean isActivationEarly)
            throws Exception {
        committees.isActivationEarly = isActivationEarly;
        committees.protocolVersion = ProtocolRules.DEADLINE_VERSION;
        DurableGateway first = openActiveGateway("a");
        payAndCommitKeys(first, 1);
        executeBackup("a", "backup");
        committees.lastUntaggedHeight = getHeight(first, "k0");
        setBehavior(Behavior.CENSOR);
        long sequence = submitKeys(first, 1, 1).get(0).sequence();
        endCensorship(first);
        committees.protocolVersion = ProtocolRules.TAG_VERSION;
        FakeCluster.waitForOutcome(cluster.openGateway(0).cancel(sequence));

        assertAmbiguous(openActiveGateway("backup"), 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void emptyJournalOnAnUpgradedClusterAcceptsNewKeysOnlyAfterAnInstanceWithTags(boolean hasTags) throws Exception {
        markClusterAsUpgraded();
        if (hasTags) {
            DurableGateway first = openActiveGateway("a");
            payKeys(first, 0, 1);
            first.close();
            payKeys(openActiveGateway("empty"), 0, 2);
            assertOrderedOnce(2);
        } else {
            FakeCluster.waitForOutcome(cluster.openGateway(0).cancel(0));
            assertAmbiguous(openActiveGateway("empty"), 0);
        }
    }

    @Test
    void interruptedReplayOfAFenceWithTagsRefusesNoKey() throws Exception {
        markClusterAsUpgraded();
        Gateway lost = cluster.openGateway(0);
        FakeCluster.waitForOutcome(lost.cancel(
                0,
                createContext(getJournal("a"), cluster.getGatewayCredentials(0)).createFenceStartTag()));
        setBehavior(Behavior.CENSOR);
        DurableGateway interrupted = openFencingGateway("a");
        waitUntil(() -> interrupted.getStatus().detail().endsWith("ordinal=1"));
        lost.close();
        endCensorship(interrupted);
        FakeCluster.waitForOutcome(cluster.openGateway(0).cancel(2 * MAX_PENDING_SPAN));

        payKeys(openActiveGateway("a"), 0, 1);
    }

    @Test
    void gatewayKeyThatAnotherProgramHasUsedAcceptsNewKeysOnANewCluster() throws Exception {
        FakeCluster.waitForOutcome(cluster.openGateway(0).submit(0, createPayload(0)));

        payKeys(openActiveGateway("empty"), 0, 2);
        assertOrderedOnce(2);
    }

    @Test
    void lostExpiredKeyIsNotBoundToThePayloadOfItsFirstRetry() throws Exception {
        DurableGateway first = openActiveGateway("a");
        Outcome expiry = waitForOutcome(first.submit("k0", createPayload(0), Instant.ofEpochSecond(1)));
        first.close();

        DurableGateway second = openActiveGateway("empty");
        assertThat(waitForOutcome(second.submit("k0", OTHER_PAYLOAD))).isEqualTo(expiry);
        assertThat(waitForOutcome(second.submit("k0", createPayload(0)))).isEqualTo(expiry);
    }

    @Test
    void cancelledAndExpiredKeysKeepTheirOutcomesAfterALoss() throws Exception {
        DurableGateway first = openActiveGateway("a");
        Outcome expiry = waitForOutcome(first.submit("k2", createPayload(2), Instant.ofEpochSecond(1)));
        setBehavior(Behavior.CENSOR);
        submitKeys(first, 0, 1);
        waitForResult(first.submit("tagged", createPayload(1)));
        waitForResult(first.cancel("k0"));
        waitForResult(first.cancel("tagged"));
        endCensorship(first);
        DurableGateway second = openActiveGateway("a");
        List<Outcome> expected =
                List.of(waitForOutcome(second.find("k0")), waitForOutcome(second.find("tagged")), expiry);
        assertThat(expected)
                .extracting(Outcome::status)
                .containsExactly(Outcome.Status.CANCELLED, Outcome.Status.CANCELLED, Outcome.Status.EXPIRED);
        second.close();

        DurableGateway third = openActiveGateway("empty");
        assertThat(List.of(
                        waitForOutcome(third.submit("k0", createPayload(0))),
                        waitForOutcome(third.submit("tagged", createPayload(1))),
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
    void keyWhoseTagIsFinalWithoutItsInstructionPaysOnceAfterALoss() throws Exception {
        DurableGateway first = openActiveGateway("a");
        setBehavior(Behavior.CENSOR);
        long sequence = waitForResult(first.submit("tagged", createPayload(0))).sequence();
        endCensorship(first);
        Bytes tag = createKeyTag(Tags.Kind.KEY, "tagged");
        FakeCluster.waitForOutcome(cluster.openGateway(0).cancel(sequence - 1, tag));

        assertThat(waitForOutcome(openActiveGateway("empty").submit("tagged", createPayload(0)))
                        .status())
                .isEqualTo(Outcome.Status.FINAL);
        assertOrderedOnce(1);
    }

    @Test
    void equalPayloadWithoutATagIsRefusedUnlessItNamesTheKey() throws Exception {
        committees.protocolVersion = ProtocolRules.DEADLINE_VERSION;
        DurableGateway first = openActiveGateway("a");
        Outcome monday = waitForOutcome(first.submit("monday", createPayload(1)));
        payKeys(first, 0, 1);
        first.close();

        DurableGateway second = openActiveGateway("empty");
        assertThatThrownBy(() -> waitForResult(second.submit("tuesday", createPayload(1))))
                .cause()
                .isInstanceOfSatisfying(
                        AmbiguousKeyException.class,
                        error -> assertThat(error.getPosition())
                                .isEqualTo(monday.receipt().leaf().position()));
        assertRefused(second.find("tuesday"), ErrorCode.NOT_FOUND);
        payKeys(second, 0, 1);
        assertOrderedOnce(2);
    }

    @Test
    void orphanWithAnOldBlockTimeIsKeptForTheWholeRetention() throws Exception {
        Receipt receipt = FakeCluster.waitForOutcome(cluster.openGateway(1).submit(createPayload(0)))
                .receipt();
        BlockHeader oldHeader = new BlockHeader(1, Digest.ZERO, 0, 1, 0, Digest.ZERO, Digest.ZERO, 1, Digest.ZERO, 0);
        Checkpoint checkpoint = new Checkpoint(oldHeader, receipt.checkpoint().signature());
        try (Database database = getJournal("a").opener.openDatabase(Digest.ZERO)) {
            Journal journal = createContext(getJournal("a"), cluster.getGatewayCredentials(0))
                    .openJournal(database, true, () -> {});
            journal.addOrphans(List.of(new Receipt(receipt.leaf(), receipt.merklePath(), checkpoint)));
            journal.removeOutcomes(Instant.now().minus(Duration.ofHours(1)).toEpochMilli(), 10, Tags::getKeyOffset);
            assertThat(journal.findOrphan(0)).isNotNull();
        }
    }

    @Test
    void retentionRemovesAnOrphanWithItsTag() throws Exception {
        DurableGateway first = openActiveGateway("a");
        long sequence = waitForOutcome(first.submit("monday", EQUAL_PAYLOAD))
                .receipt()
                .leaf()
                .sequence();
        first.close();
        openActiveGateway("empty").close();
        executeSql("empty", "UPDATE nauset_outcomes SET decided_millis = 1 WHERE sequence = " + (sequence - 1));

        DurableSubmission submission = waitForResult(openActiveGateway("empty").submit("k0", EQUAL_PAYLOAD));
        assertThat(submission.isRecovered()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM nauset_outcomes",
                "DELETE FROM nauset_outcomes WHERE idempotency_key = 'k1'",
                "DELETE FROM nauset_pending",
                "DELETE FROM nauset_gateway",
                "DROP TABLE nauset_pending",
                "DROP TABLE nauset_gateway",
                "DROP INDEX nauset_orphans"
            })
    void incompleteJournalIsNotOpened(String damage) throws Exception {
        DurableGateway first = openActiveGateway("a");
        payAndCommitKeys(first, 3);
        setBehavior(Behavior.CENSOR);
        submitKeys(first, 3, 1);
        endCensorship(first);
        executeSql("a", damage);

        assertThatThrownBy(() -> openActiveGateway("a")).hasMessageContaining("the journal is incomplete");
    }

    @Test
    void runningInstanceWaitsForTheWholeRestore() throws Exception {
        DurableGateway first = openActiveGateway("whole");
        payAndCommitKeys(first, 3);
        first.close();
        copyJournal("whole", "partial");
        executeSql("partial", "DELETE FROM nauset_outcomes");
        FaultyDatabase.Faults faults = new FaultyDatabase.Faults();
        AtomicReference<JournalSettings> current = new AtomicReference<>(getJournal("whole"));
        JournalSettings restored =
                new JournalSettings(id -> current.get().opener.openDatabase(id), JournalSettings.DEFAULT_KEY_RETENTION);
        DurableGateway gateway = openGateway(addFaults(restored, faults), 0);
        waitForPhase(gateway, Phase.ACTIVE);

        current.set(getJournal("empty"));
        faults.nextInsertFault.set(FaultyDatabase.CommitFault.ROLLED_BACK);
        assertRefused(gateway.submit("k3", createPayload(3)), ErrorCode.UNAVAILABLE);
        waitUntil(() -> gateway.getStatus().detail().contains("tables have disappeared"));
        current.set(getJournal("partial"));
        waitUntil(() -> gateway.getStatus().detail().contains("nauset_outcomes has row_count=0; expected 3"));
        assertRefused(gateway.submit("k0", createPayload(0)), ErrorCode.UNAVAILABLE);
        current.set(getJournal("whole"));
        waitForPhase(gateway, Phase.ACTIVE);
        payKeys(gateway, 0, 4);
        assertOrderedOnce(4);
    }

    /** The dump holds the orphan k0, the final k1, the expired k4, the pending k2, and k3 with a requested cancellation. */
    @Test
    void journalOfFormat1OpensWhole() throws Exception {
        restoreFormat1Journal();

        for (int startIndex = 0; startIndex < 2; startIndex++) {
            DurableGateway gateway = openGateway(getJournal("a").withKeyRetention(Duration.ofDays(36_500)), 0);
            waitForPhase(gateway, Phase.ACTIVE);
            List<DurableSubmission> known = submitKeys(gateway, 0, 5);
            assertThat(known).extracting(DurableSubmission::sequence).containsExactly(0L, 33L, 35L, 36L, 34L);
            assertThat(known)
                    .extracting(submission ->
                            waitForResult(submission.outcome()).status().name())
                    .containsExactly("FINAL", "FINAL", "FINAL", "CANCELLED", "EXPIRED");
            assertThat(known)
                    .allSatisfy(submission -> cluster.getContext()
                            .getVerifier()
                            .verifyReceipt(waitForResult(submission.outcome()).receipt()));
            // An instance of that format may have signed the whole span.
            assertThat(cluster.getLedger().getEntries()).hasSizeGreaterThan(37 + MAX_PENDING_SPAN);
            gateway.close();
        }
        assertOrderedOnce(3);
    }

    @Test
    void cancellationAfterABackupOfFormat1IsUnattributedInProtocolVersion3() throws Exception {
        restoreFormat1Journal();
        FakeCluster.waitForOutcome(cluster.openGateway(0).cancel(37));

        assertAmbiguous(openActiveGateway("a"), 5);
    }

    @Test
    void staleJournalStopsIfItsMissingReceiptsArePruned() throws Exception {
        openActiveGateway("a").close();
        copyJournal("a", "backup");
        DurableGateway first = openActiveGateway("a");
        payKeys(first, 0, 1);
        first.close();
        pruneHistory();

        for (int startIndex = 0; startIndex < 2; startIndex++) {
            assertThatThrownBy(() -> openActiveGateway("backup")).hasMessageContaining("no longer retain");
        }
    }

    @Test
    void abandonedJournalStopsIfItsReplacementsPaymentsArePruned() throws Exception {
        DurableGateway first = openActiveGateway("a");
        executeBackup("a", "replica");
        setBehavior(Behavior.CENSOR);
        submitKeys(first, 0, MAX_KEY_COUNT);
        endCensorship(first);
        DurableGateway second = openActiveGateway("replica");
        payKeys(second, MAX_KEY_COUNT - 1, 1);
        second.close();
        pruneHistory();

        assertThatThrownBy(() -> openActiveGateway("a")).hasMessageContaining("no longer retain");
        assertThat(listOrderedPayloads()).hasSize(1);
    }

    /** The journal is the same in both cases, and so is all that the validators retain. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void prunedFenceRefusesOnlyUnknownKeys(boolean hasLostPayment) throws Exception {
        DurableGateway first = openActiveGateway("a");
        payAndCommitKeys(first, 1);
        first.close();
        long sequence = cluster.getLedger().getEntries().size();
        interruptFence("a");
        Gateway validator = cluster.openGateway(0);
        FakeCluster.waitForOutcome(
                hasLostPayment ? validator.submit(sequence, createPayload(1)) : validator.cancel(sequence));
        validator.close();
        pruneHistory();

        DurableGateway second = openActiveGateway("a");
        payKeys(second, 0, 1);
        assertAmbiguous(second, 1);
        if (!hasLostPayment) {
            executeSql("a", ACCEPT_UNKNOWN_KEYS_SQL);
            waitForResult(submitUntilAccepted(second, 1).outcome());
        }
        assertOrderedOnce(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void prunedFenceSignsNoRowThatAnotherJournalMayHavePaid(boolean isMarkerAbandoned) throws Exception {
        DurableGateway first = openActiveGateway("a");
        executeBackup("a", "replica");
        setBehavior(Behavior.CENSOR);
        submitKeys(first, 0, MAX_KEY_COUNT);
        closeConnections(first);
        interruptFence("a");
        if (isMarkerAbandoned) {
            executeSql("a", "UPDATE nauset_gateway SET deferred_end_sequence = 0");
        }
        DurableGateway second = openActiveGateway("replica");
        payKeys(second, MAX_KEY_COUNT - 1, 1);
        second.close();
        pruneHistory();

        DurableGateway third = openActiveGateway("a");
        IntStream.range(0, MAX_KEY_COUNT).forEach(index -> assertUnknownOutcome(third, index));
        assertAmbiguous(third, MAX_KEY_COUNT);
        assertThat(listOrderedPayloads()).hasSize(1);
    }

    @Test
    void journalAnswersKnownKeysAfterItsRevocationIsPruned() throws Exception {
        DurableGateway first = openActiveGateway("a");
        payAndCommitKeys(first, 1);
        setBehavior(Behavior.CENSOR);
        submitKeys(first, 1, 1);
        endCensorship(first);
        revokeKey(cluster.getGatewayCredentials(0));
        pruneHistory();

        for (int startIndex = 0; startIndex < 2; startIndex++) {
            DurableGateway gateway = openActiveGateway("a");
            payKeys(gateway, 0, 1);
            assertRefused(gateway.find("k1"), ErrorCode.PRUNED);
            assertRefused(gateway.submit("k2", createPayload(2)), ErrorCode.PRUNED);
            gateway.close();
        }
    }

    @Test
    void keyGetsItsReceiptIfAValidatorServesItAfterAPrunedRevocation() throws Exception {
        DurableGateway first = openActiveGateway("a");
        orderLastKeyAfterClose(first, 0, 1);
        revokeKey(cluster.getGatewayCredentials(0));
        pruneHistory();
        DurableGateway second = openActiveGateway("a");
        assertRefused(second.find("k0"), ErrorCode.PRUNED);
        second.close();
        cluster.getValidators().forEach(validator -> validator.setFirstRetainedPosition(0));

        DurableGateway third = openActiveGateway("a");
        assertThat(waitForOutcome(third.find("k0")).status()).isEqualTo(Outcome.Status.FINAL);
        assertThat(waitForOutcome(third.submit("k1", createPayload(1))).status())
                .isEqualTo(Outcome.Status.REVOKED);
    }

    @Test
    void unsignedRowTakesNoOtherKeysReceiptAfterAPrunedRevocation() throws Exception {
        committees.protocolVersion = ProtocolRules.DEADLINE_VERSION;
        DurableGateway first = openActiveGateway("a");
        executeBackup("a", "replica");
        setBehavior(Behavior.CENSOR);
        for (int index = 0; index < MAX_KEY_COUNT; index++) {
            waitForResult(first.submit("first" + index, EQUAL_PAYLOAD));
        }
        endCensorship(first);
        DurableGateway second = openActiveGateway("replica");
        waitForOutcome(second.submit("second", EQUAL_PAYLOAD));
        second.close();
        revokeKey(cluster.getGatewayCredentials(0));
        pruneHistory();
        openActiveGateway("a").close();
        cluster.getValidators().forEach(validator -> validator.setFirstRetainedPosition(0));

        assertRefused(openActiveGateway("a").find("first" + (MIN_RESERVED_COUNT + 1)), ErrorCode.NOT_FOUND);
    }

    @ParameterizedTest
    @ValueSource(strings = {"cancellation", "cancellation of a saved row", "expiry"})
    void lostUntaggedOutcomeRefusesUnknownKeysForTheRetention(String lostOutcome) throws Exception {
        committees.protocolVersion = ProtocolRules.DEADLINE_VERSION;
        DurableGateway first = openActiveGateway("a");
        payAndCommitKeys(first, 1);
        executeBackup("a", "backup");
        payKeys(first, 1, 1);
        boolean isExpiry = lostOutcome.equals("expiry");
        setBehavior(Behavior.CENSOR);
        waitForResult(first.submit("k2", createPayload(2), isExpiry ? Instant.ofEpochSecond(1) : null));
        String backupName = lostOutcome.endsWith("saved row") ? "later" : "backup";
        executeBackup("a", "later");
        if (!isExpiry) {
            waitForResult(first.cancel("k2"));
        }
        endCensorship(first);
        DurableGateway second = openActiveGateway("a");
        Outcome outcome = waitForOutcome(second.find("k2"));
        assertThat(outcome.status()).isEqualTo(isExpiry ? Outcome.Status.EXPIRED : Outcome.Status.CANCELLED);
        second.close();
        // Only the key's own entry is from before the activation.
        committees.lastUntaggedHeight = outcome.receipt().checkpoint().header().height();
        committees.protocolVersion = ProtocolRules.TAG_VERSION;

        for (int startIndex = 0; startIndex < 2; startIndex++) {
            DurableGateway restored = openActiveGateway(backupName);
            assertAmbiguous(restored, 2);
            payKeys(restored, 0, 2);
            restored.close();
        }
        assertOrderedOnce(2);
        executeSql(
                backupName,
                "UPDATE nauset_gateway SET unattributed_millis = unattributed_millis - "
                        + JournalSettings.DEFAULT_KEY_RETENTION.plusDays(1).toMillis());
        payKeys(openActiveGateway(backupName), 2, 1);
    }

    @Test
    void restoreWithoutALostEntryAcceptsNewKeysInProtocolVersion2() throws Exception {
        committees.protocolVersion = ProtocolRules.DEADLINE_VERSION;
        markerOffsets = List.of(1, 3);
        interruptFence("a");
        FakeCluster.waitForOutcome(cluster.openGateway(0).cancel(MIN_RESERVED_COUNT + 1));
        DurableGateway first = openActiveGateway("a");
        payAndCommitKeys(first, 1);
        setBehavior(Behavior.CENSOR);
        submitKeys(first, 1, 1);
        executeBackup("a", "backup");
        setBehavior(Behavior.HONEST);
        payKeys(first, 1, 1);
        first.close();

        payKeys(openActiveGateway("backup"), 0, 4);
        assertOrderedOnce(4);
    }

    @Test
    void shorterOfTwoUntaggedFencesAdmitsNoKey() throws Exception {
        committees.protocolVersion = ProtocolRules.DEADLINE_VERSION;
        setBehavior(Behavior.CENSOR);
        DurableGateway first = openFencingGateway("a");
        markerOffsets = List.of(0, 1);
        openFencingGateway("b");
        setBehavior(Behavior.HONEST);

        waitUntil(() -> first.getStatus().detail().matches(".*(another process has used|cannot attribute).*"));
    }

    /** Copies a journal that is open and idle. */
    abstract void executeBackup(String sourceName, String targetName) throws Exception;

    /** Leaves count pending rows, of which only the last is in the order. */
    void orderLastKeyAfterClose(DurableGateway gateway, int firstIndex, int count) {
        setBehavior(Behavior.CENSOR);
        long sequence = submitKeys(gateway, firstIndex, count).get(count - 1).sequence();
        endCensorship(gateway);
        orderKey(sequence, firstIndex + count - 1);
    }

    /** Orders the tag and the instruction of a pending row. */
    void orderKey(long sequence, int index) {
        Bytes tag = createKeyTag(Tags.Kind.KEY, "k" + index);
        GatewayStart history =
                GatewayStart.discover(cluster.getContext(), cluster.getGatewayCredentials(0), FakeCluster.TIMEOUT);
        GatewayStart start = new GatewayStart(history.nextOrdinal(), history.nextSequence(), Map.of(), Set.of());
        Gateway validator = cluster.openGateway(0, gatewaySettings, start, receipt -> {});
        FakeCluster.waitForOutcome(validator.cancel(sequence - 1, tag));
        FakeCluster.waitForOutcome(validator.submit(sequence, createPayload(index)));
        validator.close();
    }

    void pruneHistory() {
        int endPosition = cluster.getLedger().getEntries().size();
        cluster.getValidators().forEach(validator -> validator.setFirstRetainedPosition(endPosition));
    }

    private void restoreFormat1Journal() throws Exception {
        Gateway earlier = cluster.openGateway(0);
        List<Submission> history = new ArrayList<>(List.of(earlier.submit(0, createPayload(0))));
        LongStream.rangeClosed(1, 32).forEach(sequence -> history.add(earlier.cancel(sequence)));
        history.add(earlier.submit(33, createPayload(1)));
        history.add(earlier.submit(34, createPayload(4), Instant.ofEpochSecond(1)));
        history.forEach(FakeCluster::waitForOutcome);
        earlier.close();
        executeSql(
                "a",
                Resources.toString(
                        Resources.getResource(GatewayFixture.class, getFormat1DumpName()), StandardCharsets.UTF_8));
    }

    /** Returns once the instance has signed its fence. */
    DurableGateway openFencingGateway(String journalName) throws Exception {
        startTimeout = Duration.ZERO;
        DurableGateway gateway = openGateway(getJournal(journalName), 0);
        startTimeout = FakeCluster.TIMEOUT;
        waitUntil(() -> gateway.getStatus().gateway() != null);
        return gateway;
    }

    /** Leaves the journal with a fence of which nothing is ordered. */
    void interruptFence(String journalName) throws Exception {
        setBehavior(Behavior.CENSOR);
        endCensorship(openFencingGateway(journalName));
    }

    private void markClusterAsUpgraded() {
        try (Gateway other = cluster.openGateway(1)) {
            committees.lastUntaggedHeight = FakeCluster.waitForOutcome(other.cancel(0))
                    .receipt()
                    .checkpoint()
                    .header()
                    .height();
        }
    }

    private static long getHeight(DurableGateway gateway, String key) {
        return waitForOutcome(gateway.find(key)).receipt().checkpoint().header().height();
    }

    private static int countSignedKeys(DurableGateway gateway, String pendingKey) {
        // The status of a step is published before the next step answers.
        waitForResult(gateway.find(pendingKey));
        return gateway.getStatus().gateway().inFlightCount();
    }

    /** Orders the same bytes as the envelopes that a validator could still hold. */
    void releaseInstructions(List<DurableSubmission> submissions, int firstIndex) {
        Gateway validator = cluster.openGateway(0);
        for (int index = 0; index < submissions.size(); index++) {
            FakeCluster.waitForOutcome(
                    validator.submit(submissions.get(index).sequence(), createPayload(firstIndex + index)));
        }
        validator.close();
    }
}
