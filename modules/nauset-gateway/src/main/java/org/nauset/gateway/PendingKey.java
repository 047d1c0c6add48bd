package org.nauset.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.nauset.client.ClientException;
import org.nauset.client.gateway.Outcome;
import org.nauset.client.internal.transport.GuardedFuture;
import org.nauset.gateway.internal.journal.JournalCounters;
import org.nauset.gateway.internal.journal.KeyBinding;
import org.nauset.gateway.internal.journal.PendingRow;
import org.nauset.gateway.internal.journal.PendingRow.CancelRequest;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.grpc.ErrorCode;

/** A pending row and the callers that wait for its outcome. Thread-safe. */
final class PendingKey {
    final KeyBinding binding;
    final Bytes payload;
    /** Only {@link PendingTable#closeKeyTag} changes it. */
    volatile boolean hasOpenKeyTag;

    volatile CancelRequest cancelRequest;
    /** If true, it signs only untagged cancellations, and forgets its key if one of them wins. */
    volatile boolean isDisplaced;
    /** If true, it was displaced before it could be signed, and matches no entry. */
    volatile boolean isUnsigned;
    /** The reservation that was committed with the row; 0 if an earlier session did that. */
    long reservedEndSequence;
    /** The tags below this number were sent before the row's instruction. */
    long earlierTagEndSequence;

    private final Digest gatewayId;
    private final int tagOffset;
    private final Bytes keyTag;
    private final List<CompletableFuture<Outcome>> waiters = new ArrayList<>(1);
    private final CompletableFuture<Outcome> result = new CompletableFuture<>();
    /** At the last removal of the completed waiters. */
    private int openWaiterCount;

    PendingKey(PendingRow row, Digest gatewayId) {
        binding = row.binding();
        payload = row.payload();
        tagOffset = row.openTagOffset();
        hasOpenKeyTag = tagOffset > 0;
        keyTag = hasOpenKeyTag ? Tags.createTag(Tags.selectKeyKind(tagOffset), gatewayId, binding.key()) : Bytes.EMPTY;
        cancelRequest = row.cancelRequest();
        this.gatewayId = gatewayId;
    }

    PendingRow toRow() {
        return new PendingRow(binding, payload, hasOpenKeyTag ? tagOffset : 0, cancelRequest);
    }

    long getLowestOpenSequence() {
        return binding.sequence() - (hasOpenKeyTag ? tagOffset : 0);
    }

    /** Returns whether another journal has displaced the row. */
    boolean applyDisplacement(JournalCounters counters) {
        if (binding.sequence() < counters.displacedEndSequence) {
            isDisplaced = true;
            isUnsigned =
                    counters.missingFenceCount == 0 && getLowestOpenSequence() >= counters.displacedUnsignedSequence;
        }
        return isDisplaced;
    }

    /** Returns false if a cancellation was requested already. */
    boolean requestCancellation() {
        if (cancelRequest != CancelRequest.NONE) {
            return false;
        }
        cancelRequest = CancelRequest.UNSIGNED;
        return true;
    }

    /** The payload of the cancellation under the row's lowest open number. */
    Bytes createNextTag() {
        if (isDisplaced) {
            return Bytes.EMPTY;
        }
        if (hasOpenKeyTag) {
            return keyTag;
        }
        return cancelRequest == CancelRequest.TAGGED ? createTag(Tags.Kind.CANCELLATION) : Bytes.EMPTY;
    }

    static Outcome createOutcome(Receipt receipt) {
        Outcome.Status status = switch (receipt.leaf().kind()) {
            case INSTRUCTION -> Outcome.Status.FINAL;
            case CANCELLATION -> receipt.leaf().isExpiry() ? Outcome.Status.EXPIRED : Outcome.Status.CANCELLED;
            default -> Outcome.Status.REVOKED;
        };
        return new Outcome(status, receipt);
    }

    /** Whether the row accounts for the entry that has taken its sequence number, or that of its key's tag. */
    boolean matchesReceipt(Receipt receipt) {
        if (isUnsigned) {
            return false;
        }
        EntryLeaf leaf = receipt.leaf();
        if (leaf.sequence() != binding.sequence()) {
            return Tags.isCancellationWith(leaf, keyTag);
        }
        if (hasOpenKeyTag) {
            // No instance signs a key's entry before its tag is final.
            return false;
        }
        if (leaf.isExpiry()) {
            return binding.deadline() != null
                    && receipt.checkpoint().header().timestampMillis()
                            > binding.deadline().toEpochMilli();
        }
        if (leaf.kind() == EntryKind.INSTRUCTION) {
            return leaf.payloadDigest().equals(binding.payloadDigest());
        }
        // The tag counts also if the journal has lost the request.
        return Tags.isUntaggedCancellation(leaf)
                ? cancelRequest == CancelRequest.UNTAGGED && !isDisplaced
                : Tags.isCancellationWith(leaf, createTag(Tags.Kind.CANCELLATION));
    }

    /** Dependents of one shared future would accumulate while callers poll during an outage. */
    synchronized CompletableFuture<Outcome> addWaiter() {
        if (result.isDone()) {
            return GuardedFuture.createCopy(result);
        }
        CompletableFuture<Outcome> waiter = new GuardedFuture<>();
        if (waiters.size() > 2 * openWaiterCount) {
            waiters.removeIf(CompletableFuture::isDone);
            openWaiterCount = waiters.size();
        }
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

    private Bytes createTag(Tags.Kind kind) {
        return Tags.createTag(kind, gatewayId, binding.key());
    }

    private synchronized List<CompletableFuture<Outcome>> listWaiters() {
        return List.copyOf(waiters);
    }
}
