package org.nauset.consensus.ledger;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ClientIdentity;

/** Decides which instructions of an ordered envelope become entries, and gives them positions and ordinals. */
public final class Ledger {
    /** Receives each new entry with the index of its payload in the envelope. */
    @FunctionalInterface
    public interface EntrySink {
        void addEntry(int payloadIndex, Entry entry);
    }

    /**
     * The sequence gaps of all gateways, divided equally among members. A gap takes about 90 bytes of heap and 8 of a
     * snapshot, so together they take at most 95 MB and 8 MiB. Every validator must use the same value.
     */
    private static final int MAX_GAP_COUNT = 1 << 20;

    /** A protocol rule. */
    private static final int MAX_REVOCATIONS_PER_BLOCK = 4096;

    private final ClientRegistry registry;
    private int sequenceWindow;
    private long nextPosition;
    private long blockTimestampMillis;

    public Ledger(ClusterContext cluster) {
        this(cluster, MAX_GAP_COUNT / cluster.getValidatorCount());
    }

    Ledger(ClusterContext cluster, int maxGapsPerMember) {
        registry = new ClientRegistry(cluster, maxGapsPerMember);
        sequenceWindow = cluster.getParameters().sequenceWindow();
    }

    /** Applies the members and limits of a later epoch. A snapshot of that epoch must be read next. */
    public void enterEpoch(ClusterContext cluster) {
        registry.enterEpoch(cluster, MAX_GAP_COUNT / cluster.getValidatorCount());
        sequenceWindow = cluster.getParameters().sequenceWindow();
    }

    /** Sets the time at which deadlines are checked. Returns the block's first entries, which revoke clients of removed members. */
    public List<Entry> startBlock(long timestampMillis) {
        blockTimestampMillis = timestampMillis;
        List<Entry> entries = new ArrayList<>();
        ClientRecord client;
        while (entries.size() < MAX_REVOCATIONS_PER_BLOCK && (client = registry.findClientToRevoke()) != null) {
            entries.add(appendEntry(
                    client,
                    new Entry(
                            nextPosition,
                            EntryKind.REVOCATION,
                            client.getIdentity().memberIndex(),
                            client.getId(),
                            client.getNextOrdinal(),
                            0,
                            client.getIdentity().encode())));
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
        if (!envelope.getKind().isRegistration()) {
            gateway = registry.findGateway(envelope.getClientId());
            if (gateway == null) {
                return EnvelopeOutcome.NOT_ENROLLED;
            }
            if (gateway.isRevoked() || registry.hasRemovedMember(gateway)) {
                return EnvelopeOutcome.REVOKED;
            }
        }
        return switch (verdict) {
            case UNKNOWN_CLIENT -> null;
            case INVALID -> EnvelopeOutcome.BAD_SIGNATURE;
            case VALID ->
                gateway == null ? executeRegistration(envelope, sink) : executeInstructions(envelope, gateway, sink);
        };
    }

    /** Applies the next entry of a certified block. */
    public void applyEntry(Entry entry) {
        ClientRecord client = entry.kind().isRegistration()
                ? registry.registerClient(ByteReader.decode(entry.payload(), ClientIdentity::read))
                : registry.findGateway(entry.clientId());
        if (client == null || entry.position() != nextPosition) {
            throw new IllegalStateException("certified entry at position=" + entry.position() + " of clientId="
                    + entry.clientId() + " does not follow the local state at position=" + nextPosition);
        }
        registry.applyEntry(client, entry);
        nextPosition++;
    }

    /** @param position the position after the last certified entry */
    public void setCertifiedEndPosition(long position) {
        registry.setCertifiedEndPosition(position);
    }

    public long getNextPosition() {
        return nextPosition;
    }

    public void writeSnapshot(ByteWriter writer) {
        writer.writeLong(nextPosition);
        registry.writeSnapshot(writer);
    }

    public void readSnapshot(ByteReader reader) {
        nextPosition = reader.readCounter("nextPosition");
        registry.readSnapshot(reader);
    }

    private EnvelopeOutcome executeInstructions(Envelope envelope, ClientRecord gateway, EntrySink sink) {
        for (int index = 0; index < envelope.getPayloads().size(); index++) {
            long sequence = envelope.getFirstSequence() + index;
            long gap = sequence - gateway.getLowestOpenSequence();
            if (gap >= sequenceWindow) {
                return EnvelopeOutcome.BEYOND_WINDOW;
            }
            if (!gateway.isFinal(sequence)) {
                if (envelope.isOrdered() && gap != 0) {
                    return EnvelopeOutcome.OUT_OF_ORDER;
                }
                if (!registry.hasRoomForGap(gateway) && gateway.wouldAddGap(sequence)) {
                    return EnvelopeOutcome.BEYOND_WINDOW;
                }
                appendEntry(envelope, index, gateway, sink);
            }
        }
        return EnvelopeOutcome.FINAL;
    }

    private EnvelopeOutcome executeRegistration(Envelope envelope, EntrySink sink) {
        boolean isRevocation = envelope.getKind() == EntryKind.REVOCATION;
        ClientRecord client = registry.findClient(envelope.getClientId());
        if (client == null) {
            ClientIdentity identity = envelope.decodeIdentity();
            if (registry.isFull(identity)) {
                return EnvelopeOutcome.REGISTRY_FULL;
            }
            appendEntry(envelope, 0, registry.registerClient(identity), sink);
        } else if (client.isRevoked()) {
            return isRevocation ? EnvelopeOutcome.FINAL : EnvelopeOutcome.REVOKED;
        } else if (isRevocation) {
            appendEntry(envelope, 0, client, sink);
        }
        return EnvelopeOutcome.FINAL;
    }

    private void appendEntry(Envelope envelope, int payloadIndex, ClientRecord client, EntrySink sink) {
        Entry entry = Entry.create(
                nextPosition,
                client.getIdentity().memberIndex(),
                client.getId(),
                client.getNextOrdinal(),
                envelope,
                payloadIndex,
                blockTimestampMillis);
        sink.addEntry(payloadIndex, appendEntry(client, entry));
    }

    private Entry appendEntry(ClientRecord client, Entry entry) {
        nextPosition++;
        registry.applyEntry(client, entry);
        return entry;
    }
}
