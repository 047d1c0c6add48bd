package org.nauset.gateway.internal.cluster;

import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.nauset.client.Delivery;
import org.nauset.gateway.internal.port.TimedDelivery;

/** The deliveries of a gateway's latest receipts, by ordinal. They are only for diagnosis. Thread-safe. */
final class RecentDeliveries {
    /** Twice the pending keys, all of whose receipts may arrive before the first is processed. */
    private static final int CAPACITY = 65_536;

    private record Slot(long ordinal, TimedDelivery delivery) {}

    private final AtomicReferenceArray<@Nullable Slot> slots = new AtomicReferenceArray<>(CAPACITY);

    void addDelivery(long ordinal, Delivery delivery) {
        slots.set(Math.floorMod(ordinal, CAPACITY), new Slot(ordinal, new TimedDelivery(delivery, System.nanoTime())));
    }

    @Nullable
    TimedDelivery findDelivery(long ordinal) {
        Slot slot = slots.get(Math.floorMod(ordinal, CAPACITY));
        return slot != null && slot.ordinal() == ordinal ? slot.delivery() : null;
    }
}
