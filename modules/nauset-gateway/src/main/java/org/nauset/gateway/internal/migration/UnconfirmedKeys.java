package org.nauset.gateway.internal.migration;

import java.util.ArrayList;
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
 * The pending keys of an old journal that no tag has confirmed. That format stores a pending key once and without a checksum, so
 * a request with the same payload and a key that differs in one bit may be the retry of a damaged row.
 *
 * <p>Two such keys agree in all characters of even index, or in all of odd index. So each key is listed in two rows, and a
 * request needs two lookups. The rows expire like outcomes.
 */
final class UnconfirmedKeys {
    private static final int ASCII_BITS = 7;

    private final OutcomeTable table;
    private final MigrationState state;
    private final Map<Bytes, Set<String>> unwrittenKeysByRowKey = new LinkedHashMap<>();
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
                    .add(binding.key());
        }
        decidedMillis = Math.max(decidedMillis, nowMillis);
        state.orphanEndMillis = Math.max(state.orphanEndMillis, decidedMillis);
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
        unwrittenKeysByRowKey.forEach((rowKey, keys) -> {
            ByteWriter content = new ByteWriter().writeInt(keys.size());
            keys.forEach(content::writeString);
            rows.add(table.createRow(rowKey, decidedMillis, content.toBytes()));
        });
        table.putRows(rows);
        unwrittenKeysByRowKey.clear();
    }

    Map<String, SimilarKey> findMatches(List<Query> queries) throws JournalException {
        if (state.orphanEndMillis == 0) {
            return Map.of();
        }
        writeChanges();
        Map<String, List<Bytes>> rowKeysByKey = new LinkedHashMap<>();
        for (Query query : queries) {
            if (query.payload() != null) {
                rowKeysByKey.put(
                        query.key(), listRowKeys(query.key(), EntryLeaf.computePayloadDigest(query.payload())));
            }
        }
        Map<Bytes, StoredRow> rows = table.findRows(
                rowKeysByKey.values().stream().flatMap(List::stream).toList());
        Map<String, SimilarKey> matches = new HashMap<>();
        rowKeysByKey.forEach((key, rowKeys) -> rowKeys.stream()
                .map(rows::get)
                .filter(Objects::nonNull)
                .flatMap(row -> readKeys(row).stream())
                .filter(storedKey -> countDifferentBits(storedKey, key) == 1)
                .findFirst()
                .ifPresent(storedKey -> matches.put(key, new SimilarKey(storedKey))));
        return matches;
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

    private static Set<String> readKeys(StoredRow row) {
        ByteReader reader = new ByteReader(row.content());
        Set<String> keys = new LinkedHashSet<>();
        for (int remainingCount = reader.readInt(); remainingCount > 0; remainingCount--) {
            keys.add(StoredValues.readIdempotencyKey(reader));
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
