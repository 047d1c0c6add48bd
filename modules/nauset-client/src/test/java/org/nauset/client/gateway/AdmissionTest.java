package org.nauset.client.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nauset.client.ClientException;
import org.nauset.client.fake.FullClusterPorts;
import org.nauset.client.sealing.Instruction;
import org.nauset.client.sealing.PreparedInstruction;
import org.nauset.protocol.api.CreditCost;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.grpc.Credit.Supply;
import org.nauset.protocol.grpc.ErrorCode;

/** One gateway whose validators grant credit as the test says. Each payload is its call's index. Times are simulated. */
class AdmissionTest {
    private static final int COST = CreditCost.computeCost(createPayload(0));

    private final FullClusterPorts ports = new FullClusterPorts();
    private final List<CompletableFuture<Submission>> results = new ArrayList<>();

    @Test
    void refusesUnsignedWithinOneSecondOfOverloadAndLeavesNoGap() {
        Gateway gateway = openGateway(GatewaySettings.DEFAULTS, Supply.OVERLOADED);
        submitInstructions(gateway, 10);

        runFor(600);
        assertThat(results).noneMatch(CompletableFuture::isDone);
        runFor(400);

        assertThat(results).allSatisfy(result -> assertFailure(result, ErrorCode.OVERLOADED));
        assertThat(ports.listSignedEnvelopes()).isEmpty();
        assertThat(gateway.getStatistics().refusedCount()).isEqualTo(10);
        ports.setSupplies(validatorIndex -> Supply.STANDING);
        submitInstructions(gateway, 1);
        runFor(1000);
        assertThat(results.get(10).join().sequence()).isZero();
        assertThat(listSignedIndexes()).containsExactly(10);
    }

    @Test
    void refusesNothingWhileOneValidatorClaimsAnOverloadDuringAPause() {
        Gateway gateway = openGateway(GatewaySettings.DEFAULTS, Supply.SCARCE);
        ports.setSupplies(validatorIndex -> validatorIndex == 0 ? Supply.OVERLOADED : Supply.SCARCE);
        submitInstructions(gateway, 10);

        runFor(10_000);
        assertThat(gateway.getStatistics().isAwaitingCredit()).isTrue();
        assertThat(ports.listSignedEnvelopes()).isEmpty();
        ports.setSupplies(validatorIndex -> validatorIndex == 0 ? Supply.OVERLOADED : Supply.STANDING);
        runFor(1000);

        assertThat(results).allMatch(result -> result.getNow(null).outcome().isDone());
        assertThat(gateway.getStatistics().isAwaitingCredit()).isFalse();
        assertThat(ports.getOverdraftCost()).isZero();
    }

    @Test
    void refusesNothingInAPauseBecauseOfWhatFrozenValidatorsStatedEarlier() {
        Gateway gateway = openGateway(GatewaySettings.DEFAULTS, Supply.OVERLOADED);
        submitInstructions(gateway, 10);
        runFor(1000);
        ports.setFrozen(validatorIndex -> validatorIndex > 0);
        ports.setSupplies(validatorIndex -> Supply.STANDING);
        runFor(10_000);

        ports.setCapacity(0);
        submitSteadily(gateway, 100);
        ports.setSupplies(validatorIndex -> Supply.SCARCE);
        submitSteadily(gateway, 4000);

        assertThat(gateway.getStatistics().refusedCount()).isEqualTo(10);
    }

    /** A known issue: one claim may be a liar's during a pause, whose backlog must be accepted. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void refusesAnOverdueInstructionIfItsOnlyWorkingLinkStatesAnOverload() {
        Gateway gateway = openGateway(GatewaySettings.DEFAULTS, Supply.OVERLOADED);
        ports.setFrozen(validatorIndex -> validatorIndex > 0);
        submitInstructions(gateway, 1);

        runFor(10_000);
        ports.setSupplies(validatorIndex -> Supply.STANDING);
        runFor(1000);

        assertThat(listSignedIndexes()).isEmpty();
    }

    /** A withdrawn envelope is no receipt, so the growing backlog shows no overload. */
    @Test
    void refusesNothingWhileTheApplicationCancelsDuringAPause() {
        Gateway gateway = openGateway(GatewaySettings.DEFAULTS, Supply.SCARCE);

        for (int index = 0; index < 250; index++) {
            gateway.submit(createPayload(index));
            if (index >= 50) {
                gateway.cancel(index - 50);
            }
            runFor(100);
        }

        assertThat(gateway.getStatistics().inFlightLimit())
                .isEqualTo(GatewaySettings.DEFAULTS.maxInFlightInstructions());
    }

