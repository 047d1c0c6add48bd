package org.nauset.client.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.client.ClientException;
import org.nauset.client.fake.ScriptedClusterPorts;
import org.nauset.client.fake.ScriptedClusterPorts.Fault;
import org.nauset.client.gateway.Outcome.Status;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.control.ProposalBuilder;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.version.ProtocolRules;

/** The outcomes of a gateway whose key has earlier entries, in simulated time. Validator 0 is its home, and f is 5. */
class GatewayHistoryTest {
    private static final Bytes PAYLOAD = Bytes.wrap(new byte[] {1});

    private ScriptedClusterPorts ports = new ScriptedClusterPorts();

    /** Version 3 recognizes earlier entries by a freshness proof, and version 4 by request digests. */
    @Nested
    @ParameterizedClass
    @ValueSource(ints = {ProtocolRules.TAG_VERSION, ProtocolRules.NEWEST_VERSION})
    class EqualPaymentsTest {
        EqualPaymentsTest(int protocolVersion) {
            ports = new ScriptedClusterPorts(protocolVersion);
        }

        @ParameterizedTest
        @EnumSource(names = {"NONE", "DOWN", "FROZEN", "STALE", "DENYING", "EXAGGERATING", "LAGGING"})
        void reportsEarlierEqualPaymentsAsConflictsWithFFaultyValidators(Fault fault) {
            addPayments(0, 3);
            ports.setFault(fault, 0, 5);

            List<Submission> submissions = submitPayments(openGateway(GatewayStart.FIRST_USE), 4);

            assertThat(runForStatuses(submissions))
                    .containsExactly(Status.CONFLICT, Status.CONFLICT, Status.CONFLICT, Status.FINAL);
        }

        /** Such a quorum can consist of f liars, a restarted signer of the entry's checkpoint, and f honest validators that lag. */
        @Test
        void reportsAnEarlierEqualPaymentAsAConflictAlthoughAQuorumOmitsIt() {
            addPayments(0, 1);
            ports.setFault(Fault.LAGGING, 0, 11);

            List<Submission> submissions = submitPayments(openGateway(GatewayStart.FIRST_USE), 2);

            assertThat(runForStatuses(submissions)).containsExactly(Status.CONFLICT, Status.FINAL);
        }

        @Test
        void reportsEarlierEqualPaymentsAboveAGapAsConflicts() {
            addPayments(1, 3);

            List<Submission> submissions = submitPayments(openGateway(GatewayStart.FIRST_USE), 4);

            assertThat(runForStatuses(submissions))
                    .containsExactly(Status.FINAL, Status.CONFLICT, Status.CONFLICT, Status.FINAL);
        }
    }

    @Test
    void signsNothingInVersion3WhileOnlyLiarsAndLaggingValidatorsDenyTheHistory() {
        ports = new ScriptedClusterPorts(ProtocolRules.TAG_VERSION);
        addPayments(0, 1);
        ports.setFault(Fault.DENYING, 0, 5);
        ports.setFault(Fault.LAGGING, 5, 10);
        ports.setFault(Fault.STALE, 10, 16);
        Gateway gateway = openGateway(GatewayStart.FIRST_USE);
        List<Submission> submissions = submitPayments(gateway, 2);

        ports.runUntil(30_000);

        assertThat(ports.getEntryCount()).isEqualTo(1);
        assertThat(gateway.getLastError()).hasMessageContaining("proves a new block");
        ports.setFault(Fault.NONE, 5, 16);
        assertThat(runForStatuses(submissions)).containsExactly(Status.CONFLICT, Status.FINAL);
    }

    @ParameterizedTest
    @EnumSource(names = {"NONE", "DOWN", "FROZEN", "DENYING", "EXAGGERATING"})
    void reportsAnAcknowledgedPaymentAsFinalAfterTheRevocation(Fault fault) {
        addPayments(0, 1);
        ports.addEntry(EntryKind.REVOCATION, 0, Bytes.EMPTY);
        ports.setFault(fault, 0, 5);
        ports.setFault(Fault.LAGGING, 5, 10);

        Gateway gateway = openGateway(new GatewayStart(1, 2, Map.of(0L, PAYLOAD, 1L, PAYLOAD), Set.of()));

        assertThat(runForStatuses(gateway.getResumedSubmissions())).containsExactly(Status.FINAL, Status.REVOKED);
        assertThatThrownBy(() -> gateway.submit(PAYLOAD)).hasMessageStartingWith("REVOKED");
        assertThat(ports.getConnectionCount()).isZero();
    }

