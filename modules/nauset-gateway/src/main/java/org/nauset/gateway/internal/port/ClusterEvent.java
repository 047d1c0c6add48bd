package org.nauset.gateway.internal.port;

import org.nauset.client.ClientException;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.envelope.SessionId;

/** What a {@link ClusterChannel} reports. Lying validators alone can cause none of these. */
public sealed interface ClusterEvent {
    /**
     * A verified receipt of the gateway. Ordinals are consecutive, except after {@link ReceiptsPruned}, and for the revocation of
     * a key that was never enrolled, which has ordinal 0. A revocation is the last event.
     */
    record ReceiptVerified(Receipt receipt) implements ClusterEvent {}

    /**
     * No validator retains the next receipt. The stream continues at the first retained ordinal, or else with the next new entry.
     *
     * @param includesRevocation true if the gateway key is revoked and no later receipt is retained, so no event follows
     * @param endMillis no entry before the next receipt has a later block time; Long.MAX_VALUE if validators do not report that
     */
    record ReceiptsPruned(boolean includesRevocation, long endMillis) implements ClusterEvent {}

    /** More than f validators have reported this ID, so the gateway has or had it. It may repeat, or be outdated. */
    record SessionReported(SessionId sessionId) implements ClusterEvent {}

    /** The channel has ended. After UNAVAILABLE a new one may succeed; any other code is permanent. */
    record ChannelFailed(ClientException error) implements ClusterEvent {}
}
