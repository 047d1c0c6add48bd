package org.nauset.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nauset.client.ClientException;
import org.nauset.client.fake.Behavior;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.fake.FakeValidator;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.client.gateway.Outcome;
import org.nauset.gateway.internal.journal.Database;
import org.nauset.gateway.internal.journal.Journal;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.version.ProtocolRules;

class SqliteGatewayTest extends DurableGatewayContract {
    @TempDir
    Path directory;

    @Override
    JournalSettings getJournal(String name) {
        return JournalSettings.createForSqlite(directory.resolve(name));
    }

    @Override
    void copyJournal(String sourceName, String targetName) throws IOException {
        Files.write(directory.resolve(targetName), Files.readAllBytes(directory.resolve(sourceName)));
    }

    /** The documented command. */
    @Override
    void executeBackup(String sourceName, String targetName) throws Exception {
        executeSql(sourceName, "VACUUM INTO '" + directory.resolve(targetName) + "'");
    }

    @Override
    String getFormat1DumpName() {
        return "format-1-sqlite.sql";
    }

    @Test
    void deadlineIsRefusedInProtocolVersion1() {
        try (DurableGateway gateway = DurableGateway.open(
                cluster.getContext(), cluster.getGatewayCredentials(0), GatewaySettings.DEFAULTS, getJournal("a"))) {
            FakeCluster.waitUntil(() -> gateway.submit("k", createPayload(0), Instant.now())
                    .handle((submission, failure) ->
                            failure.getMessage().contains("a deadline needs protocol_version=2"))
                    .join());
            assertRefused(gateway.find("k"), ErrorCode.NOT_FOUND);
        }
    }

    @Test
    void oneValidatorDoesNotConfirmThePayloadLimit() {
        try (DurableGateway gateway = DurableGateway.open(
                cluster.getContext(), cluster.getGatewayCredentials(0), GatewaySettings.DEFAULTS, getJournal("a"))) {
            waitForPhase(gateway, DurableStatus.Phase.ACTIVE);
            Bytes payload = Bytes.wrap(new byte[gateway.getMaxPayloadBytes() + 1]);
            FakeCluster.waitUntil(() -> gateway.submit("k", payload)
                    .handle((submission, failure) ->
                            failure instanceof ClientException error && error.getCode() == ErrorCode.MALFORMED)
                    .join());

            cluster.getValidators().stream().skip(1).forEach(FakeValidator::crash);
            FakeCluster.waitUntil(
                    () -> cluster.getValidators().stream().skip(1).noneMatch(FakeValidator::hasConnections));
            assertRefused(gateway.submit("k", payload), ErrorCode.UNAVAILABLE);
        }
    }

    @Test
    void payloadWithinALimitThatTheConfirmationRevealsIsNotMalformed() throws Exception {
        committees.maxPayloadBytes = 100;
        DurableGateway gateway = openActiveGateway("a");
        committees.confirmationHandler = () -> committees.maxPayloadBytes = 200;
        Bytes payload = Bytes.wrap(new byte[200]);

        assertRefused(gateway.submit("k", payload), ErrorCode.UNAVAILABLE);
        waitForOutcome(gateway.submit("k", payload));
        assertThat(listOrderedPayloads()).containsExactly(payload);
    }

