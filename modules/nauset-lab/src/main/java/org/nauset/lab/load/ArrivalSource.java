package org.nauset.lab.load;

import org.jspecify.annotations.Nullable;

/** Arrivals in ascending time. */
@FunctionalInterface
interface ArrivalSource {
    /** Returns null after the last arrival. */
    @Nullable
    Arrival readArrival();
}