    @Test
    void learnsOfItsRevocationWhileIdleAlthoughItsValidatorLags() {
        ports.addEntry(EntryKind.REVOCATION, 0, Bytes.EMPTY);
        ports.setFault(Fault.LAGGING, 0, 1);
        Gateway gateway = openGateway(GatewayStart.FIRST_USE);

        ports.runUntil(10_000);

        assertThat(gateway.waitForTermination())
                .isCompletedWithValueMatching(reason -> reason.getCode() == ErrorCode.REVOKED);
    }

    @Test
    void findsAllAcknowledgedPaymentsAfterTheFirst() {
        addPayments(0, 200);
        Map<Long, Bytes> payloads =
                LongStream.range(0, 200).boxed().collect(Collectors.toMap(sequence -> sequence, sequence -> PAYLOAD));
        Gateway gateway = openGateway(new GatewayStart(200, 200, payloads, Set.of()));

        ports.runUntil(3000);

        assertThat(gateway.getResumedSubmissions())
                .allMatch(resumed -> resumed.outcome().isDone());
    }

    @Test
    void completesTheOutcomeOfAReceiptThatTheListenerHasAtTheClose() {
        AtomicReference<Gateway> gateway = new AtomicReference<>();
        gateway.set(Gateway.open(
                ports,
                GatewaySettings.DEFAULTS,
                GatewayStart.FIRST_USE,
                receipt -> gateway.get().close()));

        assertThat(runForStatuses(submitPayments(gateway.get(), 1))).containsExactly(Status.FINAL);
    }

    @Test
    void closesAfterACheckedExceptionOfTheListener() {
        List<Long> ordinals = new ArrayList<>();
        Gateway gateway = Gateway.open(ports, GatewaySettings.DEFAULTS, GatewayStart.FIRST_USE, receipt -> {
            ordinals.add(receipt.leaf().ordinal());
            GatewayHistoryTest.<RuntimeException>throwUndeclared(new IOException("expected by the test"));
        });
        List<Submission> submissions = submitPayments(gateway, 2);

        ports.runUntil(60_000);

        assertThat(ordinals).containsExactly(0L);
        assertThat(gateway.waitForTermination()).isDone();
        assertThat(submissions).allMatch(submission -> submission.outcome().isCompletedExceptionally());
    }

    @ParameterizedTest
    @CsvSource({"0, NONE", "1, NONE", "0, DOWN", "1, DOWN"})
    void asksAnAbsentValidatorForAPrunedReceipt(long nextOrdinal, Fault absentFault) {
        addPayments(0, 1);
        ports.setCommittee(new ProposalBuilder(ports.getCommittee(), 0)
                .setAbsentMembers(List.of(15))
                .build()
                .committee());
        ports.setFault(Fault.PRUNED, 0, 15);
        ports.setFault(absentFault, 15, 16);
        Gateway gateway = openGateway(new GatewayStart(nextOrdinal, 1, Map.of(), Set.of()));
        List<Submission> submissions = List.of(gateway.submit(0, PAYLOAD));
        if (absentFault == Fault.NONE) {
            assertThat(runForStatuses(submissions)).containsExactly(Status.FINAL);
        } else {
            assertThatThrownBy(() -> runForStatuses(submissions))
                    .hasMessageContainingAll("UNAVAILABLE:", "validatorIndexes=[15]");
        }
    }

