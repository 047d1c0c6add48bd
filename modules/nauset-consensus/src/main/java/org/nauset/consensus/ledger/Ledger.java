package org.nauset.consensus.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.EntryRun;
import org.nauset.protocol.block.PayloadRun;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.KeyPublication;
import org.nauset.protocol.envelope.SessionStart;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.Committee;

/** Decides which instructions of an ordered envelope become entries, and gives them positions and ordinals. */
public final class Ledger {
    /** Receives the new entries, each run with the index of its first payload in the envelope. */
    @FunctionalInterface
    public interface EntrySink {
        void addEntries(int payloadIndex, EntryRun run);
    }

    /**
     * The sequence gaps of all gateways, divided equally among members. A gap takes about 90 bytes of heap and 8 of a
     * snapshot, so together they take at most 95 MB and 8 MiB. Every validator must use the same value.
     */
    private static final int MAX_GAP_COUNT = 1 << 20;

    /** A protocol rule. */
    private static final int MAX_REVOCATIONS_PER_BLOCK = 4096;

    private final KeyDirectory directory = new KeyDirectory();
    private final Inboxes inboxes = new Inboxes(directory);
    private final ClientRegistry registry;
    private Committee committee;
    private long nextPosition;
    private long blockTimestampMillis;

    public Ledger(ClusterContext cluster) {
        this(cluster, MAX_GAP_COUNT / cluster.getValidatorCount());
    }

    Ledger(ClusterContext cluster, int maxGapsPerMember) {
        registry = new ClientRegistry(cluster, maxGapsPerMember, directory);
        committee = cluster.getCommittee();
        inboxes.enterEpoch(committee);
    }

    /** Applies the members and limits of a later epoch. A snapshot of that epoch must be read next. */
    public void enterEpoch(ClusterContext cluster) {
        registry.enterEpoch(cluster, MAX_GAP_COUNT / cluster.getValidatorCount());
        committee = cluster.getCommittee();
        inboxes.enterEpoch(committee);
    }

    /** Sets the time at which deadlines are checked. Returns the block's first entries, which revoke clients of removed members. */
    public List<Entry> startBlock(long timestampMillis) {
        blockTimestampMillis = timestampMillis;
        List<Entry> entries = new ArrayList<>();
        ClientRecord client;
        while (entries.size() < MAX_REVOCATIONS_PER_BLOCK && (client = registry.findClientToRevoke()) != null) {
            entries.add(appendEntries(
                    client,
                    new Entry(
                            getFormat(),
                            nextPosition,
                            EntryKind.REVOCATION,
                            client.getIdentity().memberIndex(),
                            client.getId(),
                            client.getNextOrdinal(),
                            0,
                            client.getIdentity().encode(),
                            Attributes.NONE)));
        }
        return entries;
    }

    public ClientRegistry getRegistry() {
        return registry;
    }

    /**
     * Makes the keys that a decided unit enrols known to {@link ClientRegistry#verifyEnvelope}. Execution would otherwise
     * wait for new verdicts after each enrolment.
     */
    public void addPendingEnrolments(List<Envelope> envelopes, long height) {
        for (Envelope envelope : envelopes) {
            if (envelope.getKind() == EntryKind.ENROLMENT) {
                registry.addPendingEnrolment(envelope.decodeIdentity(), height);
            }
        }
    }

    /** Call when the batches up to maxHeight are executed or discarded. */
    public void removePendingEnrolments(long maxHeight) {
        registry.removePendingEnrolments(maxHeight);
    }

