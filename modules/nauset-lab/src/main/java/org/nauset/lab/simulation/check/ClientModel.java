package org.nauset.lab.simulation.check;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nauset.lab.simulation.engine.InvariantViolation;
import org.nauset.lab.simulation.engine.SimulationContext;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;

/** The final entries of one client ID, and the envelopes that its owner has signed. */
public final class ClientModel {
    /** What a signature covers about one entry. */
    private record SignedEntry(EntryKind kind, Bytes payload) {}

    private record SignedDeadline(Bytes payload, long deadlineMillis) {}

    private final SimulationContext context;
    private final int memberIndex;
    private final ChangeChecker changes;
    /** By open sequence number. A value is true if every envelope that contains the entry is flagged ordered. */
    private final Map<Long, Map<SignedEntry, Boolean>> signedEntries = new HashMap<>();

    /** By open sequence number, the payload that has a deadline. */
    private final Map<Long, SignedDeadline> deadlines = new HashMap<>();
    /** By open sequence number, when it was first signed. */
    private final Map<Long, Long> signingMicros = new HashMap<>();

    private final BitSet finalSequences = new BitSet();
    private int lowestOpenSequence;
    private long nextOrdinal;
    private boolean isEnrolled;
    private boolean isRevoked;
    private @Nullable Consumer<Receipt> receiptListener;

    ClientModel(SimulationContext context, int memberIndex, ChangeChecker changes, boolean isEnrolled) {
        this.context = context;
        this.memberIndex = memberIndex;
        this.changes = changes;
        this.isEnrolled = isEnrolled;
    }

    /** The listener gets each receipt when the first validator has certified it. */
    public void setReceiptListener(Consumer<Receipt> receiptListener) {
        this.receiptListener = receiptListener;
    }

    public boolean isSequenceFinal(long sequence) {
        return finalSequences.get(Math.toIntExact(sequence));
    }

    public void recordSignedEnvelope(Envelope envelope) {
        if (isRevoked) {
            return;
        }
        long sequence = envelope.getFirstSequence();
        for (Bytes payload : envelope.getPayloads()) {
            if (envelope.hasDeadlines()) {
                deadlines.put(sequence, new SignedDeadline(payload, envelope.getDeadlineMillis((int)
                        (sequence - envelope.getFirstSequence()))));
            }
            // A unit may still hold an older envelope for an entry that is final.
            boolean isFinal = envelope.getKind().isRegistration()
                    ? envelope.getKind() == EntryKind.ENROLMENT && isEnrolled
                    : isSequenceFinal(sequence);
            long key = computeKey(envelope.getKind(), sequence++);
            if (!isFinal) {
                signingMicros.putIfAbsent(key, context.getNowMicros());
            }
            signedEntries
                    .computeIfAbsent(key, unusedKey -> new HashMap<>())
                    .merge(new SignedEntry(envelope.getKind(), payload), envelope.isOrdered(), Boolean::logicalAnd);
        }
    }

    /** A time before which envelope did not exist; 0 if its last entry is final. */
    long getSigningMicros(Envelope envelope) {
        return signingMicros.getOrDefault(computeKey(envelope.getKind(), envelope.getEndSequence() - 1), 0L);
    }

    /** True if sending envelope again can have no effect. */
    public boolean isSettled(Envelope envelope) {
        int firstSequence = Math.toIntExact(envelope.getFirstSequence());
        return isRevoked
                || changes.isRemoved(memberIndex)
                || switch (envelope.getKind()) {
                    case OPEN_SESSION, UNDELIVERABLE, ENCRYPTION_KEY ->
                        throw new IllegalStateException("the workload signs no such envelope");
                    case ENROLMENT -> isEnrolled;
                    case REVOCATION -> false;
                    case INSTRUCTION, CANCELLATION ->
                        finalSequences.nextClearBit(firstSequence)
                                >= firstSequence + envelope.getPayloads().size();
                };
    }

    /** True if the client's member was removed before its enrolment, so that it never gets a receipt. */
    public boolean isNeverEnrolled() {
        return changes.isRemoved(memberIndex) && !isEnrolled && !isRevoked;
    }

    boolean needsRevocation() {
        return changes.isRemoved(memberIndex) && isEnrolled && !isRevoked;
    }

    void applyEntry(CertifiedBlock block, Entry entry) {
        long key = computeKey(entry.kind(), entry.sequence());
        signingMicros.remove(key);
        Map<SignedEntry, Boolean> variants = signedEntries.remove(key);
        Boolean isOrdered = variants == null ? null : variants.get(checkDeadline(block, entry));
        checkEntry(entry, entry.sequence() <= Integer.MAX_VALUE, "no_forgery");
        checkEntry(entry, !isRevoked, "permanent_revocation");
        boolean isRemoved = changes.isRemoved(memberIndex);
        checkEntry(entry, !isRemoved || (isEnrolled && entry.kind() == EntryKind.REVOCATION), "removed_member");
        switch (entry.kind()) {
            case ENROLMENT -> {
                checkEntry(entry, !isEnrolled, "unique_identity");
                isEnrolled = true;
            }
            case REVOCATION -> isRevoked = true;
            case INSTRUCTION, CANCELLATION -> {
                int sequence = Math.toIntExact(entry.sequence());
                checkEntry(entry, isEnrolled, "enrolled_gateway");
                checkEntry(entry, !finalSequences.get(sequence), "unique_identity");
                checkEntry(
                        entry,
                        sequence - lowestOpenSequence
                                < changes.getCommittee().parameters().sequenceWindow(),
                        "sequence_window");
                checkEntry(
                        entry, !Boolean.TRUE.equals(isOrdered) || sequence == lowestOpenSequence, "ordered_envelope");
                finalSequences.set(sequence);
                lowestOpenSequence = finalSequences.nextClearBit(lowestOpenSequence);
            }
        }
        checkEntry(entry, (isOrdered != null || isRemoved) && entry.memberIndex() == memberIndex, "no_forgery");
        checkEntry(entry, entry.ordinal() == nextOrdinal, "gap_free_ordinals");
        nextOrdinal++;
        if (receiptListener != null) {
            receiptListener.accept(block.createReceipt(
                    (int) (entry.position() - block.getHeader().firstPosition())));
        }
    }

    /** Returns what the client must have signed for entry. */
    private SignedEntry checkDeadline(CertifiedBlock block, Entry entry) {
        SignedDeadline signed = entry.kind().isRegistration() ? null : deadlines.remove(entry.sequence());
        if (signed != null
                && (entry.isExpiry()
                        || (entry.kind() == EntryKind.INSTRUCTION
                                && entry.payload().equals(signed.payload)))) {
            checkEntry(
                    entry,
                    entry.isExpiry() == (block.getHeader().timestampMillis() > signed.deadlineMillis),
                    "true_expiry");
            return new SignedEntry(EntryKind.INSTRUCTION, signed.payload);
        }
        return new SignedEntry(entry.kind(), entry.payload());
    }

    /** A registration has no sequence number, so each kind gets a negative key. */
    private static long computeKey(EntryKind kind, long sequence) {
        return kind.isRegistration() ? -kind.getCode() : sequence;
    }

    private void checkEntry(Entry entry, boolean condition, String invariant) {
        if (!condition) {
            throw new InvariantViolation(
                    invariant,
                    "%s with lowestOpenSequence=%s, nextOrdinal=%s, isEnrolled=%b, isRevoked=%b"
                            .formatted(entry, lowestOpenSequence, nextOrdinal, isEnrolled, isRevoked));
        }
    }
}
