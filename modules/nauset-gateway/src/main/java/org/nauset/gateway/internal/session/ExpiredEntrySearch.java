package org.nauset.gateway.internal.session;

import org.jspecify.annotations.Nullable;
import org.nauset.gateway.internal.port.ClusterChannel;
import org.nauset.gateway.internal.port.ClusterEvent;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.EntryKind;

/**
 * Finds the last receipt that is beyond the key retention, so that a replay takes no longer for a longer history. Block times never
 * decrease, so that receipt vouches for all earlier ones. It doubles its distance until a probe fails, and then bisects, beside the replay.
 */
final class ExpiredEntrySearch implements AutoCloseable {
    /** The replay reads this many receipts in about the time of a probe. */
    static final int MIN_DISTANCE = 256;

    /** A probe beyond the gateway's last entry gets no answer. A wrong guess only lengthens the replay. */
    static final long PROBE_TIMEOUT_MILLIS = 3_000;

    private final InstanceContext context;
    private final KeyRetention retention;
    private final Runnable wakeUpHandler;
    private final long startOrdinal;

    /** The receipt at this ordinal is expired. */
    private long lowOrdinal;

    private long highOrdinal;
    private long probedOrdinal;
    private long probeMillis;
    private @Nullable ClusterChannel channel;
    private @Nullable Receipt lastExpired;

    /**
     * @param startOrdinal that of an expired receipt
     * @param endOrdinal the result is below it
     */
    ExpiredEntrySearch(
            InstanceContext context,
            KeyRetention retention,
            long startOrdinal,
            long endOrdinal,
            Runnable wakeUpHandler) {
        this.context = context;
        this.retention = retention;
        this.startOrdinal = startOrdinal;
        this.wakeUpHandler = wakeUpHandler;
        lowOrdinal = startOrdinal;
        highOrdinal = endOrdinal;
    }

    /** Returns whether the search has ended. */
    boolean runStep() {
        long nowMillis = context.clock().getMonotonicMillis();
        if (channel != null) {
            Receipt receipt = takeReceipt(channel);
            if (receipt == null && nowMillis - probeMillis < PROBE_TIMEOUT_MILLIS) {
                return false;
            }
            close();
            recordProbe(receipt);
        }
        if (highOrdinal - lowOrdinal <= MIN_DISTANCE) {
            return true;
        }
        probedOrdinal = lowOrdinal
                + Math.min((highOrdinal - lowOrdinal) / 2, Math.max(MIN_DISTANCE, lowOrdinal - startOrdinal));
        probeMillis = nowMillis;
        channel = context.cluster().openChannel(probedOrdinal, wakeUpHandler);
        return false;
    }

    /** The last receipt that may be skipped together with all earlier ones, or null. */
    @Nullable
    Receipt findResult() {
        return lastExpired;
    }

    @Override
    public void close() {
        if (channel != null) {
            channel.close();
            channel = null;
        }
    }

    private void recordProbe(@Nullable Receipt receipt) {
        if (receipt == null || receipt.leaf().ordinal() != probedOrdinal || !retention.isExpired(receipt)) {
            highOrdinal = probedOrdinal;
            return;
        }
        lowOrdinal = probedOrdinal;
        // An entry of an earlier format may be the tag of a later one, and the replay must read a revocation.
        if (receipt.leaf().format() != WireFormat.V1 && receipt.leaf().kind() != EntryKind.REVOCATION) {
            lastExpired = receipt;
        }
    }

    private static @Nullable Receipt takeReceipt(ClusterChannel probe) {
        for (ClusterEvent event : probe.takeEvents(MIN_DISTANCE)) {
            if (event instanceof ClusterEvent.ReceiptVerified verified) {
                return verified.receipt();
            }
        }
        return null;
    }
}