    @Test
    void refusesAfterThirtySecondsWithoutCredit() {
        submitInstructions(openGateway(GatewaySettings.DEFAULTS, Supply.SCARCE), 1);

        runFor(29_900);
        assertThat(results.get(0)).isNotDone();
        runFor(400);

        assertFailure(results.get(0), ErrorCode.OVERLOADED);
    }

    @Test
    void givesASlowGrantOnlyToTimelyInstructions() {
        Gateway gateway = openGateway(GatewaySettings.DEFAULTS, Supply.SCARCE);
        submitInstructions(gateway, 2);
        runFor(2000);
        submitInstructions(gateway, 2);
        runFor(200);

        ports.grantCredit(0, 4L * COST);
        runFor(100);
        assertThat(listSignedIndexes()).containsExactly(2, 3);
        ports.grantCredit(0, 4L * COST);
        runFor(100);

        assertThat(listSignedIndexes()).containsExactly(2, 3, 0, 1);
    }

    @Test
    void numbersTheInstructionsOfAnOrderedGatewayInTheOrderOfTheCalls() {
        Gateway gateway = openGateway(GatewaySettings.DEFAULTS.withOrdered(true), Supply.SCARCE);
        submitInstructions(gateway, 2);
        runFor(2000);
        submitInstructions(gateway, 2);
        runFor(200);

        ports.setSupplies(validatorIndex -> Supply.STANDING);
        runFor(1000);

        assertThat(results).extracting(result -> result.getNow(null).sequence()).containsExactly(0L, 1L, 2L, 3L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 16})
    void acceptsOnlyWhatAGrantCovers(int maxEnvelopeInstructions) {
        Gateway gateway = openGateway(
                GatewaySettings.DEFAULTS.withMaxEnvelopeInstructions(maxEnvelopeInstructions), Supply.SCARCE);
        submitInstructions(gateway, 10);
        runFor(200);

        ports.grantCredit(0, 3L * COST);
        runFor(100);

        assertThat(results).filteredOn(CompletableFuture::isDone).hasSize(3);
        assertThat(listSignedIndexes()).containsExactly(0, 1, 2);
        assertThat(ports.listSignedEnvelopes()).hasSize(maxEnvelopeInstructions == 1 ? 3 : 1);
    }

    @Test
    void neverSignsAnInstructionWhoseCallerHasTimedOut() {
        Gateway gateway = openGateway(GatewaySettings.DEFAULTS, Supply.SCARCE);
        submitInstructions(gateway, 2);
        runFor(200);

        results.get(0).cancel(false);
        ports.setSupplies(validatorIndex -> Supply.STANDING);
        runFor(1000);

        assertThat(listSignedIndexes()).containsExactly(1);
        assertThat(results.get(1).join().sequence()).isZero();
    }

    @Test
    void cancelsTheNumberIfTheRecorderThrows() {
        Gateway gateway = openGateway(GatewaySettings.DEFAULTS, Supply.STANDING);
        PreparedInstruction prepared = PreparedInstruction.createUnsealed(
                ports.getIdentity().computeId(), Instruction.createPublic(createPayload(0)));

        CompletableFuture<Submission> result = gateway.submitAsync(prepared, sequence -> {
            throw new ClientException(ErrorCode.MALFORMED, "the journal is full");
        });
        runFor(1000);

        assertFailure(result, ErrorCode.MALFORMED);
        assertThat(ports.listSignedEnvelopes()).extracting(Envelope::getKind).containsExactly(EntryKind.CANCELLATION);
    }

    @Test
    void aTimeoutDuringTheRecorderDoesNotReportARecordedInstructionAsUnsigned() {
        Gateway gateway = openGateway(GatewaySettings.DEFAULTS, Supply.STANDING);
        PreparedInstruction prepared = PreparedInstruction.createUnsealed(
                ports.getIdentity().computeId(), Instruction.createPublic(createPayload(0)));

        results.add(gateway.submitAsync(
                prepared, sequence -> results.get(0).completeExceptionally(new TimeoutException())));
        runFor(1000);

        assertThat(results.get(0)).isCompleted();
        assertThat(ports.listSignedEnvelopes()).extracting(Envelope::getKind).containsExactly(EntryKind.INSTRUCTION);
    }

    @Test
    void replacesTheOldestOverdueInstructionInAFullQueue() {
        Gateway gateway = openGateway(GatewaySettings.DEFAULTS.withMaxInFlightInstructions(2), Supply.SCARCE);
        submitInstructions(gateway, 3);
        assertFailure(results.get(2), ErrorCode.OVERLOADED);
        runFor(2000);

        submitInstructions(gateway, 1);

        assertFailure(results.get(0), ErrorCode.OVERLOADED);
        assertThat(results.get(1)).isNotDone();
        assertThat(results.get(3)).isNotDone();
    }

