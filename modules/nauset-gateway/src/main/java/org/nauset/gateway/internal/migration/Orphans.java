package org.nauset.gateway.internal.migration;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nauset.gateway.internal.port.EarlierRecords.Ambiguous;
import org.nauset.gateway.internal.port.EarlierRecords.Decided;
import org.nauset.gateway.internal.port.EarlierRecords.Match;
import org.nauset.gateway.internal.port.EarlierRecords.Query;
import org.nauset.gateway.internal.port.JournalException;
import org.nauset.gateway.internal.store.OutcomeTable;
import org.nauset.gateway.internal.store.StoredRow;
import org.nauset.gateway.internal.store.StoredValues;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;

/**
 * The receipts of earlier formats that have no old outcome. They have no key digest, so each is stored under what a request can
 * compute: the key of its binding, its key's tag, or else its payload's digest.
 */
final class Orphans {
    private final OutcomeTable table;
    private final MigrationState state;
    private final Digest gatewayId;
    private final Map<Bytes, StoredRow> unwrittenRows = new LinkedHashMap<>();

    Orphans(OutcomeTable table, MigrationState state, Digest gatewayId) {
        this.table = table;
        this.state = state;
        this.gatewayId = gatewayId;
    }

    void addBoundReceipt(Receipt receipt, KeyBinding binding, long decidedMillis) {
        addRow(RowKeys.computeBoundOutcomeKey(binding.key()), receipt, binding, decidedMillis);
    }

    /** The receipt is that of the binding or of a similar key, so the binding's outcome is unknown. */
    void addUnknownOutcome(Receipt receipt, KeyBinding binding, long decidedMillis) {
        addRow(RowKeys.computeBoundOutcomeKey(binding.key()), receipt, null, decidedMillis);
    }

    /** @param tagDigests those of the earlier tags that name the entry's key */
    void addReceipt(Receipt receipt, List<Digest> tagDigests, long decidedMillis) {
        EntryLeaf leaf = receipt.leaf();
        if (Tags.findKind(leaf) == Tags.Kind.CANCELLATION) {
            addRow(RowKeys.computeTaggedOrphanKey(leaf.payloadDigest()), receipt, null, decidedMillis);
        } else if (leaf.kind() == EntryKind.INSTRUCTION && tagDigests.isEmpty()) {
            addRow(RowKeys.computeUntaggedOrphanKey(leaf.payloadDigest()), receipt, null, decidedMillis);
        } else if (leaf.kind() == EntryKind.INSTRUCTION || leaf.isExpiry()) {
            // Any other cancellation is a fence's, which no caller was told.
            tagDigests.forEach(digest -> addRow(RowKeys.computeTaggedOrphanKey(digest), receipt, null, decidedMillis));
        }
    }

    void writeChanges() throws JournalException {
        table.putRows(List.copyOf(unwrittenRows.values()));
        unwrittenRows.clear();
    }

    Map<String, Match> findMatches(List<Query> queries, long retentionStartMillis) throws JournalException {
        if (state.orphanEndMillis == 0) {
            return Map.of();
        }
        writeChanges();
        List<List<Bytes>> rowKeys = queries.stream().map(this::listRowKeys).toList();
        Map<Bytes, StoredRow> rows =
                table.findRows(rowKeys.stream().flatMap(List::stream).toList());
        Map<String, Match> matches = new HashMap<>();
        for (int index = 0; index < queries.size(); index++) {
            Query query = queries.get(index);
            Match match = selectMatch(
                    query,
                    rowKeys.get(index).stream()
                            .map(rows::get)
                            .filter(row -> row != null && row.sortValue() >= retentionStartMillis)
                            .toList());
            if (match != null) {
                matches.put(query.key(), match);
            }
        }
        return matches;
    }

    private void addRow(Bytes rowKey, Receipt receipt, @Nullable KeyBinding binding, long decidedMillis) {
        ByteWriter content = new ByteWriter();
        StoredValues.writeReceipt(receipt, content);
        content.writeOptional(binding, KeyBinding::write);
        unwrittenRows.put(rowKey, table.createRow(rowKey, decidedMillis, content.toBytes()));
        state.orphanEndMillis = Math.max(state.orphanEndMillis, decidedMillis);
    }

    private List<Bytes> listRowKeys(Query query) {
        List<Bytes> rowKeys = new ArrayList<>(List.of(RowKeys.computeBoundOutcomeKey(query.key())));
        for (Tags.Kind kind : Tags.Kind.values()) {
            if (kind != Tags.Kind.SESSION) {
                rowKeys.add(RowKeys.computeTaggedOrphanKey(Tags.computeTagDigest(kind, gatewayId, query.key())));
            }
        }
        if (query.payload() != null) {
            rowKeys.add(computePayloadKey(query.payload()));
        }
        return rowKeys;
    }

    /** A key that was used again after its retention has several outcomes, of which the last counts. */
    private @Nullable Match selectMatch(Query query, List<StoredRow> rows) {
        Bytes payload = query.payload();
        Decided newest = null;
        Ambiguous ambiguity = null;
        for (StoredRow row : rows) {
            ByteReader reader = new ByteReader(row.content());
            Receipt receipt = StoredValues.readReceipt(reader);
            if (payload != null
                    && row.key().equals(computePayloadKey(payload))
                    && !Tags.isReference(query.key(), payload)) {
                ambiguity = new Ambiguous(receipt.leaf().position());
            } else if (newest == null || receipt.leaf().sequence() > newest.sequence()) {
                KeyBinding binding = reader.readOptional(KeyBinding::read);
                newest = binding == null && row.key().equals(RowKeys.computeBoundOutcomeKey(query.key()))
                        ? new Decided(receipt.leaf().sequence(), null, null, null, false)
                        : createDecided(receipt, binding);
            }
        }
        return newest == null ? ambiguity : newest;
    }

    private static Bytes computePayloadKey(Bytes payload) {
        return RowKeys.computeUntaggedOrphanKey(EntryLeaf.computePayloadDigest(payload));
    }

    /** A cancellation or expiry has no digest of the key's payload. */
    private Decided createDecided(Receipt receipt, @Nullable KeyBinding binding) {
        EntryLeaf leaf = receipt.leaf();
        if (Tags.isUntaggedCancellation(leaf) && state.hasUnattributedEntry) {
            return new Decided(leaf.sequence(), null, null, null, false);
        }
        return binding == null
                ? new Decided(
                        leaf.sequence(),
                        leaf.kind() == EntryKind.INSTRUCTION ? leaf.payloadDigest() : null,
                        null,
                        receipt,
                        true)
                : new Decided(leaf.sequence(), binding.payloadDigest(), binding.deadline(), receipt, false);
    }
}
