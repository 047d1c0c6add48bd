package org.nauset.gateway;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nauset.gateway.internal.journal.PendingRow;

/** The journal's pending rows in memory. Only the journal's thread uses it. */
final class PendingTable {
    private final Map<String, PendingKey> byKey = new HashMap<>();
    private final NavigableMap<Long, PendingKey> bySequence = new TreeMap<>();
    private long payloadBytes;

    PendingKey addRow(PendingRow row) {
        PendingKey pending = new PendingKey(row);
        byKey.put(row.binding().key(), pending);
        bySequence.put(row.binding().sequence(), pending);
        payloadBytes += row.payload().getLength();
        return pending;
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

    @Nullable
    PendingKey findBySequence(long sequence) {
        return bySequence.get(sequence);
    }

    /** A copy, in sequence order. */
    List<PendingKey> listKeys() {
        return List.copyOf(bySequence.values());
    }

    /** Long.MAX_VALUE if the table is empty. */
    long getLowestSequence() {
        return bySequence.isEmpty() ? Long.MAX_VALUE : bySequence.firstKey();
    }

    int getCount() {
        return bySequence.size();
    }

    long getPayloadBytes() {
        return payloadBytes;
    }
}