    /** With a start ordinal of 0, the receipt stream needs the receipt; otherwise a lookup does. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1})
    void findsAReceiptAtTheOnlyArchiveAfterItsRestart(long nextOrdinal) {
        addPayments(0, 1);
        ports.setFault(Fault.PRUNED, 0, 15);
        ports.setFault(Fault.DOWN, 15, 16);
        Gateway gateway = openGateway(new GatewayStart(nextOrdinal, 1, Map.of(), Set.of()));
        Submission submission = gateway.submit(0, PAYLOAD);

        ports.runUntil(9000);
        ports.setFault(Fault.NONE, 15, 16);

        assertThat(runForStatuses(List.of(submission))).containsExactly(Status.FINAL);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1})
    void givesUpOnlyAfterAQuorumHasAnsweredPruned(long nextOrdinal) {
        addPayments(0, 1);
        ports.setFault(Fault.PRUNED, 0, 10);
        ports.setFault(Fault.DOWN, 10, 16);
        Gateway gateway = openGateway(new GatewayStart(nextOrdinal, 1, Map.of(), Set.of()));
        Submission submission = gateway.submit(0, PAYLOAD);

        ports.runUntil(60_000);
        assertThat(submission.outcome()).isNotDone();

        ports.setFault(Fault.PRUNED, 10, 11);
        assertThatThrownBy(() -> runForStatuses(List.of(submission)))
                .hasMessageContainingAll("UNAVAILABLE:", "validatorIndexes=[11, 12, 13, 14, 15]");
    }

    @ParameterizedTest
    @EnumSource(names = {"PRUNED", "DOWN"})
    void signsNothingBeforeItClosesAtAPrunedOrdinal(Fault minorityFault) {
        addPayments(0, 1);
        ports.setFault(Fault.PRUNED, 0, 11);
        ports.setFault(minorityFault, 11, 16);
        ports.enableLookupDelays();
        Gateway gateway = openGateway(new GatewayStart(0, 1, Map.of(), Set.of()));
        gateway.submit(PAYLOAD);
        CompletableFuture<Submission> result = gateway.submitAsync(PAYLOAD);

        ports.runUntil(60_000);

        assertThat(gateway.waitForTermination()).isCompletedWithValueMatching(ClientException::isPrunedAtQuorum);
        assertThat(result).isCompletedExceptionally();
        assertThat(ports.listSentSequences()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"EXAGGERATING", "PRUNED"})
    void liarsDelayTheFirstSignatureOnlyBriefly(Fault fault) {
        ports.setFault(fault, 0, 5);
        openGateway(GatewayStart.FIRST_USE).submit(PAYLOAD);

        ports.runUntil(600);

        assertThat(ports.listSentSequences()).isNotEmpty();
    }

    @Test
    void reportsPrunedAfterTheRevocationAlthoughAValidatorDeniesTheReceipt() {
        addPayments(0, 1);
        ports.addEntry(EntryKind.REVOCATION, 0, Bytes.EMPTY);
        ports.setFault(Fault.PRUNED, 0, 16);
        ports.setFault(Fault.EXAGGERATING, 3, 4);

        Gateway gateway = openGateway(new GatewayStart(1, 1, Map.of(0L, PAYLOAD), Set.of()));

        assertThatThrownBy(() -> runForStatuses(gateway.getResumedSubmissions()))
                .hasMessageContaining("PRUNED:");
    }

    /** One validator answers 32 such lookups per second, and one that denies them slowly 3. */
    @ParameterizedTest
    @CsvSource({
        "PRUNED, 90",
        "DOWN, 150",
        "FROZEN, 150",
        "EXAGGERATING, 150",
        "FAILING_ODD_LOOKUPS, 150",
        "SLOW_DENYING, 750"
    })
    void reportsThousandsOfPrunedRepeats(Fault fault, long timeoutSeconds) {
        ports.setFault(Fault.PRUNED, 0, 16);
        ports.setFault(fault, 1, 6);
        List<Submission> submissions = repeatPayments(2000);

        ports.runUntil(timeoutSeconds * 1000);

        assertDeleted(submissions, fault);
        assertThat(ports.getConnectionCount()).isLessThanOrEqualTo(8);
    }

