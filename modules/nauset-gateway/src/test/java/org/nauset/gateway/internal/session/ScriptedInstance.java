package org.nauset.gateway.internal.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.nauset.client.gateway.AdmissionLimit;
import org.nauset.client.gateway.GatewayStatistics;
import org.nauset.gateway.DurableStatus.Phase;
import org.nauset.gateway.DurableSubmission;
import org.nauset.gateway.internal.journal.JournalContext;
import org.nauset.gateway.internal.journal.MemoryJournalPort;
import org.nauset.gateway.internal.migration.VerifiedHistory;
import org.nauset.gateway.internal.port.ClusterChannel;
import org.nauset.gateway.internal.port.ClusterEvent;
import org.nauset.gateway.internal.port.ClusterPort;
import org.nauset.gateway.internal.port.GatewayClock;
import org.nauset.gateway.internal.port.JournalPort;
import org.nauset.gateway.internal.port.PendingRow;
import org.nauset.gateway.internal.port.RequestSecret;
import org.nauset.gateway.internal.store.MemoryDatabase;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.SessionId;
import org.nauset.protocol.genesis.Committee;

/** A state machine whose cluster and clocks a test controls. */
final class ScriptedInstance implements ClusterPort, ClusterChannel, GatewayClock, VerifiedHistory {
    static final RequestSecret SECRET = new RequestSecret(new byte[32]);
    static final Duration KEY_RETENTION = Duration.ofDays(7);

    final GatewayStateMachine machine;
    /** The new ID of each open_session that the instance has signed. */
    final List<SessionId> attemptedIds = new ArrayList<>();
    /** Those of the current session. */
    final List<PendingRow> sentRows = new ArrayList<>();

    long wallOffsetMillis;
    long monotonicOffsetMillis;
    boolean isIsolated;
    boolean isAwaitingCredit;
    AdmissionLimit admissionLimit = AdmissionLimit.NONE;
    int waitingCount;
    boolean hasStartedWithSessions;
    /** Replaces the result of confirmCommittee, unless it is null. */
    @Nullable
    CompletableFuture<Boolean> confirmation;

    private final ScriptedLedger ledger;
    private final RequestSecret secret;
    private final List<ClusterEvent> events = new ArrayList<>();
    private @Nullable BlockHeader verifiedHeader;
    int nextOrdinal;
    private boolean isChannelOpen;

    ScriptedInstance(ScriptedLedger ledger, MemoryDatabase database, RequestSecret secret, LongSupplier nonceSource) {
        this(ledger, database, secret, nonceSource, KEY_RETENTION);
    }

    ScriptedInstance(
            ScriptedLedger ledger,
            MemoryDatabase database,
            RequestSecret secret,
            LongSupplier nonceSource,
            Duration keyRetention) {
        this.ledger = ledger;
        this.secret = secret;
        JournalPort journal =
                new MemoryJournalPort(database, new JournalContext(Digest.ZERO, Digest.ZERO, 0, secret, this));
        machine = new GatewayStateMachine(
                new InstanceContext(journal, this, this, nonceSource, secret, keyRetention), () -> {});
    }

    static PendingRow createRow(String key, String payload, long sequence) {
        return new PendingRow(
                key, SECRET.computeRequestDigest(key, encode(payload)), sequence, encode(payload), null, false);
    }

    Phase getPhase() {
        return machine.getStatus().phase();
    }

    void runStep(ClusterEvent... newEvents) {
        Collections.addAll(events, newEvents);
        machine.runStep(List.of());
    }

    /** Takes the journal if necessary, and returns the ID of the instance's attempt to replace the ledger's session. */
    SessionId attemptSession() {
        runStep();
        runStep(new ClusterEvent.SessionReported(ledger.sessionId));
        return attemptedIds.get(attemptedIds.size() - 1);
    }

    void openSession() {
        ledger.orderSession(attemptSession());
        readReceipts();
        assertThat(getPhase()).isEqualTo(Phase.ACTIVE);
    }

    void readReceipts() {
        readReceipts(ledger.receipts.size());
    }

    void readReceipts(int endOrdinal) {
        while (nextOrdinal < endOrdinal) {
            events.add(new ClusterEvent.ReceiptVerified(ledger.receipts.get(nextOrdinal++)));
        }
        runStep();
    }

    /** Reports every receipt that the instance has not read as pruned. */
    void skipReceipts() {
        skipReceipts(ledger.receipts.size());
    }

