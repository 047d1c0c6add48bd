package org.nauset.gateway.internal.port;

import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;

/**
 * A key that is never signed again. Its key digest identifies it.
 *
 * @param receipt null if the outcome is unknown, because a pruned or unattributed entry may be the key's
 * @param isRecovered true if no pending row had the receipt's request digest
 * @param decidedMillis the start of the key's retention
 * @param minOrdinal only an entry from this ordinal on replaces the row. One below it is its own, or an earlier use of the key.
 * @param mayRepeat for a row without a receipt, whether the key counts as new once every entry from minOrdinal on is read
 * @param isReplayed true if the journal has read the receipt late, so the retention may have started at any time since its block
 */
public record OutcomeRow(
        RequestDigest requestDigest,
        long sequence,
        @Nullable Instant deadline,
        @Nullable Receipt receipt,
        boolean isRecovered,
        long decidedMillis,
        long minOrdinal,
        boolean mayRepeat,
        boolean isReplayed) {
    /** A block's time can precede its finality by a whole outage. */
    private static final Duration MAX_OUTAGE = Duration.ofDays(7);

    /** Without a receipt, any entry of the key replaces the row. */
    public OutcomeRow(
            RequestDigest requestDigest,
            long sequence,
            @Nullable Instant deadline,
            @Nullable Receipt receipt,
            boolean isRecovered,
            long decidedMillis) {
        this(
                requestDigest,
                sequence,
                deadline,
                receipt,
                isRecovered,
                decidedMillis,
                receipt == null ? PendingRow.UNKNOWN_ORDINAL : receipt.leaf().ordinal() + 1,
                /* mayRepeat= */ false,
                /* isReplayed= */ isRecovered && receipt != null);
    }
    /** The latest time at which a receipt that is read at nowMillis may have become final. */
    public static long computeFinalMillis(Receipt receipt, long nowMillis) {
        long blockMillis = receipt.checkpoint().header().timestampMillis();
        return Math.max(blockMillis, Math.min(nowMillis, blockMillis + MAX_OUTAGE.toMillis()));
    }

    public OutcomeRow markReplayed() {
        return new OutcomeRow(
                requestDigest, sequence, deadline, receipt, isRecovered, decidedMillis, minOrdinal, mayRepeat, true);
    }

    public Bytes getKeyDigest() {
        return requestDigest.getKeyDigest();
    }
}
