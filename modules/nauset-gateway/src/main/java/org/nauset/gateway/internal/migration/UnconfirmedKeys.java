package org.nauset.gateway.internal.migration;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.nauset.gateway.internal.port.EarlierRecords.Query;
import org.nauset.gateway.internal.port.EarlierRecords.SimilarKey;
import org.nauset.gateway.internal.port.JournalException;
import org.nauset.gateway.internal.store.OutcomeTable;
import org.nauset.gateway.internal.store.StoredRow;
import org.nauset.gateway.internal.store.StoredValues;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;

/**
 * The pending keys of an old journal that neither a tag nor a caller has confirmed. That format stores a pending key once and without a checksum, so
 * a request with the same payload and a key that differs in one bit may be the retry of a damaged row.
 *
 * <p>Two such keys agree in all characters of even index, or in all of odd index. So each key is listed in two rows, and a
 * request needs two lookups. The rows expire like outcomes.
 */
final class UnconfirmedKeys {
    private static final int ASCII_BITS = 7;

    /** @param isDuplicate see {@link KeyBinding} */
    private record ListedKey(String key, boolean isDuplicate) {}

    private final OutcomeTable table;
    private final MigrationState state;
    private final Map<Bytes, Set<ListedKey>> unwrittenKeysByRowKey = new LinkedHashMap<>();
    private long decidedMillis;

    UnconfirmedKeys(OutcomeTable table, MigrationState state) {
        this.table = table;
        this.state = state;
    }

    /** The keys that differ from key in one bit. */
    static List<String> listSimilarKeys(String key) {
        List<String> similarKeys = new ArrayList<>();
        for (int bitIndex = 0; bitIndex < ASCII_BITS * key.length(); bitIndex++) {
            char[] characters = key.toCharArray();
            characters[bitIndex / ASCII_BITS] ^= (char) (1 << (bitIndex % ASCII_BITS));
            similarKeys.add(new String(characters));
        }
        return similarKeys;
    }

    void addKey(KeyBinding binding, long nowMillis) {
        for (Bytes rowKey : listRowKeys(binding.key(), binding.payloadDigest())) {
            unwrittenKeysByRowKey
                    .computeIfAbsent(rowKey, unused -> new LinkedHashSet<>())
                    .add(new ListedKey(binding.key(), binding.isDuplicate()));
        }
        decidedMillis = Math.max(decidedMillis, nowMillis);
        state.orphanEndMillis = Math.max(state.orphanEndMillis, decidedMillis);
    }

    /**
     * If a damaged row has become the caller's key all the same, that key has taken over the row's entry, which has an equal
     * payload. The original key is then rightly paid as a new one.
     */
    void removeKeys(Collection<Query> submissions) throws JournalException {
        Map<Bytes, StoredRow> changedRows = new LinkedHashMap<>();
        findRows(submissions).forEach((submission, rows) -> {
            for (StoredRow row : rows) {
                Set<ListedKey> keys = readKeys(changedRows.getOrDefault(row.key(), row));
                if (keys.remove(new ListedKey(submission.key(), /* isDuplicate= */ false))) {
                    changedRows.put(row.key(), createRow(row.key(), row.sortValue(), keys));
                }
            }
        });
        if (!changedRows.isEmpty()) {
            table.putRows(List.copyOf(changedRows.values()));
        }
    }

    void writeChanges() throws JournalException {
        if (unwrittenKeysByRowKey.isEmpty()) {
            return;
        }
        table.findRows(List.copyOf(unwrittenKeysByRowKey.keySet()))
                .forEach((rowKey, row) -> unwrittenKeysByRowKey.merge(rowKey, readKeys(row), (added, stored) -> {
                    stored.addAll(added);
                    return stored;
                }));
        List<StoredRow> rows = new ArrayList<>();
        unwrittenKeysByRowKey.forEach((rowKey, keys) -> rows.add(createRow(rowKey, decidedMillis, keys)));
        table.putRows(rows);
        unwrittenKeysByRowKey.clear();
    }

    Map<String, SimilarKey> findMatches(List<Query> queries, long retentionStartMillis) throws JournalException {
        Map<String, SimilarKey> matches = new HashMap<>();
        findRows(queries)
                .forEach((query, rows) -> rows.stream()
                        .filter(row -> row.sortValue() >= retentionStartMillis)
                        .flatMap(row ->
                                readKeys(row).stream().map(listed -> new SimilarKey(listed.key(), row.sortValue())))
                        .filter(similar -> countDifferentBits(similar.storedKey(), query.key()) == 1)
                        .findFirst()
                        .ifPresent(similar -> matches.put(query.key(), similar)));
        return matches;
    }

    /** For each query with a payload, the rows that may list its key or a similar one. */
    private Map<Query, List<StoredRow>> findRows(Collection<Query> queries) throws JournalException {
        if (state.orphanEndMillis == 0) {
            return Map.of();
        }
        writeChanges();
        Map<Query, List<Bytes>> rowKeysByQuery = new LinkedHashMap<>();
        for (Query query : queries) {
            if (query.payload() != null) {
                rowKeysByQuery.put(query, listRowKeys(query.key(), EntryLeaf.computePayloadDigest(query.payload())));
            }
        }
        Map<Bytes, StoredRow> rows = table.findRows(
                rowKeysByQuery.values().stream().flatMap(List::stream).toList());
        Map<Query, List<StoredRow>> rowsByQuery = new LinkedHashMap<>();
        rowKeysByQuery.forEach((query, rowKeys) -> rowsByQuery.put(
                query, rowKeys.stream().map(rows::get).filter(Objects::nonNull).toList()));
        return rowsByQuery;
    }

    private StoredRow createRow(Bytes rowKey, long storedMillis, Set<ListedKey> keys) {
        ByteWriter content = new ByteWriter().writeInt(keys.size());
        keys.forEach(listed -> content.writeString(listed.key()).writeBoolean(listed.isDuplicate()));
        return table.createRow(rowKey, storedMillis, content.toBytes());
    }

    private static List<Bytes> listRowKeys(String key, Digest payloadDigest) {
        return IntStream.of(0, 1)
                .mapToObj(parity -> {
                    char[] characters = key.toCharArray();
                    for (int index = parity; index < characters.length; index += 2) {
                        characters[index] = '*';
                    }
                    return RowKeys.computeUnconfirmedKeysKey(payloadDigest, new String(characters));
                })
                .toList();
    }

    private static Set<ListedKey> readKeys(StoredRow row) {
        ByteReader reader = new ByteReader(row.content());
        Set<ListedKey> keys = new LinkedHashSet<>();
        for (int remainingCount = reader.readInt(); remainingCount > 0; remainingCount--) {
            keys.add(new ListedKey(StoredValues.readIdempotencyKey(reader), reader.readBoolean()));
        }
        return keys;
    }

    /** The keys have the same length. */
    private static int countDifferentBits(String firstKey, String secondKey) {
        return IntStream.range(0, firstKey.length())
                .map(index -> Integer.bitCount(firstKey.charAt(index) ^ secondKey.charAt(index)))
                .sum();
    }
}
