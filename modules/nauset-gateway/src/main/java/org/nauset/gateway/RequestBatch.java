package org.nauset.gateway;

import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.nauset.client.ClientException;
import org.nauset.gateway.DurableStatus.Phase;
import org.nauset.gateway.internal.journal.Journal;
import org.nauset.gateway.internal.journal.JournalCounters;
import org.nauset.gateway.internal.journal.KeyBinding;
import org.nauset.gateway.internal.journal.OutcomeRow;
import org.nauset.gateway.internal.journal.PendingRow;
import org.nauset.gateway.internal.journal.PendingRow.CancelRequest;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.grpc.ErrorCode;

/** The requests of one transaction, in the order of their arrival. */
final class RequestBatch {
    private static final long MAX_PENDING_PAYLOAD_BYTES = 64 << 20;

    private final Journal journal;
    private final JournalCounters counters;
    private final PendingTable table;
    private final SessionContext context;
    private final DurableStatus status;
    private final Consumer<String> unknownKeyCheck;
    private final Map<String, OutcomeRow> outcomesByKey = new HashMap<>();
    /** The first submission of each new key. They get their numbers together. */
    private final Map<String, Request> admittedRequests = new LinkedHashMap<>();

    private final List<PendingKey> addedKeys = new ArrayList<>();
    private final List<OutcomeRow> revokedRows = new ArrayList<>();
    private final List<PendingKey> cancelledKeys = new ArrayList<>();
    private final List<Runnable> replies = new ArrayList<>();
    /** A receipt has only its payload's digest, which identifies no key that is repeated with other bytes. */
    private final boolean needsTags;

    private long admittedPayloadBytes;

    /** @param unknownKeyCheck throws if a key that has no row and no orphan may have an outcome */
    RequestBatch(
            Journal journal,
            PendingTable table,
            SessionContext context,
            DurableStatus status,
            Consumer<String> unknownKeyCheck) {
        this.journal = journal;
        counters = journal.getCounters();
        this.table = table;
        this.context = context;
        this.status = status;
        this.unknownKeyCheck = unknownKeyCheck;
        needsTags = context.supportsTags();
    }

    /** @param taggedStartSequences the session's cache for {@link Orphans} */
    void writeRequests(List<Request> requests, Map<Digest, Long> taggedStartSequences) throws SQLException {
        journal.findOutcomes(requests.stream()
                        .filter(this::isUnknown)
                        .map(Request::key)
                        .toList())
                .forEach(row -> outcomesByKey.put(row.binding().key(), row));
        Orphans orphans = new Orphans(
                journal,
                context.credentials().getClientId(),
                requests.stream().filter(this::isUnknown).toList(),
                taggedStartSequences);
        List<Request> knownRequests = new ArrayList<>();
        for (Request request : requests) {
            try {
                if (isUnknown(request)) {
                    addKey(request, orphans);
                }
                knownRequests.add(request);
            } catch (ClientException | AmbiguousKeyException refusal) {
                addRefusal(request, refusal);
            }
        }
        addPendingKeys();
        for (Request request : knownRequests) {
            try {
                DurableSubmission submission = applyToKnownKey(request);
                replies.add(() -> request.reply().complete(submission));
            } catch (ClientException | KeyConflictException refusal) {
                addRefusal(request, refusal);
            }
        }
        reserveSequences();
        journal.addPendingRows(addedKeys.stream().map(PendingKey::toRow).toList());
        journal.updatePendingRows(cancelledKeys.stream().map(PendingKey::toRow).toList());
        journal.addOutcomes(revokedRows);
    }

    /** The added and the cancelled keys. */
    Stream<PendingKey> getChangedKeys() {
        return Stream.concat(addedKeys.stream(), cancelledKeys.stream());
    }

    /** Must follow the commit. */
    void sendReplies() {
        replies.forEach(Runnable::run);
    }

    private void addRefusal(Request request, RuntimeException refusal) {
        replies.add(
                refusal instanceof ClientException error && error.getCode() == ErrorCode.MALFORMED
                        ? () -> refuseAfterConfirmation(context, request)
                        : () -> request.reply().completeExceptionally(refusal));
    }

    private boolean isUnknown(Request request) {
        return table.findByKey(request.key()) == null
                && !outcomesByKey.containsKey(request.key())
                && !admittedRequests.containsKey(request.key());
    }

    private void addKey(Request request, Orphans orphans) throws SQLException {
        if (status.phase() != Phase.ACTIVE) {
            throw new ClientException(ErrorCode.UNAVAILABLE, status.detail());
        }
        if (request.kind() != Request.Kind.SUBMIT) {
            throw new ClientException(
                    ErrorCode.NOT_FOUND, "idempotency_key=" + request.key() + " is not in the journal");
        }
        OutcomeRow orphan = orphans.claimOutcome(request);
        if (orphan != null) {
            outcomesByKey.put(request.key(), orphan);
            return;
        }
        unknownKeyCheck.accept(request.key());
        if (counters.revocation != null) {
            OutcomeRow row = new OutcomeRow(bindKey(request, counters.nextSequence++), counters.revocation, false);
            revokedRows.add(row);
            outcomesByKey.put(request.key(), row);
        } else {
            checkClusterLimits(request);
            checkCapacity();
            admittedRequests.put(request.key(), request);
            admittedPayloadBytes += request.payload().getLength();
        }
    }

