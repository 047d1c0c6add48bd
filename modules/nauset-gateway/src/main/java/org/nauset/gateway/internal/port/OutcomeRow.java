package org.nauset.gateway.internal.port;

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
 */
public record OutcomeRow(
        RequestDigest requestDigest,
        long sequence,
        @Nullable Instant deadline,
        @Nullable Receipt receipt,
        boolean isRecovered,
        long decidedMillis) {
    public Bytes getKeyDigest() {
        return requestDigest.getKeyDigest();
    }
}
