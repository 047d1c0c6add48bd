package org.nauset.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nauset.client.fake.FakeCluster.waitUntil;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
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
import org.nauset.gateway.internal.journal.Database;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.grpc.ErrorCode;

/** Durable gateways on a fake cluster. Closing a gateway writes nothing, so it leaves the journal as a crash does. */
abstract class GatewayFixture {
    static final int MAX_PENDING_SPAN = 32;
    static final int MIN_RESERVED_COUNT = 4;
    /** A key takes two sequence numbers. */
    static final int MAX_KEY_COUNT = MAX_PENDING_SPAN / 2;

    static final int RESERVED_KEY_COUNT = MIN_RESERVED_COUNT / 2;

    FakeCluster cluster;
    FakeCommittees committees;
    GatewaySettings gatewaySettings = GatewaySettings.DEFAULTS;
    int maxPendingSpan = MAX_PENDING_SPAN;
    Duration startTimeout = FakeCluster.TIMEOUT;
    Duration discoveryTimeout = FakeCluster.TIMEOUT;
    Duration journalTimeout = FakeCluster.TIMEOUT;
    Duration replayStallTimeout = SessionContext.Limits.DEFAULTS.replayStallTimeout();
    Duration runTimeout = SessionContext.Limits.DEFAULTS.runTimeout();
    List<Integer> markerOffsets = List.of(0);
    private final List<DurableGateway> gateways = new ArrayList<>();

    /** Equal names give the same journal within one test. */
    abstract JournalSettings getJournal(String name) throws Exception;

    /** Like a disk snapshot, keeps every identifier of the target. No gateway has either journal open. */
    abstract void copyJournal(String sourceName, String targetName) throws Exception;

