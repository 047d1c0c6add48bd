package org.nauset.gateway.internal.migration;

import java.util.function.Supplier;
import org.nauset.client.receipt.ReceiptVerifier;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.epoch.EpochChain;

/** The history that a client has verified. That includes every earlier epoch once it has verified protocol version 4. */
public record EpochHistory(Supplier<EpochChain> chainSupplier, ReceiptVerifier verifier) implements VerifiedHistory {
    /** A new cluster of release 0.3.0 activates protocol version 3 below this height. */
    private static final long NEW_CLUSTER_HEIGHT = 200;

    @Override
    public boolean hasTags(long height) {
        return chainSupplier.get().getEpochs().stream()
                .anyMatch(epoch -> epoch.startHeight() <= height
                        && epoch.committee().getRules().hasCancellationTags());
    }

    @Override
    public boolean hasStartedWithTags() {
        return chainSupplier.get().getEpochs().stream()
                .anyMatch(epoch -> epoch.committee().epoch() <= 1
                        && epoch.startHeight() < NEW_CLUSTER_HEIGHT
                        && epoch.committee().getRules().hasCancellationTags());
    }

    @Override
    public boolean hasStartedWithSessions() {
        return chainSupplier.get().getEpochs().stream()
                .anyMatch(epoch -> epoch.committee().epoch() == 0
                        && epoch.committee().getRules().hasSessions());
    }

    @Override
    public boolean isValidReceipt(Receipt receipt) {
        try {
            verifier.verifyReceipt(receipt);
            return true;
        } catch (MalformedException exception) {
            return false;
        }
    }
}
