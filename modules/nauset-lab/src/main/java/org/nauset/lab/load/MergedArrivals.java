package org.nauset.lab.load;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** The arrivals of several sources. Thread-safe. */
final class MergedArrivals implements ArrivalSource {
    private record Head(Arrival arrival, ArrivalSource source) {}

    private final PriorityQueue<Head> heads = new PriorityQueue<>(
            Comparator.comparingLong((Head head) -> head.arrival().offsetMicros())
                    .thenComparingInt(head -> head.arrival().gatewayIndex()));

    MergedArrivals(List<ArrivalSource> sources) {
        sources.forEach(this::advanceSource);
    }

    @Override
    public synchronized @Nullable Arrival readArrival() {
        Head head = heads.poll();
        if (head == null) {
            return null;
        }
        advanceSource(head.source());
        return head.arrival();
    }

    private void advanceSource(ArrivalSource source) {
        Arrival arrival = source.readArrival();
        if (arrival != null) {
            heads.add(new Head(arrival, source));
        }
    }
}
