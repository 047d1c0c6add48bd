package org.nauset.gateway;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.nauset.client.ClientException;
import org.nauset.gateway.DurableStatus.Phase;
import org.nauset.gateway.internal.journal.Journal;
import org.nauset.gateway.internal.journal.JournalCounters;
import org.nauset.gateway.internal.journal.KeyBinding;
import org.nauset.gateway.internal.journal.OutcomeRow;
import org.nauset.gateway.internal.journal.PendingRow;
import org.nauset.protocol.block.Receipt;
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
    private final boolean isGatewayFull;
    private final Map<String, OutcomeRow> outcomesByKey = new HashMap<>();
    private final List<PendingRow> addedRows = new ArrayList<>();
    private final List<OutcomeRow> revokedRows = new ArrayList<>();
    private final List<Long> cancelledSequences = new ArrayList<>();
    private final List<PendingKey> changedKeys = new ArrayList<>();
    private final List<Runnable> replies = new ArrayList<>();

    RequestBatch(
            Journal journal, PendingTable table, SessionContext context, DurableStatus status, boolean isGatewayFull) {
        this.journal = journal;
        counters = journal.getCounters();
        this.table = table;
        this.context = context;
        this.status = status;
        this.isGatewayFull = isGatewayFull;
    }

    void writeRequests(List<Request> requests) throws SQLException {
        journal.findOutcomes(requests.stream()
                        .filter(this::isUnknown)
                        .map(Request::key)
                        .toList())
                .forEach(row -> outcomesByKey.put(row.binding().key(), row));
        Set<Digest> orphanDigests = journal.findOrphanDigests(requests.stream()
                .filter(this::isUnknown)
                .map(Request::payloadDigest)
                .toList());
        for (Request request : requests) {
            try {
                if (isUnknown(request)) {
                    addKey(request, orphanDigests.contains(request.payloadDigest()));
                }
                DurableSubmission submission = applyToKnownKey(request);
                replies.add(() -> request.reply().complete(submission));
            } catch (ClientException | KeyConflictException refusal) {
                replies.add(() -> request.reply().completeExceptionally(refusal));
            }
        }
        journal.addPendingRows(addedRows);
        journal.addCancelRequests(cancelledSequences);
        journal.addOutcomes(revokedRows);
    }

    /** The added and the cancelled keys. */
    List<PendingKey> getChangedKeys() {
        return changedKeys;
    }

    /** Must follow the commit. */
    void sendReplies() {
        replies.forEach(Runnable::run);
    }

    private boolean isUnknown(Request request) {
        return table.findByKey(request.key()) == null && !outcomesByKey.containsKey(request.key());
    }

    private void addKey(Request request, boolean mayBeOrphan) throws SQLException {
        if (status.phase() != Phase.ACTIVE) {
            throw new ClientException(ErrorCode.UNAVAILABLE, status.detail());
        }
        if (request.kind() != Request.Kind.SUBMIT) {
            throw new ClientException(
                    ErrorCode.NOT_FOUND, "idempotency_key=" + request.key() + " is not in the journal");
        }
        OutcomeRow orphan = mayBeOrphan ? journal.claimOrphan(request.key(), request.payloadDigest()) : null;
        if (orphan != null) {
            outcomesByKey.put(request.key(), orphan);
        } else if (counters.revocation != null) {
            Receipt revocation = counters.revocation;
            OutcomeRow row = new OutcomeRow(bindKey(request), revocation, false);
            revokedRows.add(row);
            outcomesByKey.put(request.key(), row);
        } else {
            if (request.deadline() != null) {
                context.deadlineCheck().run();
            }
            checkCapacity();
            PendingRow row = new PendingRow(bindKey(request), request.payload(), false);
            addedRows.add(row);
            changedKeys.add(table.addRow(row));
        }
    }

    private KeyBinding bindKey(Request request) {
        return new KeyBinding(request.key(), counters.nextSequence++, request.payloadDigest(), request.deadline());
    }

    private void checkCapacity() {
        if (isGatewayFull
                || counters.nextSequence - table.getLowestSequence() >= context.maxPendingSpan()
                || table.getPayloadBytes() >= MAX_PENDING_PAYLOAD_BYTES) {
            PendingKey oldest = table.findBySequence(table.getLowestSequence());
            throw new ClientException(
                    ErrorCode.OVERLOADED,
                    "pending_count=" + table.getCount() + " with pending_bytes=" + table.getPayloadBytes()
                            + (oldest == null ? "" : " and oldest_pending_key=" + oldest.binding.key())
                            + " is at the gateway's limit; the instruction was not accepted");
        }
    }

    private DurableSubmission applyToKnownKey(Request request) {
        PendingKey pending = table.findByKey(request.key());
        if (pending == null) {
            OutcomeRow row = Objects.requireNonNull(outcomesByKey.get(request.key()));
            checkPayload(request, row.binding());
            return new DurableSubmission(
                    row.binding().sequence(),
                    row.binding().deadline(),
                    row.isRecovered(),
                    CompletableFuture.completedFuture(PendingKey.createOutcome(row.receipt())));
        }
        checkPayload(request, pending.binding);
        if (request.kind() == Request.Kind.CANCEL && !pending.isCancelRequested) {
            pending.isCancelRequested = true;
            cancelledSequences.add(pending.binding.sequence());
            changedKeys.add(pending);
        }
        return new DurableSubmission(
                pending.binding.sequence(), pending.binding.deadline(), false, pending.addWaiter());
    }

    private static void checkPayload(Request request, KeyBinding binding) {
        if (request.kind() == Request.Kind.SUBMIT && !request.payloadDigest().equals(binding.payloadDigest())) {
            throw new KeyConflictException(binding, request.payloadDigest());
        }
    }
}