    void skipReceipts(int endOrdinal) {
        runStep();
        nextOrdinal = endOrdinal;
        ledger.firstRetainedOrdinal = endOrdinal;
        runStep(new ClusterEvent.ReceiptsPruned(false, ledger.prunedEndMillis));
    }

    CompletableFuture<DurableSubmission> submit(String key, String payload) {
        return sendRequest(Request.Kind.SUBMIT, key, payload);
    }

    CompletableFuture<DurableSubmission> sendRequest(Request.Kind kind, String key, String payload) {
        Request request = Request.create(kind, key, encode(payload), null, secret);
        machine.runStep(List.of(request));
        return request.reply();
    }

    @Override
    public Committee getCommittee() {
        return ledger.getCommittee();
    }

    @Override
    public @Nullable BlockHeader getVerifiedHeader() {
        verifiedHeader = isIsolated ? verifiedHeader : ledger.header;
        return verifiedHeader;
    }

    @Override
    public CompletableFuture<Boolean> confirmCommittee() {
        return confirmation == null ? CompletableFuture.completedFuture(!isIsolated) : confirmation;
    }

    @Override
    public CompletableFuture<Boolean> confirmSession(long sessionNumber, LongSupplier maxNextOrdinal) {
        return CompletableFuture.completedFuture(!isIsolated
                && ledger.sessionId.number() <= sessionNumber
                && ledger.receipts.size() <= maxNextOrdinal.getAsLong());
    }

    @Override
    public ClusterChannel openChannel(long fromOrdinal, Runnable wakeUpHandler) {
        if (isChannelOpen) {
            return createReadingChannel(Math.toIntExact(fromOrdinal));
        }
        isChannelOpen = true;
        nextOrdinal = Math.toIntExact(fromOrdinal);
        events.clear();
        return this;
    }

    @Override
    public List<ClusterEvent> takeEvents(int maxCount) {
        List<ClusterEvent> taken = List.copyOf(events);
        events.clear();
        return taken;
    }

    @Override
    public void endSession() {
        sentRows.clear();
    }

    @Override
    public void sendOpenSession(SessionId currentId, long nonce) {
        attemptedIds.add(currentId.createSuccessor(nonce));
    }

    @Override
    public void startSession(SessionId sessionId, long firstSequence) {
        sentRows.clear();
    }

    @Override
    public void sendRows(List<PendingRow> rows) {
        // No envelope has that ordinal.
        rows.forEach(row -> sentRows.add(row.withMinOrdinal(PendingRow.UNKNOWN_ORDINAL)));
    }

    @Override
    public AdmissionLimit getAdmissionLimit() {
        return admissionLimit;
    }

    @Override
    public void setWaitingSubmissions(int count, long waitedMillis, long commitMillis) {
        waitingCount = count;
    }

    @Override
    public GatewayStatistics getStatistics() {
        return new GatewayStatistics(0, 1000, 0, 0, 0, 0, 1, 0, isAwaitingCredit, null);
    }

    @Override
    public void close() {
        isChannelOpen = false;
    }

    @Override
    public long getWallMillis() {
        return ledger.nowMillis + wallOffsetMillis;
    }

    @Override
    public long getMonotonicMillis() {
        return ledger.nowMillis + monotonicOffsetMillis;
    }

    @Override
    public boolean hasTags(long height) {
        return true;
    }

    @Override
    public boolean hasStartedWithTags() {
        return true;
    }

    @Override
    public boolean hasStartedWithSessions() {
        return hasStartedWithSessions;
    }

    @Override
    public boolean isValidReceipt(Receipt receipt) {
        return ledger.receipts.contains(receipt);
    }

    /** A second channel, which delivers the retained receipts at once, and permits no call that sends. */
    private ClusterChannel createReadingChannel(int fromOrdinal) {
        List<ClusterEvent> receipts = ledger.receipts.stream()
                .skip(Math.max(fromOrdinal, ledger.firstRetainedOrdinal))
                .<ClusterEvent>map(ClusterEvent.ReceiptVerified::new)
                .toList();
        return Reflection.newProxy(ClusterChannel.class, (proxy, method, arguments) -> {
            assertThat(method.getName()).isIn("takeEvents", "close");
            return receipts;
        });
    }

    private static Bytes encode(String payload) {
        return Bytes.wrap(payload.getBytes(StandardCharsets.UTF_8));
    }
}
