package org.nauset.client.gateway;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.Delivery;
import org.nauset.client.gateway.EnvelopeBatcher.PendingEnvelope;
import org.nauset.client.internal.routing.GatewayPorts;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.SessionId;
import org.nauset.protocol.envelope.SessionStart;
import org.nauset.protocol.grpc.ErrorCode;

/** Runs one {@link SessionChannel} on its ports. */
final class SessionDriver extends AbstractGatewayDriver {
    /** Exceeds the time in which the router learns from a quorum that a receipt is pruned. */
    private static final long RECEIPT_TIMEOUT_MILLIS = 20_000;

    final SessionAdmission admission;

    private final SessionChannel.Listener listener;
    private final int maxInFlightCount;
    private final long fromOrdinal;
    private final SessionIdPoll sessionIdPoll;
    private final RetainedOrdinalSearch ordinalSearch;

    /** By sequence number, what is being sent. The caller bounds it. */
    private final Map<Long, PendingInstruction> instructions = new TreeMap<>();

    /** The numbers that the delivered receipts have used or freed. The caller may send one before it has processed the receipt. */
    private final RangeSet<Long> closedSequences = TreeRangeSet.create();

    /** NONE unless a session is started. */
    private SessionId sessionId = SessionId.NONE;

    /** That of the last open_session receipt. */
    private long newestSessionNumber;

    private @Nullable PendingEnvelope openSessionEnvelope;
    private volatile int inFlightCount;
    private volatile int inFlightLimit;
    private boolean isFlushScheduled;
    private boolean isPaused;
    private boolean isRevoked;
    private boolean hasReadFromStart;

    /** Since when validators have reported a session beyond the receipts, without a further receipt; or Long.MAX_VALUE. */
    private long stallMillis = Long.MAX_VALUE;

    /** Whether the search runs beside the router, which has no quorum's answer. */
    private boolean isSearchTentative;

    SessionDriver(GatewayPorts ports, GatewaySettings settings, long fromOrdinal, SessionChannel.Listener listener) {
        super(ports, settings, fromOrdinal);
        this.listener = listener;
        this.fromOrdinal = fromOrdinal;
        maxInFlightCount = settings.maxInFlightInstructions();
        inFlightLimit = maxInFlightCount;
        hasReadFromStart = fromOrdinal == 0;
        admission = new SessionAdmission(router, listener::handleAdmissionChange);
        router.setWaitingInstructions(admission);
        sessionIdPoll = new SessionIdPoll(ports, this::handleSessionId, this::handleEvent);
        ordinalSearch = new RetainedOrdinalSearch(ports, this::handleRetainedOrdinal, this::handleEvent);
    }

    /** Thread-safe. */
    void scheduleCommand(Runnable command) {
        scheduleTask(
                0,
                () -> runGuarded(() -> {
                    command.run();
                    if (!isFlushScheduled) {
                        isFlushScheduled = true;
                        scheduleFlush();
                    }
                }));
    }

    /** Thread-safe. */
    GatewayStatistics createStatistics() {
        return GatewayStatistics.create(inFlightCount, inFlightLimit, 0, getRouterStatistics());
    }

    void endSession() {
        sessionId = SessionId.NONE;
        admission.endSession();
        releaseOpenSession(null);
        releaseInstructions();
    }

    void sendOpenSession(SessionId currentId, long nonce) {
        endSession();
        if (isUsable(currentId)) {
            openSessionEnvelope = batcher.addOpenSession(currentId, nonce);
        }
    }

    void startSession(SessionId startedId) {
        endSession();
        sessionId = startedId;
        batcher.setFormat(WireFormat.V4, startedId);
        sessionIdPoll.stopPolling();
    }

    void sendInstructions(List<SessionChannel.Instruction> sent) {
        if (sessionId.isNone()) {
            throw new IllegalStateException("instructions were sent before startSession");
        }
        batcher.setParameters(ports.getCommittee().parameters());
        for (SessionChannel.Instruction item : sent) {
            admission.recordSequence(item.sequence());
            if (isUsable(sessionId) && !closedSequences.contains(item.sequence())) {
                PendingInstruction instruction = instructions.computeIfAbsent(
                        item.sequence(),
                        sequence -> new PendingInstruction(sequence, item.payload(), item.attributes(), true, false));
                addToBatch(new Request(instruction, item.isCancelled()));
            }
        }
        inFlightCount = instructions.size();
    }

    void setReceiptsPaused(boolean pauses) {
        if (pauses != isPaused) {
            isPaused = pauses;
            continueReceipts(router.getNextOrdinal());
        }
    }

    @Override
    public void handleConnected() {}