    /**
     * Executes the next envelope of a batch.
     *
     * @param verdict UNKNOWN_CLIENT if its signature has not been checked
     * @return null, with no change of state, if the result depends on a verdict that is not known yet
     */
    public @Nullable EnvelopeOutcome executeEnvelope(Envelope envelope, Verdict verdict, EntrySink sink) {
        ClientRecord gateway = null;
        if (!envelope.getKind().isSignedByMember()) {
            gateway = registry.findGateway(envelope.getClientId());
            if (gateway == null) {
                return EnvelopeOutcome.NOT_ENROLLED;
            }
            if (gateway.isRevoked() || registry.hasRemovedMember(gateway)) {
                return EnvelopeOutcome.REVOKED;
            }
            if (!gateway.acceptsSession(envelope)) {
                return EnvelopeOutcome.WRONG_SESSION;
            }
        }
        return switch (verdict) {
            case UNKNOWN_CLIENT -> null;
            case INVALID -> EnvelopeOutcome.BAD_SIGNATURE;
            case VALID ->
                switch (envelope.getKind()) {
                    case INSTRUCTION, CANCELLATION ->
                        executeInstructions(envelope, Objects.requireNonNull(gateway), sink);
                    case OPEN_SESSION -> openSession(envelope, Objects.requireNonNull(gateway), sink);
                    case ENROLMENT, REVOCATION -> executeRegistration(envelope, sink);
                    case ENCRYPTION_KEY -> publishKey(envelope, sink);
                    case UNDELIVERABLE -> throw new IllegalStateException("no envelope has kind=" + envelope.getKind());
                };
        };
    }

    /** Applies the next entries of a certified block. */
    public void applyEntries(EntryRun run) {
        if (run.position() != nextPosition) {
            throw new IllegalStateException(
                    "certified entry has position=" + run.position() + "; expected " + nextPosition);
        }
        if (run.kind() == EntryKind.ENCRYPTION_KEY) {
            appendKeyEntry(run.getEntry(0));
            return;
        }
        ClientRecord client = run.kind().isRegistration()
                ? registry.registerClient(ByteReader.decode(run.getEntry(0).payload(), ClientIdentity::read))
                : registry.findGateway(run.clientId());
        if (client == null) {
            throw new IllegalStateException(
                    "certified entry at position=" + run.position() + " has the unknown clientId=" + run.clientId());
        }
        appendEntries(client, run);
    }

    /** @param position the position after the last certified entry */
    public void setCertifiedEndPosition(long position) {
        registry.setCertifiedEndPosition(position);
    }

    public long getNextPosition() {
        return nextPosition;
    }

    /** The format of this epoch's entries, headers and snapshots. */
    public WireFormat getFormat() {
        return committee.getWireFormat();
    }

    public InboxState copyInboxState() {
        return inboxes.copyState();
    }

    /** Writes the state that {@link #getFormat} has. */
    public void writeSnapshot(ByteWriter writer) {
        writer.writeLong(nextPosition);
        registry.writeSnapshot(writer, getFormat());
        if (getFormat() != WireFormat.V1) {
            inboxes.writeSnapshot(writer);
            directory.writeSnapshot(writer);
            registry.writeUnreadKeys(writer, nextPosition);
        }
    }

    /** @param format that of the snapshot's block, which may be the last one of the previous epoch */
    public void readSnapshot(ByteReader reader, WireFormat format) {
        nextPosition = reader.readCounter("nextPosition");
        registry.readSnapshot(reader, format);
        if (format != WireFormat.V1) {
            inboxes.readSnapshot(reader);
            directory.readSnapshot(reader);
            registry.readUnreadKeys(reader, nextPosition);
        }
    }

    /** Only a run's first payload needs the checks of order and gaps, because each later one follows a final number. */
    private EnvelopeOutcome executeInstructions(Envelope envelope, ClientRecord gateway, EntrySink sink) {
        for (int index = 0; index < envelope.getPayloadCount(); ) {
            long sequence = envelope.getFirstSequence() + index;
            long windowEnd =
                    gateway.getLowestOpenSequence() + committee.parameters().sequenceWindow();
            if (sequence >= windowEnd) {
                return EnvelopeOutcome.BEYOND_WINDOW;
            }
            if (gateway.isFinal(sequence)) {
                index++;
                continue;
            }
            if (envelope.isOrdered() && sequence != gateway.getLowestOpenSequence()) {
                return EnvelopeOutcome.OUT_OF_ORDER;
            }
            if (!registry.hasRoomForGap(gateway) && gateway.wouldAddGap(sequence)) {
                return EnvelopeOutcome.BEYOND_WINDOW;
            }
            long endSequence =
                    Math.min(envelope.getEndSequence(), Math.min(windowEnd, gateway.findNextFinalSequence(sequence)));
            EntryRun run = createRun(envelope, index, (int) (endSequence - sequence), gateway);
            sink.addEntries(index, appendEntries(gateway, run));
            index += run.getEntryCount();
        }
        return EnvelopeOutcome.FINAL;
    }

