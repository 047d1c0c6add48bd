package org.nauset.client.gateway;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.EntryKind;

/** An assigned sequence number without an outcome. After its creation only the event loop uses it. */
final class PendingInstruction {
    final long sequence;
    /** Null if the sequence number is only being cancelled. */
    final @Nullable Bytes payload;

    /** Only the request digest can be added later, before the first signature in a format that has one. */
    volatile Attributes attributes;
    /** True if the application chose the number, or an earlier process did; an old receipt is then its own. */
    final boolean isSupplied;
    /** True if the number may have become final at an ordinal that the receipt stream has passed. */
    final boolean needsLookup;

    final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    /** The envelope that is resent for it: its cancellation, once there is one. */
    EnvelopeBatcher.@Nullable PendingEnvelope envelope;

    boolean isPayloadSigned;
    /** True if an envelope of {@link WireFormat#V1}, which has no request digest, may carry the payload. */
    boolean isSignedInV1;
    /** The payload of its cancellation. The application's thread sets it before it requests one. */
    volatile Bytes cancellationTag = Bytes.EMPTY;

    PendingInstruction(
            long sequence, @Nullable Bytes payload, Attributes attributes, boolean isSupplied, boolean needsLookup) {
        this.attributes = attributes;
        this.sequence = sequence;
        this.payload = payload;
        this.isSupplied = isSupplied;
        this.needsLookup = needsLookup;
    }

    int getPayloadBytes() {
        return payload == null ? 0 : payload.getLength();
    }

    /** A supplied number has a request digest only if the application has saved one, because an earlier envelope may be final. */
    boolean needsRequestDigest() {
        return !isSupplied && attributes.getRequestDigest().isEmpty();
    }

    /** What an envelope of format carries. */
    Attributes getAttributes(WireFormat format) {
        return format == WireFormat.V1 ? attributes.withRequestDigest(Bytes.EMPTY) : attributes;
    }

    Submission toSubmission() {
        return new Submission(sequence, outcome);
    }

    /**
     * @param receipt the receipt of this sequence number, or of the gateway's revocation
     * @param historyEndHeight the blocks up to it existed before the gateway signed any assigned number without a request digest
     */
    Outcome createOutcome(Receipt receipt, long historyEndHeight) {
        EntryLeaf leaf = receipt.leaf();
        if (leaf.kind() == EntryKind.REVOCATION) {
            return new Outcome(Outcome.Status.REVOKED, receipt);
        }
        if (leaf.kind() == EntryKind.CANCELLATION && !leaf.isExpiry()) {
            return new Outcome(Outcome.Status.CANCELLED, receipt);
        }
        if (payload != null && !isOwnReceipt(receipt, payload, historyEndHeight)) {
            return new Outcome(Outcome.Status.CONFLICT, receipt);
        }
        if (leaf.kind() == EntryKind.INSTRUCTION) {
            return new Outcome(Outcome.Status.FINAL, receipt);
        }
        return new Outcome(leaf.isExpiry() ? Outcome.Status.EXPIRED : Outcome.Status.UNDELIVERABLE, receipt);
    }

    /** Whether the entry came from this instruction, and not from another process's with the same number. */
    private boolean isOwnReceipt(Receipt receipt, Bytes ownPayload, long historyEndHeight) {
        EntryLeaf leaf = receipt.leaf();
        BlockHeader header = receipt.checkpoint().header();
        boolean isV1 = leaf.format() == WireFormat.V1;
        Bytes requestDigest = attributes.getRequestDigest();
        if (!isV1
                && !(requestDigest.isEmpty()
                        ? isSupplied
                        : requestDigest.equals(leaf.attributes().getRequestDigest()))) {
            return false;
        }
        if (leaf.isExpiry()) {
            return header.timestampMillis() > attributes.getDeadlineMillis();
        }
        if (leaf.kind() == EntryKind.UNDELIVERABLE) {
            return !attributes.getRecipients().isEmpty();
        }
        return (!isV1 || isSupplied || (isSignedInV1 && header.height() > historyEndHeight))
                && EntryLeaf.computePayloadDigest(ownPayload).equals(leaf.payloadDigest())
                && attributes.getRecipients().equals(leaf.attributes().getRecipients())
                && attributes.getDirectoryVersion() == leaf.attributes().getDirectoryVersion();
    }
}
