package org.nauset.gateway.internal.session;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.gateway.AdmissionLimit;
import org.nauset.client.gateway.Outcome;
import org.nauset.gateway.AmbiguousKeyException;
import org.nauset.gateway.DurableStatus;
import org.nauset.gateway.DurableSubmission;
import org.nauset.gateway.KeyConflictException;
import org.nauset.gateway.internal.port.EarlierRecords;
import org.nauset.gateway.internal.port.HeldJournal;
import org.nauset.gateway.internal.port.JournalException;
import org.nauset.gateway.internal.port.OutcomeRow;
import org.nauset.gateway.internal.port.PendingRow;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.grpc.ErrorCode;

/** G4 and G5: the requests of one transaction, in the order of their arrival. */
final class RequestBatch {
    static final long MAX_PENDING_PAYLOAD_BYTES = 64 << 20;
    /** The numbers from the oldest pending row on: 3 s at 10,000 keys per second. */
    static final int MAX_PENDING_SPAN = 32_768;

    /** Callers repeat their pending keys within this time after a conversion, which confirms them. */
    private static final long CONFIRMATION_TIMEOUT_MILLIS = 60_000;

    private final InstanceContext context;
    private final KeyRecords records;
    private final PendingTable table;
    private final ConflictingRequests conflictingRequests;
    private final WaitingRequests waitingRequests;
    private final SessionState state;
    private final DurableStatus status;
    private final long retentionStartMillis;
    private final Map<Bytes, OutcomeRow> outcomesByKeyDigest = new HashMap<>();
    private final Map<String, EarlierRecords.Match> earlierMatchesByKey = new HashMap<>();
    /** By key, the query to which the earlier match or its absence applies. */
    private final Map<String, EarlierRecords.Query> earlierQueriesByKey = new LinkedHashMap<>();

    private final List<EarlierRecords.Query> answeredSubmissions = new ArrayList<>();
    private final List<Runnable> replies = new ArrayList<>();

    RequestBatch(
            InstanceContext context,
            KeyRecords records,
            PendingTable table,
            ConflictingRequests conflictingRequests,
            WaitingRequests waitingRequests,
            SessionState state,
            DurableStatus status) {
        this.context = context;
        this.records = records;
        this.table = table;
        this.conflictingRequests = conflictingRequests;
        this.waitingRequests = waitingRequests;
        this.state = state;
        this.status = status;
        retentionStartMillis = records.getRetention().computeStartMillis();
    }

    /** @param journal must have all changes of the records */
    void applyRequests(HeldJournal journal, List<Request> newRequests, AdmissionLimit limit) throws JournalException {
        List<Request> requests = conflictingRequests.listDecidedRequests();
        requests.addAll(waitingRequests.takeAdmittedRequests(limit, records.getNextSequence()));
        int admittedCount = requests.size();
        requests.addAll(newRequests);
        readOutcomes(journal, requests);
        for (int index = 0; index < requests.size(); index++) {
            Request request = requests.get(index);
            try {
                applyRequest(journal, request, /* isAdmitted= */ index < admittedCount);
            } catch (ClientException
                    | AmbiguousKeyException
                    | KeyConflictException
                    | UnpreparedInstructionException refusal) {
                replies.add(() -> request.reply().completeExceptionally(refusal));
            }
        }
        journal.getEarlierRecords().confirmKeys(answeredSubmissions);
    }

    /** Must follow the commit. */
    void sendReplies() {
        replies.forEach(Runnable::run);
    }

    private void readOutcomes(HeldJournal journal, List<Request> requests) throws JournalException {
        List<Request> lookups = requests.stream()
                .filter(request -> table.findKey(request.getKeyDigest()) == null)
                .toList();
        journal
                .findOutcomes(
                        lookups.stream().map(Request::getKeyDigest).distinct().toList())
                .stream()
                // A row counts as absent from this moment, whenever it is removed.
                .filter(row -> row.decidedMillis() >= retentionStartMillis && !records.isProvenUnpaid(row))
                .forEach(row -> outcomesByKeyDigest.put(row.getKeyDigest(), row));
        for (Request request : lookups) {
            OutcomeRow row = outcomesByKeyDigest.get(request.getKeyDigest());
            if (row == null || row.receipt() == null) {
                earlierQueriesByKey.putIfAbsent(request.key(), createQuery(request));
            }
        }
        readEarlierMatches(journal, List.copyOf(earlierQueriesByKey.values()));
    }

