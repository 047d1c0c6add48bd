package org.nauset.lab.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.genesis.ClientIdentity;

/**
 * Checks each receipt of one gateway against what the gateway sent, and reduces the receipts to a {@link
 * GatewayHistory}. It holds only the instructions in flight. Not thread-safe.
 *
 * @param <T> what the caller attaches to an instruction
 */
public final class GatewayRecorder<T> {
    private static final Digest EMPTY_PAYLOAD_DIGEST = EntryLeaf.computePayloadDigest(Bytes.EMPTY);

    private record Submission<T>(Digest payloadDigest, T attachment) {}

    private final int gatewayIndex;
    private final int memberIndex;
    private final Digest gatewayId;
    private final ViolationLog violations;
    private final Map<Long, Submission<T>> inFlight = new HashMap<>();
    private long highestSequence = -1;
    private long receiptCount;
    private long receiptHash;
    private long lastPosition = -1;

    public GatewayRecorder(int gatewayIndex, ClientIdentity identity, ViolationLog violations) {
        this.gatewayIndex = gatewayIndex;
        this.memberIndex = identity.memberIndex();
        this.gatewayId = identity.computeId();
        this.violations = violations;
    }

    /** Records that the instruction may be sent under sequence. A refused instruction is never recorded. */
    public void recordSubmission(long sequence, Bytes payload, T attachment) {
        if (sequence <= highestSequence) {
            violations.addViolation(
                    "gateway=%d was assigned sequence=%d; expected more than %d",
                    gatewayIndex, sequence, highestSequence);
        }
        highestSequence = Math.max(highestSequence, sequence);
        inFlight.put(sequence, new Submission<>(EntryLeaf.computePayloadDigest(payload), attachment));
    }

    /** Returns the attachment of the instruction that the receipt ends, or null if it ends none (a violation). */
    public @Nullable T recordReceipt(EntryLeaf leaf) {
        if (leaf.ordinal() != receiptCount || leaf.position() <= lastPosition) {
            violations.addViolation(
                    "gateway=%d received ordinal=%d at position=%d; expected ordinal=%d after position=%d",
                    gatewayIndex, leaf.ordinal(), leaf.position(), receiptCount, lastPosition);
        }
        receiptCount++;
        receiptHash += EntryHashes.computeHash(leaf);
        lastPosition = leaf.position();
        Submission<T> submission = inFlight.remove(leaf.sequence());
        if (submission == null) {
            violations.addViolation(
                    "gateway=%d received sequence=%d at position=%d, which is already final or was never sent",
                    gatewayIndex, leaf.sequence(), leaf.position());
            return null;
        }
        if (!leaf.clientId().equals(gatewayId)
                || leaf.memberIndex() != memberIndex
                || !matchesSubmission(leaf, submission.payloadDigest())) {
            violations.addViolation(
                    "gateway=%d received kind=%s for sequence=%d at position=%d, which differs from what it sent",
                    gatewayIndex, leaf.kind(), leaf.sequence(), leaf.position());
        }
        return submission.attachment();
    }

    private static boolean matchesSubmission(EntryLeaf leaf, Digest payloadDigest) {
        return switch (leaf.kind()) {
            case INSTRUCTION -> leaf.payloadDigest().equals(payloadDigest);
            case CANCELLATION -> leaf.payloadDigest().equals(EMPTY_PAYLOAD_DIGEST);
            case ENROLMENT, REVOCATION, OPEN_SESSION, UNDELIVERABLE, ENCRYPTION_KEY -> false;
        };
    }

    public long getReceiptCount() {
        return receiptCount;
    }

    public long getNextSequence() {
        return highestSequence + 1;
    }

    public int getInFlightCount() {
        return inFlight.size();
    }

    /** Returns the attachments of the instructions in flight, by sequence number. */
    public NavigableMap<Long, T> copyInFlight() {
        NavigableMap<Long, T> attachments = new TreeMap<>();
        inFlight.forEach((sequence, submission) -> attachments.put(sequence, submission.attachment()));
        return attachments;
    }

    public GatewayHistory createHistory() {
        List<GatewayHistory.Unfinished> unfinished = new ArrayList<>();
        inFlight.forEach((sequence, submission) -> unfinished.add(new GatewayHistory.Unfinished(
                sequence, submission.payloadDigest().word0())));
        return new GatewayHistory(gatewayIndex, receiptCount, receiptHash, lastPosition, unfinished);
    }
}
