package org.nauset.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.nauset.client.ClientException;
import org.nauset.client.gateway.Outcome;
import org.nauset.client.internal.transport.GuardedFuture;
import org.nauset.gateway.internal.journal.KeyBinding;
import org.nauset.gateway.internal.journal.PendingRow;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.grpc.ErrorCode;

/** A pending row and the callers that wait for its outcome. Thread-safe. */
final class PendingKey {
    final KeyBinding binding;
    final Bytes payload;
    volatile boolean isCancelRequested;

    private final List<CompletableFuture<Outcome>> waiters = new ArrayList<>(1);
    private final CompletableFuture<Outcome> result = new CompletableFuture<>();

    PendingKey(PendingRow row) {
        binding = row.binding();
        payload = row.payload();
        isCancelRequested = row.isCancelRequested();
    }

    static Outcome createOutcome(Receipt receipt) {
        Outcome.Status status = switch (receipt.leaf().kind()) {
            case INSTRUCTION -> Outcome.Status.FINAL;
            case CANCELLATION -> receipt.leaf().isExpiry() ? Outcome.Status.EXPIRED : Outcome.Status.CANCELLED;
            default -> Outcome.Status.REVOKED;
        };
        return new Outcome(status, receipt);
    }

    /** Whether the row accounts for the entry that has taken its sequence number. */
    boolean matchesReceipt(Receipt receipt) {
        EntryLeaf leaf = receipt.leaf();
        if (leaf.isExpiry()) {
            return binding.deadline() != null
                    && receipt.checkpoint().header().timestampMillis()
                            > binding.deadline().toEpochMilli();
        }
        return leaf.kind() == EntryKind.INSTRUCTION
                ? leaf.payloadDigest().equals(binding.payloadDigest())
                : leaf.kind() == EntryKind.CANCELLATION && isCancelRequested;
    }

    /** Dependents of one shared future would accumulate while callers poll during an outage. */
    synchronized CompletableFuture<Outcome> addWaiter() {
        if (result.isDone()) {
            return GuardedFuture.createCopy(result);
        }
        CompletableFuture<Outcome> waiter = new GuardedFuture<>();
        waiters.removeIf(CompletableFuture::isDone);
        waiters.add(waiter);
        return waiter;
    }

    void completeWaiters(Receipt receipt) {
        Outcome outcome = createOutcome(receipt);
        if (result.complete(outcome)) {
            listWaiters().forEach(waiter -> waiter.complete(outcome));
        }
    }

    void failWaiters(String message) {
        ClientException error = new ClientException(ErrorCode.UNAVAILABLE, message);
        if (result.completeExceptionally(error)) {
            listWaiters().forEach(waiter -> waiter.completeExceptionally(error));
        }
    }

    private synchronized List<CompletableFuture<Outcome>> listWaiters() {
        return List.copyOf(waiters);
    }
}
