package org.nauset.gateway.internal.session;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nauset.client.gateway.AdmissionLimit;
import org.nauset.gateway.DurableStatus;
import org.nauset.gateway.DurableStatus.Phase;
import org.nauset.gateway.internal.port.ClusterChannel;
import org.nauset.gateway.internal.port.ClusterEvent;
import org.nauset.gateway.internal.port.HeldJournal;
import org.nauset.gateway.internal.port.JournalException;
import org.nauset.gateway.internal.port.PendingRow;
import org.nauset.gateway.internal.port.RequestDigest;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.CheckedSession;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.SessionId;
import org.nauset.protocol.envelope.SessionStart;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One period in which an instance holds the journal. Each step is one transaction; replies and signatures follow its commit. */
final class JournalHolder implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(JournalHolder.class);
    /** A block's receipts arrive at once. Spread over several transactions, they delay no request for long. */
    private static final int MIN_STEP_EVENT_COUNT = 256;

    private static final int RECOVERY_STEP_EVENT_COUNT = 4096;
    /**
     * A takeover would only restart the search for retained receipts, which waits for silent validators, or the wait for credit.
     * But the only validators that this instance reaches may be lagging or lying.
     */
    static final long PROGRESS_TIMEOUT_MILLIS = 60_000;

    /** Twenty idle rounds, and enough for the search for a validator that answers. */
    private static final long ADVANCE_TIMEOUT_MILLIS = 10_000;

    private final InstanceContext context;
    private final HeldJournal journal;
    private final PendingTable table;
    private final KeyRecords records;
    private final SessionOpener opener;
    private final SuspensionDetector suspensionDetector;
    private final ConflictingRequests conflictingRequests;
    private final WaitingRequests waitingRequests;
    private final Runnable wakeUpHandler;
    private final PrunedRangeReader prunedRangeReader;
    private final OversizedRows oversizedRows;

    private ClusterChannel channel;
    private SessionState state = SessionState.OPENING;
    /** The ordinal after the start of the open session if that is a {@link CheckedSession}, or else 0. */
    private long firstCheckedOrdinal;

    /** Null unless the replay is beyond the key retention, and looks ahead. */
    private @Nullable ExpiredEntrySearch expiredEntrySearch;

    private boolean hasSearchedExpiredEntries;
    /** Describes the entry by which another process has used the gateway key. */
    private @Nullable String foreignEntry;

    private long publishedHeight;
    private long recentStepMillis;

    /** That of the last {@link ClusterEvent.ReceiptsPruned}, until the next receipt. */
    private long prunedEndMillis = Long.MAX_VALUE;
    /** When the last receipt arrived, or else when the wait for a session or an outcome began. */
    private long progressMillis;

    private long verifiedHeight;

    /** When the last receipt or a higher checkpoint arrived. */
    private long advanceMillis;

    JournalHolder(InstanceContext context, HeldJournal journal, Runnable wakeUpHandler) throws JournalException {
        this.context = context;
        this.journal = journal;
        this.wakeUpHandler = wakeUpHandler;
        table = new PendingTable(journal.readPendingRows());
        records = new KeyRecords(context, journal, table);
        opener = new SessionOpener(context);
        prunedRangeReader = new PrunedRangeReader(context, records, wakeUpHandler);
        oversizedRows = new OversizedRows(context, table);
        suspensionDetector = new SuspensionDetector(context.clock());
        conflictingRequests = new ConflictingRequests(context.clock(), table);
        waitingRequests = new WaitingRequests(context.clock());
        publishedHeight = context.getVerifiedHeight();
        progressMillis = context.clock().getMonotonicMillis();
        advanceMillis = progressMillis;
        channel = context.cluster().openChannel(records.getNextOrdinal(), wakeUpHandler);
        if (records.getRevocation() != null) {
            enterRevokedState(SessionState.REVOKED);
        }
    }

    /** Returns whether events may remain. */
    boolean runStep(List<Request> requests) throws JournalException {
        long startMillis = context.clock().getMonotonicMillis();
        checkSuspension();
        int maxEventCount =
                state == SessionState.OPEN ? MIN_STEP_EVENT_COUNT + 2 * requests.size() : RECOVERY_STEP_EVENT_COUNT;
        List<ClusterEvent> events = state.isRevoked() ? List.of() : channel.takeEvents(maxEventCount);
        long firstOrdinal = records.getNextOrdinal();
        for (int index = 0; index < events.size() && foreignEntry == null && !state.isRevoked(); index++) {
            handleEvent(events.get(index));
        }
        if (foreignEntry != null) {
            // If that process has taken the journal, the commit fails, and this instance becomes a standby.
            records.commitChanges();
            throw new IllegalStateException(
                    foreignEntry + " is not from this journal; another process has used the gateway key");
        }
        if (state == SessionState.OPEN
                && firstCheckedOrdinal == 0
                && context.cluster().getCommittee().getRules().hasCheckedSessions()) {
            endSession("the cluster has activated checked sessions");
        }
        skipExpiredEntries();
        boolean maySendRows = state == SessionState.OPEN && oversizedRows.tryCancelRows();
        boolean hasMorePrunedReceipts = state != SessionState.OPENING && prunedRangeReader.runStep();
        records.writeChanges();

        RequestBatch batch =
                new RequestBatch(context, records, table, conflictingRequests, waitingRequests, state, createStatus());
        batch.applyRequests(
                journal, requests, state == SessionState.OPEN ? channel.getAdmissionLimit() : AdmissionLimit.NONE);
        SessionOpener.Attempt attempt = state == SessionState.OPENING ? opener.prepareAttempt() : null;
        records.commitChanges();
        if (!checkSuspension()) {
            sendEnvelopes(attempt, maySendRows);
        }
        batch.sendReplies();
        boolean hasDueRequest = waitingRequests.finishStep();
        publishHeight(/* hasReceipt= */ records.getNextOrdinal() != firstOrdinal);
        reportWaitingRequests(context.clock().getMonotonicMillis() - startMillis);
        return events.size() == maxEventCount || hasMorePrunedReceipts || hasDueRequest;
    }

    DurableStatus createStatus() {
        if (state == SessionState.OPEN && prunedRangeReader.isFirstPassDue() && records.describeRefusal() != null) {
            return new DurableStatus(
                    Phase.RECOVERING,
                    "the gateway is requesting the pruned receipts again",
                    table.getCount(),
                    channel.getStatistics());
        }
        boolean isClusterAdvancing = context.clock().getMonotonicMillis() - advanceMillis < ADVANCE_TIMEOUT_MILLIS;
        String detail = switch (state) {
            case OPENING ->
                opener.isAttemptFinal()
                        ? "the gateway is comparing its journal with the order, at ordinal=" + records.getNextOrdinal()
                        : "the gateway is waiting for a quorum of validators to open its session";
            case OPEN ->
                Objects.requireNonNullElse(
                        records.describeRefusal(),
                        isClusterAdvancing
                                ? "this instance holds the journal"
                                : "no validator has recently sent a checkpoint above height=" + verifiedHeight
                                        + ", so payments wait in the journal");
            case REVOKED, REVOCATION_PRUNED -> "the gateway key is revoked";
        };
        return new DurableStatus(
                state == SessionState.OPENING ? Phase.RECOVERING : Phase.ACTIVE,
                detail,
                table.getCount(),
                state.isRevoked() ? null : channel.getStatistics(),
                state == SessionState.OPEN && isClusterAdvancing);
    }

    @Override
    public void close() {
        prunedRangeReader.close();
        endExpiredEntrySearch();
        if (!state.isRevoked()) {
            channel.close();
        }
        String message = "this instance no longer holds the journal; the instruction may still become final";
        table.listKeys().forEach(pending -> pending.failWaiters(message));
        conflictingRequests.refuseRequests(message);
        waitingRequests.refuseRequests(message);
    }

    /** A step without changes is short, so only a decaying maximum shows how long the next commit takes. */
    private void reportWaitingRequests(long stepMillis) {
        recentStepMillis = Math.max(stepMillis, recentStepMillis * 3 / 4);
        channel.setWaitingSubmissions(
                waitingRequests.getCount(), waitingRequests.computeWaitedMillis(), recentStepMillis);
    }

    private void handleEvent(ClusterEvent event) throws JournalException {
        if (event instanceof ClusterEvent.ReceiptVerified verified) {
            handleReceipt(verified.receipt());
        } else if (event instanceof ClusterEvent.SessionReported reported) {
            recordSessionId(reported.sessionId(), /* isReported= */ true);
        } else if (event instanceof ClusterEvent.ReceiptsPruned pruned) {
            prunedEndMillis = pruned.endMillis();
            handlePruning(pruned.includesRevocation());
        } else if (event instanceof ClusterEvent.ChannelFailed failed) {
            throw failed.error();
        }
    }

    private void handleReceipt(Receipt receipt) throws JournalException {
        EntryLeaf leaf = receipt.leaf();
        if (leaf.ordinal() > records.getNextOrdinal()) {
            handlePruning(/* includesRevocation= */ false);
        }
        records.advanceOrdinal(receipt, prunedEndMillis);
        prunedEndMillis = Long.MAX_VALUE;
        opener.recordProgress();
        if (!records.getRetention().isExpired(receipt)) {
            endExpiredEntrySearch();
        } else if (!hasSearchedExpiredEntries && state == SessionState.OPENING) {
            hasSearchedExpiredEntries = true;
            // An entry decides a pending row however old it is.
            long endOrdinal = table.listKeys().stream()
                    .mapToLong(pending -> pending.row.minOrdinal())
                    .min()
                    .orElse(Long.MAX_VALUE);
            expiredEntrySearch =
                    new ExpiredEntrySearch(context, records.getRetention(), leaf.ordinal(), endOrdinal, wakeUpHandler);
        }
        if (leaf.kind() == EntryKind.OPEN_SESSION) {
            handleSessionStart(Objects.requireNonNull(leaf.attributes().getSessionStart()));
        } else if (leaf.kind() == EntryKind.REVOCATION) {
            records.recordRevocation(receipt);
            enterRevokedState(SessionState.REVOKED);
        } else if (leaf.attributes().hasSessionRequestDigest()) {
            handleOutcome(receipt);
        } else if (leaf.isStale()) {
            handleStaleEntry(leaf);
        } else if (leaf.kind().usesGatewaySequence() && state == SessionState.OPEN) {
            foreignEntry = "sequence=" + leaf.sequence() + " at position=" + leaf.position();
        } else if (leaf.kind().usesGatewaySequence() && leaf.format() == WireFormat.V1) {
            records.recordEarlierReceipt(receipt);
        }
    }

    /** Continues the replay on a new channel, after the result of the search. */
    private void skipExpiredEntries() {
        if (expiredEntrySearch == null || (state == SessionState.OPENING && !expiredEntrySearch.runStep())) {
            return;
        }
        Receipt lastExpired = expiredEntrySearch.findResult();
        endExpiredEntrySearch();
        if (state == SessionState.OPENING
                && lastExpired != null
                && lastExpired.leaf().ordinal() >= records.getNextOrdinal()) {
            records.skipExpiredEntries(lastExpired);
            opener.abandonAttempt();
            channel.close();
            channel = context.cluster().openChannel(records.getNextOrdinal(), wakeUpHandler);
            prunedEndMillis = Long.MAX_VALUE;
        }
    }

    private void endExpiredEntrySearch() {
        if (expiredEntrySearch != null) {
            expiredEntrySearch.close();
            expiredEntrySearch = null;
        }
    }

    private void handleSessionStart(SessionStart start) throws JournalException {
        recordSessionId(start.sessionId(), /* isReported= */ false);
        if (opener.tryStartSession(start.sessionId())) {
            if (suspensionDetector.recordSessionStart(records.getRetention().getNewestBlockMillis())) {
                LOGGER.warn(
                        "The process may have been suspended, because its clocks have fallen behind the block time");
                records.markSessionShared();
            }
            records.startSession(start);
            channel.startSession(start.sessionId(), start.firstSequence());
            state = SessionState.OPEN;
            firstCheckedOrdinal = CheckedSession.isRequestedBy(start.sessionId()) ? records.getNextOrdinal() : 0;
        }
    }

    private void recordSessionId(SessionId sessionId, boolean isReported) {
        opener.recordSessionId(sessionId, isReported);
        if (opener.isForeignSuccessor(sessionId)) {
            foreignEntry = "session_number=" + sessionId.number();
        }
    }

    private void handleOutcome(Receipt receipt) throws JournalException {
        EntryLeaf leaf = receipt.leaf();
        RequestDigest requestDigest = new RequestDigest(leaf.attributes().getRequestDigest());
        PendingKey pending = table.findKey(requestDigest.getKeyDigest());
        if (state == SessionState.OPEN && (pending == null || pending.row.sequence() != leaf.sequence())) {
            records.markSessionShared();
            endSession("a copy of this process has used sequence=" + leaf.sequence() + " for another key");
        }
        records.recordOutcome(receipt, requestDigest, /* isNewestOfKey= */ state == SessionState.OPEN);
    }

    /** L6: the row of that number, if there is one, gets another number in the next session. */
    private void handleStaleEntry(EntryLeaf leaf) {
        records.markSessionShared();
        if (state == SessionState.OPEN) {
            endSession("sequence=" + leaf.sequence() + " was rejected as late, or as signed by a copy of this process");
        }
    }

    private void handlePruning(boolean includesRevocation) throws JournalException {
        if (includesRevocation) {
            records.recordPrunedRevocation();
            enterRevokedState(SessionState.REVOCATION_PRUNED);
        } else if (state == SessionState.OPEN) {
            // G6: only the next session's start shows which rows the pruned entries may have decided.
            endSession("the validators have pruned the receipt with ordinal=" + records.getNextOrdinal());
        }
    }

    /** Returns whether the clocks show a suspension, after which this instance signs only in a new session. */
    private boolean checkSuspension() {
        SuspensionDetector.Suspension suspension = suspensionDetector.detectSuspension();
        if (suspension != null && !state.isRevoked()) {
            if (suspension.mayBeLate() && suspensionDetector.hasHadSession()) {
                records.markSessionShared();
            }
            endSession(suspension.description());
        }
        return suspension != null;
    }

    private void endSession(String cause) {
        LOGGER.warn("Opening a new session, because {}", cause);
        state = SessionState.OPENING;
        progressMillis = context.clock().getMonotonicMillis();
        opener.abandonAttempt();
        channel.endSession();
    }

    private void enterRevokedState(SessionState revokedState) {
        LOGGER.warn("The gateway key is revoked, so this instance pays no further key");
        state = revokedState;
        channel.close();
    }

    private void sendEnvelopes(SessionOpener.@Nullable Attempt attempt, boolean maySendRows) {
        if (attempt != null) {
            channel.sendOpenSession(attempt.currentId(), attempt.newId().nonce());
        } else if (maySendRows) {
            List<PendingRow> rows = table.takeUnsentRows(
                    context.cluster().getCommittee().parameters().sequenceWindow());
            if (!rows.isEmpty()) {
                channel.sendRows(
                        firstCheckedOrdinal == 0
                                ? rows
                                : rows.stream()
                                        .map(row -> row.withReadOrdinal(firstCheckedOrdinal))
                                        .toList());
            }
        }
    }

    /** G8: the height does not advance while envelopes wait and no receipt arrives, except early in a replay or a wait for credit. */
    private void publishHeight(boolean hasReceipt) throws JournalException {
        long nowMillis = context.clock().getMonotonicMillis();
        long height = context.getVerifiedHeight();
        advanceMillis = hasReceipt || height > verifiedHeight ? nowMillis : advanceMillis;
        verifiedHeight = height;
        boolean hasProgress = hasReceipt || (state != SessionState.OPENING && table.getCount() == 0);
        progressMillis = hasProgress ? nowMillis : progressMillis;
        if (hasProgress
                || (nowMillis - progressMillis < PROGRESS_TIMEOUT_MILLIS
                        && (opener.isAttemptFinal() || channel.getStatistics().isAwaitingCredit()))) {
            publishedHeight = height;
        }
        journal.publishHeight(publishedHeight);
    }
}