    @Test
    void failsWaitingAndLaterInstructionsWhenItCloses() {
        Gateway gateway = openGateway(GatewaySettings.DEFAULTS, Supply.SCARCE);
        submitInstructions(gateway, 1);
        runFor(200);
        submitInstructions(gateway, 1);

        gateway.close();
        submitInstructions(gateway, 1);

        assertThat(results).allSatisfy(result -> assertFailure(result, ErrorCode.UNAVAILABLE));
    }

    @Test
    void limitsTheSynchronousCallOnceValidatorsClaimAnOverload() {
        Gateway gateway = openGateway(GatewaySettings.DEFAULTS, Supply.OVERLOADED);
        List<Submission> submissions = IntStream.range(0, 10)
                .mapToObj(index -> gateway.submit(createPayload(index)))
                .toList();

        runFor(1000);
        assertThat(gateway.waitForCapacity()).isNotDone();
        assertThat(ports.listSignedEnvelopes()).isEmpty();
        ports.setSupplies(validatorIndex -> Supply.STANDING);
        runFor(3000);

        assertThat(submissions).allMatch(submission -> submission.outcome().isDone());
        assertThat(gateway.getStatistics().inFlightLimit())
                .isEqualTo(GatewaySettings.DEFAULTS.maxInFlightInstructions());
    }

    @Test
    void synchronousCallQueuesOnlyHalfASecondOfItsGrantsUnderOverload() {
        Gateway gateway = openGateway(GatewaySettings.DEFAULTS, Supply.OVERLOADED);
        int acceptedCount = 0;

        for (int stepIndex = 0; stepIndex < 200; stepIndex++) {
            for (int count = 0; count < 30 && gateway.waitForCapacity().isDone(); count++) {
                gateway.submit(createPayload(acceptedCount++));
            }
            runFor(50);
            ports.grantCredit(0, 10L * COST);
            runFor(50);
        }

        assertThat(acceptedCount - listSignedIndexes().size()).isBetween(10, 60);
    }

    @Test
    void batchesWhatWaitsForASlowKey() {
        Gateway gateway = openGateway(GatewaySettings.DEFAULTS.withMaxEnvelopeInstructions(256), Supply.STANDING);
        ports.setSigningMillis(100);

        for (int index = 0; index < 1000; index++) {
            submitInstructions(gateway, 1);
            runFor(10);
        }
        runFor(1500);

        assertThat(results.stream()
                        .filter(result -> result.getNow(null).outcome().isDone())
                        .count())
                .isEqualTo(1000);
        assertThat(ports.listSignedEnvelopes()).hasSizeLessThanOrEqualTo(110);
    }

    @Test
    void leavesAPrimaryThatLags() {
        Gateway gateway = openGateway(GatewaySettings.DEFAULTS, Supply.STANDING);
        assertThat(gateway.getStatistics().primaryValidatorIndex()).isZero();
        ports.setSupplies(validatorIndex -> validatorIndex == 0 ? Supply.LAGGING : Supply.STANDING);

        submitInstructions(gateway, 1);
        runFor(500);

        assertThat(results.get(0).join().outcome()).isDone();
        assertThat(gateway.getStatistics().primaryValidatorIndex()).isPositive();
    }

    @Test
    void replacesLinksThatAllClaimAnOverloadAndDeliverNothing() {
        Gateway gateway = openGateway(GatewaySettings.DEFAULTS, Supply.STANDING);
        List<Integer> liars = ports.listConnectedValidators();
        ports.setSupplies(validatorIndex -> liars.contains(validatorIndex) ? Supply.OVERLOADED : Supply.STANDING);

        for (int index = 0; index < 100; index++) {
            submitInstructions(gateway, 1);
            runFor(100);
        }
        runFor(1000);

        assertThat(results.subList(80, 100)).allMatch(result -> !result.isCompletedExceptionally() && result.isDone());
    }

    @Test
    void refusesNothingWhenTheFirstTwoLinksOfANewGatewayClaimAnOverload() {
        ports.setCapacity(1000);
        ports.setHandshakeMillis(400);
        ports.setSupplies(validatorIndex ->
                ports.listDialedValidators().indexOf(validatorIndex) < 2 ? Supply.OVERLOADED : Supply.STANDING);

        submitInstructions(Gateway.open(ports, GatewaySettings.DEFAULTS, GatewayStart.FIRST_USE, receipt -> {}), 1);
        runFor(3000);

        assertThat(results.get(0).join().outcome()).isDone();
    }

    /** The honest links have no credit and no open request, and no new link can replace them. */
    @Test
    void asksLateLinksForCreditBeforeItResendsToACensor() {
        Gateway gateway = openGateway(GatewaySettings.DEFAULTS, Supply.STANDING);
        ports.setHandshakeMillis(1_000_000);
        ports.setCensors(validatorIndex -> true);
        submitInstructions(gateway, 1);
        runFor(2000);
        ports.withdrawCredit(validatorIndex -> validatorIndex != 0);
        ports.setCensors(validatorIndex -> validatorIndex == 0);

        runFor(10_000);

        assertThat(results.get(0).join().outcome()).isDone();
    }

