package org.nauset.validator.api;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.ledger.ClientRecord;
import org.nauset.consensus.ledger.ClientRegistry;
import org.nauset.consensus.ledger.Verdict;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.KeyPublication;
import org.nauset.protocol.envelope.SessionId;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.grpc.GatewayStatus;

/**
 * The enrolled gateways and readers. Thread-safe. It reflects a block before the BlockListener receives that block, so
 * it may be a few blocks ahead of the certified height.
 */
public interface ClientDirectory {
    /** @param lowestOpenSequence the lowest sequence number that is not final */
    record ClientState(
            ClientIdentity identity,
            boolean isRevoked,
            long lowestOpenSequence,
            long nextOrdinal,
            SessionId sessionId) {
        /** Reads isRevoked first, so the counters of a revoked client include its revocation. */
        public static ClientState fromRecord(ClientRecord client) {
            return new ClientState(
                    client.getIdentity(),
                    client.isRevoked(),
                    client.getLowestOpenSequence(),
                    client.getNextOrdinal(),
                    client.getSessionId());
        }

        public GatewayStatus.Builder createStatus() {
            return GatewayStatus.newBuilder()
                    .setLowestOpenSequence(lowestOpenSequence)
                    .setNextOrdinal(nextOrdinal)
                    .setIsRevoked(isRevoked)
                    .setSessionNumber(sessionId.number())
                    .setSessionNonce(sessionId.nonce());
        }
    }

    static ClientDirectory fromRegistry(ClientRegistry registry) {
        return new ClientDirectory() {
            @Override
            public @Nullable ClientState findClient(Digest clientId) {
                ClientRecord client = registry.findClient(clientId);
                return client == null ? null : ClientState.fromRecord(client);
            }

            @Override
            public List<Digest> listClientIds(int memberIndex) {
                return registry.listClientIds(memberIndex);
            }

            @Override
            public @Nullable List<KeyPublication> findPublications(Digest directoryDigest) {
                return registry.findPublications(directoryDigest);
            }

            @Override
            public long getMinCertifiedEntryCount(Digest clientId) {
                return registry.getMinCertifiedEntryCount(clientId);
            }

            @Override
            public boolean isSequenceFinal(Digest clientId, long sequence) {
                ClientRecord client = registry.findClient(clientId);
                return client != null && client.isSequenceFinal(sequence);
            }

            @Override
            public BitSet listFinalSequences(Digest clientId, long baseSequence) {
                ClientRecord client = registry.findClient(clientId);
                return client == null ? new BitSet() : client.listFinalSequences(baseSequence);
            }

            @Override
            public boolean verifyEnvelope(Envelope envelope) {
                return registry.verifyEnvelope(envelope) == Verdict.VALID;
            }
        };
    }

    /** Returns null if clientId was never registered. A registered client is never removed. */
    @Nullable
    ClientState findClient(Digest clientId);

    List<Digest> listClientIds(int memberIndex);

    /** See {@link ClientRegistry#findPublications}. */
    @Nullable
    List<KeyPublication> findPublications(Digest directoryDigest);

    /** See {@link ClientRegistry#getMinCertifiedEntryCount}. */
    long getMinCertifiedEntryCount(Digest clientId);

    /** Whether an entry has used up the sequence number, or a session's start has freed it. */
    boolean isSequenceFinal(Digest clientId, long sequence);

    /** See {@link ClientRecord#listFinalSequences}. */
    BitSet listFinalSequences(Digest clientId, long baseSequence);

    /** Whether the envelope is validly signed by its enrolled gateway or by its member. */
    boolean verifyEnvelope(Envelope envelope);

    /** The state of a client that is known to be registered. */
    default ClientState getClient(Digest clientId) {
        ClientState client = findClient(clientId);
        if (client == null) {
            throw new IllegalStateException("clientId=" + clientId + " is no longer in the registry");
        }
        return client;
    }
}
