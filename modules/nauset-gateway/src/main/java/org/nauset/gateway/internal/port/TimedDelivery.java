package org.nauset.gateway.internal.port;

import java.util.concurrent.TimeUnit;
import org.nauset.client.Delivery;

/** @param receiptNanos the System.nanoTime at which the receipt was verified */
public record TimedDelivery(Delivery delivery, long receiptNanos) {
    /** Returns the delivery with durations that add up to the time from startNanos to the receipt. */
    public Delivery measureFrom(long startNanos) {
        long totalMillis = Math.max(0, TimeUnit.NANOSECONDS.toMillis(receiptNanos - startNanos));
        long clusterMillis = Math.min(delivery.clusterMillis(), totalMillis);
        return new Delivery(
                delivery.validatorIndexes(), delivery.resendCount(), totalMillis - clusterMillis, clusterMillis);
    }
}
