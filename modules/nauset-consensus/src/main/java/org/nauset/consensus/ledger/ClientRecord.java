package org.nauset.consensus.ledger;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.crypto.SignatureSchemes;
import org.nauset.protocol.block.EntryRun;
import org.nauset.protocol.crypto.VerifyingKey;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.envelope.CheckedSession;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.SessionId;
import org.nauset.protocol.envelope.SessionStart;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.version.ProtocolRules;

/** The state of one gateway or reader. The consensus thread writes it; the public methods are thread-safe. */
public final class ClientRecord {
    private static final int MAX_LISTED_PREFIX_LENGTH = 1 << 16;

    private final Digest id;
    private final ClientIdentity identity;
    private final SignatureSchemes schemes;
    private volatile @Nullable VerifyingKey verifyingKey;
    private volatile boolean isRevoked;
    private volatile long nextOrdinal;
    private volatile long lowestOpenSequence;
    /** The final sequence numbers above lowestOpenSequence. Null while there is none, as for most gateways. */
    private @Nullable SequenceRuns finalSequences;

    private volatile SessionId sessionId = SessionId.NONE;
    /** The number of the newest session that has used a sequence number, or 0. */
    private long usedSession;
    /** Null unless the current session is checked. */
    private @Nullable UnreadKeys unreadKeys;

    // These two fields are local, not part of a snapshot. The monitor of this object guards them.
    private long lastPosition = -1;
    /** The ordinal of the newest entry that was executed when all earlier ones were certified. */
    private long minCertifiedEntryCount;

    ClientRecord(ClientIdentity identity, SignatureSchemes schemes) {
        id = identity.computeId();
        this.identity = identity;
        this.schemes = schemes;
    }

    public Digest getId() {
        return id;
    }

    public ClientIdentity getIdentity() {
        return identity;
    }

    /** Decoded on first use, which keeps start-up short. */
    public VerifyingKey getVerifyingKey() {
        VerifyingKey key = verifyingKey;
        if (key == null) {
            key = schemes.decodeEd25519Key(identity.publicKey().toByteArray());
            verifyingKey = key;
        }
        return key;
    }

    public boolean isRevoked() {
        return isRevoked;
    }

    public long getNextOrdinal() {
        return nextOrdinal;
    }

    /** The lowest sequence number that is not final. */
    public long getLowestOpenSequence() {
        return lowestOpenSequence;
    }

    public SessionId getSessionId() {
        return sessionId;
    }

    /** Also true for a number that a session's start has freed. The monitor of this object excludes changes to finalSequences. */
    public synchronized boolean isSequenceFinal(long sequence) {
        return isFinal(sequence);
    }

    /** Whether every sequence number of the envelope is final. */
    public synchronized boolean areSequencesFinal(Envelope envelope) {
        for (long sequence = envelope.getFirstSequence(); sequence < envelope.getEndSequence(); sequence++) {
            if (!isFinal(sequence)) {
                return false;
            }
        }
        return true;
    }

    /** Bit i is set if baseSequence + i is final. Empty if that earlier lowest open number is far below the present one. */
    public synchronized BitSet listFinalSequences(long baseSequence) {
        BitSet offsets = new BitSet();
        if (lowestOpenSequence - baseSequence > MAX_LISTED_PREFIX_LENGTH) {
            return offsets;
        }
        offsets.set(0, (int) (lowestOpenSequence - baseSequence));
        if (finalSequences != null) {
            finalSequences
                    .listRanges()
                    .forEach(run -> offsets.set(
                            (int) (run.firstSequence() - baseSequence), (int) (run.endSequence() - baseSequence)));
        }
        return offsets;
    }

    /** An instruction or cancellation without a session is valid in every session. Opening one is a compare-and-set. */
    boolean acceptsSession(Envelope envelope) {
        return envelope.getSessionId().equals(sessionId) || !envelope.isBoundToSession();
    }

    /** True if a checked session rejects that payload of its envelope. */
    boolean isStale(Envelope envelope, int payloadIndex, long nextPosition) {
        return unreadKeys != null
                && envelope.isBoundToSession()
                && unreadKeys.isStale(envelope.getAttributes(payloadIndex).getRequestDigest(), nextPosition);
    }

    /** See {@link UnreadKeys#createRunFilter}. */
    IntPredicate createRunFilter(Envelope envelope, long nextPosition) {
        return unreadKeys != null && envelope.isBoundToSession()
                ? unreadKeys.createRunFilter(envelope, nextPosition)
                : _ -> true;
    }

    SessionStart createSessionStart(SessionId openedId) {
        return new SessionStart(
                openedId, finalSequences == null ? lowestOpenSequence : finalSequences.getEndSequence(), usedSession);
    }

    boolean isFinal(long sequence) {
        return sequence < lowestOpenSequence
                || (sequence > lowestOpenSequence
                        && finalSequences != null
                        && finalSequences.containsSequence(sequence));
    }

