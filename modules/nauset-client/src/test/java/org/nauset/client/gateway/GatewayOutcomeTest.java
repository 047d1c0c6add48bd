package org.nauset.client.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.client.ClientContext;
import org.nauset.client.ClusterClient;
import org.nauset.client.Credentials;
import org.nauset.client.fake.Behavior;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.member.MemberClient;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.genesis.Genesis;

/** Whatever the application does wrong, a gateway reports a true outcome or a clear error. */
class GatewayOutcomeTest {
    private FakeCluster cluster;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new FakeCluster(4, 1);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(longs = {2, 1000})
    void reportsItsOwnPaymentsAsFinalAfterTooHighAStartOrdinal(long nextOrdinal) {
        try (Gateway gateway = openEnrolledGateway(enrolKey(), new GatewayStart(nextOrdinal, 0, Map.of(), Set.of()))) {
            FakeCluster.assertAllFinal(FakeCluster.submitPayloads(gateway, 0, 4));
        }
        assertThat(cluster.getLedger().getEntries())
                .filteredOn(entry -> entry.kind() == EntryKind.INSTRUCTION)
                .hasSize(4);
    }

    @Test
    void neverTakesAnEarlierProcessesPaymentsForItsOwn() {
        try (Gateway earlier = cluster.openGateway(0)) {
            FakeCluster.assertAllFinal(FakeCluster.submitPayloads(earlier, 0, 3));
        }
        List<Outcome> outcomes = FakeCluster.submitPayloads(cluster.openGateway(0), 0, 5).stream()
                .map(FakeCluster::waitForOutcome)
                .toList();

        assertThat(outcomes)
                .filteredOn(outcome -> outcome.status() == Outcome.Status.FINAL)
                .hasSize(cluster.getLedger().getEntries().size() - 3)
                .hasSizeGreaterThanOrEqualTo(2)
                .allMatch(outcome -> outcome.receipt().leaf().position() >= 3);
    }

    @Test
    void neverTakesAnAcknowledgedPaymentForItsOwnWhenItsValidatorHidesTheHistory() {
        try (Gateway earlier = cluster.openGateway(0)) {
            FakeCluster.assertAllFinal(FakeCluster.submitPayloads(earlier, 0, 1));
        }
        cluster.getValidator(0).setBehavior(Behavior.LOW_HINT);
        Submission submission = cluster.submitBeforeFirstReceipt(new GatewayStart(1, 0, Map.of(), Set.of()), 1)
                .get(0);

        assertThat(FakeCluster.waitForOutcome(submission).status()).isEqualTo(Outcome.Status.CONFLICT);
    }

    @Test
    void copiesPayloadsFromAReusedBuffer() {
        byte[] buffer = {0};
        GatewayStart start = new GatewayStart(0, 1, Map.of(0L, Bytes.wrap(buffer)), Set.of());
        buffer[0] = 1;
        Gateway gateway = cluster.openGateway(0, GatewaySettings.DEFAULTS, start, receipt -> {});
        Submission second = gateway.submit(Bytes.wrap(buffer), sequence -> buffer[0] = 2);
        Submission third = gateway.submit(2, Bytes.wrap(buffer));
        buffer[0] = 3;

        FakeCluster.assertAllFinal(List.of(gateway.getResumedSubmissions().get(0), second, third));
        assertThat(cluster.getLedger().getEntries())
                .hasSize(3)
                .allMatch(entry -> entry.payload().toByteArray()[0] == entry.sequence());
    }

