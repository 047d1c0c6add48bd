package org.nauset.validator.monitoring;

import java.util.function.LongSupplier;

/**
 * Tracks the heap in use after a collection, and requests a full collection when that exceeds the expected live heap.
 * G1 on a saturated host can promote garbage faster than it marks it. It then fills the whole heap before it runs a full
 * collection itself, and meanwhile the heap in use says nothing about the live heap (journal/jvm-settings.md).
 */
final class LiveHeapGauge {
    /** The design limit of the live heap. Validators that keep up stay below a third of it. */
    static final long MIN_COLLECTION_THRESHOLD_BYTES = 1L << 30;

    private final LongSupplier heapAfterGcBytes;
    private final Runnable fullCollection;
    private long thresholdBytes = MIN_COLLECTION_THRESHOLD_BYTES;
    private volatile long heapBytes;

    LiveHeapGauge(LongSupplier heapAfterGcBytes, Runnable fullCollection) {
        this.heapAfterGcBytes = heapAfterGcBytes;
        this.fullCollection = fullCollection;
        heapBytes = heapAfterGcBytes.getAsLong();
    }

    synchronized void handleCollection() {
        long usedBytes = heapAfterGcBytes.getAsLong();
        if (usedBytes > thresholdBytes) {
            fullCollection.run();
            usedBytes = heapAfterGcBytes.getAsLong();
            thresholdBytes = Long.MAX_VALUE;
        }
        // A heap that is really this large must grow by half before the next full collection.
        thresholdBytes = Math.clamp(usedBytes * 3 / 2, MIN_COLLECTION_THRESHOLD_BYTES, thresholdBytes);
        heapBytes = usedBytes;
    }

    /** An upper bound of the live heap at the latest collection. */
    long getHeapBytes() {
        return heapBytes;
    }
}