    private void readEarlierMatches(HeldJournal journal, List<EarlierRecords.Query> queries) throws JournalException {
        earlierMatchesByKey.putAll(journal.getEarlierRecords().findMatches(queries, retentionStartMillis));
    }

    /** A match depends on the payload, which may differ among the requests for one key. */
    private EarlierRecords.@Nullable Match findEarlierMatch(HeldJournal journal, Request request)
            throws JournalException {
        EarlierRecords.Query query = createQuery(request);
        if (!query.equals(earlierQueriesByKey.put(request.key(), query))) {
            earlierMatchesByKey.remove(request.key());
            readEarlierMatches(journal, List.of(query));
        }
        return earlierMatchesByKey.get(request.key());
    }

    private static EarlierRecords.Query createQuery(Request request) {
        return new EarlierRecords.Query(
                request.key(), request.kind() == Request.Kind.SUBMIT ? request.payload() : null);
    }

    private void applyRequest(HeldJournal journal, Request request, boolean isAdmitted) throws JournalException {
        if (!isAdmitted && waitingRequests.hasKey(request.getKeyDigest())) {
            waitingRequests.addRequest(request);
            return;
        }
        PendingKey pending = table.findKey(request.getKeyDigest());
        if (pending != null) {
            applyToPendingKey(request, pending);
            return;
        }
        OutcomeRow row = outcomesByKeyDigest.get(request.getKeyDigest());
        EarlierRecords.Match match = row == null || row.receipt() == null ? findEarlierMatch(journal, request) : null;
        if (match instanceof EarlierRecords.Decided decided && !isEarlierUse(decided, row)) {
            answerWithEarlierOutcome(request, decided);
        } else if (row != null) {
            answerWithOutcome(request, row);
        } else if (match instanceof EarlierRecords.Ambiguous ambiguous) {
            checkHistoryIsRead();
            throw new AmbiguousKeyException(request.key(), ambiguous.position());
        } else if (match instanceof EarlierRecords.SimilarKey similar) {
            checkHistoryIsRead();
            throw createSimilarKeyError(request, similar);
        } else {
            applyToUnknownKey(request, isAdmitted);
        }
    }

    private void applyToPendingKey(Request request, PendingKey pending) {
        if (request.conflictsWith(pending.row.requestDigest())) {
            conflictingRequests.addRequest(request);
            return;
        }
        if (request.kind() == Request.Kind.CANCEL) {
            table.requestCancellation(pending);
        }
        addReply(
                request,
                new DurableSubmission(
                        pending.row.sequence(),
                        pending.row.deadline(),
                        /* isRecovered= */ false,
                        pending.addWaiter(request)));
    }

    private void applyToUnknownKey(Request request, boolean isAdmitted) {
        checkAllKeysAreKnown(request);
        if (request.kind() != Request.Kind.SUBMIT) {
            replies.add(() -> denyAfterConfirmation(request));
        } else if (state == SessionState.REVOKED) {
            OutcomeRow row = records.addRevokedKey(request);
            outcomesByKeyDigest.put(row.getKeyDigest(), row);
            answerWithOutcome(request, row);
        } else if (request.submittedPayload() == null) {
            throw new UnpreparedInstructionException();
        } else if (request.submittedPayload().getLength() > context.getMaxPayloadBytes(request.addressing())) {
            int payloadBytes = request.payload().getLength();
            int sealingBytes = request.submittedPayload().getLength() - payloadBytes;
            replies.add(() -> refuseAfterConfirmation(
                    context, payloadBytes, sealingBytes, request.addressing(), request.reply()));
        } else if (isAdmitted || waitingRequests.tryAdmitSubmission(request, records.getNextSequence())) {
            checkCapacity();
            applyToPendingKey(request, records.addPendingKey(request));
        }
    }