    /** Up to maxCount entries from payloadIndex on. One that replaces its instruction is a run by itself. */
    private EntryRun createRun(Envelope envelope, int payloadIndex, int maxCount, ClientRecord gateway) {
        int memberIndex = gateway.getIdentity().memberIndex();
        IntPredicate sessionFilter = gateway.createRunFilter(envelope, nextPosition);
        int endIndex = payloadIndex;
        while (endIndex < payloadIndex + maxCount
                && sessionFilter.test(endIndex)
                && !envelope.isExpired(endIndex, blockTimestampMillis)
                && (!envelope.hasRecipients()
                        || inboxes.isDeliverable(envelope.getAttributes(endIndex), memberIndex))) {
            endIndex++;
        }
        if (endIndex > payloadIndex) {
            return new PayloadRun(
                    nextPosition,
                    memberIndex,
                    gateway.getId(),
                    gateway.getNextOrdinal(),
                    envelope,
                    payloadIndex,
                    endIndex - payloadIndex);
        }
        Entry entry = createEntry(envelope, payloadIndex, gateway);
        if (gateway.isStale(envelope, payloadIndex, nextPosition)) {
            return entry.toStale();
        }
        return entry.isExpiry() ? entry : entry.toUndeliverable();
    }

    private EnvelopeOutcome executeRegistration(Envelope envelope, EntrySink sink) {
        boolean isRevocation = envelope.getKind() == EntryKind.REVOCATION;
        ClientRecord client = registry.findClient(envelope.getClientId());
        if (client == null) {
            ClientIdentity identity = envelope.decodeIdentity();
            if (registry.isFull(identity)) {
                return EnvelopeOutcome.REGISTRY_FULL;
            }
            client = registry.registerClient(identity);
        } else if (client.isRevoked()) {
            return isRevocation ? EnvelopeOutcome.FINAL : EnvelopeOutcome.REVOKED;
        } else if (!isRevocation) {
            return EnvelopeOutcome.FINAL;
        }
        sink.addEntries(0, appendEntries(client, createEntry(envelope, 0, client)));
        return EnvelopeOutcome.FINAL;
    }

    private EnvelopeOutcome openSession(Envelope envelope, ClientRecord gateway, EntrySink sink) {
        SessionStart start = gateway.createSessionStart(envelope.decodeOpenedSessionId());
        sink.addEntries(
                0, appendEntries(gateway, createEntry(envelope, 0, gateway).withSessionStart(start)));
        return EnvelopeOutcome.FINAL;
    }

    private EnvelopeOutcome publishKey(Envelope envelope, EntrySink sink) {
        EnvelopeOutcome skipOutcome = directory.findSkipOutcome(envelope, committee.epoch());
        if (skipOutcome != null) {
            return skipOutcome;
        }
        Entry entry = Entry.create(
                nextPosition,
                envelope.decodeSigningMember(),
                envelope.getClientId(),
                envelope.getFirstSequence(),
                envelope,
                0,
                blockTimestampMillis);
        appendKeyEntry(entry);
        sink.addEntries(0, entry);
        return EnvelopeOutcome.FINAL;
    }

    private Entry createEntry(Envelope envelope, int payloadIndex, ClientRecord client) {
        return Entry.create(
                nextPosition,
                client.getIdentity().memberIndex(),
                client.getId(),
                client.getNextOrdinal(),
                envelope,
                payloadIndex,
                blockTimestampMillis);
    }

    private void appendKeyEntry(Entry entry) {
        nextPosition++;
        directory.addKey(ByteReader.decode(entry.payload(), KeyPublication::read), committee.epoch());
    }

    private <R extends EntryRun> R appendEntries(ClientRecord client, R run) {
        nextPosition += run.getEntryCount();
        registry.applyEntries(client, run);
        inboxes.applyEntries(run);
        return run;
    }
}