    @Test
    void keepsTheOutcomeAfterACallersTimeout() {
        cluster.setMaxBlockEnvelopes(0);
        Submission submission = cluster.openGateway(0).submit(Bytes.EMPTY);
        assertThat(submission.outcome().orTimeout(1, TimeUnit.MILLISECONDS)).failsWithin(FakeCluster.TIMEOUT);
        cluster.setMaxBlockEnvelopes(1);

        FakeCluster.assertAllFinal(List.of(submission));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failsABlockingCallInTheListener(boolean callsDiscovery) {
        AtomicReference<Gateway> gateway = new AtomicReference<>();
        gateway.set(cluster.openGateway(0, GatewaySettings.DEFAULTS, GatewayStart.FIRST_USE, receipt -> {
            if (callsDiscovery) {
                discoverStart();
            } else {
                gateway.get().submit(Bytes.EMPTY).outcome().join();
            }
        }));

        assertThatThrownBy(() -> FakeCluster.waitForOutcome(gateway.get().submit(Bytes.EMPTY)))
                .hasMessageContaining("would deadlock in a callback");
    }

    @Test
    void refusesASequenceNumberBeyondTheWindow() {
        Gateway gateway = cluster.openGateway(0);

        assertThatThrownBy(() -> gateway.submit(65_536, Bytes.EMPTY))
                .hasMessageStartingWith("BEYOND_WINDOW: sequence=65536");
        assertThat(gateway.submit(Bytes.EMPTY).sequence()).isZero();
    }

    @Test
    void namesAnotherClustersGenesisFile() {
        Map<Integer, NetworkAddress> addresses = Maps.toMap(
                List.of(0, 1, 2, 3), index -> cluster.getValidator(index).getAddress());
        Genesis otherGenesis =
                DealtCluster.dealLocalCluster(4, 1, new Random(2)).genesis();
        try (ClientContext context = ClientContext.open(otherGenesis, addresses, List.of(), 1);
                Gateway gateway = Gateway.open(
                        context,
                        cluster.getGatewayCredentials(0),
                        GatewaySettings.DEFAULTS,
                        GatewayStart.FIRST_USE,
                        receipt -> {})) {
            assertThat(gateway.waitForConnection())
                    .failsWithin(FakeCluster.TIMEOUT)
                    .withThrowableThat()
                    .withMessageContaining("another cluster's genesis file");
        }
    }

    @Test
    void discoversAGapBelowAPrunedReceipt() {
        submitAndPrune(0, 2);

        assertThat(discoverStart()).isEqualTo(new GatewayStart(2, 3, Map.of(), Set.of(1L)));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1})
    void reportsThatARepeatedNumbersReceiptIsPruned(long nextOrdinal) {
        submitAndPrune(0);
        Gateway gateway = cluster.openGateway(
                0, GatewaySettings.DEFAULTS, new GatewayStart(nextOrdinal, 1, Map.of(), Set.of()), receipt -> {});

        assertThatThrownBy(() -> FakeCluster.waitForOutcome(gateway.submit(0, Bytes.EMPTY)))
                .hasMessageStartingWith("PRUNED");
    }

    @Test
    void startsANewKeyWhoseEnrolmentReceiptIsPruned() {
        Credentials credentials = enrolKey();
        submitAndPrune(0);

        try (Gateway gateway = openEnrolledGateway(credentials, GatewayStart.FIRST_USE)) {
            FakeCluster.assertAllFinal(FakeCluster.submitPayloads(gateway, 0, 2));
        }
    }

    @Test
    void reportsAPrunedReceiptOnlyOnceNoValidatorRetainsIt() {
        submitAndPrune(0);
        try (ClusterClient client = new ClusterClient(cluster.getContext(), cluster.getGatewayCredentials(0))) {
            assertThatThrownBy(() -> client.findReceipt(0)).hasMessageStartingWith("PRUNED");
            assertThat(client.findReceipt(1)).isEmpty();

            cluster.getValidator(3).setFirstRetainedPosition(0);
            assertThat(client.findReceipt(0).orElseThrow().leaf().position()).isZero();

            cluster.getValidator(3).setBehavior(Behavior.LOW_HINT);
            assertThatThrownBy(() -> client.findReceipt(0)).hasMessageStartingWith("PRUNED");
        }
    }

    @Test
    void namesTheValidatorThatWithholdsItsStart() {
        submitAndPrune(0);
        cluster.getValidator(0).setFirstRetainedPosition(0);
        cluster.getValidator(0).setBehavior(Behavior.WITHHOLD);
        Gateway gateway = cluster.openGateway(
                0, GatewaySettings.DEFAULTS, new GatewayStart(0, 1, Map.of(), Set.of()), receipt -> {});

        assertThatThrownBy(() -> FakeCluster.waitForOutcome(gateway.submit(Bytes.EMPTY)))
                .hasMessageStartingWith("UNAVAILABLE")
                .hasMessageContaining("validatorIndexes=[0] have not answered");
    }