    /** The lowest final sequence number above this open one, or Long.MAX_VALUE. */
    long findNextFinalSequence(long sequence) {
        return finalSequences == null ? Long.MAX_VALUE : finalSequences.findNextSequence(sequence);
    }

    /** The number of ranges of open sequence numbers that have a final one above them. */
    int getGapCount() {
        return finalSequences == null ? 0 : finalSequences.getRunCount();
    }

    /** Whether making this open sequence number final would add a gap. */
    boolean wouldAddGap(long sequence) {
        return sequence != lowestOpenSequence && !isFinal(sequence - 1) && !isFinal(sequence + 1);
    }

    synchronized long getMinCertifiedEntryCount(long certifiedEndPosition) {
        return lastPosition < certifiedEndPosition ? nextOrdinal : minCertifiedEntryCount;
    }

    synchronized void applyEntries(EntryRun run, long certifiedEndPosition, ProtocolRules rules) {
        if (run.ordinal() != nextOrdinal) {
            throw new IllegalStateException(
                    "ordinal=" + run.ordinal() + " at position=" + run.position() + "; expected " + nextOrdinal);
        }
        minCertifiedEntryCount = getMinCertifiedEntryCount(certifiedEndPosition);
        lastPosition = run.position() + run.getEntryCount() - 1;
        nextOrdinal = run.ordinal() + run.getEntryCount();
        if (run.kind() == EntryKind.REVOCATION) {
            isRevoked = true;
            unreadKeys = null;
        } else if (run.kind() == EntryKind.OPEN_SESSION) {
            SessionStart start = Objects.requireNonNull(run.getAttributes(0).getSessionStart());
            sessionId = start.sessionId();
            lowestOpenSequence = start.firstSequence();
            finalSequences = null;
            unreadKeys = rules.hasCheckedSessions() && CheckedSession.isRequestedBy(sessionId)
                    ? new UnreadKeys(nextOrdinal, lastPosition + 1)
                    : null;
        } else if (run.kind().usesGatewaySequence()) {
            if (unreadKeys != null) {
                unreadKeys.applyEntries(run, run.sequence() == lowestOpenSequence);
            }
            markFinal(run.sequence(), run.sequence() + run.getEntryCount());
            if (run.hasSessionRequestDigest()) {
                usedSession = sessionId.number();
            }
        }
    }

    /** Writes the final sequence numbers as runs, relative to the lowest open one. */
    void writeState(ByteWriter writer) {
        long base = lowestOpenSequence;
        List<SequenceRuns.Range> runs = finalSequences == null ? List.of() : finalSequences.listRanges();
        writer.writeBoolean(isRevoked)
                .writeLong(nextOrdinal)
                .writeLong(base)
                .writeList(
                        runs,
                        (run, output) -> output.writeInt((int) (run.firstSequence() - base))
                                .writeInt((int) (run.endSequence() - base)));
    }

    /** @throws MalformedException also if the state lacks entries that this record has */
    synchronized void readState(ByteReader reader, int sequenceWindow) {
        isRevoked = reader.readBoolean();
        nextOrdinal = MalformedException.checkRange(
                "nextOrdinal", reader.readCounter("nextOrdinal"), nextOrdinal, ByteReader.MAX_COUNTER);
        long base = reader.readCounter("lowestOpenSequence");
        lowestOpenSequence = base;
        finalSequences = null;
        long endOffset = 0;
        for (int runCount = reader.readCount("runCount", sequenceWindow); runCount > 0; runCount--) {
            long firstOffset =
                    MalformedException.checkRange("firstOffset", reader.readInt(), endOffset + 1, sequenceWindow);
            endOffset = MalformedException.checkRange("endOffset", reader.readInt(), firstOffset + 1, sequenceWindow);
            addFinalRange(base + firstOffset, base + endOffset);
        }
    }

    void writeSessionState(ByteWriter writer) {
        sessionId.write(writer);
        writer.writeLong(usedSession);
    }

    void readSessionState(ByteReader reader) {
        sessionId = SessionId.read(reader);
        usedSession = reader.readCounter("usedSession");
        unreadKeys = null;
    }

    @Nullable
    UnreadKeys findUnreadKeys() {
        return unreadKeys;
    }

    void readUnreadKeys(ByteReader reader, long nextPosition) {
        unreadKeys = UnreadKeys.read(reader, nextOrdinal, nextPosition);
    }

    private void markFinal(long firstSequence, long endSequence) {
        if (firstSequence != lowestOpenSequence) {
            addFinalRange(firstSequence, endSequence);
        } else if (finalSequences == null) {
            lowestOpenSequence = endSequence;
        } else {
            lowestOpenSequence = finalSequences.removeRun(endSequence);
            finalSequences = finalSequences.getRunCount() == 0 ? null : finalSequences;
        }
    }

    private void addFinalRange(long firstSequence, long endSequence) {
        if (finalSequences == null) {
            finalSequences = new SequenceRuns();
        }
        finalSequences.addRange(firstSequence, endSequence);
    }
}