    private void addPendingKeys() {
        int tagOffset = 0;
        int runRemainingCount = 0;
        for (Request request : admittedRequests.values()) {
            if (needsTags && runRemainingCount == 0) {
                tagOffset = Tags.selectKeyKind(admittedRequests.size() - addedKeys.size()).keyOffset;
                runRemainingCount = tagOffset;
                counters.nextSequence += tagOffset;
            }
            runRemainingCount--;
            PendingKey pending = new PendingKey(
                    new PendingRow(
                            bindKey(request, counters.nextSequence++),
                            request.payload(),
                            tagOffset,
                            CancelRequest.NONE),
                    context.credentials().getClientId());
            table.addKey(pending);
            addedKeys.add(pending);
        }
    }

    private static KeyBinding bindKey(Request request, long sequence) {
        return new KeyBinding(request.key(), sequence, request.payloadDigest(), request.deadline());
    }

    /**
     * The reservation takes effect when an added row is final. Twice the backlog, at two numbers per key, covers the rows that arrive
     * until then. The next fence spans it, and has its marker at its end only if it fits the sequence window.
     */
    private void reserveSequences() {
        if (!addedKeys.isEmpty()) {
            int maxCount = Math.min(context.limits().maxPendingSpan(), context.getSequenceWindow() / 2);
            long count = Math.min(4L * table.getCount(), maxCount);
            // An older copy's first marker is then below this journal's, and cannot pass for that once it is pruned.
            counters.reservedEndSequence = Math.max(
                    counters.reservedEndSequence + (needsTags ? 1 : 0),
                    counters.nextSequence + Math.max(count, context.limits().minReservedCount()));
            addedKeys.forEach(pending -> pending.reservedEndSequence = counters.reservedEndSequence);
        }
    }

    private void checkClusterLimits(Request request) {
        String violation = context.describeLimitViolation(request.payload().getLength(), request.deadline());
        if (violation != null) {
            throw new ClientException(ErrorCode.MALFORMED, violation);
        }
    }

    /** A caller does not repeat a MALFORMED request, so a quorum must confirm the limits first. The payload is not retained. */
    @SuppressWarnings("FutureReturnValueIgnored") // A confirmation does not fail.
    private static void refuseAfterConfirmation(SessionContext context, Request request) {
        int payloadBytes = request.payload().getLength();
        Instant deadline = request.deadline();
        CompletableFuture<DurableSubmission> reply = request.reply();
        context.committees().confirmCommittee().thenAccept(isConfirmed -> {
            String violation = context.describeLimitViolation(payloadBytes, deadline);
            if (violation != null && isConfirmed) {
                reply.completeExceptionally(new ClientException(ErrorCode.MALFORMED, violation));
            } else {
                reply.completeExceptionally(new ClientException(
                        ErrorCode.UNAVAILABLE,
                        violation == null
                                ? "the cluster's limits have changed; submit the key again"
                                : violation + ", but no quorum of validators has confirmed that"));
            }
        });
    }

    private void checkCapacity() {
        int inFlightLimit = Objects.requireNonNull(status.gateway()).inFlightLimit();
        int pendingCount = table.getCount() + admittedRequests.size();
        long pendingBytes = table.getPayloadBytes() + admittedPayloadBytes;
        long endSequence = counters.nextSequence + (admittedRequests.size() + 1L) * (needsTags ? 2 : 1);
        if (pendingCount >= inFlightLimit
                || endSequence - Math.min(table.getLowestSequence(), counters.nextSequence)
                        > context.limits().maxPendingSpan()
                || pendingBytes >= MAX_PENDING_PAYLOAD_BYTES) {
            PendingKey oldest = table.findBySequence(table.getLowestSequence());
            throw new ClientException(
                    ErrorCode.OVERLOADED,
                    "pending_count=" + pendingCount + " with pending_bytes=" + pendingBytes
                            + (oldest == null ? "" : " and oldest_pending_key=" + oldest.binding.key())
                            + " is at the gateway's limit; the instruction was not accepted");
        }
    }

    private DurableSubmission applyToKnownKey(Request request) {
        PendingKey pending = table.findByKey(request.key());
        if (pending == null) {
            OutcomeRow row = Objects.requireNonNull(outcomesByKey.get(request.key()));
            if (row.isPayloadKnown()) {
                checkPayload(request, row.binding());
            }
            if (row.receipt() == null) {
                // Until the fence is final, a withheld instruction may still take a number that an archive shows as
                // open.
                throw (row.isRecovered() && status.phase() != Phase.ACTIVE)
                        ? new ClientException(ErrorCode.UNAVAILABLE, status.detail())
                        : createPrunedError(row);
            }
            return new DurableSubmission(
                    row.binding().sequence(),
                    row.binding().deadline(),
                    row.isRecovered(),
                    CompletableFuture.completedFuture(PendingKey.createOutcome(row.receipt())));
        }
        checkPayload(request, pending.binding);
        if (request.kind() == Request.Kind.CANCEL && pending.requestCancellation()) {
            cancelledKeys.add(pending);
        }
        return new DurableSubmission(
                pending.binding.sequence(), pending.binding.deadline(), false, pending.addWaiter());
    }

    private static ClientException createPrunedError(OutcomeRow row) {
        long sequence = row.binding().sequence();
        String cause = row.isRecovered()
                ? " was accepted with sequence=" + sequence
                        + ", but its outcome is unknown: the validators pruned entries"
                        + " of an interrupted start, and another copy of the journal may have paid it under any of their numbers"
                : " was decided with sequence=" + sequence
                        + ", but the validators pruned the receipt while no instance was running";
        return new ClientException(
                ErrorCode.PRUNED,
                "idempotency_key=" + row.binding().key() + cause + "; only an archive shows whether it is paid");
    }

    private static void checkPayload(Request request, KeyBinding binding) {
        if (request.kind() == Request.Kind.SUBMIT && !request.payloadDigest().equals(binding.payloadDigest())) {
            throw new KeyConflictException(binding, request.payloadDigest());
        }
    }
}
