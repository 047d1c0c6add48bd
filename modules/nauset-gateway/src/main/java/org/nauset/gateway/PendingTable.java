package org.nauset.gateway;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The journal's pending rows in memory. Only the journal's thread uses it. */
final class PendingTable {
    private final Map<String, PendingKey> byKey = new LinkedHashMap<>();
    /** Has each row under its own number, and under that of its open tag. */
    private final NavigableMap<Long, PendingKey> bySequence = new TreeMap<>();

    private long payloadBytes;

    /** Rows must be added in sequence order. */
    void addKey(PendingKey pending) {
        byKey.put(pending.binding.key(), pending);
        bySequence.put(pending.binding.sequence(), pending);
        bySequence.put(pending.getLowestOpenSequence(), pending);
        payloadBytes += pending.payload.getLength();
    }

    void removeKey(PendingKey pending) {
        byKey.remove(pending.binding.key());
        bySequence.remove(pending.binding.sequence());
        bySequence.remove(pending.getLowestOpenSequence());
        payloadBytes -= pending.payload.getLength();
    }

    void closeKeyTag(PendingKey pending) {
        bySequence.remove(pending.getLowestOpenSequence());
        pending.hasOpenKeyTag = false;
    }

    boolean hasOpenKeyTags() {
        return bySequence.size() > byKey.size();
    }

    @Nullable
    PendingKey findByKey(String key) {
        return byKey.get(key);
    }

    /** The row whose instruction or open key tag has this number. */
    @Nullable
    PendingKey findBySequence(long sequence) {
        return bySequence.get(sequence);
    }

    /** A copy, in sequence order. */
    List<PendingKey> listKeys() {
        return List.copyOf(byKey.values());
    }

    /** Long.MAX_VALUE if the table is empty. */
    long getLowestSequence() {
        return bySequence.isEmpty() ? Long.MAX_VALUE : bySequence.firstKey();
    }

    int getCount() {
        return byKey.size();
    }

    long getPayloadBytes() {
        return payloadBytes;
    }
}
