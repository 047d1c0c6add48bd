package org.nauset.simulator.check;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.CheckedSession;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.EnvelopeHeader;
import org.nauset.protocol.envelope.SessionId;
import org.nauset.protocol.envelope.SessionStart;
import org.nauset.simulator.engine.InvariantViolation;
import org.nauset.simulator.engine.SimulationContext;

/** The final entries of one client ID, and the envelopes that its owner has signed. */
public final class ClientModel {
    /** What a signature covers about one entry. */
    private record SignedEntry(EnvelopeHeader header, Bytes payload, Attributes attributes) {
        SignedEntry(Envelope envelope, int index) {
            this(envelope.getHeader(), envelope.getPayloads().get(index), envelope.getAttributes(index));
        }

        /** True if some state of the ledger turns this into entry. */
        boolean canBecome(Entry entry) {
            if (entry.isStale()) {
                return CheckedSession.isRequestedBy(header.sessionId());
            }
            if (entry.isExpiry() || entry.kind() == EntryKind.UNDELIVERABLE) {
                return header.kind() == EntryKind.INSTRUCTION
                        && (entry.isExpiry() || entry.payload().isEmpty())
                        && entry.attributes().equals(Attributes.NONE.withRequestDigest(attributes.getRequestDigest()));
            }
            return header.kind() == entry.kind()
                    && payload.equals(entry.payload())
                    && (entry.kind() == EntryKind.OPEN_SESSION
                            || entry.attributes().equals(attributes.withDeadlineMillis(Envelope.NO_DEADLINE)));
        }
    }

    private final SimulationContext context;
    private final int memberIndex;
    private final ChangeChecker changes;
    private final InboxChecker inboxes;
    /** By {@link #computeKey}, the entries that can still become final, with the time at which each was first signed. */
    private final NavigableMap<Long, Map<SignedEntry, Long>> signingMicros = new TreeMap<>();

    /** Includes the numbers that the start of a session has freed. */
    private final BitSet finalSequences = new BitSet();

    private int lowestOpenSequence;
    private long nextOrdinal;
    private SessionId sessionId = SessionId.NONE;
    private long usedSession;
    /** Null unless the current session is checked. */
    private @Nullable SessionKeyModel sessionKeys;

    private boolean isEnrolled;
    private boolean isRevoked;
    private @Nullable Consumer<Receipt> receiptListener;

    ClientModel(
            SimulationContext context,
            int memberIndex,
            ChangeChecker changes,
            InboxChecker inboxes,
            boolean isEnrolled) {
        this.context = context;
        this.memberIndex = memberIndex;
        this.changes = changes;
        this.inboxes = inboxes;
        this.isEnrolled = isEnrolled;
    }

    /** The listener gets each receipt when the first validator has certified it. */
    public void setReceiptListener(Consumer<Receipt> receiptListener) {
        this.receiptListener = receiptListener;
    }

    public boolean isSequenceFinal(long sequence) {
        return finalSequences.get(Math.toIntExact(sequence));
    }

    public long getLowestOpenSequence() {
        return lowestOpenSequence;
    }

    public long getNextOrdinal() {
        return nextOrdinal;
    }

    public SessionId getSessionId() {
        return sessionId;
    }

    public void recordSignedEnvelope(Envelope envelope) {
        if (isRevoked || (isEnrolled && envelope.getKind() == EntryKind.ENROLMENT)) {
            return;
        }
        for (int index = 0; index < envelope.getPayloads().size(); index++) {
            long key = computeKey(envelope.getKind(), envelope.getFirstSequence() + index);
            if (key < 0 || !isSequenceFinal(key)) {
                signingMicros
                        .computeIfAbsent(key, unusedKey -> new HashMap<>())
                        .putIfAbsent(new SignedEntry(envelope, index), context.getNowMicros());
            }
        }
    }

    /** A time before which envelope did not exist; 0 if its last entry is final. */
    long getSigningMicros(Envelope envelope) {
        return signingMicros
                .getOrDefault(computeKey(envelope.getKind(), envelope.getEndSequence() - 1), Map.of())
                .getOrDefault(new SignedEntry(envelope, envelope.getPayloads().size() - 1), 0L);
    }

    /** True if sending envelope again, in any format, can have no effect. */
    public boolean isSettled(Envelope envelope) {
        return isRevoked
                || changes.isRemoved(memberIndex)
                || (!hasValidSession(envelope.getHeader())
                        && envelope.getSessionId().number() <= sessionId.number())
                || (envelope.getKind() == EntryKind.ENROLMENT && isEnrolled)
                || (envelope.getKind().usesGatewaySequence()
                        && finalSequences.nextClearBit(Math.toIntExact(envelope.getFirstSequence()))
                                >= envelope.getEndSequence());
    }

    /** True if the client's member was removed before its enrolment, so that it never gets a receipt. */
    public boolean isNeverEnrolled() {
        return changes.isRemoved(memberIndex) && !isEnrolled && !isRevoked;
    }

    boolean needsRevocation() {
        return changes.isRemoved(memberIndex) && isEnrolled && !isRevoked;
    }

