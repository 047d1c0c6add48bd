package org.nauset.simulator.engine;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Counts the situations that runs have reached, by name. */
public final class Coverage {
    private final Map<String, Long> counts = new HashMap<>();

    public void incrementCount(String name) {
        addCount(name, 1);
    }

    public void addCount(String name, long count) {
        counts.merge(name, count, Long::sum);
    }

    public void addAll(Coverage other) {
        other.counts.forEach(this::addCount);
    }

    public long getCount(String name) {
        return counts.getOrDefault(name, 0L);
    }

    public NavigableMap<String, Long> getSortedCounts() {
        return new TreeMap<>(counts);
    }
}