    /** The resource with a dump of a journal that commit cbb17fb has written. */
    abstract String getFormat1DumpName();

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new FakeCluster(4, 2);
        committees = new FakeCommittees(cluster.getContext().getCommittee());
    }

    @AfterEach
    void stopCluster() {
        gateways.forEach(DurableGateway::close);
        cluster.close();
    }

    DurableGateway openGateway(JournalSettings journal, int gatewayIndex) {
        return openGateway(journal, cluster.getGatewayCredentials(gatewayIndex));
    }

    DurableGateway openGateway(JournalSettings journal, Credentials credentials) {
        DurableGateway gateway = new DurableGateway(createContext(journal, credentials), startTimeout);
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
                        .mapToObj(GatewayFixture::createPayload)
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

    /** A caller gets an outcome before its commit, which precedes the next reply. */
    static void payAndCommitKeys(DurableGateway gateway, int count) {
        payKeys(gateway, 0, count);
        assertRefused(gateway.find("unknown"), ErrorCode.NOT_FOUND);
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
            assertThatThrownBy(() -> waitForResult(reply)).hasMessageContaining("another copy of the journal");
        }
    }

    static void assertRefused(CompletableFuture<?> reply, ErrorCode expectedCode) {
        assertThatThrownBy(() -> waitForResult(reply))
                .isInstanceOfSatisfying(
                        ClientException.class,
                        error -> assertThat(error.getCode()).isEqualTo(expectedCode));
    }

    /** The key "k" + index is its reference. */
    static Bytes createPayload(long index) {
        return Bytes.wrap(("k" + index + " = 1").getBytes(StandardCharsets.US_ASCII));
    }

    void executeSql(String journalName, String sql) throws Exception {
        try (Database database = getJournal(journalName).opener.openDatabase(Digest.ZERO);
                Statement statement = database.getConnection().createStatement()) {
            statement.executeUpdate(sql);
        }
    }

    SessionContext createContext(JournalSettings journal, Credentials credentials) {
        List<Integer> offsets = markerOffsets;
        return new SessionContext(
                cluster.getContext(),
                credentials,
                gatewaySettings,
                journal,
                committees,
                new SessionContext.Limits(
                        maxPendingSpan,
                        MIN_RESERVED_COUNT,
                        discoveryTimeout,
                        journalTimeout,
                        replayStallTimeout,
                        /* markerTimeout= */ Duration.ZERO,
                        runTimeout,
                        () -> offsets));
    }

    static JournalSettings addFaults(JournalSettings journal, FaultyDatabase.Faults faults) {
        return new JournalSettings(
                id -> new FaultyDatabase(journal.opener.openDatabase(id), faults), journal.keyRetention);
    }

    List<Bytes> listOrderedPayloads() {
        return cluster.getLedger().getEntries().stream()
                .filter(entry -> entry.kind() == EntryKind.INSTRUCTION)
                .map(Entry::payload)
                .toList();
    }

    /** Orders it whatever the validators' behavior. */
    void orderCancellation(long sequence) {
        orderEntry(EntryKind.CANCELLATION, sequence, Bytes.EMPTY);
    }

    void orderEntry(EntryKind kind, long sequence, Bytes payload) {
        queueEntry(kind, sequence, payload);
        waitForEntry(sequence);
    }

    void queueEntry(EntryKind kind, long sequence, Bytes payload) {
        cluster.getLedger()
                .queueEnvelope(Envelope.createUnsigned(
                        kind, false, cluster.getGatewayCredentials(0).getClientId(), sequence, List.of(payload)));
    }

    Bytes createKeyTag(Tags.Kind kind, String key) {
        return Tags.createTag(kind, cluster.getGatewayCredentials(0).getClientId(), key);
    }

    void waitForEntry(long sequence) {
        waitUntil(() -> cluster.getLedger().getEntries().stream().anyMatch(entry -> entry.sequence() == sequence));
    }

    void endCensorship(DurableGateway censored) {
        closeConnections(censored);
        setBehavior(Behavior.HONEST);
    }

    /** No envelope of gateway arrives after this. The discovery lets the validators register its newest connections. */
    void closeConnections(DurableGateway gateway) {
        gateway.close();
        GatewayStart.discover(cluster.getContext(), cluster.getGatewayCredentials(0), FakeCluster.TIMEOUT);
        waitUntil(() -> cluster.getValidators().stream().noneMatch(FakeValidator::hasConnections));
    }

    Receipt revokeKey(Credentials credentials) {
        return new MemberClient(cluster.getContext(), cluster.getMemberCredentials(0))
                .revokeClient(credentials.getCaller().toIdentity(), FakeCluster.TIMEOUT);
    }

    static DurableSubmission submitUntilAccepted(DurableGateway gateway, int index) {
        waitUntil(() -> waitForResult(
                gateway.submit("k" + index, createPayload(index)).handle((submission, failure) -> failure == null)));
        return waitForResult(gateway.find("k" + index));
    }

    void setBehavior(Behavior behavior) {
        cluster.getValidators().forEach(validator -> validator.setBehavior(behavior));
    }

    static List<DurableSubmission> submitKeys(DurableGateway gateway, int firstIndex, int count) {
        List<CompletableFuture<DurableSubmission>> replies = IntStream.range(firstIndex, firstIndex + count)
                .mapToObj(index -> gateway.submit("k" + index, createPayload(index)))
                .toList();
        return replies.stream().map(GatewayFixture::waitForResult).toList();
    }

    /** Each key is a run of its own. */
    static List<DurableSubmission> submitKeysSeparately(DurableGateway gateway, int firstIndex, int count) {
        return IntStream.range(firstIndex, firstIndex + count)
                .mapToObj(index -> submitKeys(gateway, index, 1).get(0))
                .toList();
    }

    static Outcome waitForOutcome(CompletableFuture<DurableSubmission> reply) {
        return waitForResult(waitForResult(reply).outcome());
    }

    static <T> T waitForResult(CompletableFuture<T> future) {
        return ClientException.joinCall(future.orTimeout(FakeCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS));
    }
}