    @Test
    void reportsThousandsOfPrunedNumbersThatItsStartSkips() {
        addPayments(0, 2000);
        ports.enableLookupDelays();
        ports.setFault(Fault.PRUNED, 0, 16);
        Map<Long, Bytes> payloads = Maps.toMap(LongStream.range(0, 2000).iterator(), sequence -> PAYLOAD);
        Gateway gateway = openGateway(new GatewayStart(2000, 2000, payloads, Set.of()));

        ports.runUntil(90_000);

        assertDeleted(gateway.getResumedSubmissions(), Fault.PRUNED);
    }

    /** The others have answered PRUNED long before the archive gets the numbers that fail. */
    @Test
    void findsRepeatsInASlowArchiveThatRestarts() {
        ports.setFault(Fault.PRUNED, 0, 16);
        ports.setFault(Fault.SLOW_LOOKUPS, 1, 2);
        List<Submission> submissions = repeatPayments(1000);
        ports.runUntil(40_000);

        ports.setFault(Fault.DOWN, 1, 2);
        ports.runUntil(48_000);
        ports.setFault(Fault.SLOW_LOOKUPS, 1, 2);

        assertThat(runForStatuses(submissions)).containsOnly(Status.FINAL);
    }

    @Test
    void findsThousandsOfRepeatsInTheOnlyArchive() {
        ports.setFault(Fault.PRUNED, 0, 15);
        ports.setFault(Fault.FROZEN, 1, 6);
        List<Submission> submissions = repeatPayments(2000);

        assertThat(runForStatuses(submissions)).containsOnly(Status.FINAL);
    }

    /** The receipts precede the start, or the gateway has delivered them. */
    @ParameterizedTest
    @ValueSource(longs = {600, 0})
    void answersRepeatsPromptlyAlthoughItsValidatorDeniesThem(long nextNumber) {
        addPayments(0, 600);
        ports.setFault(Fault.EXAGGERATING, 0, 1);
        Gateway gateway = openGateway(new GatewayStart(nextNumber, nextNumber, Map.of(), Set.of()));
        ports.runUntil(1000);
        List<Submission> submissions = LongStream.range(0, 600)
                .mapToObj(sequence -> gateway.submit(sequence, PAYLOAD))
                .toList();

        ports.runUntil(6000);

        assertThat(submissions).allMatch(submission -> submission.outcome().isDone());
    }

    @Test
    void reportsAPrunedStartWhileIdleAlthoughValidatorsLag() {
        addPayments(0, 1);
        ports.setFault(Fault.PRUNED, 0, 16);
        ports.setFault(Fault.LAGGING, 0, 3);
        Gateway gateway = openGateway(new GatewayStart(0, 1, Map.of(), Set.of()));

        ports.runUntil(200_000);

        assertThat(gateway.waitForTermination()).isCompletedWithValueMatching(GatewayHistoryTest::isPrunedOnlyAtQuorum);
    }

    @ParameterizedTest
    @EnumSource(names = {"DOWN", "FROZEN", "LAGGING", "WITHHOLDING"})
    void reportsAPrunedStartWithFFaultyValidators(Fault fault) {
        addPayments(0, 1);
        ports.setFault(Fault.PRUNED, 0, 16);
        ports.setFault(fault, 1, 6);
        Gateway gateway = openGateway(new GatewayStart(0, 1, Map.of(), Set.of()));

        ports.runUntil(60_000);

        assertThat(gateway.waitForTermination()).isCompletedWithValueMatching(GatewayHistoryTest::isPrunedOnlyAtQuorum);
        assertThat(ports.getConnectionCount()).isZero();
    }

    /** A quorum has answered after 2 to 3 s. */
    @Test
    void waitsOneTimeoutForAFrozenValidatorAfterAQuorumHasAnsweredPruned() {
        addPayments(0, 1);
        ports.setFault(Fault.PRUNED, 0, 16);
        ports.setFault(Fault.FROZEN, 15, 16);
        Gateway gateway = openGateway(new GatewayStart(0, 1, Map.of(), Set.of()));

        ports.runUntil(12_000);
        assertThat(gateway.waitForTermination()).isNotDone();
        ports.runUntil(13_000);

        assertThat(gateway.waitForTermination()).isCompletedWithValueMatching(GatewayHistoryTest::isPrunedOnlyAtQuorum);
    }

