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
 */
public record JournalContext(
        Digest clusterId, Digest gatewayId, long firstOrdinal, RequestSecret secret, VerifiedHistory history) {
    public JournalIdentity getIdentity() {
        return new JournalIdentity(clusterId, gatewayId, secret.getSecretId());
    }

    JournalState createEmptyState() {
        return JournalState.createEmpty(firstOrdinal);
    }
}
