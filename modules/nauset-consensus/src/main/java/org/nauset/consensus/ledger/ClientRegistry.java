package org.nauset.consensus.ledger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.protocol.block.EntryRun;
import org.nauset.protocol.crypto.HpkeKeys;
import org.nauset.protocol.crypto.VerifyingKey;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.KeyPublication;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.ClientRole;
import org.nauset.protocol.genesis.Committee;

/** Every gateway and reader ever registered. The consensus thread writes it; the public methods are thread-safe. */
public final class ClientRegistry {
    private record PendingEnrolment(ClientRecord gateway, long height) {}

    private final KeyDirectory directory;
    private volatile ClusterContext cluster;
    private final Map<Digest, ClientRecord> recordsById = new ConcurrentHashMap<>();
    /** In order of registration, which is the same on every validator. */
    private final List<ClientRecord> records = new ArrayList<>();

    /** The gateways that decided batches may enrol. An ID commits to its key, so a verdict needs no valid enrolment. */
    private final Map<Digest, PendingEnrolment> pendingEnrolments = new ConcurrentHashMap<>();

    // The arrays are by member index.
    private int[] gatewayCounts = {};
    private int[] readerCounts = {};

    /** The sum of the sequence gaps of each member's gateways. */
    private int[] gapCounts = {};

    private final BitSet removedMembers = new BitSet();

    /** No element of records before this index belongs to a removed member and is not revoked. */
    private int revocationCursor;

    private int maxGapsPerMember;
    private volatile long certifiedEndPosition;

    ClientRegistry(ClusterContext cluster, int maxGapsPerMember, KeyDirectory directory) {
        this.directory = directory;
        enterEpoch(cluster, maxGapsPerMember);
        cluster.getClusterGenesis().initialClients().forEach(this::registerClient);
    }

    public @Nullable ClientRecord findClient(Digest id) {
        return recordsById.get(id);
    }

    public List<Digest> listClientIds(int memberIndex) {
        return recordsById.values().stream()
                .filter(client -> client.getIdentity().memberIndex() == memberIndex)
                .map(ClientRecord::getId)
                .toList();
    }

    /** The key directory as it was at directoryDigest, or null if it never had that digest. */
    public @Nullable List<KeyPublication> findPublications(Digest directoryDigest) {
        return directory.findPublications(directoryDigest);
    }

    /** A lower bound on the client's certified entries. It is exact unless one of its entries awaits a checkpoint. */
    public long getMinCertifiedEntryCount(Digest id) {
        ClientRecord client = recordsById.get(id);
        return client == null ? 0 : client.getMinCertifiedEntryCount(certifiedEndPosition);
    }

    /** Checks the gateway's signature, or the member's signature and the key that it registers or publishes. */
    public Verdict verifyEnvelope(Envelope envelope) {
        boolean isValid;
        if (envelope.getKind().isRegistration()) {
            ClientIdentity identity = envelope.decodeIdentity();
            isValid = verifyMemberSignature(envelope, identity.memberIndex())
                    && cluster.getSchemes()
                            .isAdmissibleEd25519Key(identity.publicKey().toByteArray());
        } else if (envelope.getKind() == EntryKind.ENCRYPTION_KEY) {
            KeyPublication publication = envelope.decodeKeyPublication();
            isValid = verifyMemberSignature(envelope, publication.memberIndex())
                    && HpkeKeys.isAdmissibleKey(publication.publicKey().toByteArray());
        } else {
            ClientRecord gateway = findSigningGateway(envelope);
            if (gateway == null) {
                return Verdict.UNKNOWN_CLIENT;
            }
            isValid = envelope.verifySignature(cluster.getSigningContext(), gateway.getVerifyingKey());
        }
        return isValid ? Verdict.VALID : Verdict.INVALID;
    }

    /** True if {@link #verifyEnvelope} would return UNKNOWN_CLIENT. */
    public boolean hasUnknownGateway(Envelope envelope) {
        return !envelope.getKind().isRegistration()
                && envelope.getKind() != EntryKind.ENCRYPTION_KEY
                && findSigningGateway(envelope) == null;
    }

    private @Nullable ClientRecord findSigningGateway(Envelope envelope) {
        // Read first, because a gateway is registered before its pending enrolment is removed.
        PendingEnrolment pending = pendingEnrolments.get(envelope.getClientId());
        return pending == null ? findGateway(envelope.getClientId()) : pending.gateway();
    }

    /**
     * True if no later block of this epoch can make an entry of the envelope, whatever its signature. Only the consensus
     * thread may call it.
     */
    public boolean isObsolete(Envelope envelope) {
        if (envelope.getKind() == EntryKind.ENCRYPTION_KEY) {
            EnvelopeOutcome outcome =
                    directory.findSkipOutcome(envelope, cluster.getCommittee().epoch());
            return outcome == EnvelopeOutcome.FINAL || outcome == EnvelopeOutcome.REGISTRY_FULL;
        }
        ClientRecord client = recordsById.get(envelope.getClientId());
        if (client == null) {
            if (!envelope.getKind().isRegistration()) {
                return false;
            }
            ClientIdentity identity = envelope.decodeIdentity();
            return cluster.findMemberKey(identity.memberIndex()) != null && isFull(identity);
        }
        return client.isRevoked()
                || envelope.getKind() == EntryKind.ENROLMENT
                || envelope.isSupersededBy(client.getSessionId())
                || (envelope.getKind().usesGatewaySequence() && client.areSequencesFinal(envelope));
    }

