package org.nauset.gateway;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A set of sequence numbers whose size in memory is that of its runs. */
final class SequenceRuns {
    /** The ends are exclusive. */
    private final NavigableMap<Long, Long> endsByStart = new TreeMap<>();

    void addSequence(long sequence) {
        if (!containsSequence(sequence)) {
            Map.Entry<Long, Long> previous = endsByStart.floorEntry(sequence);
            Long nextEnd = endsByStart.remove(sequence + 1);
            endsByStart.put(
                    previous != null && previous.getValue() == sequence ? previous.getKey() : sequence,
                    nextEnd == null ? sequence + 1 : nextEnd);
        }
    }

    boolean containsSequence(long sequence) {
        Map.Entry<Long, Long> run = endsByStart.floorEntry(sequence);
        return run != null && sequence < run.getValue();
    }
}