    /** An instance with another copy of the journal may have paid the key in a later session, and one with a copy of the memory in this one. Nothing follows a revocation. */
    @SuppressWarnings("FutureReturnValueIgnored") // A confirmation does not fail.
    private void denyAfterConfirmation(Request request) {
        String message = "idempotency_key=" + request.key() + " is not in the journal";
        CompletableFuture<Boolean> confirmation = state == SessionState.REVOKED
                ? CompletableFuture.completedFuture(true)
                : context.cluster().confirmSession(records.getSessionNumber(), records::getMaxNextOrdinal);
        confirmation.thenAccept(
                isConfirmed -> request.reply()
                        .completeExceptionally(
                                isConfirmed
                                        ? new ClientException(ErrorCode.NOT_FOUND, message)
                                        : new ClientException(
                                                ErrorCode.UNAVAILABLE,
                                                message
                                                        + ", but no quorum of validators has confirmed that this instance has the newest session and has numbered all of its entries")));
    }

    private void answerWithOutcome(Request request, OutcomeRow row) {
        if (row.receipt() == null) {
            checkHistoryIsRead();
            throw createPrunedError(request, "key_digest=" + row.getKeyDigest().toHex());
        }
        addReply(
                request,
                new DurableSubmission(
                        row.sequence(),
                        row.deadline(),
                        row.isRecovered(),
                        createOutcome(
                                request, row.receipt(), row.isReplayed(), request.conflictsWith(row.requestDigest()))));
    }

    private void answerWithEarlierOutcome(Request request, EarlierRecords.Decided decided) {
        if (decided.receipt() == null) {
            checkHistoryIsRead();
            throw createPrunedError(request, "sequence=" + decided.sequence());
        }
        // Earlier formats do not record it. A revocation is older than the keys that it decides.
        boolean mayBeReplayed = decided.receipt().leaf().kind() != EntryKind.REVOCATION;
        boolean isConflict = request.kind() == Request.Kind.SUBMIT
                && decided.payloadDigest() != null
                && (!request.addressing().isEmpty()
                        || !decided.payloadDigest().equals(EntryLeaf.computePayloadDigest(request.payload())));
        addReply(
                request,
                new DurableSubmission(
                        decided.sequence(),
                        decided.deadline(),
                        decided.isRecovered(),
                        createOutcome(request, decided.receipt(), mayBeReplayed, isConflict)));
    }

    private static boolean isEarlierUse(EarlierRecords.Decided decided, @Nullable OutcomeRow row) {
        return row != null
                && decided.receipt() != null
                && decided.receipt().leaf().ordinal() < row.minOrdinal();
    }

    private CompletableFuture<Outcome> createOutcome(
            Request request, Receipt receipt, boolean isReplayed, boolean isConflict) {
        // After its retention, the key may have a later entry, which only a complete journal excludes.
        boolean mayBeReused = (state == SessionState.OPENING || state == SessionState.REVOCATION_PRUNED)
                ? records.getRetention().mayBeReusedBy(receipt, context.clock().getWallMillis())
                : records.mayHaveUnattributedReuse(receipt);
        if (mayBeReused) {
            checkAllKeysAreKnown(request);
        }
        if (isReplayed
                && request.kind() == Request.Kind.SUBMIT
                && KeyRetention.getBlockMillis(receipt) < retentionStartMillis) {
            throw new AmbiguousKeyException(
                    "idempotency_key=" + request.key() + " was not submitted: its outcome at position="
                            + receipt.leaf().position()
                            + " is older than the key retention, and the journal does not know when that"
                            + " retention began, so this may be a retry or a new payment; look the key up for that outcome, or use a new key");
        }
        if (isConflict) {
            throw new KeyConflictException(request.key());
        }
        return CompletableFuture.completedFuture(PendingKey.createOutcome(receipt));
    }

    private void addReply(Request request, DurableSubmission submission) {
        if (request.kind() == Request.Kind.SUBMIT) {
            answeredSubmissions.add(createQuery(request));
        }
        replies.add(() -> request.reply().complete(submission));
    }