    @Test
    void streamsItsStartFromTheOnlyArchiveAfterALostRequest() {
        assertStreamsStartAfterLostRequest(0);
    }

    @Test
    void streamsItsStartFromTheOnlyArchiveAfterItsOwnProcessWasPaused() {
        assertStreamsStartAfterLostRequest(15_000);
    }

    @Test
    void findsAReceiptAtTheOnlyArchiveAfterItsOwnProcessWasPaused() {
        ports.enableLookupDelays();
        addPayments(0, 1);
        ports.setFault(Fault.PRUNED, 0, 15);
        ports.setFault(Fault.FROZEN, 15, 16);
        Submission submission =
                openGateway(new GatewayStart(1, 1, Map.of(), Set.of())).submit(0, PAYLOAD);
        ports.runUntil(9500);
        ports.setFault(Fault.NONE, 15, 16);

        ports.pauseUntil(ports.getMillis() + 15_000);

        assertThat(runForStatuses(List.of(submission))).containsExactly(Status.FINAL);
    }

    private void assertStreamsStartAfterLostRequest(long pauseMillis) {
        addPayments(0, 1);
        ports.setFault(Fault.PRUNED, 0, 15);
        ports.setFault(Fault.FROZEN, 15, 16);
        List<Receipt> receipts = new ArrayList<>();
        Gateway.open(ports, GatewaySettings.DEFAULTS, new GatewayStart(0, 1, Map.of(), Set.of()), receipts::add);
        ports.runUntil(3000);
        ports.setFault(Fault.NONE, 15, 16);

        ports.pauseUntil(ports.getMillis() + pauseMillis);
        ports.runUntil(60_000);

        assertThat(receipts).hasSize(1);
    }

