package org.nauset.storage.history;

import org.nauset.consensus.collection.LongRanges;
import org.nauset.storage.StoreSettings;

/** What the background work shares. The consensus thread sets the values, and any thread reads them. */
final class HistoryContext {
    final StoreSettings settings;

    /** The time of the latest maintenance tick. The store has no other clock. */
    volatile long nowMillis;

    /** The certified height. A lower height that is not stored is a gap. */
    volatile long tipHeight;

    volatile LongRanges unobtainableHeights = LongRanges.EMPTY;
    volatile boolean isDataDiskFull;

    HistoryContext(StoreSettings settings) {
        this.settings = settings;
    }
}
