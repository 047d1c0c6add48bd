package org.nauset.gateway.internal.store;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.nauset.gateway.internal.port.JournalException;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;

/**
 * {@link Table#OUTCOMES} with every read checked: a row by its checksum, and the absence of a row by the {@link KeySums}. So damage
 * is also found if it appears while the instance runs. The sums cover only keys, so a replaced row leaves a <em>tombstone</em>: an empty row
 * whose key is a hash of the earlier version. It reveals that version if a lost write brings it back. For one thread.
 */
public final class OutcomeTable {
    private final RowStore store;
    private final IntegrityChecker checker;
    private final KeySums keySums;

    /** No row has a lower one. That reveals a removed row which a lost write has brought back in place of its key's next use. */
    private long minSortValue = Long.MIN_VALUE;

    /** Reads every key. The caller must compare {@link #getTotals} with the committed totals. */
    public OutcomeTable(RowStore store, IntegrityChecker checker, long expectedRowCount) throws JournalException {
        this.store = store;
        this.checker = checker;
        keySums = new KeySums(expectedRowCount);
        store.scanOutcomeKeys(keySums::addKey);
    }

    /** They cover the keys alone. */
    public Totals getTotals() {
        return keySums.getTotals();
    }

    public long getMinSortValue() {
        return minSortValue;
    }

    /** Call before any other use, with the committed value. */
    public void setMinSortValue(long minSortValue) {
        this.minSortValue = minSortValue;
    }

    public StoredRow createRow(Bytes key, long decidedMillis, Bytes content) {
        return checker.createRow(Table.OUTCOMES, key, decidedMillis, content);
    }

    /** Returns the rows that exist, by key. */
    public Map<Bytes, StoredRow> findRows(List<Bytes> keys) throws JournalException {
        Set<Bytes> presentKeys = selectPresentKeys(keys);
        Map<Bytes, StoredRow> rows = new LinkedHashMap<>();
        for (StoredRow row : store.findOutcomeRows(List.copyOf(presentKeys))) {
            if (!checker.isIntact(Table.OUTCOMES, row)) {
                throw recordDamage("key_digest=" + row.key().toHex() + " has a wrong checksum");
            }
            rows.put(row.key(), row);
        }
        if (!rows.keySet().equals(presentKeys)) {
            throw recordDamage("a key of the index has no row");
        }
        Map<Bytes, StoredRow> rowsByTombstoneKey = new LinkedHashMap<>();
        rows.values().forEach(row -> rowsByTombstoneKey.put(computeTombstoneKey(row), row));
        Set<Bytes> presentTombstoneKeys = selectPresentKeys(List.copyOf(rowsByTombstoneKey.keySet()));
        List<StoredRow> outdatedRows = rowsByTombstoneKey.entrySet().stream()
                .filter(entry -> presentTombstoneKeys.contains(entry.getKey())
                        || entry.getValue().sortValue() < minSortValue)
                .map(Map.Entry::getValue)
                .toList();
        if (!outdatedRows.isEmpty()) {
            JournalException damage =
                    recordDamage("row_count=" + outdatedRows.size() + " replaced or removed rows have returned");
            checker.recordOutdatedRows(outdatedRows);
            throw damage;
        }
        return rows;
    }

    /** Adds each row, or replaces the one with its key. The keys are distinct. */
    public void putRows(List<StoredRow> rows) throws JournalException {
        List<Bytes> tombstoneKeys =
                rows.stream().map(OutcomeTable::computeTombstoneKey).toList();
        Map<Bytes, StoredRow> storedRows =
                findRows(Stream.concat(rows.stream().map(StoredRow::key), tombstoneKeys.stream())
                        .toList());
        // A row may return to an earlier version on purpose.
        removeRows(tombstoneKeys.stream().filter(storedRows::containsKey).toList());
        List<StoredRow> replacingRows = new ArrayList<>();
        List<StoredRow> addedRows = new ArrayList<>();
        for (StoredRow row : rows) {
            minSortValue = Math.min(minSortValue, row.sortValue());
            StoredRow stored = storedRows.get(row.key());
            (stored == null ? addedRows : replacingRows).add(row);
            if (stored != null && stored.checksum() != row.checksum()) {
                addedRows.add(createRow(
                        computeTombstoneKey(stored), Math.max(stored.sortValue(), row.sortValue()), Bytes.EMPTY));
            }
        }
        store.putRows(Table.OUTCOMES, replacingRows);
        store.addRows(Table.OUTCOMES, addedRows);
        addedRows.forEach(row -> keySums.addKey(row.key()));
        // A split reads every key of its bucket, so a faster pace would halve the rate of the journal while it lasts.
        List<KeySums.Bucket> fullBuckets = keySums.listFullBuckets((rows.size() + 1) / 2);
        if (!fullBuckets.isEmpty()) {
            RowStore.KeyRange range = new RowStore.KeyRange(
                    fullBuckets.get(0).toRange().firstKey(),
                    fullBuckets.get(fullBuckets.size() - 1).toRange().lastKey());
            keySums.splitBuckets(fullBuckets.size(), readBuckets(fullBuckets, List.of(range)));
        }
    }

    /** Removes up to maxCount rows that were decided before endMillis, and all others of the last one's millisecond. */
    public void removeExpiredRows(long endMillis, int maxCount) throws JournalException {
        List<Bytes> keys = store.listExpiredKeys(endMillis, maxCount);
        LongSummaryStatistics expired = findRows(keys).values().stream()
                .mapToLong(StoredRow::sortValue)
                .filter(sortValue -> sortValue < endMillis)
                .summaryStatistics();
        if (expired.getCount() != keys.size()) {
            throw recordDamage("the index of decided_millis differs from the rows");
        }
        removeRows(keys);
        if (keys.size() < maxCount) {
            minSortValue = Math.max(minSortValue, endMillis);
        } else if (!keys.isEmpty()) {
            removeExpiredRows(expired.getMax() + 1, Integer.MAX_VALUE);
        }
    }

    /** A stored format. */
    private static Bytes computeTombstoneKey(StoredRow row) {
        return Digest.computeSha256(
                        row.key(),
                        new ByteWriter(Integer.BYTES).writeInt(row.checksum()).toBytes())
                .toBytes()
                .slice(0, StoredRow.KEY_BYTES);
    }

    private void removeRows(List<Bytes> keys) throws JournalException {
        if (store.removeRows(Table.OUTCOMES, keys) != keys.size()) {
            throw recordDamage("a row that was found cannot be removed");
        }
        keys.forEach(keySums::removeKey);
    }

    private Set<Bytes> selectPresentKeys(List<Bytes> keys) throws JournalException {
        Set<Bytes> presentKeys = new LinkedHashSet<>(keys);
        presentKeys.removeIf(key -> !keySums.mayContainKey(key));
        List<KeySums.Bucket> buckets =
                presentKeys.stream().map(keySums::findBucket).distinct().toList();
        presentKeys.retainAll(new HashSet<>(readBuckets(
                buckets, buckets.stream().map(KeySums.Bucket::toRange).toList())));
        return presentKeys;
    }

    /** @param ranges they cover exactly the buckets */
    private List<Bytes> readBuckets(List<KeySums.Bucket> buckets, List<RowStore.KeyRange> ranges)
            throws JournalException {
        List<Bytes> keys = store.listOutcomeKeys(ranges);
        if (!keySums.confirmKeys(buckets, keys)) {
            throw recordDamage("the index of key_digest differs from the rows");
        }
        return keys;
    }

    private JournalException recordDamage(String evidence) throws JournalException {
        return checker.recordDamage(store, Table.OUTCOMES, evidence);
    }
}
