package org.nauset.client.gateway;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;

/** An assigned sequence number without an outcome. After its creation only the event loop uses it. */
final class PendingInstruction {
    final long sequence;
    /** Null if the sequence number is only being cancelled. */
    final @Nullable Bytes payload;

    /** Envelope.NO_DEADLINE if there is none. */
    final long deadlineMillis;
    /** True if the application chose the number, or an earlier process did; an old receipt is then its own. */
    final boolean isSupplied;
    /** True if the number may have become final at an ordinal that the receipt stream has passed. */
    final boolean needsLookup;

    final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    /** The envelope that is resent for it: its cancellation, once there is one. */
    EnvelopeBatcher.@Nullable PendingEnvelope envelope;

    boolean isPayloadSigned;
    /** The payload of its cancellation. The application's thread sets it before it requests one. */
    volatile Bytes cancellationTag = Bytes.EMPTY;

    PendingInstruction(
            long sequence, @Nullable Bytes payload, long deadlineMillis, boolean isSupplied, boolean needsLookup) {
        this.deadlineMillis = deadlineMillis;
        this.sequence = sequence;
        this.payload = payload;
        this.isSupplied = isSupplied;
        this.needsLookup = needsLookup;
    }

    int getPayloadBytes() {
        return payload == null ? 0 : payload.getLength();
    }

    boolean hasDeadline() {
        return deadlineMillis != Envelope.NO_DEADLINE;
    }

    Submission toSubmission() {
        return new Submission(sequence, outcome);
    }

    /**
     * @param receipt the receipt of this sequence number, or of the gateway's revocation
     * @param historyEndHeight the blocks up to it existed before the gateway signed any number that it has assigned
     */
    Outcome createOutcome(Receipt receipt, long historyEndHeight) {
        EntryLeaf leaf = receipt.leaf();
        if (leaf.isExpiry()) {
            // Otherwise another process has signed this number with an earlier deadline.
            boolean isOwn = payload == null || receipt.checkpoint().header().timestampMillis() > deadlineMillis;
            return new Outcome(isOwn ? Outcome.Status.EXPIRED : Outcome.Status.CONFLICT, receipt);
        }
        if (leaf.kind() != EntryKind.INSTRUCTION) {
            return new Outcome(
                    leaf.kind() == EntryKind.CANCELLATION ? Outcome.Status.CANCELLED : Outcome.Status.REVOKED, receipt);
        }
        // An equal payload under a number that this gateway has assigned, but had not yet signed, is another process's
        // payment.
        boolean isOwn = (isSupplied
                        || (isPayloadSigned && receipt.checkpoint().header().height() > historyEndHeight))
                && (payload == null || EntryLeaf.computePayloadDigest(payload).equals(leaf.payloadDigest()));
        return new Outcome(isOwn ? Outcome.Status.FINAL : Outcome.Status.CONFLICT, receipt);
    }
}