    @Override
    public void handleReceipt(Receipt receipt) {
        super.handleReceipt(receipt);
        if (isClosed()) {
            return;
        }
        stallMillis = Long.MAX_VALUE;
        if (isSearchTentative) {
            isSearchTentative = false;
            ordinalSearch.stopSearch();
        }
        EntryLeaf leaf = receipt.leaf();
        SessionStart start = leaf.attributes().getSessionStart();
        if (start != null) {
            handleSessionStart(start, receipt);
        } else if (leaf.kind().usesGatewaySequence()) {
            closedSequences.add(Range.closedOpen(leaf.sequence(), leaf.sequence() + 1));
            PendingInstruction instruction = instructions.remove(leaf.sequence());
            PendingEnvelope pending = instruction == null ? null : instruction.envelope;
            Delivery delivery = pending == null ? null : router.findDelivery(pending.envelope);
            if (delivery != null) {
                listener.handleDelivery(leaf.ordinal(), delivery);
            }
            releaseEnvelope(pending, receipt);
            inFlightCount = instructions.size();
        } else if (leaf.kind() == EntryKind.REVOCATION) {
            handleRevocation();
        }
        if (leaf.ordinal() >= fromOrdinal || isRevoked) {
            listener.handleReceipt(receipt);
        }
    }

    @Override
    public void handlePrunedOrdinal(ClientException error) {
        router.pauseReceipts();
        isSearchTentative = false;
        ordinalSearch.startSearch(router.getNextOrdinal());
    }

    /** The revocation of a key that was never enrolled has the ordinal of the enrolment, which a caller usually skips. */
    @Override
    void handleConclusiveError(ClientException error) {
        if (error.getCode() == ErrorCode.REVOKED
                && !hasReadFromStart
                && router.getNextOrdinal() == countEnrolments(ports)) {
            hasReadFromStart = true;
            continueReceipts(0);
        } else {
            close(error);
        }
    }

    @Override
    long runStep(long nowMillis) {
        long dueMillis = isRevoked ? Long.MAX_VALUE : runRouterStep(0);
        inFlightLimit = Math.min(maxInFlightCount, router.computeInFlightLimit(nowMillis));
        dueMillis = Math.min(dueMillis, admission.updateLimit(nowMillis));
        dueMillis = Math.min(dueMillis, ordinalSearch.runStep(nowMillis));
        return sessionId.isNone() && !isRevoked ? Math.min(dueMillis, sessionIdPoll.runStep()) : dueMillis;
    }

    @Override
    void flushRequests() {
        isFlushScheduled = false;
        admission.recordFlush();
        signBatches();
    }

    @Override
    boolean isResumed(Envelope envelope) {
        // Its receipt may follow a long replay of earlier ones.
        return envelope.getKind() == EntryKind.OPEN_SESSION;
    }

    @Override
    void handleClose(ClientException reason) {
        listener.handleClose(reason);
    }

    @Override
    void closeQueries() {
        sessionIdPoll.stopPolling();
        ordinalSearch.stopSearch();
    }

    /** False if the receipts show that no envelope with this ID can become final. */
    private boolean isUsable(SessionId id) {
        return id.number() >= newestSessionNumber && !isRevoked;
    }

    /** If more than f validators are silent towards the gateway, the router waits for ever for a receipt that the others have pruned. */
    private void handleSessionId(SessionId reportedId) {
        if (isPaused || ordinalSearch.isRunning() || reportedId.number() <= newestSessionNumber) {
            stallMillis = Long.MAX_VALUE;
        } else if (stallMillis == Long.MAX_VALUE) {
            stallMillis = ports.getMillis();
        } else if (ports.getMillis() - stallMillis >= RECEIPT_TIMEOUT_MILLIS) {
            isSearchTentative = true;
            ordinalSearch.startSearch(router.getNextOrdinal());
        }
        listener.handleSessionId(reportedId);
    }

    private void handleSessionStart(SessionStart start, Receipt receipt) {
        newestSessionNumber = start.sessionId().number();
        closedSequences.add(Range.lessThan(start.firstSequence()));
        if (openSessionEnvelope != null && !isUsable(openSessionEnvelope.envelope.getSessionId())) {
            boolean isOwn = openSessionEnvelope.envelope.decodeOpenedSessionId().equals(start.sessionId());
            releaseOpenSession(isOwn ? receipt : null);
        }
        if (!isUsable(sessionId)) {
            releaseInstructions();
        }
    }

    private void handleRetainedOrdinal(long ordinal, boolean includesRevocation, long prunedEndMillis) {
        boolean skipsReceipts = ordinal != router.getNextOrdinal();
        if (includesRevocation) {
            handleRevocation();
        } else {
            continueReceipts(ordinal);
        }
        if (skipsReceipts) {
            listener.handlePrunedReceipts(includesRevocation, prunedEndMillis);
        }
    }

    private void continueReceipts(long ordinal) {
        router.restartReceipts(ordinal);
        if (isPaused || (ordinalSearch.isRunning() && !isSearchTentative)) {
            router.pauseReceipts();
        }
    }

    private void handleRevocation() {
        isRevoked = true;
        releaseOpenSession(null);
        releaseInstructions();
        router.close();
        closeQueries();
    }

    private void releaseOpenSession(@Nullable Receipt streamedReceipt) {
        releaseEnvelope(openSessionEnvelope, streamedReceipt);
        openSessionEnvelope = null;
    }

    private void releaseInstructions() {
        // An instruction without an envelope would otherwise get one later, which nothing releases.
        batcher.closeBatch();
        instructions.values().forEach(instruction -> releaseEnvelope(instruction.envelope, null));
        instructions.clear();
        inFlightCount = 0;
    }
}
