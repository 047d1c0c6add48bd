package org.nauset.gateway;

import org.jspecify.annotations.Nullable;
import org.nauset.client.gateway.GatewayStatistics;

/**
 * What an instance of a durable gateway is doing.
 *
 * @param detail explains the phase
 * @param pendingCount the journal's instructions without an outcome; 0 unless this instance holds the journal
 * @param gateway the statistics of the connection to the cluster, or null without one
 * @param isReady true if the instance is ACTIVE, its gateway key is not revoked, and it sees the cluster advance
 */
public record DurableStatus(
        Phase phase,
        String detail,
        int pendingCount,
        @Nullable GatewayStatistics gateway,
        boolean isReady) {
    public DurableStatus(Phase phase, String detail, int pendingCount, @Nullable GatewayStatistics gateway) {
        this(phase, detail, pendingCount, gateway, phase == Phase.ACTIVE);
    }

    /** An instance passes through these in order, and returns to CONNECTING when it loses the journal. */
    public enum Phase {
        /** Its database does not answer or holds an incomplete journal. It refuses every call. */
        CONNECTING,
        /** Another instance holds the journal, or protocol version 4 is not active yet. It refuses every call. */
        STANDBY,
        /** It opens a session, and compares the journal with the order. It answers for known keys, and refuses others. */
        RECOVERING,
        ACTIVE,
        /** It is stopping, was closed, or has failed permanently. */
        CLOSED
    }
}