    @ParameterizedTest
    @CsvSource({"100, 40", "200, 20", "500, 8", "1000000, 8"})
    void sendsOneRequestPerStatedIntervalUpToItsLimit(int batchMillis, int expectedRequestCount) {
        Gateway gateway = openGateway(GatewaySettings.DEFAULTS, Supply.STANDING);
        ports.setBatchMillis(batchMillis);
        submitSteadily(gateway, 4000);
        int earlierRequestCount = ports.getRequestCount();

        submitSteadily(gateway, 4000);

        assertThat(ports.getRequestCount() - earlierRequestCount).isCloseTo(expectedRequestCount, withinPercentage(20));
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void batchIntervalThatACensorStatesDoesNotDelayTheFailover() {
        long usualMillis = new AdmissionTest().measureFailoverMillis(0);

        assertThat(measureFailoverMillis(500)).isLessThanOrEqualTo(usualMillis + 100);
    }

    @Test
    void blamesNoValidatorForTheDelaysOfItsOwnEventLoop() {
        Gateway gateway = openGateway(GatewaySettings.DEFAULTS, Supply.STANDING);
        submitSteadily(gateway, 5000);

        ports.setTaskDelayMillis(400);
        submitSteadily(gateway, 1000);
        ports.setLatencyMillis(700);
        submitSteadily(gateway, 10_000);

        assertThat(gateway.getStatistics().failoverCount()).isZero();
    }

    @Test
    void admitsTheNewestInstructionFirstUnderOverload() {
        Gateway gateway = openGateway(GatewaySettings.DEFAULTS, Supply.OVERLOADED);
        submitInstructions(gateway, 1);
        runFor(1000);
        submitInstructions(gateway, 3);
        runFor(300);

        ports.grantCredit(0, COST);
        runFor(10);

        assertThat(listSignedIndexes()).containsExactly(3);
    }

    @Test
    void acceptsNoBacklogOnLinksWhoseValidatorsAreStarting() {
        ports.setStarting(true);
        Gateway gateway = openGateway(GatewaySettings.DEFAULTS, Supply.STANDING);

        submitInstructions(gateway, 1000);
        runFor(500);

        assertThat(listSignedIndexes()).hasSizeBetween(1, ports.getConnectionCount());
    }

    /** Submits 100 instructions per second. */
    private void submitSteadily(Gateway gateway, int durationMillis) {
        for (int index = 0; index < durationMillis / 10; index++) {
            submitInstructions(gateway, 1);
            runFor(10);
        }
    }

    /** Returns the latency of an instruction that the primary drops, while every validator states batchMillis. */
    private long measureFailoverMillis(int batchMillis) {
        Gateway gateway = openGateway(GatewaySettings.DEFAULTS, Supply.STANDING);
        ports.setBatchMillis(batchMillis);
        submitSteadily(gateway, 4000);
        runFor(1000);
        ports.setCensors(validatorIndex -> validatorIndex == 0);
        long startMillis = ports.getMillis();
        CompletableFuture<?> outcome =
                gateway.submitAsync(createPayload(results.size())).thenCompose(Submission::outcome);
        while (!outcome.isDone() && ports.getMillis() < startMillis + 30_000) {
            runFor(10);
        }
        return ports.getMillis() - startMillis;
    }

    /** Returns once it has all of its links. */
    private Gateway openGateway(GatewaySettings settings, Supply supply) {
        ports.setCapacity(1000);
        ports.setSupplies(validatorIndex -> supply);
        Gateway gateway = Gateway.open(ports, settings, GatewayStart.FIRST_USE, receipt -> {});
        runFor(40_000);
        return gateway;
    }

    private void submitInstructions(Gateway gateway, int count) {
        for (int index = 0; index < count; index++) {
            results.add(gateway.submitAsync(createPayload(results.size())));
        }
    }

    private void runFor(long durationMillis) {
        ports.runUntil(ports.getMillis() + durationMillis);
    }

    private List<Integer> listSignedIndexes() {
        return ports.listSignedEnvelopes().stream()
                .flatMap(envelope -> envelope.getPayloads().stream())
                .map(payload -> Ints.fromByteArray(payload.toByteArray()))
                .toList();
    }

    private static Bytes createPayload(int index) {
        return Bytes.wrap(Ints.toByteArray(index));
    }

    private static void assertFailure(CompletableFuture<Submission> result, ErrorCode expectedCode) {
        assertThat(result.handle((submission, failure) -> failure).getNow(null))
                .isInstanceOfSatisfying(
                        ClientException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
    }
}