    void applyEntry(CertifiedBlock block, Entry entry) {
        checkState(entry);
        // The ledger itself revokes the clients of a removed member.
        List<SignedEntry> origins = changes.isRemoved(memberIndex) ? List.of() : findOrigins(block.getHeader(), entry);
        checkEntry(entry, entry.memberIndex() == memberIndex, "no_forgery");
        checkEntry(entry, entry.ordinal() == nextOrdinal, "gap_free_ordinals");
        nextOrdinal++;
        if (entry.kind() == EntryKind.OPEN_SESSION) {
            startSession(entry);
        } else {
            signingMicros.remove(computeKey(entry.kind(), entry.sequence()));
        }
        isEnrolled |= entry.kind() == EntryKind.ENROLMENT;
        isRevoked = entry.kind() == EntryKind.REVOCATION;
        if (entry.kind().usesGatewaySequence()) {
            if (sessionKeys != null) {
                sessionKeys.applyEntry(entry, entry.sequence() == lowestOpenSequence);
                context.coverage().incrementCount(entry.isStale() ? "entries_stale" : "entries_of_checked_sessions");
            }
            finalSequences.set(Math.toIntExact(entry.sequence()));
            lowestOpenSequence = finalSequences.nextClearBit(lowestOpenSequence);
            if (!entry.isStale()) {
                usedSession = Math.max(
                        usedSession, origins.getFirst().header().sessionId().number());
            }
        }
        if (receiptListener != null) {
            receiptListener.accept(block.createReceipt(
                    (int) (entry.position() - block.getHeader().firstPosition())));
        }
    }

    private void checkState(Entry entry) {
        checkEntry(entry, entry.sequence() <= Integer.MAX_VALUE, "no_forgery");
        checkEntry(entry, !isRevoked, "permanent_revocation");
        checkEntry(
                entry,
                !changes.isRemoved(memberIndex) || (isEnrolled && entry.kind() == EntryKind.REVOCATION),
                "removed_member");
        if (entry.kind() == EntryKind.ENROLMENT) {
            checkEntry(entry, !isEnrolled, "unique_identity");
        } else if (entry.kind() != EntryKind.REVOCATION) {
            checkEntry(entry, isEnrolled, "enrolled_gateway");
        }
        if (entry.kind().usesGatewaySequence()) {
            checkEntry(entry, !isSequenceFinal(entry.sequence()), "unique_identity");
            checkEntry(
                    entry,
                    entry.sequence() - lowestOpenSequence
                            < changes.getCommittee().parameters().sequenceWindow(),
                    "sequence_window");
        }
    }

    /** Returns the signed entries that the rules turn into entry, of which there must be at least one. */
    private List<SignedEntry> findOrigins(BlockHeader header, Entry entry) {
        List<SignedEntry> origins = new ArrayList<>(signingMicros
                .getOrDefault(computeKey(entry.kind(), entry.sequence()), Map.of())
                .keySet());
        retainOrigins(entry, origins, "no_forgery", signed -> signed.canBecome(entry));
        retainOrigins(
                entry, origins, "current_format", signed -> signed.header().format() == header.format());
        retainOrigins(entry, origins, "current_session", signed -> hasValidSession(signed.header()));
        retainOrigins(entry, origins, "true_staleness", signed -> entry.isStale() == isStale(signed, entry));
        retainOrigins(
                entry,
                origins,
                "true_expiry",
                signed -> entry.isStale()
                        || entry.isExpiry()
                                == (header.timestampMillis()
                                        > signed.attributes().getDeadlineMillis()));
        retainOrigins(
                entry,
                origins,
                "true_delivery",
                signed -> entry.isExpiry()
                        || entry.isStale()
                        || inboxes.isDeliverable(memberIndex, signed.attributes())
                                == (entry.kind() != EntryKind.UNDELIVERABLE));
        retainOrigins(
                entry,
                origins,
                "ordered_envelope",
                signed -> !signed.header().isOrdered() || entry.sequence() == lowestOpenSequence);
        return origins;
    }

    private void retainOrigins(Entry entry, List<SignedEntry> origins, String invariant, Predicate<SignedEntry> rule) {
        origins.removeIf(rule.negate());
        checkEntry(entry, !origins.isEmpty(), invariant);
    }

    private boolean isStale(SignedEntry signed, Entry entry) {
        return sessionKeys != null
                && entry.kind().usesGatewaySequence()
                && !signed.header().sessionId().isNone()
                && sessionKeys.isStale(signed.attributes().getRequestDigest(), entry);
    }

    private boolean hasValidSession(EnvelopeHeader header) {
        return header.sessionId().equals(sessionId)
                || (header.sessionId().isNone() && header.kind() != EntryKind.OPEN_SESSION);
    }

    private void startSession(Entry entry) {
        sessionId = new SessionId(sessionId.number() + 1, new ByteReader(entry.payload()).readLong());
        sessionKeys = changes.getCommittee().getRules().hasCheckedSessions() && CheckedSession.isRequestedBy(sessionId)
                ? new SessionKeyModel(nextOrdinal)
                : null;
        int firstSequence = finalSequences.length();
        checkEntry(
                entry,
                entry.attributes()
                        .equals(Attributes.NONE.withSessionStart(
                                new SessionStart(sessionId, firstSequence, usedSession))),
                "session_start");
        context.coverage().addCount("freed_sequences", firstSequence - finalSequences.cardinality());
        finalSequences.set(0, firstSequence);
        lowestOpenSequence = firstSequence;
        signingMicros.subMap(0L, (long) firstSequence).clear();
        Objects.requireNonNull(signingMicros.get(computeKey(entry.kind(), 0)))
                .keySet()
                .removeIf(signed -> signed.header().sessionId().number() < sessionId.number());
    }

    /** The sequence number. Each kind that uses none gets a negative key. */
    private static long computeKey(EntryKind kind, long sequence) {
        return kind.usesGatewaySequence() ? sequence : -kind.getCode();
    }

    private void checkEntry(Entry entry, boolean condition, String invariant) {
        if (!condition) {
            throw new InvariantViolation(
                    invariant,
                    "%s with lowestOpenSequence=%s, nextOrdinal=%s, sessionId=%s, isEnrolled=%b, isRevoked=%b"
                            .formatted(entry, lowestOpenSequence, nextOrdinal, sessionId, isEnrolled, isRevoked));
        }
    }
}
