package org.nauset.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.nauset.client.fake.FakeCluster.waitUntil;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.fake.Behavior;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.fake.FakeValidator;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.client.gateway.Outcome;
import org.nauset.client.member.MemberClient;
import org.nauset.gateway.DurableStatus.Phase;
import org.nauset.gateway.internal.cluster.NetworkClusterPort;
import org.nauset.gateway.internal.port.ClusterPort;
import org.nauset.gateway.internal.port.GatewayClock;
import org.nauset.gateway.internal.store.DatabaseFaults;
import org.nauset.gateway.internal.store.TestDatabases;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.SessionId;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.version.ProtocolRules;

/**
 * Durable gateways on a fake cluster. Closing a gateway writes nothing, so it leaves the journal as a crash does.
 * The key "k" + index has the payload of that index.
 */
abstract class GatewayFixture {
    static final int KEY_COUNT = 16;
    /** The documented command. */
    static final String ACCEPT_UNKNOWN_KEYS_SQL = "UPDATE nauset_gateway SET unattributed_millis = 0, generation = 0";

    FakeCluster cluster;
    TestDatabases databases;
    final DatabaseFaults faults = new DatabaseFaults();
    GatewaySettings gatewaySettings = GatewaySettings.DEFAULTS.withMaxEnvelopeInstructions(1);
    Duration startTimeout = FakeCluster.TIMEOUT;
    Duration wallOffset = Duration.ZERO;
    /** Added to both clocks, also of running instances. */
    final AtomicLong skippedMillis = new AtomicLong();

    Duration journalTimeout = FakeCluster.TIMEOUT;
    /** What the instances take for the cluster's limit; 0 for the real one. */
    volatile int maxPayloadBytes;
    /** Replaces the confirmation of that limit, unless it is null. */
    volatile BooleanSupplier limitConfirmation;

    /** All that the validators have received, and so may order at any later time. */
    private final List<Envelope> receivedEnvelopes = new CopyOnWriteArrayList<>();

    private final List<DurableGateway> gateways = new ArrayList<>();

