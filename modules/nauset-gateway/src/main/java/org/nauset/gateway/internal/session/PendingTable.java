package org.nauset.gateway.internal.session;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nauset.gateway.internal.port.HeldJournal;
import org.nauset.gateway.internal.port.JournalException;
import org.nauset.gateway.internal.port.PendingRow;
import org.nauset.protocol.encoding.Bytes;

/** The pending rows in memory, with the changes that the journal and the cluster channel have yet to receive. */
final class PendingTable {
    /** By key digest, in sequence order. */
    private final Map<Bytes, PendingKey> keys = new LinkedHashMap<>();

    private final Set<PendingKey> unwrittenKeys = new LinkedHashSet<>();
    private final List<Bytes> removedKeyDigests = new ArrayList<>();
    /** By sequence number. */
    private final NavigableMap<Long, PendingKey> unsentKeys = new TreeMap<>();

    private long payloadBytes;

    /** @param rows in sequence order */
    PendingTable(List<PendingRow> rows) {
        rows.forEach(this::insertRow);
    }

    @Nullable
    PendingKey findKey(Bytes keyDigest) {
        return keys.get(keyDigest);
    }

    /** A copy, in sequence order. */
    List<PendingKey> listKeys() {
        return List.copyOf(keys.values());
    }

    @Nullable
    PendingRow findOldestRow() {
        return keys.isEmpty() ? null : keys.values().iterator().next().row;
    }

    int getCount() {
        return keys.size();
    }

    long getPayloadBytes() {
        return payloadBytes;
    }

    /** @param row has the highest sequence number */
    PendingKey addRow(PendingRow row) {
        PendingKey pending = insertRow(row);
        replaceRow(pending, row);
        return pending;
    }

    void requestCancellation(PendingKey pending) {
        if (!pending.row.isCancelRequested()) {
            replaceRow(pending, pending.row.withCancelRequest());
        }
    }

    void removeKey(PendingKey pending) {
        keys.remove(pending.row.getKeyDigest());
        unwrittenKeys.remove(pending);
        unsentKeys.remove(pending.row.sequence(), pending);
        removedKeyDigests.add(pending.row.getKeyDigest());
        payloadBytes -= pending.row.payload().getLength();
    }

    /** Gives the rows consecutive numbers, in their order. All are then unsent. */
    void renumberRows(long firstSequence) {
        unsentKeys.clear();
        for (PendingKey pending : keys.values()) {
            replaceRow(pending, pending.row.withSequence(firstSequence + unsentKeys.size()));
        }
    }

    void writeChanges(HeldJournal journal) throws JournalException {
        journal.removePendingRows(List.copyOf(removedKeyDigests));
        journal.putPendingRows(
                unwrittenKeys.stream().map(pending -> pending.row).toList());
        removedKeyDigests.clear();
        unwrittenKeys.clear();
    }

    /** The new and changed rows that can become final before the oldest one, in sequence order. */
    List<PendingRow> takeUnsentRows(int sequenceWindow) {
        PendingRow oldest = findOldestRow();
        if (oldest == null) {
            return List.of();
        }
        Map<Long, PendingKey> sendableKeys = unsentKeys.headMap(oldest.sequence() + sequenceWindow);
        List<PendingRow> rows =
                sendableKeys.values().stream().map(pending -> pending.row).toList();
        sendableKeys.clear();
        return rows;
    }

    private PendingKey insertRow(PendingRow row) {
        PendingKey pending = new PendingKey(row);
        keys.put(row.getKeyDigest(), pending);
        payloadBytes += row.payload().getLength();
        return pending;
    }

    private void replaceRow(PendingKey pending, PendingRow row) {
        pending.row = row;
        unwrittenKeys.add(pending);
        unsentKeys.put(row.sequence(), pending);
    }
}