    @Test
    void reportsAUsedNumberAlthoughItsValidatorWithholdsReceipts() {
        try (Gateway earlier = cluster.openGateway(0)) {
            FakeCluster.assertAllFinal(FakeCluster.submitPayloads(earlier, 0, 1));
        }
        cluster.getValidator(0).setBehavior(Behavior.WITHHOLD);

        Submission submission =
                cluster.submitBeforeFirstReceipt(GatewayStart.FIRST_USE, 1).get(0);

        assertThat(FakeCluster.waitForOutcome(submission).status()).isEqualTo(Outcome.Status.CONFLICT);
        assertThat(cluster.getLedger().getEntries()).hasSize(1);
    }

    @Test
    void reportsARevocationWhoseReceiptAnEarlierProcessAcknowledged() {
        Credentials credentials = enrolKey();
        new MemberClient(cluster.getContext(), cluster.getMemberCredentials(0))
                .revokeClient(credentials.getCaller().toIdentity(), FakeCluster.TIMEOUT);

        // Sequence numbers 0 and 1 ended as REVOKED.
        try (Gateway gateway = openEnrolledGateway(credentials, new GatewayStart(2, 2, Map.of(), Set.of()))) {
            assertThatThrownBy(() -> FakeCluster.waitForOutcome(gateway.submit(Bytes.EMPTY)))
                    .hasMessageStartingWith("REVOKED");
        }
    }

    @Test
    void acceptsAtItsLimitTheNumberThatAllOthersWaitFor() {
        GatewaySettings settings = GatewaySettings.DEFAULTS.withOrdered(true).withMaxInFlightInstructions(2);
        Gateway gateway = cluster.openGateway(0, settings, GatewayStart.FIRST_USE, receipt -> {});
        Submission second = gateway.submit(1, Bytes.EMPTY);
        Submission third = gateway.submit(2, Bytes.EMPTY);
        assertThatThrownBy(() -> gateway.submit(3, Bytes.EMPTY)).hasMessageStartingWith("OVERLOADED");

        FakeCluster.assertAllFinal(List.of(gateway.submit(0, Bytes.EMPTY), second, third));
    }

    @ParameterizedTest
    @EnumSource(names = {"CENSOR", "SILENT"})
    void failsOpenOutcomesWhenTheContextIsClosedFirst(Behavior behavior) {
        cluster.getValidators().forEach(validator -> validator.setBehavior(behavior));
        Gateway gateway = cluster.openGateway(0);
        Submission submission = gateway.submit(Bytes.EMPTY);
        gateway.waitForConnection().join();

        cluster.getContext().close();

        assertThatThrownBy(() -> FakeCluster.waitForOutcome(submission))
                .hasMessageContaining("ClientContext is closed");
    }

    @Test
    void failsAQueryOnAClosedContext() {
        try (ClusterClient client = new ClusterClient(cluster.getContext(), cluster.getGatewayCredentials(0))) {
            cluster.getContext().close();

            assertThat(CompletableFuture.supplyAsync(() -> client.getStatus(0)))
                    .failsWithin(FakeCluster.TIMEOUT)
                    .withThrowableThat()
                    .withMessageContaining("UNAVAILABLE: the ClientContext is closed");
        }
    }

    private void submitAndPrune(long... sequences) {
        try (Gateway gateway = cluster.openGateway(0)) {
            FakeCluster.assertAllFinal(LongStream.of(sequences)
                    .mapToObj(sequence -> gateway.submit(sequence, Bytes.EMPTY))
                    .toList());
        }
        int entryCount = cluster.getLedger().getEntries().size();
        cluster.getValidators().forEach(validator -> validator.setFirstRetainedPosition(entryCount));
    }

    private GatewayStart discoverStart() {
        return GatewayStart.discover(cluster.getContext(), cluster.getGatewayCredentials(0), FakeCluster.TIMEOUT);
    }

    private Credentials enrolKey() {
        Credentials credentials = Credentials.create(CallerRole.GATEWAY, 0, new byte[32]);
        new MemberClient(cluster.getContext(), cluster.getMemberCredentials(0))
                .enrolClient(credentials.getCaller().toIdentity(), FakeCluster.TIMEOUT);
        return credentials;
    }

    private Gateway openEnrolledGateway(Credentials credentials, GatewayStart start) {
        return Gateway.open(cluster.getContext(), credentials, GatewaySettings.DEFAULTS, start, receipt -> {});
    }
}