    private void checkHistoryIsRead() {
        if (state == SessionState.OPENING) {
            throw new ClientException(ErrorCode.UNAVAILABLE, status.detail());
        }
    }

    /** Throws if an entry that the journal has not read, or could not attribute, may be the outcome of the request's key. */
    private void checkAllKeysAreKnown(Request request) {
        checkHistoryIsRead();
        if (state == SessionState.REVOCATION_PRUNED) {
            throw new ClientException(
                    ErrorCode.PRUNED,
                    "the gateway key is revoked, and the validators have pruned its receipts from ordinal="
                            + records.getNextOrdinal() + "; idempotency_key=" + request.key() + " with key_digest="
                            + request.getKeyDigest().toHex() + " was not submitted now");
        }
        String refusal = records.describeRefusal();
        if (refusal != null && status.phase() == DurableStatus.Phase.RECOVERING) {
            throw new ClientException(ErrorCode.UNAVAILABLE, status.detail());
        } else if (refusal != null) {
            throw new AmbiguousKeyException("idempotency_key=" + request.key() + " was not submitted: " + refusal);
        }
    }

    private void checkCapacity() {
        PendingRow oldest = table.findOldestRow();
        if (oldest != null
                && (table.getCount() >= Objects.requireNonNull(status.gateway()).inFlightLimit()
                        || records.getNextSequence() - oldest.sequence() >= MAX_PENDING_SPAN
                        || table.getPayloadBytes() >= MAX_PENDING_PAYLOAD_BYTES)) {
            throw new ClientException(
                    ErrorCode.OVERLOADED,
                    "pending_count=" + table.getCount() + " with pending_bytes=" + table.getPayloadBytes()
                            + " and oldest_pending_key=" + oldest.key()
                            + " is at the gateway's limit; the instruction was not accepted");
        }
    }

    private RuntimeException createSimilarKeyError(Request request, EarlierRecords.SimilarKey similar) {
        String message =
                "idempotency_key=" + request.key() + " was not submitted: the journal of an earlier release had an"
                        + " equal payload pending under idempotency_key=" + similar.storedKey()
                        + ", which differs in one bit and"
                        + " has not been submitted again. That format has no checksum, so this may be the retry of a damaged key";
        return context.clock().getWallMillis() < similar.storedMillis() + CONFIRMATION_TIMEOUT_MILLIS
                ? new ClientException(ErrorCode.UNAVAILABLE, message)
                : new AmbiguousKeyException(message);
    }

    private static ClientException createPrunedError(Request request, String entryIdentifier) {
        return new ClientException(
                ErrorCode.PRUNED,
                "idempotency_key=" + request.key() + " was accepted with " + entryIdentifier
                        + ", but its outcome is unknown: the validators have pruned an entry that may be the key's, or"
                        + " the journal cannot attribute it; only an archive shows whether it is paid");
    }

    /** A caller does not repeat a MALFORMED request, so a quorum must confirm the limit first. The payload is not retained. */
    @SuppressWarnings("FutureReturnValueIgnored") // A confirmation does not fail.
    private static void refuseAfterConfirmation(
            InstanceContext context,
            int payloadBytes,
            int sealingBytes,
            Attributes addressing,
            CompletableFuture<DurableSubmission> reply) {
        context.cluster().confirmCommittee().thenAccept(isConfirmed -> {
            int maxPayloadBytes = context.getMaxPayloadBytes(addressing) - sealingBytes;
            String violation = "payload_bytes=" + payloadBytes + " exceeds max_payload_bytes=" + maxPayloadBytes
                    + (sealingBytes == 0 ? "" : ", which is lower by sealing_bytes=" + sealingBytes);
            if (payloadBytes <= maxPayloadBytes) {
                reply.completeExceptionally(new ClientException(
                        ErrorCode.UNAVAILABLE, "the cluster's limits have changed; submit the key again"));
            } else if (isConfirmed) {
                reply.completeExceptionally(new ClientException(ErrorCode.MALFORMED, violation));
            } else {
                reply.completeExceptionally(new ClientException(
                        ErrorCode.UNAVAILABLE, violation + ", but no quorum of validators has confirmed that"));
            }
        });
    }
}