    /** True if the next block would not skip the instruction or cancellation, given a valid signature. For the consensus thread only. */
    public boolean isExecutable(Envelope envelope) {
        ClientRecord gateway = findGateway(envelope.getClientId());
        return gateway != null
                && !gateway.isRevoked()
                && gateway.acceptsSession(envelope)
                && envelope.getEndSequence() - gateway.getLowestOpenSequence()
                        <= cluster.getParameters().sequenceWindow()
                && hasRoomForGap(gateway);
    }

    void enterEpoch(ClusterContext epochCluster, int epochGapsPerMember) {
        cluster = epochCluster;
        maxGapsPerMember = epochGapsPerMember;
        Committee committee = epochCluster.getCommittee();
        gatewayCounts = Arrays.copyOf(gatewayCounts, committee.nextMemberIndex());
        readerCounts = Arrays.copyOf(readerCounts, committee.nextMemberIndex());
        gapCounts = Arrays.copyOf(gapCounts, committee.nextMemberIndex());
        removedMembers.set(0, committee.nextMemberIndex());
        committee.members().forEach(member -> removedMembers.clear(member.memberIndex()));
        revocationCursor = 0;
        pendingEnrolments.clear();
    }

    boolean hasRemovedMember(ClientRecord client) {
        return removedMembers.get(client.getIdentity().memberIndex());
    }

    /** The earliest registered client that belongs to a removed member and is not revoked. */
    @Nullable
    ClientRecord findClientToRevoke() {
        for (; revocationCursor < records.size(); revocationCursor++) {
            ClientRecord client = records.get(revocationCursor);
            if (hasRemovedMember(client) && !client.isRevoked()) {
                return client;
            }
        }
        return null;
    }

    @Nullable
    ClientRecord findGateway(Digest id) {
        ClientRecord client = recordsById.get(id);
        return client != null && client.getIdentity().role() == ClientRole.GATEWAY ? client : null;
    }

    void addPendingEnrolment(ClientIdentity identity, long height) {
        if (identity.role() == ClientRole.GATEWAY) {
            ClientRecord gateway = new ClientRecord(identity, cluster.getSchemes());
            pendingEnrolments.put(gateway.getId(), new PendingEnrolment(gateway, height));
        }
    }

    void removePendingEnrolments(long maxHeight) {
        if (!pendingEnrolments.isEmpty()) {
            pendingEnrolments.values().removeIf(pending -> pending.height() <= maxHeight);
        }
    }

    void setCertifiedEndPosition(long position) {
        certifiedEndPosition = position;
    }

    boolean isFull(ClientIdentity identity) {
        return getCounts(identity.role())[identity.memberIndex()]
                >= cluster.getParameters().getMaxClientsPerMember(identity.role());
    }

    /** One gateway may have a quarter of its member's gaps, so that it cannot make the others wait. */
    boolean hasRoomForGap(ClientRecord gateway) {
        return gateway.getGapCount() < maxGapsPerMember / 4
                && gapCounts[gateway.getIdentity().memberIndex()] < maxGapsPerMember;
    }

    void applyEntries(ClientRecord client, EntryRun run) {
        int previousGapCount = client.getGapCount();
        client.applyEntries(run, certifiedEndPosition, cluster.getCommittee().getRules());
        gapCounts[client.getIdentity().memberIndex()] += client.getGapCount() - previousGapCount;
    }

    /** Returns the identity's record, which it creates if there is none. */
    ClientRecord registerClient(ClientIdentity identity) {
        ClientRecord created = new ClientRecord(identity, cluster.getSchemes());
        ClientRecord existing = recordsById.putIfAbsent(created.getId(), created);
        if (existing != null) {
            return existing;
        }
        records.add(created);
        getCounts(identity.role())[identity.memberIndex()]++;
        return created;
    }

    void writeSnapshot(ByteWriter writer, WireFormat format) {
        writer.writeList(records, (client, output) -> {
            client.getIdentity().write(output);
            client.writeState(output);
            if (format != WireFormat.V1) {
                client.writeSessionState(output);
            }
        });
    }

    /** The snapshot is of a later state, so it starts with the records that exist here. */
    void readSnapshot(ByteReader reader, WireFormat format) {
        int recordCount = reader.readCount("clientCount", Integer.MAX_VALUE);
        Arrays.fill(gapCounts, 0);
        for (int index = 0; index < recordCount; index++) {
            ClientIdentity identity = ClientIdentity.read(reader);
            MalformedException.checkRange("memberIndex", identity.memberIndex(), 0, gatewayCounts.length - 1L);
            ClientRecord client = registerClient(identity);
            client.readState(reader, cluster.getParameters().sequenceWindow());
            gapCounts[identity.memberIndex()] += client.getGapCount();
            if (format != WireFormat.V1) {
                client.readSessionState(reader);
            }
        }
    }

    /** Ends a snapshot. It writes nothing without a checked session, and so nothing before protocol version 5. */
    void writeUnreadKeys(ByteWriter writer, long nextPosition) {
        for (int index = 0; index < records.size(); index++) {
            UnreadKeys keys = records.get(index).findUnreadKeys();
            if (keys != null) {
                keys.write(writer.writeInt(index), nextPosition);
            }
        }
    }

    void readUnreadKeys(ByteReader reader, long nextPosition) {
        while (reader.getRemainingBytes() > 0) {
            records.get(reader.readCount("clientIndex", records.size() - 1)).readUnreadKeys(reader, nextPosition);
        }
    }

    private boolean verifyMemberSignature(Envelope envelope, int memberIndex) {
        VerifyingKey memberKey = cluster.findMemberKey(memberIndex);
        return memberKey != null && envelope.verifySignature(cluster.getSigningContext(), memberKey);
    }

    private int[] getCounts(ClientRole role) {
        return role == ClientRole.GATEWAY ? gatewayCounts : readerCounts;
    }
}