    @Test
    void rejectedSecondInstanceLeavesTheLockWithTheFirst() throws Exception {
        openActiveGateway("a");
        assertThatThrownBy(() -> openActiveGateway("a")).hasMessageContaining("another gateway is using");

        Path program = Files.writeString(directory.resolve("Probe.java"), """
                import java.nio.file.*;
                class Probe {
                    public static void main(String[] arguments) throws Exception {
                        var channel = java.nio.channels.FileChannel.open(Path.of(arguments[0]), StandardOpenOption.WRITE);
                        System.out.print(channel.tryLock() == null ? "held" : "free");
                    }
                }
                """);
        Process probe = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        program.toString(),
                        directory.resolve("a.lock").toString())
                .start();
        assertThat(probe.getInputStream()).hasContent("held");
    }

    @ParameterizedTest
    @ValueSource(ints = {ProtocolRules.FIRST_VERSION, ProtocolRules.DEADLINE_VERSION})
    void journalsThatStartTogetherWithoutTagsPayOnce(int protocolVersion) throws Exception {
        committees.protocolVersion = protocolVersion;
        setBehavior(Behavior.CENSOR);
        markerOffsets = List.of(0, 2);
        DurableGateway first = openFencingGateway("a");
        markerOffsets = List.of(1, 2);
        List<DurableGateway> instances = List.of(first, openFencingGateway("b"));
        setBehavior(Behavior.HONEST);
        FakeCluster.waitUntil(() -> instances.stream()
                .noneMatch(instance -> instance.getStatus().phase() == DurableStatus.Phase.RECOVERING));
        // The instance with the earlier fence stops only when the receipts of the later one reach it.
        FakeCluster.waitUntil(() -> instances.stream()
                .anyMatch(instance -> !instance.getStatus().detail().equals("this instance holds the journal")));

        // With equal fences and equal first keys, two instances would have equal receipts.
        setBehavior(Behavior.CENSOR);
        assertThat(instances)
                .filteredOn(instance -> waitForResult(
                        instance.submit("k0", createPayload(0)).handle((submission, failure) -> failure == null)))
                .hasSizeLessThan(2);

        // Each may have seen the other's fence, so that neither accepts keys without the operator.
        first.close();
        endCensorship(instances.get(1));
        DurableGateway survivor = openActiveGateway("a");
        executeSql("a", ACCEPT_UNKNOWN_KEYS_SQL);
        waitForResult(submitUntilAccepted(survivor, 0).outcome());
        assertOrderedOnce(1);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false"})
    void keyThatIsCancelledDuringAnotherJournalsFenceIsNotPaid(boolean isRowCopied, boolean isInterrupted)
            throws Exception {
        committees.protocolVersion = ProtocolRules.DEADLINE_VERSION;
        DurableGateway first = openActiveGateway("a");
        executeBackup("a", "early");
        setBehavior(Behavior.CENSOR);
        long sequence = submitKeys(first, 0, 1).get(0).sequence();
        closeConnections(first);
        String journalName = isRowCopied ? "a" : "early";
        DurableGateway second = openFencingGateway(journalName);
        if (isInterrupted) {
            closeConnections(second);
        }
        orderCancellation(sequence);
        setBehavior(Behavior.HONEST);

        DurableGateway gateway = isInterrupted ? openActiveGateway(journalName) : second;
        waitForPhase(gateway, DurableStatus.Phase.ACTIVE);
        assertAmbiguous(gateway, 0);
    }

    @Test
    void cancellationAfterAnotherJournalsMarkerIsNotAnswered() throws Exception {
        committees.protocolVersion = ProtocolRules.DEADLINE_VERSION;
        DurableGateway first = openActiveGateway("a");
        setBehavior(Behavior.CENSOR);
        long sequence = submitKeys(first, 0, 1).get(0).sequence();
        waitForResult(first.cancel("k0"));
        closeConnections(first);
        orderCancellation(sequence + MIN_RESERVED_COUNT);
        DurableGateway second = openFencingGateway("a");
        FakeCluster.waitUntil(() -> second.getStatus().detail().endsWith("ordinal=" + (sequence + 1)));
        DurableSubmission cancelled = waitForResult(second.find("k0"));
        orderCancellation(sequence);

        assertRefused(cancelled.outcome(), ErrorCode.UNAVAILABLE);
    }

    @Test
    void tagOfTheJournalsInterruptedFenceDisplacesNoRow() throws Exception {
        committees.protocolVersion = ProtocolRules.DEADLINE_VERSION;
        DurableGateway first = openActiveGateway("a");
        setBehavior(Behavior.CENSOR);
        long lastSequence =
                submitKeys(first, 0, MAX_KEY_COUNT).get(MAX_KEY_COUNT - 1).sequence();
        waitForResult(first.cancel("k0"));
        endCensorship(first);
        committees.protocolVersion = ProtocolRules.TAG_VERSION;
        cluster.getLedger().delayedSequences = sequence -> sequence > lastSequence;
        setBehavior(Behavior.WITHHOLD);
        DurableGateway second = openFencingGateway("a");
        waitForEntry(MIN_RESERVED_COUNT + 1);
        cluster.getLedger().delayedSequences = sequence -> false;
        FakeCluster.waitUntil(
                () -> cluster.getLedger().getEntries().stream().anyMatch(entry -> entry.sequence() > lastSequence));
        endCensorship(second);

        DurableGateway third = openActiveGateway("a");
        assertThat(waitForOutcome(third.find("k0")).status()).isEqualTo(Outcome.Status.CANCELLED);
        assertThat(listOrderedPayloads()).hasSize(MAX_KEY_COUNT - 1);
    }

    @Test
    void restoredRowsKeepTheirReceiptsAfterALostCancellation() throws Exception {
        committees.protocolVersion = ProtocolRules.DEADLINE_VERSION;
        DurableGateway first = openActiveGateway("a");
        setBehavior(Behavior.CENSOR);
        submitKeys(first, 0, MAX_KEY_COUNT);
        executeBackup("a", "backup");
        waitForResult(first.cancel("k0"));
        endCensorship(first);
        openActiveGateway("a").close();

        DurableGateway restored = openActiveGateway("backup");
        for (int index = 1; index < MAX_KEY_COUNT; index++) {
            assertThat(waitForOutcome(restored.find("k" + index)).status()).isEqualTo(Outcome.Status.FINAL);
        }
    }

    @Test
    void lostUntaggedPaymentAboveAKeysTagRefusesUnknownKeys() throws Exception {
        committees.protocolVersion = ProtocolRules.DEADLINE_VERSION;
        DurableGateway first = openActiveGateway("a");
        committees.protocolVersion = ProtocolRules.TAG_VERSION;
        payAndCommitKeys(first, 1);
        first.close();
        orderEntry(EntryKind.INSTRUCTION, cluster.getLedger().getEntries().size(), createPayload(1));

        assertAmbiguous(openActiveGateway("a"), 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 8})
    void bisectionFindsEveryRetainedReceipt(int prunedCount) throws Exception {
        int entryCount = 8;
        for (int sequence = 0; sequence < entryCount; sequence++) {
            orderCancellation(sequence);
        }
        cluster.getValidators().forEach(validator -> validator.setFirstRetainedPosition(prunedCount));

        try (ReceiptBisection bisection = new ReceiptBisection(
                createContext(getJournal("a"), cluster.getGatewayCredentials(0)),
                new GatewayStart(entryCount, entryCount, Map.of(), Set.of()),
                0)) {
            FakeCluster.waitUntil(bisection::runStep);
            for (int sequence = 0; sequence < entryCount; sequence++) {
                assertThat(bisection.findReceipt(sequence) != null).isEqualTo(sequence >= prunedCount);
            }
        }
    }

    @Test
    void keysThatArriveSeparatelyAtTheGapLimitFormOneRun() throws Exception {
        runTimeout = FakeCluster.TIMEOUT;
        DurableGateway gateway = openActiveGateway("a");
        cluster.getLedger().isAtGapLimit = true;
        // The second tag is sent before the first instruction, and becomes final after it.
        cluster.getLedger().delayedSequences = sequence -> true;
        List<DurableSubmission> first = submitKeysSeparately(gateway, 0, 2);
        cluster.getLedger().delayedSequences =
                sequence -> sequence > first.get(0).sequence();
        waitForResult(first.get(0).outcome());
        waitForResult(gateway.find("k0"));

        List<CompletableFuture<DurableSubmission>> replies = new ArrayList<>();
        for (int index = 2; index < 6; index++) {
            replies.add(gateway.submit("k" + index, createPayload(index)));
            waitForResult(gateway.find("k0"));
        }
        cluster.getLedger().delayedSequences = sequence -> false;
        replies.forEach(GatewayFixture::waitForOutcome);
        assertThat(waitForResult(replies.get(3)).sequence())
                .isEqualTo(waitForResult(replies.get(0)).sequence() + 3);
        assertOrderedOnce(6);
    }

    @ParameterizedTest
    @CsvSource({"256, 256", "65536, 512"})
    void markerOfALongFenceIsNearItsLowestOpenNumber(int sequenceWindow, int expectedDistance) throws Exception {
        committees.protocolVersion = ProtocolRules.DEADLINE_VERSION;
        committees.sequenceWindow = sequenceWindow;
        markerOffsets = FenceMarker.drawOffsets();
        openActiveGateway("a").close();
        int entryCount = cluster.getLedger().getEntries().size();
        executeSql("a", "UPDATE nauset_gateway SET reserved_end_sequence = 600");

        payKeys(openActiveGateway("a"), 0, 1);
        assertThat(cluster.getLedger().getEntries().subList(entryCount, entryCount + markerOffsets.size()))
                .allMatch(entry -> entry.sequence() >= entryCount + expectedDistance - 128
                        && entry.sequence() < entryCount + expectedDistance);
    }

    @ParameterizedTest
    @ValueSource(ints = {ProtocolRules.DEADLINE_VERSION, ProtocolRules.TAG_VERSION})
    void journalThatWasKilledDuringItsMarkerAcceptsNewKeysAfterPruning(int protocolVersion) throws Exception {
        committees.protocolVersion = protocolVersion;
        interruptFence("a");
        orderCancellation(MIN_RESERVED_COUNT);
        pruneHistory();

        payKeys(openActiveGateway("a"), 0, 1);
    }

    @Test
    void journalThatWasKilledDuringItsFenceAcceptsNewKeysAfterPruning() throws Exception {
        interruptFenceAfterItsMarker(0);
        pruneHistory();

        payKeys(openActiveGateway("a"), 0, 1);
    }

    @Test
    @ExpectedToFail(
            value = "without tags, a pruned entry under a fenced number may be the withheld payment of a lost key",
            withExceptions = CompletionException.class)
    void journalThatWasKilledDuringAFenceWithoutTagsAcceptsNewKeysAfterPruning() throws Exception {
        committees.protocolVersion = ProtocolRules.DEADLINE_VERSION;
        interruptFenceAfterItsMarker(0);
        pruneHistory();

        payKeys(openActiveGateway("a"), 0, 1);
    }

    @Test
    @ExpectedToFail(
            value = "without a gap, the fence is signed before its marker is final",
            withExceptions = CompletionException.class)
    void journalThatWasKilledAtTheGapLimitAcceptsNewKeysAfterPruning() throws Exception {
        cluster.getLedger().isAtGapLimit = true;
        cluster.getLedger().delayedSequences = sequence -> sequence == 1;
        DurableGateway gateway = openFencingGateway("a");
        waitForEntry(0);
        closeConnections(gateway);
        cluster.getLedger().delayedSequences = sequence -> false;
        orderCancellation(1);
        pruneHistory();

        payKeys(openActiveGateway("a"), 0, 1);
    }

    @Test
    void journalThatWasKilledAtTheGapLimitKeepsItsPendingKeysAfterPruning() throws Exception {
        long tagSequence = leaveKeyWithDelayedTag();
        cluster.getLedger().isAtGapLimit = true;
        DurableGateway second = openFencingGateway("a");
        // Any number in flight besides the marker and the key's tag belongs to the rest of the fence.
        FakeCluster.waitUntil(() -> second.getStatus().detail().contains("limit of sequence gaps")
                || second.getStatus().gateway().inFlightCount() > 2);
        setBehavior(Behavior.WITHHOLD);
        cluster.getLedger().isAtGapLimit = false;
        FakeCluster.waitUntil(() -> cluster.getLedger().getEntries().size() > tagSequence);
        endCensorship(second);

        assertKeysArePaidAfterPruning(tagSequence);
    }

    @Test
    void journalThatWasKilledDuringALongFenceKeepsItsPendingKeysAfterPruning() throws Exception {
        committees.sequenceWindow = 256;
        long tagSequence = leaveKeyWithDelayedTag();
        executeSql("a", "UPDATE nauset_gateway SET reserved_end_sequence = 600");
        setBehavior(Behavior.WITHHOLD);
        DurableGateway second = openFencingGateway("a");
        int signedFenceCount = second.getStatus().gateway().inFlightCount() - 1;
        FakeCluster.waitUntil(() -> cluster.getLedger().getEntries().size() >= tagSequence + signedFenceCount);
        endCensorship(second);

        assertKeysArePaidAfterPruning(tagSequence);
    }

    /** The tag names a number above the fence, under which a validator may still hold the key's instruction. */
    @Test
    void prunedKeyTagUnderTheFirstNumberOfAFenceAtTheGapLimitRefusesUnknownKeys() throws Exception {
        cluster.getLedger().isAtGapLimit = true;
        cluster.getLedger().delayedSequences = sequence -> sequence < MIN_RESERVED_COUNT;
        queueEntry(EntryKind.CANCELLATION, 0, createKeyTag(Tags.Kind.KEY_IN_RUN_OF_16, "k0"));
        DurableGateway gateway = openFencingGateway("a");
        FakeCluster.waitUntil(() -> gateway.getStatus().gateway().inFlightCount() > 1);
        closeConnections(gateway);
        cluster.getLedger().delayedSequences = sequence -> false;
        waitForEntry(0);
        pruneHistory();

        assertAmbiguous(openActiveGateway("a"), 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fenceThatStartedDuringAStalledReplayHidesNoPaymentAfterPruning(boolean hasLostPayment) throws Exception {
        interruptFence("a");
        orderCancellation(MIN_RESERVED_COUNT);
        if (hasLostPayment) {
            orderEntry(EntryKind.CANCELLATION, 0, createKeyTag(Tags.Kind.KEY, "k0"));
            orderEntry(EntryKind.INSTRUCTION, 1, createPayload(0));
        }
        int entryCount = cluster.getLedger().getEntries().size();
        setBehavior(Behavior.WITHHOLD);
        DurableGateway stalled = openFencingGateway("a");
        waitForEntry(2 * MIN_RESERVED_COUNT + 1);
        endCensorship(stalled);
        assertThat(cluster.getLedger().getEntries()).hasSize(entryCount + 1);
        pruneHistory();

        DurableGateway gateway = openActiveGateway("a");
        if (hasLostPayment) {
            assertAmbiguous(gateway, 0);
        } else {
            payKeys(gateway, 0, 1);
        }
        assertOrderedOnce(1);
    }

    @Test
    void fenceOfARevokedKeyMayGrowBeyondTheSequenceWindow() throws Exception {
        // Without receipts, takeReceipts throws every recorded failure.
        setBehavior(Behavior.SILENT);
        SessionContext context = createContext(getJournal("a"), cluster.getGatewayCredentials(0));
        try (Database database = getJournal("a").opener.openDatabase(Digest.ZERO)) {
            Journal journal = context.openJournal(database, true, () -> {});
            Fence fence = new Fence(context, journal);
            try (ClusterLink link = new ClusterLink(context, journal.getCounters(), new PendingTable(), () -> {})) {
                fence.startFence(HistoryDiscovery.REVOKED_HISTORY);
                assertThat(fence.abandonLateMarker()).isTrue();
                for (long windowCount = 2; windowCount <= 3; windowCount++) {
                    journal.extendFence(windowCount * committees.sequenceWindow);
                    link.sendChanges(HistoryDiscovery.REVOKED_HISTORY, fence, /* signableEndSequence= */ 0);
                }

                assertThat(link.takeReceipts(1)).isEmpty();
            }
        }
    }

    /** After a backlog, both journals have the same reservation, unless the further row extends it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failbackPaysNoRowBelowTheMarkerOfAnInterruptedFence(boolean isMarkerPruned) throws Exception {
        int backlogCount = MAX_PENDING_SPAN / 4;
        long tagSequence = leaveKeyThatTheReplicaLacks(backlogCount);
        if (isMarkerPruned) {
            interruptFence("a");
        }
        orderOnlyTheReplicasMarker(tagSequence + MAX_PENDING_SPAN);
        if (isMarkerPruned) {
            pruneHistory();
        }
        decideOnlyThePendingKey(tagSequence);
        pruneHistory();

        payKeys(openActiveGateway("replica"), backlogCount, 1);
        assertOrderedOnce(backlogCount + 1);
    }

    /** The replica's second marker is between the two of the other journal, which takes it for its own. */
    @Test
    void fenceAboveALostMarkerIsNotSealed() throws Exception {
        long tagSequence = leaveKeyThatTheReplicaLacks(0);
        for (String journalName : List.of("a", "a", "replica")) {
            interruptFence(journalName);
        }
        orderOnlyTheReplicasMarker(tagSequence + 2 * MIN_RESERVED_COUNT + 1);
        pruneHistory();
        decideOnlyThePendingKey(tagSequence);
        pruneHistory();

        assertAmbiguous(openActiveGateway("replica"), 0);
        assertOrderedOnce(1);
    }

    /** The replica loses its first marker, records the second, misses the receipt of the third, and records the fourth. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void finalMarkerAboveAnUnsealedFenceSealsNothing(boolean isThirdMarkerRecorded) throws Exception {
        long tagSequence = leaveKeyThatTheReplicaLacks(0);
        for (String journalName : List.of("a", "a", "a", "a", "a", "replica")) {
            interruptFence(journalName);
        }
        orderOnlyTheReplicasMarker(tagSequence + 2 * MIN_RESERVED_COUNT + 1);
        long thirdSequence = tagSequence + 3 * MIN_RESERVED_COUNT + 2;
        if (isThirdMarkerRecorded) {
            orderOnlyTheReplicasMarker(thirdSequence);
        } else {
            orderOnlyTheMarkerAfterClosing("replica", thirdSequence);
        }
        orderOnlyTheReplicasMarker(thirdSequence + (isThirdMarkerRecorded ? 1 : 2) * (MIN_RESERVED_COUNT + 1L));
        pruneHistory();
        decideOnlyThePendingKey(tagSequence);
        pruneHistory();

        DurableGateway replica = openActiveGateway("replica");
        waitForResult(replica.submit("k0", createPayload(0))
                .thenCompose(DurableSubmission::outcome)
                .handle((outcome, failure) -> true));
        assertOrderedOnce(1);
        assertAmbiguous(replica, 0);
    }

    /** Both journals replay the newer one's first marker, so the replica's first marker has the number of the other's second. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void firstMarkerAboveANewerCopysMarkerLeadsToNoSecondPayment(boolean isFirstMarkerOrdered) throws Exception {
        long tagSequence = leaveKeyThatTheReplicaLacks(0);
        long markerSequence = tagSequence + 2 + MIN_RESERVED_COUNT;
        if (isFirstMarkerOrdered) {
            orderOnlyTheMarkerAfterClosing("a", markerSequence);
        } else {
            interruptFence("a");
        }
        CompletableFuture<Void> markerArrival = new CompletableFuture<>();
        censorSequences(sequence -> {
            if (sequence > markerSequence) {
                markerArrival.complete(null);
            }
            return true;
        });
        DurableGateway gateway = openFencingGateway("a");
        FakeCluster.waitUntil(markerArrival::isDone);
        closeConnections(gateway);
        orderOnlyTheReplicasMarker(markerSequence + (isFirstMarkerOrdered ? 2 * MIN_RESERVED_COUNT + 2 : -2));
        pruneHistory();
        decideOnlyThePendingKey(tagSequence);
        pruneHistory();

        waitForResult(openActiveGateway("replica")
                .submit("k0", createPayload(0))
                .thenCompose(DurableSubmission::outcome)
                .handle((outcome, failure) -> true));
        assertOrderedOnce(1);
    }

    /** The replica's first marker is ordered after the newer copy has recorded its own, and both are pruned. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lateFirstMarkerSealsNoFence(boolean isFirstMarkerOrdered) throws Exception {
        long tagSequence = leaveKeyThatTheReplicaLacks(0);
        long firstMarkerSequence = tagSequence + MIN_RESERVED_COUNT;
        interruptFence("replica");
        interruptFence("replica");
        recordOnlyTheMarker("a", firstMarkerSequence + 2);
        interruptFence("a");
        interruptFence("a");
        if (isFirstMarkerOrdered) {
            orderCancellation(firstMarkerSequence);
        }
        pruneHistory();
        orderOnlyTheReplicasMarker(firstMarkerSequence + 2 * (MIN_RESERVED_COUNT + 1L));
        pruneHistory();
        decideOnlyThePendingKey(tagSequence);
        pruneHistory();

        waitForResult(openActiveGateway("replica")
                .submit("k0", createPayload(0))
                .thenCompose(DurableSubmission::outcome)
                .handle((outcome, failure) -> true));
        assertOrderedOnce(1);
    }

    @Test
    void taggedOrphansWithAnEqualPayloadAreReadOncePerSession() throws Exception {
        int orphanCount = 200;
        for (int index = 0; index < orphanCount; index++) {
            queueEntry(EntryKind.CANCELLATION, 2L * index, createKeyTag(Tags.Kind.KEY, "lost" + index));
            queueEntry(EntryKind.INSTRUCTION, 2L * index + 1, createPayload(0));
        }
        waitForEntry(2L * orphanCount - 1);
        FaultyDatabase.Faults faults = new FaultyDatabase.Faults();
        DurableGateway gateway = openGateway(addFaults(getJournal("a"), faults), 0);
        waitForOutcome(gateway.submit("first", createPayload(0)));

        // Each statement sends a heartbeat.
        faults.heartbeatCount.set(0);
        waitForResult(gateway.submit("second", createPayload(0)));

        assertThat(faults.heartbeatCount.get()).isLessThan(orphanCount);
    }

    @Test
    @ExpectedToFail(
            value = "after a foreign entry, a pruned entry under a fenced number may be a lost key's withheld payment",
            withExceptions = CompletionException.class)
    void staleJournalThatWasKilledDuringItsFenceAcceptsNewKeysAfterPruning() throws Exception {
        DurableGateway lost = openActiveGateway("lost");
        payKeys(lost, 0, 1);
        lost.close();
        interruptFenceAfterItsMarker(cluster.getLedger().getEntries().size());
        pruneHistory();

        payKeys(openActiveGateway("a"), 1, 1);
    }

    @Test
    @ExpectedToFail(
            value = "a newer copy may take a pruned second marker for its own, and pay its rows below it",
            withExceptions = CompletionException.class)
    void journalThatWasKilledDuringTwoStartsAcceptsNewKeysAfterPruning() throws Exception {
        interruptFence("a");
        interruptFenceAfterItsMarker(0);
        pruneHistory();

        payKeys(openActiveGateway("a"), 0, 1);
    }

    @Test
    void fenceAfterABacklogFitsTheSequenceWindow() throws Exception {
        committees.sequenceWindow = 256;
        maxPendingSpan = 1024;
        int keyCount = 100;
        DurableGateway first = openActiveGateway("a");
        cluster.getLedger().delayedSequences = sequence -> true;
        submitKeys(first, 0, keyCount);
        cluster.getLedger().delayedSequences = sequence -> false;
        first.drain(FakeCluster.TIMEOUT);
        interruptFenceAfterItsMarker(cluster.getLedger().getEntries().size());
        pruneHistory();

        payKeys(openActiveGateway("a"), 0, keyCount + 1);
        assertOrderedOnce(keyCount + 1);
    }

    @Test
    @ExpectedToFail(
            value = "another copy's fence can end between the marker and the end of a fence beyond the sequence window",
            withExceptions = CompletionException.class)
    void journalThatWasKilledDuringALongFenceAcceptsNewKeysAfterPruning() throws Exception {
        committees.sequenceWindow = 256;
        openActiveGateway("a").close();
        executeSql("a", "UPDATE nauset_gateway SET reserved_end_sequence = 600");
        long firstSequence = cluster.getLedger().getEntries().size();
        // Unlike a real validator, the fake ledger would order the fence's last number beyond this window.
        cluster.getLedger().delayedSequences =
                sequence -> sequence == firstSequence || sequence >= firstSequence + committees.sequenceWindow;
        DurableGateway gateway = openFencingGateway("a");
        waitForEntry(firstSequence + 1);
        closeConnections(gateway);
        cluster.getLedger().delayedSequences = sequence -> sequence != firstSequence;
        orderCancellation(firstSequence);
        pruneHistory();
        cluster.getLedger().delayedSequences = sequence -> false;

        payKeys(openActiveGateway("a"), 0, 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keyThatWasPendingBelowAPrunedFenceHasAnUnknownOutcomeUnlessItsInstructionWins(boolean isWithheld)
            throws Exception {
        committees.protocolVersion = ProtocolRules.DEADLINE_VERSION;
        DurableGateway first = openActiveGateway("a");
        setBehavior(Behavior.CENSOR);
        long keySequence = submitKeys(first, 0, 1).get(0).sequence();
        closeConnections(first);
        interruptFence("a");
        orderCancellation(keySequence + 1);
        pruneHistory();
        cluster.getLedger().delayedSequences = sequence -> sequence == keySequence;
        if (isWithheld) {
            queueEntry(EntryKind.INSTRUCTION, keySequence, createPayload(0));
        }

        setBehavior(Behavior.CENSOR);
        DurableGateway second = openFencingGateway("a");
        FakeCluster.waitUntil(() -> second.getStatus().pendingCount() == 0);
        waitForPhase(second, DurableStatus.Phase.RECOVERING);
        assertRefused(second.find("k0"), ErrorCode.UNAVAILABLE);
        endCensorship(second);
        cluster.getLedger().delayedSequences = sequence -> false;
        DurableGateway third = openActiveGateway("a");

        if (isWithheld) {
            assertThat(waitForOutcome(third.find("k0")).status()).isEqualTo(Outcome.Status.FINAL);
        } else {
            assertUnknownOutcome(third, 0);
        }
        assertRefused(third.find("k1"), ErrorCode.NOT_FOUND);
        assertThat(cluster.getLedger().getEntries()).anyMatch(entry -> entry.sequence() == keySequence);
        assertOrderedOnce(isWithheld ? 1 : 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void prunedPaymentThatFollowedTheMarkerRefusesUnknownKeys(boolean hasTag) throws Exception {
        if (hasTag) {
            orderEntry(EntryKind.CANCELLATION, 0, createKeyTag(Tags.Kind.KEY, "k0"));
        } else {
            committees.protocolVersion = ProtocolRules.DEADLINE_VERSION;
        }
        cluster.getLedger().delayedSequences = sequence -> sequence == 1;
        queueEntry(EntryKind.INSTRUCTION, 1, createPayload(0));
        interruptFenceAfterItsMarker(1);
        pruneHistory();

        assertAmbiguous(openActiveGateway("a"), 0);
        assertOrderedOnce(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {ProtocolRules.DEADLINE_VERSION, ProtocolRules.TAG_VERSION})
    void startAtTheGapLimitNeedsProtocolVersion3(int protocolVersion) throws Exception {
        committees.protocolVersion = protocolVersion;
        cluster.getLedger().isAtGapLimit = true;
        DurableGateway gateway = openFencingGateway("a");
        if (protocolVersion < ProtocolRules.TAG_VERSION) {
            FakeCluster.waitUntil(() -> gateway.getStatus().detail().contains("limit of sequence gaps"));
            committees.protocolVersion = ProtocolRules.TAG_VERSION;
        }

        waitForPhase(gateway, DurableStatus.Phase.ACTIVE);
        payKeys(gateway, 0, 1);
    }

    @Test
    @ExpectedToFail(value = "an untagged marker needs gaps", withExceptions = AssertionError.class)
    void startsAtTheGapLimitBeforeProtocolVersion3() throws Exception {
        committees.protocolVersion = ProtocolRules.DEADLINE_VERSION;
        cluster.getLedger().isAtGapLimit = true;
        DurableGateway gateway = openFencingGateway("a");

        FakeCluster.waitUntil(() -> gateway.getStatus().phase() == DurableStatus.Phase.ACTIVE
                || gateway.getStatus().detail().contains("limit of sequence gaps"));

        assertThat(gateway.getStatus().phase()).isEqualTo(DurableStatus.Phase.ACTIVE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void instanceThatIsCutOffWhileItsEntriesArePrunedResumes(boolean isActive) throws Exception {
        DurableGateway first = openActiveGateway("a");
        payAndCommitKeys(first, 1);
        int entryCount = cluster.getLedger().getEntries().size();
        if (!isActive) {
            first.close();
        }
        setBehavior(Behavior.WITHHOLD);
        DurableGateway gateway = isActive ? first : openFencingGateway("a");
        if (isActive) {
            submitKeys(gateway, 1, 1);
        }
        FakeCluster.waitUntil(() -> cluster.getLedger().getEntries().size() > entryCount);
        pruneHistory();
        setBehavior(Behavior.HONEST);

        // Only a second session orders more than one fence.
        FakeCluster.waitUntil(() -> gateway.waitForTermination().isDone()
                || cluster.getLedger().getEntries().size() > entryCount + MIN_RESERVED_COUNT + 1);
        assertThat(gateway.waitForTermination()).isNotDone();
        waitForPhase(gateway, DurableStatus.Phase.ACTIVE);
        payKeys(gateway, 0, 1);
        payKeys(gateway, 2, 1);
        assertThat(listOrderedPayloads()).doesNotHaveDuplicates();
    }

    @Test
    void orderedGatewayFinalizesTaggedKeysInTheOrderOfTheirSubmission() throws Exception {
        gatewaySettings = gatewaySettings.withOrdered(true);
        DurableGateway gateway = openActiveGateway("a");
        List<CompletableFuture<DurableSubmission>> replies = IntStream.range(0, MAX_KEY_COUNT)
                .mapToObj(index -> gateway.submit("tagged" + index, createPayload(index)))
                .toList();
        assertThat(replies.stream()
                        .map(reply -> waitForOutcome(reply).receipt().leaf().position()))
                .isSorted();
        assertOrderedOnce(replies.size());
    }

    @Test
    void secondInstanceIsRejected() throws Exception {
        DurableGateway first = openActiveGateway("a b?c=%20");
        assertThatThrownBy(() -> openActiveGateway("a b?c=%20")).hasMessageContaining("another gateway is using");
        payKeys(first, 0, 1);
    }

    /** Pays a backlog, copies the journal "a" to "replica", and returns the tag's number of a further key, which stays pending. */
    private long leaveKeyThatTheReplicaLacks(int backlogCount) throws Exception {
        // A marker's number depends on whether the replay precedes the fence.
        replayStallTimeout = FakeCluster.TIMEOUT;
        DurableGateway gateway = openActiveGateway("a");
        cluster.getLedger().delayedSequences = sequence -> true;
        submitKeys(gateway, 0, backlogCount);
        cluster.getLedger().delayedSequences = sequence -> false;
        FakeCluster.waitUntil(() -> listOrderedPayloads().size() == backlogCount
                && gateway.getStatus().pendingCount() == 0);
        executeBackup("a", "replica");
        setBehavior(Behavior.CENSOR);
        long sequence = submitKeys(gateway, backlogCount, 1).get(0).sequence();
        endCensorship(gateway);
        return sequence - 1;
    }

    private void orderOnlyTheReplicasMarker(long markerSequence) throws Exception {
        recordOnlyTheMarker("replica", markerSequence);
    }

    private void recordOnlyTheMarker(String journalName, long markerSequence) throws Exception {
        int endOrdinal = cluster.getLedger().getEntries().size() + 1;
        censorSequences(sequence -> sequence != markerSequence);
        DurableGateway gateway = openFencingGateway(journalName);
        FakeCluster.waitUntil(() -> gateway.getStatus().detail().endsWith("ordinal=" + endOrdinal));
        closeConnections(gateway);
    }

    private void orderOnlyTheMarkerAfterClosing(String journalName, long markerSequence) throws Exception {
        CompletableFuture<Void> markerArrival = new CompletableFuture<>();
        cluster.getLedger().delayedSequences = sequence -> {
            markerArrival.complete(null);
            return true;
        };
        censorSequences(sequence -> sequence != markerSequence);
        DurableGateway gateway = openFencingGateway(journalName);
        FakeCluster.waitUntil(markerArrival::isDone);
        closeConnections(gateway);
        cluster.getLedger().delayedSequences = sequence -> false;
        waitForEntry(markerSequence);
    }

    private void decideOnlyThePendingKey(long tagSequence) throws Exception {
        gatewaySettings = gatewaySettings.withMaxEnvelopeInstructions(1);
        censorSequences(sequence -> sequence > tagSequence + 1);
        DurableGateway gateway = openFencingGateway("a");
        waitForEntry(tagSequence);
        waitForEntry(tagSequence + 1);
        closeConnections(gateway);
        censorSequences(sequence -> false);
    }

    private void censorSequences(LongPredicate isCensored) {
        for (FakeValidator validator : cluster.getValidators()) {
            validator.envelopeListener = envelope -> validator.setBehavior(
                    isCensored.test(envelope.getFirstSequence()) ? Behavior.CENSOR : Behavior.HONEST);
        }
    }

    /** Leaves the key "k0" pending in the new journal "a", and returns the number of its tag. */
    private long leaveKeyWithDelayedTag() throws Exception {
        DurableGateway gateway = openActiveGateway("a");
        long tagSequence = cluster.getLedger().getEntries().size();
        cluster.getLedger().delayedSequences = sequence -> sequence == tagSequence;
        submitKeys(gateway, 0, 1);
        closeConnections(gateway);
        return tagSequence;
    }

    private void assertKeysArePaidAfterPruning(long tagSequence) throws Exception {
        cluster.getLedger().delayedSequences = sequence -> false;
        orderEntry(EntryKind.CANCELLATION, tagSequence, createKeyTag(Tags.Kind.KEY, "k0"));
        pruneHistory();

        DurableGateway gateway = openActiveGateway("a");
        assertThat(waitForOutcome(gateway.find("k0")).status()).isEqualTo(Outcome.Status.FINAL);
        payKeys(gateway, 1, 1);
        assertOrderedOnce(2);
    }

    /** Leaves the journal "a" without the receipt of lastSequence, which becomes final after the instance has stopped. */
    private void interruptFenceAfterItsMarker(long lastSequence) throws Exception {
        cluster.getLedger().delayedSequences = sequence -> sequence == lastSequence;
        DurableGateway gateway = openFencingGateway("a");
        waitForEntry(lastSequence + 1);
        closeConnections(gateway);
        cluster.getLedger().delayedSequences = sequence -> false;
        orderCancellation(lastSequence);
    }
}
