package org.nauset.gateway.internal.journal;

import org.nauset.gateway.internal.migration.VerifiedHistory;
import org.nauset.gateway.internal.port.JournalState;
import org.nauset.gateway.internal.port.RequestSecret;
import org.nauset.gateway.internal.store.JournalIdentity;
import org.nauset.protocol.encoding.Digest;

/**
 * What every journal of one gateway key needs to know.
 *
 * @param firstOrdinal see {@link JournalState#createEmpty}
 * @param minKeyCapacity for this many keys, the sums in memory have room from the start. To grow, they read every key again.
 */
public record JournalContext(
        Digest clusterId,
        Digest gatewayId,
        long firstOrdinal,
        RequestSecret secret,
        VerifiedHistory history,
        int minKeyCapacity) {
    /** With the smallest sums, which grow after a few keys. */
    public JournalContext(
            Digest clusterId, Digest gatewayId, long firstOrdinal, RequestSecret secret, VerifiedHistory history) {
        this(clusterId, gatewayId, firstOrdinal, secret, history, 0);
    }

    public JournalIdentity getIdentity() {
        return new JournalIdentity(clusterId, gatewayId, secret.getSecretId());
    }

    JournalState createEmptyState() {
        return JournalState.createEmpty(firstOrdinal);
    }
}
