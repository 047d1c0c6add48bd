package org.nauset.client.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nauset.client.ClientException;
import org.nauset.client.ClusterClient;
import org.nauset.client.Credentials;
import org.nauset.client.fake.Behavior;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.fake.FakeValidator;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.grpc.ErrorCode;

class GatewayTest {
    private final List<Receipt> receipts = new CopyOnWriteArrayList<>();
    private FakeCluster cluster;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new FakeCluster(4, 2);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    /** The other validators are silent, because any delay would start a failover. GatewayRoutingTest.healthyClusterGetsOneCopyAndSendsOneReceipt checks the choice of the primary. */
    @Test
    void deliversReceiptsInOrdinalOrderOverOneConnection() {
        cluster.getValidators().subList(1, 4).forEach(validator -> validator.setBehavior(Behavior.SILENT));
        Gateway gateway = openGateway(GatewaySettings.DEFAULTS, GatewayStart.FIRST_USE);
        gateway.waitForConnection().join();
        FakeCluster.assertAllFinal(FakeCluster.submitPayloads(gateway, 0, 100));
        assertOrdinals(0, 100);
        assertThat(cluster.getValidator(0).getEnvelopeCount()).isEqualTo(100);
        assertThat(gateway.getStatistics().inFlightCount()).isZero();
    }

    @Test
    void batchesWithinTheEnvelopeLimits() {
        Gateway gateway = openGateway(GatewaySettings.DEFAULTS.withMaxEnvelopeInstructions(16), GatewayStart.FIRST_USE);
        FakeCluster.assertAllFinal(FakeCluster.submitPayloads(gateway, 0, 1600));
        assertThat(cluster.getValidators().stream()
                        .mapToInt(FakeValidator::getEnvelopeCount)
                        .sum())
                .isBetween(100, 1599);
        Bytes largePayload = Bytes.wrap(new byte[32 << 10]);
        FakeCluster.assertAllFinal(
                Stream.generate(() -> gateway.submit(largePayload)).limit(40).toList());
    }