    @Parameter
    TestDatabases.Product product;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        databases = product.createDatabases(directory);
        replaceCluster(ProtocolRules.SESSION_VERSION);
    }

    @AfterEach
    void stopCluster() {
        gateways.forEach(DurableGateway::close);
        cluster.close();
    }

    void replaceCluster(int protocolVersion) throws IOException {
        if (cluster != null) {
            cluster.close();
        }
        cluster = new FakeCluster(4, 2, List.of(), protocolVersion);
        cluster.getLedger().certifiesEmptyBlocks = true;
        cluster.getValidators().forEach(validator -> validator.envelopeListener = receivedEnvelopes::add);
    }

    JournalSettings getJournal(String name) throws Exception {
        return new JournalSettings(databases.getConnector(name), JournalSettings.DEFAULT_KEY_RETENTION);
    }

    JournalSettings addFaults(JournalSettings journal) {
        return new JournalSettings(faults.wrapConnector(journal.connector), journal.keyRetention);
    }

    private record OffsetClock(GatewayClock clock, Duration wallOffset, AtomicLong skippedMillis)
            implements GatewayClock {
        @Override
        public long getWallMillis() {
            return clock.getWallMillis() + wallOffset.toMillis() + skippedMillis.get();
        }

        @Override
        public long getMonotonicMillis() {
            return clock.getMonotonicMillis() + skippedMillis.get();
        }
    }

    DurableGateway openGateway(JournalSettings journal) {
        return openGateway(journal, cluster.getGatewayCredentials(0));
    }

    DurableGateway openGateway(JournalSettings journal, Credentials credentials) {
        DurableGateway gateway = new DurableGateway(
                cluster.getContext(),
                credentials,
                journal,
                () -> openClusterPort(credentials),
                new OffsetClock(new SystemClock(), wallOffset, skippedMillis),
                journalTimeout,
                startTimeout);
        gateways.add(gateway);
        return gateway;
    }

    DurableGateway openActiveGateway(String journalName) throws Exception {
        DurableGateway gateway = openGateway(getJournal(journalName));
        waitForPhase(gateway, Phase.ACTIVE);
        return gateway;
    }

    /** The validators censor from now on. Returns once one has the instance's open_session. */
    DurableGateway openRecoveringGateway(String journalName) throws Exception {
        setBehavior(Behavior.CENSOR);
        int attemptCount = listSessionAttempts().size();
        startTimeout = Duration.ZERO;
        DurableGateway gateway = openGateway(getJournal(journalName));
        startTimeout = FakeCluster.TIMEOUT;
        waitUntil(() -> listSessionAttempts().size() > attemptCount);
        waitForPhase(gateway, Phase.RECOVERING);
        return gateway;
    }

    /** Kills an instance before it has the receipt of its open_session. */
    void interruptStart(String journalName, boolean isSessionOpened) throws Exception {
        endCensorship(openRecoveringGateway(journalName));
        if (isSessionOpened) {
            List<Envelope> attempts = listSessionAttempts();
            cluster.orderEnvelope(attempts.get(attempts.size() - 1));
        }
    }

    /** Kills gateway while count keys are pending, whose instructions a validator withholds. */
    void withholdKeys(DurableGateway gateway, int firstIndex, int count) {
        setBehavior(Behavior.CENSOR);
        submitKeys(gateway, firstIndex, count);
        IntStream.range(firstIndex, firstIndex + count).forEach(this::waitForInstruction);
        endCensorship(gateway);
    }

    void orderWithheldKey(int index) {
        cluster.orderEnvelope(waitForInstruction(index));
    }

    Envelope waitForInstruction(int index) {
        Predicate<Envelope> hasPayload = envelope -> envelope.getPayloads().contains(createPayload(index));
        waitUntil(() -> receivedEnvelopes.stream().anyMatch(hasPayload));
        return receivedEnvelopes.stream().filter(hasPayload).findFirst().orElseThrow();
    }

    /** After the validators have released all that they withhold, the order has each of the first payloadCount payloads once, and no other. */
    void assertOrderedOnce(int payloadCount) {
        receivedEnvelopes.forEach(cluster.getLedger()::queueEnvelope);
        Digest otherId = cluster.getGatewayCredentials(1).getClientId();
        long sequence = cluster.getLedger().getEntries().size();
        cluster.getLedger().isAtGapLimit = false;
        cluster.getLedger()
                .queueEnvelope(Envelope.createUnsigned(
                        EntryKind.CANCELLATION, false, otherId, sequence, List.of(Bytes.EMPTY)));
        waitUntil(() -> cluster.getLedger().getEntries().stream()
                .anyMatch(entry -> entry.clientId().equals(otherId) && entry.sequence() == sequence));
        assertThat(listOrderedPayloads())
                .containsExactlyInAnyOrderElementsOf(LongStream.range(0, payloadCount)
                        .mapToObj(GatewayFixture::createPayload)
                        .toList());
    }

    List<Bytes> listOrderedPayloads() {
        return cluster.getLedger().getEntries().stream()
                .filter(entry -> entry.kind() == EntryKind.INSTRUCTION)
                .map(Entry::payload)
                .toList();
    }

    void endCensorship(DurableGateway censored) {
        closeConnections(censored);
        setBehavior(Behavior.HONEST);
    }

    /** No envelope of gateway arrives after this. The discovery lets the validators register its newest connections. */
    void closeConnections(DurableGateway gateway) {
        gateway.close();
        GatewayStart.discover(cluster.getContext(), cluster.getGatewayCredentials(1), FakeCluster.TIMEOUT);
        waitUntil(() -> cluster.getValidators().stream().noneMatch(FakeValidator::hasConnections));
    }

    Receipt revokeKey(Credentials credentials) {
        return new MemberClient(cluster.getContext(), cluster.getMemberCredentials(0))
                .revokeClient(credentials.getCaller().toIdentity(), FakeCluster.TIMEOUT);
    }

    void setBehavior(Behavior behavior) {
        cluster.getValidators().forEach(validator -> validator.setBehavior(behavior));
    }

    void pruneHistory() {
        retainHistory(cluster.getLedger().getEntries().size());
    }

    void retainHistory(long firstPosition) {
        cluster.getValidators().forEach(validator -> validator.setFirstRetainedPosition(firstPosition));
    }

    static void waitForPhase(DurableGateway gateway, Phase phase) {
        waitUntil(() -> gateway.getStatus().phase() == phase);
    }

    static void payKeys(DurableGateway gateway, int firstIndex, int count) {
        for (DurableSubmission submission : submitKeys(gateway, firstIndex, count)) {
            assertThat(waitForResult(submission.outcome()).status()).isEqualTo(Outcome.Status.FINAL);
        }
    }

    /** A caller gets an outcome before its commit, which precedes the next reply. */
    static void payAndCommitKeys(DurableGateway gateway, int count) {
        payKeys(gateway, 0, count);
        assertNotFound(gateway, "unknown");
    }

    /** Like a caller, repeats the lookup if the validators' confirmation is late. */
    static void assertNotFound(DurableGateway gateway, String key) {
        waitUntil(() -> {
            ClientException error = assertThrows(ClientException.class, () -> waitForResult(gateway.find(key)));
            if (error.getCode() != ErrorCode.NOT_FOUND) {
                assertThat(error).hasMessageContaining("no quorum of validators has confirmed");
            }
            return error.getCode() == ErrorCode.NOT_FOUND;
        });
    }

    static void assertAmbiguous(DurableGateway gateway, int index) {
        assertThatThrownBy(() -> waitForResult(gateway.submit("k" + index, createPayload(index))))
                .cause()
                .isInstanceOf(AmbiguousKeyException.class)
                .hasMessageContaining("cannot attribute");
    }

    static void assertUnknownOutcome(DurableGateway gateway, int index) {
        String key = "k" + index;
        for (CompletableFuture<DurableSubmission> reply :
                List.of(gateway.find(key), gateway.cancel(key), gateway.submit(key, createPayload(index)))) {
            assertRefused(reply, ErrorCode.PRUNED);
            assertThatThrownBy(() -> waitForResult(reply)).hasMessageContaining("key_digest=");
        }
    }

    static void assertConflict(CompletableFuture<DurableSubmission> reply) {
        assertThatThrownBy(() -> waitForResult(reply)).hasCauseInstanceOf(KeyConflictException.class);
    }

    static void assertRefused(CompletableFuture<?> reply, ErrorCode expectedCode) {
        assertThatThrownBy(() -> waitForResult(reply))
                .isInstanceOfSatisfying(
                        ClientException.class,
                        error -> assertThat(error.getCode()).isEqualTo(expectedCode));
    }

    static Bytes createPayload(long index) {
        return Bytes.wrap(("k" + index + " = 1").getBytes(StandardCharsets.US_ASCII));
    }

    static DurableSubmission submitUntilAccepted(DurableGateway gateway, int index) {
        waitUntil(() -> waitForResult(
                gateway.submit("k" + index, createPayload(index)).handle((submission, failure) -> failure == null)));
        return waitForResult(gateway.find("k" + index));
    }

    static List<DurableSubmission> submitKeys(DurableGateway gateway, int firstIndex, int count) {
        List<CompletableFuture<DurableSubmission>> replies = IntStream.range(firstIndex, firstIndex + count)
                .mapToObj(index -> gateway.submit("k" + index, createPayload(index)))
                .toList();
        return replies.stream().map(GatewayFixture::waitForResult).toList();
    }

    static Outcome waitForOutcome(CompletableFuture<DurableSubmission> reply) {
        return waitForResult(waitForResult(reply).outcome());
    }

    static <T> T waitForResult(CompletableFuture<T> future) {
        return ClientException.joinCall(future.orTimeout(FakeCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS));
    }

    private List<Envelope> listSessionAttempts() {
        Set<SessionId> sessionIds = new HashSet<>();
        return receivedEnvelopes.stream()
                .filter(envelope -> envelope.getKind() == EntryKind.OPEN_SESSION
                        && sessionIds.add(envelope.decodeOpenedSessionId()))
                .toList();
    }

    private ClusterPort openClusterPort(Credentials credentials) {
        ClusterPort port = new NetworkClusterPort(cluster.getContext(), credentials, gatewaySettings);
        return Reflection.newProxy(ClusterPort.class, (proxy, method, arguments) -> {
            if (method.getName().equals("confirmCommittee") && limitConfirmation != null) {
                return CompletableFuture.completedFuture(limitConfirmation.getAsBoolean());
            }
            Object result = DatabaseFaults.invokeMethod(port, method, arguments);
            return result instanceof Committee committee && maxPayloadBytes > 0 ? applyPayloadLimit(committee) : result;
        });
    }

    private Committee applyPayloadLimit(Committee committee) {
        ProtocolParameters base = committee.parameters();
        ProtocolParameters parameters = new ProtocolParameters(
                maxPayloadBytes,
                base.maxEnvelopeBytes(),
                base.maxUnitBytes(),
                base.maxUnitEnvelopes(),
                base.maxUnitInstructions(),
                base.fixedVotes(),
                base.priorityTierSize(),
                base.gcDepth(),
                base.sequenceWindow(),
                base.snapshotInterval(),
                base.maxGatewaysPerMember(),
                base.maxReadersPerMember());
        return new Committee(
                committee.epoch(),
                committee.protocolVersion(),
                parameters,
                committee.members(),
                committee.nextMemberIndex());
    }
}