    @Test
    void streamsItsStartFromTheOnlyArchiveBesideValidatorsThatWithholdIt() {
        addPayments(0, 1);
        ports.setFault(Fault.PRUNED, 0, 15);
        ports.setFault(Fault.WITHHOLDING, 1, 6);
        List<Receipt> receipts = new ArrayList<>();
        Gateway gateway = Gateway.open(
                ports, GatewaySettings.DEFAULTS, new GatewayStart(0, 1, Map.of(), Set.of()), receipts::add);

        ports.runUntil(20_000);
        assertThat(receipts).hasSize(1);
        ports.runUntil(200_000);

        assertThat(gateway.waitForTermination()).isNotDone();
        assertThat(ports.getConnectionCount()).isEqualTo(7);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 15})
    void streamsItsStartFromTheOnlyArchiveOverASlowLink(int archiveIndex) {
        addPayments(0, 20);
        ports.setPrunedCount(20);
        ports.setFault(Fault.PRUNED, 0, 16);
        ports.setFault(Fault.SLOW_STREAM, archiveIndex, archiveIndex + 1);
        List<Receipt> receipts = new ArrayList<>();
        Gateway gateway = Gateway.open(
                ports, GatewaySettings.DEFAULTS, new GatewayStart(0, 20, Map.of(), Set.of()), receipts::add);

        ports.runUntil(1_000_000);

        assertThat(gateway.waitForTermination()).isNotDone();
        assertThat(receipts).hasSize(20);
        assertThat(ports.getSlowPartCount()).isLessThanOrEqualTo(40 * 25);
    }

    @Test
    void reportsAPrunedStartAlthoughMessagesNeverEnd() {
        addPayments(0, 1);
        ports.setFault(Fault.PRUNED, 0, 16);
        ports.setFault(Fault.ENDLESS_MESSAGE, 1, 6);
        Gateway gateway = openGateway(new GatewayStart(0, 1, Map.of(), Set.of()));

        // For each liar, 512 parts count on its link and 512 on the search's stream, each for up to 10 s.
        while (!gateway.waitForTermination().isDone() && ports.getMillis() < 5 * 2 * 512 * 10_000) {
            ports.runUntil(ports.getMillis() + 100_000);
        }

        assertThat(gateway.waitForTermination()).isCompletedWithValueMatching(GatewayHistoryTest::isPrunedOnlyAtQuorum);
    }

    /** In some of the cases, the liars are the first two validators that the search asks. */
    @ParameterizedTest
    @ValueSource(ints = {1, 5, 8, 11})
    void streamsItsStartFromTheOnlyArchiveAlthoughMessagesNeverEnd(int firstLiarIndex) {
        addPayments(0, 1);
        ports.setFault(Fault.PRUNED, 0, 15);
        List<Receipt> receipts = new ArrayList<>();
        Gateway gateway = Gateway.open(
                ports, GatewaySettings.DEFAULTS, new GatewayStart(0, 1, Map.of(), Set.of()), receipts::add);
        ports.setFault(Fault.ENDLESS_MESSAGE, firstLiarIndex, firstLiarIndex + 4);
        ports.runUntil(500);
        ports.setFault(Fault.ENDLESS_MESSAGE, 0, 1);

        ports.runUntil(40_000);

        assertThat(receipts).hasSize(1);
        assertThat(gateway.waitForTermination()).isNotDone();
    }

    @Test
    void backsOffAfterAFalsePruned() {
        ports.setFault(Fault.PRUNED, 0, 1);
        Gateway gateway = openGateway(GatewayStart.FIRST_USE);
        ports.runUntil(1_200_000);
        int earlierCount = ports.listDialedValidators().size();

        ports.runUntil(1_800_000);

        assertThat(gateway.waitForTermination()).isNotDone();
        assertThat(ports.listDialedValidators().stream().skip(earlierCount))
                .filteredOn(index -> index != 0)
                .doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cancelsTheNumbersThatALateReceiptOfAnEarlierProcessSkips(boolean isOrdered) {
        Gateway gateway = Gateway.open(
                ports, GatewaySettings.DEFAULTS.withOrdered(isOrdered), GatewayStart.FIRST_USE, receipt -> {});
        assertThat(runForStatuses(submitPayments(gateway, 1))).containsExactly(Status.FINAL);
        addPayments(5, 6);
        addPayments(2, 3);
        ports.runUntil(ports.getMillis() + 1000);

        assertThat(runForStatuses(submitPayments(gateway, 1))).containsExactly(Status.FINAL);

        assertThat(ports.listSentSequences()).containsOnly(0L, 1L, 3L, 4L, 6L);
        assertThat(ports.getEntryCount()).isEqualTo(7);
        assertThat(gateway.getStatistics().inFlightCount()).isZero();
    }

    @Test
    void leavesTheGapsOfAnApplicationThatSuppliesNumbers() {
        Gateway gateway = openGateway(GatewayStart.FIRST_USE);
        addPayments(2, 3);
        ports.runUntil(1000);

        List<Submission> submissions = List.of(
                gateway.submit(0, PAYLOAD),
                gateway.submit(1, PAYLOAD),
                gateway.submit(4, PAYLOAD),
                gateway.submit(PAYLOAD));

        assertThat(runForStatuses(submissions)).containsOnly(Status.FINAL);
        assertThat(ports.listSentSequences()).containsOnly(0L, 1L, 4L, 5L);
    }

    @Test
    void acceptsTheLowestUnusedNumberAfterADescendingSeries() {
        Gateway gateway = Gateway.open(
                ports, GatewaySettings.DEFAULTS.withMaxInFlightInstructions(2), GatewayStart.FIRST_USE, receipt -> {});
        LongStream.of(9, 8, 7, 6).forEach(sequence -> gateway.submit(sequence, PAYLOAD));

        assertThatThrownBy(() -> gateway.submit(1, PAYLOAD)).hasMessageStartingWith("OVERLOADED");
        assertThat(gateway.submit(0, PAYLOAD).sequence()).isZero();
        assertThatThrownBy(() -> gateway.submit(1, PAYLOAD)).hasMessageStartingWith("OVERLOADED");
    }

    @Test
    void sendsOnlyTheRepeatedNumbersThatAreOpen() {
        addPayments(0, 100);
        Gateway gateway = openGateway(new GatewayStart(100, 101, Map.of(), Set.of()));

        for (int passIndex = 0; passIndex < 2; passIndex++) {
            List<Submission> submissions = LongStream.range(0, 102)
                    .mapToObj(sequence -> gateway.submit(sequence, PAYLOAD))
                    .toList();
            assertThat(runForStatuses(submissions)).containsOnly(Status.FINAL);
        }

        assertThat(ports.listSentSequences()).containsExactly(100L, 101L);
    }

    @Test
    void sendsARepeatedNumberThatALiarReportsAsFinal() {
        ports.setFault(Fault.EXAGGERATING, 0, 5);
        Gateway gateway = openGateway(new GatewayStart(0, 1, Map.of(), Set.of()));

        assertThat(runForStatuses(List.of(gateway.submit(0, PAYLOAD)))).containsExactly(Status.FINAL);
    }

    @Test
    void sendsNoOrderedEnvelopeWhileALowerNumberIsBeingRecorded() {
        Gateway gateway =
                Gateway.open(ports, GatewaySettings.DEFAULTS.withOrdered(true), GatewayStart.FIRST_USE, receipt -> {});

        gateway.submit(PAYLOAD, sequence -> {
            gateway.submit(PAYLOAD);
            ports.runUntil(500);
        });
        gateway.submit(3, PAYLOAD);
        ports.runUntil(3000);

        assertThat(ports.listSentSequences()).containsExactly(0L, 1L, 3L);
    }

    @SuppressWarnings("unchecked")
    private static <E extends Throwable> void throwUndeclared(Throwable exception) throws E {
        throw (E) exception;
    }

    private void addPayments(long firstSequence, long endSequence) {
        LongStream.range(firstSequence, endSequence)
                .forEach(sequence -> ports.addEntry(EntryKind.INSTRUCTION, sequence, PAYLOAD));
    }

    private List<Submission> repeatPayments(int count) {
        addPayments(0, count);
        ports.enableLookupDelays();
        Gateway gateway = openGateway(new GatewayStart(count, count, Map.of(), Set.of()));
        return LongStream.range(0, count)
                .mapToObj(sequence -> gateway.submit(sequence, PAYLOAD))
                .toList();
    }

    private static boolean isPrunedOnlyAtQuorum(ClientException error) {
        return error.isPrunedAtQuorum() && error.getCode() == ErrorCode.UNAVAILABLE;
    }

    /** The code is PRUNED only for the numbers for which the validators with fault have answered. */
    private static void assertDeleted(List<Submission> submissions, Fault fault) {
        assertThat(submissions.stream()
                        .filter(submission -> !submission.outcome().isDone())
                        .count())
                .isZero();
        for (Submission submission : submissions) {
            ClientException error = (ClientException) submission
                    .outcome()
                    .handle((outcome, failure) -> Throwables.getRootCause(failure))
                    .join();
            assertThat(error.isPrunedAtQuorum()).isTrue();
            if (fault != Fault.FAILING_ODD_LOOKUPS || submission.sequence() % 2 == 1) {
                boolean hasAnswered = Set.of(Fault.PRUNED, Fault.EXAGGERATING, Fault.SLOW_DENYING)
                        .contains(fault);
                assertThat(error.getCode()).isEqualTo(hasAnswered ? ErrorCode.PRUNED : ErrorCode.UNAVAILABLE);
            }
        }
    }

    private Gateway openGateway(GatewayStart start) {
        return Gateway.open(ports, GatewaySettings.DEFAULTS, start, receipt -> {});
    }

    private static List<Submission> submitPayments(Gateway gateway, int count) {
        return Stream.generate(() -> gateway.submit(PAYLOAD)).limit(count).toList();
    }

    private List<Status> runForStatuses(List<Submission> submissions) {
        ports.runUntil(ports.getMillis() + 120_000);
        assertThat(submissions).allMatch(submission -> submission.outcome().isDone());
        return submissions.stream()
                .map(submission -> submission.outcome().join().status())
                .toList();
    }
}
