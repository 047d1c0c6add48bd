package org.nauset.gateway.internal.session;

import java.time.Instant;
import org.nauset.gateway.internal.port.OutcomeRow;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.Receipt;

/** When a key's retention starts and ends. It uses the wall clock and the block time, so that one wrong clock cannot shorten it. */
final class KeyRetention {
    private final InstanceContext context;

    /** The latest block time of a receipt. */
    private long receiptMillis;

    KeyRetention(InstanceContext context) {
        this.context = context;
    }

    static long getBlockMillis(Receipt receipt) {
        return receipt.checkpoint().header().timestampMillis();
    }

    void recordReceipt(Receipt receipt) {
        receiptMillis = Math.max(receiptMillis, getBlockMillis(receipt));
    }

    /** The start of the retention of a key that is decided now. */
    long computeDecidedMillis() {
        return Math.max(context.clock().getWallMillis(), getNewestBlockMillis());
    }

    /** The latest time at which receipt may have become final. */
    long computeFinalMillis(Receipt receipt) {
        return OutcomeRow.computeFinalMillis(receipt, computeDecidedMillis());
    }

    /** What was decided before this time is beyond the retention by both clocks. */
    long computeStartMillis() {
        return Math.min(context.clock().getWallMillis(), getNewestBlockMillis())
                - context.keyRetention().toMillis();
    }

    /** Whether the retention that receipt has started is over, whatever outage has followed its block. */
    boolean isExpired(Receipt receipt) {
        return computeFinalMillis(receipt) < computeStartMillis();
    }

    Instant computeEndTime(long decidedMillis) {
        return Instant.ofEpochMilli(decidedMillis).plus(context.keyRetention());
    }

    /** Whether the retention of the key that receipt has decided may have ended by timeMillis. */
    boolean mayBeReusedBy(Receipt receipt, long timeMillis) {
        return getBlockMillis(receipt) + context.keyRetention().toMillis() < timeMillis;
    }

    long getNewestBlockMillis() {
        BlockHeader header = context.cluster().getVerifiedHeader();
        return Math.max(receiptMillis, header == null ? 0 : header.timestampMillis());
    }
}
