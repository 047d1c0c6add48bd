package org.nauset.gateway;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The journal's pending rows in memory. Only the journal's thread uses it. */
final class PendingTable {
    private final Map<String, PendingKey> byKey = new HashMap<>();
    private final NavigableMap<Long, PendingKey> bySequence = new TreeMap<>();
    private long payloadBytes;

    void addKey(PendingKey pending) {
        byKey.put(pending.binding.key(), pending);
        bySequence.put(pending.binding.sequence(), pending);
        payloadBytes += pending.payload.getLength();
    }

    void removeKey(PendingKey pending) {
        byKey.remove(pending.binding.key());
        bySequence.remove(pending.binding.sequence());
        payloadBytes -= pending.payload.getLength();
    }

    @Nullable
    PendingKey findByKey(String key) {
        return byKey.get(key);
    }

    /** The row whose instruction or open key tag has this number. */
    @Nullable
    PendingKey findBySequence(long sequence) {
        Map.Entry<Long, PendingKey> next = bySequence.ceilingEntry(sequence);
        return next != null && next.getValue().getLowestOpenSequence() <= sequence ? next.getValue() : null;
    }

    /** A copy, in sequence order. */
    List<PendingKey> listKeys() {
        return List.copyOf(bySequence.values());
    }

    /** Long.MAX_VALUE if the table is empty. */
    long getLowestSequence() {
        return bySequence.isEmpty()
                ? Long.MAX_VALUE
                : bySequence.firstEntry().getValue().getLowestOpenSequence();
    }

    int getCount() {
        return bySequence.size();
    }

    long getPayloadBytes() {
        return payloadBytes;
    }
}
