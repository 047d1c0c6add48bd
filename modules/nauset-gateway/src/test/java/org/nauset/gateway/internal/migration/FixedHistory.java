package org.nauset.gateway.internal.migration;

import org.nauset.client.receipt.ReceiptVerifier;
import org.nauset.protocol.block.Receipt;

/** A cluster that has had tags from firstTagHeight on. */
record FixedHistory(long firstTagHeight, ReceiptVerifier verifier) implements VerifiedHistory {
    @Override
    public boolean hasTags(long height) {
        return height >= firstTagHeight;
    }

    @Override
    public boolean hasStartedWithTags() {
        return firstTagHeight == 0;
    }

    @Override
    public boolean isValidReceipt(Receipt receipt) {
        return new EpochHistory(null, verifier).isValidReceipt(receipt);
    }
}