    @Test
    void refusesBeforeAssigningASequenceNumber() {
        cluster.setMaxBlockEnvelopes(0);
        Gateway gateway = openGateway(GatewaySettings.DEFAULTS.withMaxInFlightInstructions(3), GatewayStart.FIRST_USE);
        List<Submission> submissions = FakeCluster.submitPayloads(gateway, 0, 3);
        assertThatThrownBy(() -> gateway.submit(Bytes.EMPTY)).hasMessageStartingWith("OVERLOADED");
        assertThatThrownBy(() -> gateway.submit(Bytes.wrap(new byte[32_769])))
                .hasMessageContaining("payloadBytes=32769");
        CompletableFuture<Void> capacity = gateway.waitForCapacity();
        assertThat(capacity).isNotDone();
        cluster.setMaxBlockEnvelopes(100);
        FakeCluster.assertAllFinal(submissions);
        assertThat(capacity).succeedsWithin(FakeCluster.TIMEOUT);
        assertThat(gateway.submit(Bytes.EMPTY).sequence()).isEqualTo(3);
    }

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"HONEST", "HIGH_HINT", "LOW_HINT"})
    void leavesALyingValidator(Behavior behavior) {
        cluster.getValidator(0).setBehavior(behavior);
        Gateway gateway = openGateway(GatewaySettings.DEFAULTS, GatewayStart.FIRST_USE);
        FakeCluster.assertAllFinal(FakeCluster.submitPayloads(gateway, 0, 20));
        FakeCluster.assertAllFinal(FakeCluster.submitPayloads(gateway, 20, 20));
        assertOrdinals(0, 40);
        assertThat(cluster.getLedger().getEntries()).hasSize(40);
        receipts.forEach(cluster.getContext().getVerifier()::verifyReceipt);
    }

    @ParameterizedTest
    @EnumSource(names = {"ALTER_CONTENT", "FORGE_CHECKPOINT"})
    void rejectsALargeInvalidBatchOfReceipts(Behavior behavior) {
        cluster.getValidator(0).setBehavior(behavior);
        cluster.setMaxBlockEnvelopes(0);
        Gateway gateway = openGateway(GatewaySettings.DEFAULTS, GatewayStart.FIRST_USE);
        List<Submission> submissions = FakeCluster.submitPayloads(gateway, 0, 200);
        FakeCluster.waitUntil(() -> cluster.getValidator(0).getEnvelopeCount() > 0);
        cluster.setMaxBlockEnvelopes(Integer.MAX_VALUE);
        FakeCluster.assertAllFinal(submissions);
        assertOrdinals(0, 200);
        receipts.forEach(cluster.getContext().getVerifier()::verifyReceipt);
    }

    /** In one run of three, the only honest validator is not among the first links. */
    @RepeatedTest(3)
    void resendsWhatTheOnlyHonestValidatorRefused() {
        cluster.getValidators().subList(0, 3).forEach(validator -> validator.setBehavior(Behavior.CENSOR));
        cluster.getValidator(3).setMaxQueuedCount(2);
        Gateway gateway = openGateway(GatewaySettings.DEFAULTS, GatewayStart.FIRST_USE);
        FakeCluster.assertAllFinal(FakeCluster.submitPayloads(gateway, 0, 10));
    }

    @Test
    void keepsSubmissionOrderThroughRefusalsAndFailovers() throws InterruptedException {
        cluster.getValidators().forEach(validator -> validator.setMaxQueuedCount(150));
        Gateway gateway = openGateway(GatewaySettings.DEFAULTS.withOrdered(true), GatewayStart.FIRST_USE);
        List<Submission> submissions = new ArrayList<>();
        for (int index = 0; index < 1500; index++) {
            if (index == 500) {
                cluster.getValidator(0).setBehavior(Behavior.CENSOR);
            } else if (index == 510) {
                cluster.getValidator(0).setBehavior(Behavior.HONEST);
            } else if (index == 1000) {
                cluster.getValidator(0).crash();
            }
            submissions.add(submitWithinLimit(gateway, FakeCluster.createPayload(index)));
            Thread.sleep(index % 2);
        }
        FakeCluster.assertAllFinal(submissions);
        assertThat(cluster.getLedger().getEntries())
                .extracting(Entry::payload)
                .containsExactlyElementsOf(LongStream.range(0, 1500)
                        .mapToObj(FakeCluster::createPayload)
                        .toList());
    }

    /** waitForCapacity reserves nothing, and validators' refusals can lower the limit before the next call. */
    private static Submission submitWithinLimit(Gateway gateway, Bytes payload) {
        long deadlineNanos = System.nanoTime() + FakeCluster.TIMEOUT.toNanos();
        while (true) {
            assertThat(gateway.waitForCapacity()).succeedsWithin(FakeCluster.TIMEOUT);
            try {
                return gateway.submit(payload);
            } catch (ClientException exception) {
                if (exception.getCode() != ErrorCode.OVERLOADED || System.nanoTime() - deadlineNanos > 0) {
                    throw exception;
                }
            }
        }
    }

    @Test
    void resendsOrCancelsAfterACrashWithoutPayingTwice() throws InterruptedException {
        // Only validator 0 gets the first process's envelopes, whatever its delay.
        cluster.getValidators().subList(1, 4).forEach(validator -> validator.setBehavior(Behavior.SILENT));
        Gateway crashed = cluster.openGateway(0);
        FakeCluster.assertAllFinal(FakeCluster.submitPayloads(crashed, 0, 3));
        cluster.getValidator(0).setBehavior(Behavior.CENSOR);
        cluster.setMaxBlockEnvelopes(0);
        List<Submission> lost = FakeCluster.submitPayloads(crashed, 3, 2);
        FakeCluster.waitUntil(() -> cluster.getValidator(0).getEnvelopeCount() >= 5);
        crashed.close();
        assertThatThrownBy(() -> FakeCluster.waitForOutcome(lost.get(0))).hasMessageContaining("closed");
        cluster.getValidators().forEach(validator -> validator.setBehavior(Behavior.HONEST));
        cluster.setMaxBlockEnvelopes(100);

        // Only ordinal 0 was acknowledged, and sequence 5 was recorded but never signed.
        Map<Long, Bytes> resent = Map.of(
                1L, FakeCluster.createPayload(1), 3L, FakeCluster.createPayload(3), 4L, FakeCluster.createPayload(4));
        Gateway gateway = openGateway(GatewaySettings.DEFAULTS, new GatewayStart(1, 6, resent, Set.of(2L, 5L)));
        FakeCluster.assertAllFinal(gateway.getResumedSubmissions().subList(0, 4));
        assertThat(FakeCluster.waitForOutcome(gateway.getResumedSubmissions().get(4))
                        .status())
                .isEqualTo(Outcome.Status.CANCELLED);
        assertOrdinals(1, 6);
        assertThat(cluster.getLedger().getEntries())
                .extracting(Entry::sequence)
                .containsExactlyInAnyOrder(0L, 1L, 2L, 3L, 4L, 5L);
        assertThat(gateway.submit(Bytes.EMPTY).sequence()).isEqualTo(6);
    }

    @Test
    void returnsTheOriginalReceiptOrAConflictForARepeatedSequenceNumber() {
        Gateway gateway = openGateway(GatewaySettings.DEFAULTS, GatewayStart.FIRST_USE);
        Outcome original = FakeCluster.waitForOutcome(gateway.submit(0, FakeCluster.createPayload(0)));
        assertThat(FakeCluster.waitForOutcome(gateway.submit(0, FakeCluster.createPayload(0))))
                .isEqualTo(original);
        assertThat(FakeCluster.waitForOutcome(gateway.submit(0, FakeCluster.createPayload(1))))
                .isEqualTo(new Outcome(Outcome.Status.CONFLICT, original.receipt()));
        assertOrdinals(0, 1);
        try (ClusterClient client = new ClusterClient(cluster.getContext(), cluster.getGatewayCredentials(0))) {
            assertThat(client.findReceipt(0)).contains(original.receipt());
            assertThat(client.findReceipt(1)).isEmpty();
        }
    }

    @Test
    void neverTakesAnOldReceiptForANewInstructionWithTheSamePayload() {
        try (Gateway first = cluster.openGateway(0)) {
            FakeCluster.assertAllFinal(FakeCluster.submitPayloads(first, 0, 1));
        }
        List<Submission> submissions = cluster.submitBeforeFirstReceipt(new GatewayStart(1, 0, Map.of(), Set.of()), 1);
        assertThat(FakeCluster.waitForOutcome(submissions.get(0)).status()).isEqualTo(Outcome.Status.CONFLICT);
    }

    @Test
    void cancelsTheSequenceNumberIfItsRecorderFails() {
        Gateway gateway = openGateway(GatewaySettings.DEFAULTS.withOrdered(true), GatewayStart.FIRST_USE);
        assertThatThrownBy(() -> gateway.submit(Bytes.EMPTY, sequence -> {
                    throw new IllegalStateException("the journal is full");
                }))
                .hasMessage("the journal is full");
        FakeCluster.assertAllFinal(FakeCluster.submitPayloads(gateway, 1, 1));
        assertThat(cluster.getLedger().getEntries())
                .extracting(Entry::kind)
                .containsExactly(EntryKind.CANCELLATION, EntryKind.INSTRUCTION);
    }

    @Test
    void cancelsAnInstructionThatNoValidatorIncluded() throws InterruptedException {
        for (FakeValidator validator : cluster.getValidators()) {
            validator.setBehavior(Behavior.CENSOR);
            // Until the cancellation arrives, an earlier copy of the instruction may still be in transit.
            validator.envelopeListener = envelope -> {
                if (envelope.getKind() == EntryKind.CANCELLATION) {
                    validator.setBehavior(Behavior.HONEST);
                }
            };
        }
        Gateway gateway = openGateway(GatewaySettings.DEFAULTS, GatewayStart.FIRST_USE);
        Submission submission = gateway.submit(FakeCluster.createPayload(0));
        FakeCluster.waitUntil(() -> cluster.getValidator(0).getEnvelopeCount() == 1);
        gateway.cancel(submission.sequence());
        assertThat(FakeCluster.waitForOutcome(submission).status()).isEqualTo(Outcome.Status.CANCELLED);
    }

    @Test
    void deliversNothingAfterTheListenerFails() {
        Gateway gateway = cluster.openGateway(0, GatewaySettings.DEFAULTS, GatewayStart.FIRST_USE, receipt -> {
            receipts.add(receipt);
            throw new IllegalStateException("expected by the test");
        });
        cluster.setMaxBlockEnvelopes(0);
        List<Submission> submissions = FakeCluster.submitPayloads(gateway, 0, 3);
        cluster.setMaxBlockEnvelopes(100);
        assertThatThrownBy(() -> FakeCluster.waitForOutcome(submissions.get(2))).hasMessageContaining("ordinal=0");
        assertOrdinals(0, 1);
    }

    @ParameterizedTest
    @EnumSource(names = {"HONEST", "HIGH_HINT", "LOW_HINT", "SILENT", "FALSE_NOT_ENROLLED"})
    void discoversTheStartAndItsGapsDespiteOneLiar(Behavior behavior) {
        try (Gateway first = cluster.openGateway(0)) {
            FakeCluster.assertAllFinal(LongStream.of(0, 1, 3, 20)
                    .mapToObj(sequence -> first.submit(sequence, Bytes.EMPTY))
                    .toList());
        }
        cluster.getValidator(0).setBehavior(behavior);
        Set<Long> gaps = LongStream.range(2, 20)
                .filter(sequence -> sequence != 3)
                .boxed()
                .collect(Collectors.toSet());
        assertThat(GatewayStart.discover(cluster.getContext(), cluster.getGatewayCredentials(0), FakeCluster.TIMEOUT))
                .isEqualTo(new GatewayStart(4, 21, Map.of(), gaps));
    }

    @Test
    void discoversTheNumbersAboveAGapWithoutTheirReceipts() {
        try (Gateway first = cluster.openGateway(0)) {
            FakeCluster.assertAllFinal(LongStream.range(1, 200)
                    .mapToObj(sequence -> first.submit(sequence, Bytes.EMPTY))
                    .toList());
        }
        int lookupCount = countLookups();

        assertThat(GatewayStart.discover(cluster.getContext(), cluster.getGatewayCredentials(0), FakeCluster.TIMEOUT))
                .isEqualTo(new GatewayStart(199, 200, Map.of(), Set.of(0L)));
        assertThat(countLookups()).isEqualTo(lookupCount);
    }

    private int countLookups() {
        return cluster.getValidators().stream()
                .mapToInt(FakeValidator::getLookupCount)
                .sum();
    }

    @Test
    void reportsAKeyThatIsNotEnrolled() {
        Credentials unknown = Credentials.create(CallerRole.GATEWAY, 0, new byte[32]);
        assertThatThrownBy(() -> GatewayStart.discover(cluster.getContext(), unknown, FakeCluster.TIMEOUT))
                .hasMessageStartingWith("NOT_ENROLLED");
        try (Gateway gateway = Gateway.open(
                cluster.getContext(), unknown, GatewaySettings.DEFAULTS, GatewayStart.FIRST_USE, receipts::add)) {
            assertThatThrownBy(() -> FakeCluster.waitForOutcome(gateway.submit(Bytes.EMPTY)))
                    .hasMessageStartingWith("NOT_ENROLLED");
        }
    }

    private Gateway openGateway(GatewaySettings settings, GatewayStart start) {
        return cluster.openGateway(0, settings, start, receipts::add);
    }

    private void assertOrdinals(long firstOrdinal, long endOrdinal) {
        assertThat(receipts)
                .extracting(receipt -> receipt.leaf().ordinal())
                .containsExactlyElementsOf(
                        LongStream.range(firstOrdinal, endOrdinal).boxed().toList());
    }

    @Test
    void resendsPastSilentValidatorsThroughFullQueues() throws Exception {
        try (FakeCluster largeCluster = new FakeCluster(7, 1)) {

            largeCluster.getValidators().forEach(validator -> validator.setMaxQueuedCount(1));
            largeCluster.getContext().listValidators(largeCluster.getGatewayCredentials(0)).stream()
                    .limit(2)
                    .forEach(index -> largeCluster.getValidator(index).setBehavior(Behavior.SILENT));

            FakeCluster.assertAllFinal(FakeCluster.submitPayloads(largeCluster.openGateway(0), 0, 3));
        }
    }
}
