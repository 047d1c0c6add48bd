package org.nauset.http.reader;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.nauset.client.inbox.InboxReader;
import org.nauset.client.line.LineStream;
import org.nauset.client.line.LineStreams;
import org.nauset.metrics.MetricRegistry;

/** Counts the key blocks that all inbox streams have checked, to show a sender that makes each entry expensive. Thread-safe. */
final class KeyBlockCounter {
    private final Set<InboxReader> openReaders = new HashSet<>();
    private final Map<Integer, Long> closedCountsByMember = new HashMap<>();

    synchronized LineStream createCountedStream(InboxReader reader) {
        openReaders.add(reader);
        return LineStreams.wrapReader(reader, () -> {
            reader.close();
            removeReader(reader);
        });
    }

    void registerMetrics(MetricRegistry registry) {
        Map<Integer, Long> sampledCounts = new HashMap<>();
        registry.addSampler(() -> computeCounts().forEach((memberIndex, count) -> {
            if (sampledCounts.put(memberIndex, count) == null) {
                registry.addCounter(
                        "reader_checked_key_blocks",
                        "Key blocks that were checked, by the sender's member. Each takes 0.5 to 2 ms of CPU time.",
                        () -> sampledCounts.getOrDefault(memberIndex, 0L),
                        "sender",
                        memberIndex.toString());
            }
        }));
    }

    private synchronized void removeReader(InboxReader reader) {
        if (openReaders.remove(reader)) {
            addCounts(reader, closedCountsByMember);
        }
    }

    private synchronized Map<Integer, Long> computeCounts() {
        Map<Integer, Long> counts = new HashMap<>(closedCountsByMember);
        openReaders.forEach(reader -> addCounts(reader, counts));
        return counts;
    }

    private static void addCounts(InboxReader reader, Map<Integer, Long> counts) {
        reader.getMissCountsByMember().forEach((memberIndex, count) -> counts.merge(memberIndex, count, Long::sum));
    }
}
