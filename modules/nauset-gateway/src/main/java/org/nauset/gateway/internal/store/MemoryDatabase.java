package org.nauset.gateway.internal.store;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nauset.gateway.internal.port.JournalException;
import org.nauset.protocol.encoding.Bytes;

/** A journal's tables in memory, with the faults of a database. Deterministic, for simulations. For one thread. */
public final class MemoryDatabase {
    private static final Comparator<Bytes> KEY_ORDER =
            Comparator.comparing(Bytes::toByteArray, Arrays::compareUnsigned);

    private final Map<Table, NavigableMap<Bytes, StoredRow>> tables = new EnumMap<>(Table.class);
    /** The outcomes that the key index has lost. */
    private final Set<Bytes> unindexedKeys = new HashSet<>();
    /** Reverts the open transaction, from its newest change. */
    private final Deque<Runnable> undoLog = new ArrayDeque<>();

    private @Nullable Bytes header;
    private @Nullable RowStore holder;
    private OptionalLong holderHeight = OptionalLong.empty();
    private @Nullable Boolean isFailedCommitApplied;

    public MemoryDatabase() {
        for (Table table : Table.values()) {
            tables.put(table, new TreeMap<>(KEY_ORDER));
        }
    }

    /** A backup of the committed rows. No transaction may be open. */
    public MemoryDatabase createCopy() {
        MemoryDatabase copy = new MemoryDatabase();
        copy.restoreCopy(this);
        return copy;
    }

    /** Also ends the holder's connection. */
    public void restoreCopy(MemoryDatabase source) {
        if (!source.undoLog.isEmpty()) {
            throw new IllegalStateException("the source has uncommittedCount=" + source.undoLog.size() + " changes");
        }
        endConnection();
        header = source.header;
        tables.replaceAll((table, rows) -> new TreeMap<>(source.getRows(table)));
        unindexedKeys.clear();
        unindexedKeys.addAll(source.unindexedKeys);
    }

    /** Discards the open transaction and releases the lock, as when the holder crashes or has been silent for too long. */
    public void endConnection() {
        while (!undoLog.isEmpty()) {
            undoLog.pop().run();
        }
        holder = null;
        holderHeight = OptionalLong.empty();
    }

    /** The next commit with changes throws, and ends the connection. */
    public void failNextCommit(boolean isApplied) {
        isFailedCommitApplied = isApplied;
    }

    /** Flips a bit in the header or in any field of a row, or removes a row or its index entry. */
    public void injectDamage(RandomGenerator random) {
        Table table = List.copyOf(tables.keySet()).get(random.nextInt(tables.size()));
        NavigableMap<Bytes, StoredRow> rows = getRows(table);
        if (rows.isEmpty()) {
            header = header == null ? null : flipBit(header, random);
            return;
        }
        StoredRow row = List.copyOf(rows.values()).get(random.nextInt(rows.size()));
        int faultIndex = random.nextInt(table == Table.OUTCOMES ? 6 : 5);
        // A tombstone has no content, so its checksum is damaged instead.
        faultIndex = faultIndex == 2 && row.content().getLength() == 0 ? 3 : faultIndex;
        StoredRow damaged = new StoredRow(
                faultIndex == 0 ? flipBit(row.key(), random) : row.key(),
                row.sortValue() ^ (faultIndex == 1 ? 1L << random.nextInt(Long.SIZE) : 0),
                faultIndex == 2 ? flipBit(row.content(), random) : row.content(),
                row.checksum() ^ (faultIndex == 3 ? 1 << random.nextInt(Integer.SIZE) : 0));
        rows.remove(row.key());
        if (faultIndex != 4) {
            rows.put(damaged.key(), damaged);
        }
        if (faultIndex == 5) {
            unindexedKeys.add(row.key());
        }
    }

    /** Null before the first commit. */
    public @Nullable Bytes getHeader() {
        return header;
    }

    public @Nullable RowStore getHolder() {
        return holder;
    }

    public OptionalLong getHolderHeight() {
        return holderHeight;
    }

    /** Replaces the holder. */
    public RowStore startGeneration() {
        endConnection();
        holder = new Generation();
        return holder;
    }

    private NavigableMap<Bytes, StoredRow> getRows(Table table) {
        return Objects.requireNonNull(tables.get(table));
    }

    private static Bytes flipBit(Bytes bytes, RandomGenerator random) {
        byte[] copy = bytes.toByteArray();
        copy[random.nextInt(copy.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        return Bytes.wrap(copy);
    }

    private final class Generation implements RowStore {
        @Override
        public void scanOutcomeKeys(Consumer<Bytes> keyHandler) throws JournalException {
            openTable(Table.OUTCOMES).keySet().forEach(keyHandler);
        }

        @Override
        public List<Bytes> listOutcomeKeys(List<KeyRange> disjointRanges) throws JournalException {
            NavigableSet<Bytes> keys = openTable(Table.OUTCOMES).navigableKeySet();
            return disjointRanges.stream()
                    .flatMap(range -> keys.subSet(range.firstKey(), true, range.lastKey(), true).stream())
                    .filter(key -> !unindexedKeys.contains(key))
                    .toList();
        }

        @Override
        public List<Bytes> listExpiredKeys(long endMillis, int maxCount) throws JournalException {
            return openTable(Table.OUTCOMES).values().stream()
                    .filter(row -> row.sortValue() < endMillis)
                    .sorted(Comparator.comparingLong(StoredRow::sortValue))
                    .limit(maxCount)
                    .map(StoredRow::key)
                    .toList();
        }

        @Override
        public List<StoredRow> findOutcomeRows(List<Bytes> keys) throws JournalException {
            return keys.stream()
                    .map(openTable(Table.OUTCOMES)::get)
                    .filter(Objects::nonNull)
                    .toList();
        }

        @Override
        public List<StoredRow> readAllRows(Table table) throws JournalException {
            return List.copyOf(openTable(table).values());
        }

        @Override
        public void putRows(Table table, List<StoredRow> rows) throws JournalException {
            Map<Bytes, StoredRow> storedRows = openTable(table);
            rows.forEach(row -> recordUndo(storedRows, row.key(), storedRows.put(row.key(), row)));
        }

        @Override
        public int removeRows(Table table, List<Bytes> keys) throws JournalException {
            Map<Bytes, StoredRow> storedRows = openTable(table);
            int previousCount = storedRows.size();
            keys.forEach(key -> recordUndo(storedRows, key, storedRows.remove(key)));
            return previousCount - storedRows.size();
        }

        @Override
        public void rebuildTable(Table table, Predicate<StoredRow> filter) throws JournalException {
            removeRows(
                    table,
                    readAllRows(table).stream()
                            .filter(filter.negate())
                            .map(StoredRow::key)
                            .toList());
            if (table == Table.OUTCOMES) {
                List<Bytes> previousKeys = List.copyOf(unindexedKeys);
                undoLog.push(() -> unindexedKeys.addAll(previousKeys));
                unindexedKeys.clear();
            }
        }

        @Override
        public boolean hasChanges() {
            return !undoLog.isEmpty();
        }

        @Override
        public void checkGeneration() throws JournalException {
            if (!equals(holder)) {
                throw new JournalException("the connection has ended");
            }
        }

        @Override
        public void commitChanges(@Nullable Header nextHeader) throws JournalException {
            checkGeneration();
            if (nextHeader == null) {
                return;
            }
            if (isFailedCommitApplied == null || isFailedCommitApplied) {
                header = nextHeader.content();
                undoLog.clear();
            }
            if (isFailedCommitApplied != null) {
                isFailedCommitApplied = null;
                endConnection();
                throw new JournalException("the connection has ended during the commit");
            }
        }

        @Override
        public void publishHeight(long verifiedHeight) throws JournalException {
            checkGeneration();
            holderHeight = OptionalLong.of(verifiedHeight);
        }

        private NavigableMap<Bytes, StoredRow> openTable(Table table) throws JournalException {
            checkGeneration();
            return getRows(table);
        }

        private void recordUndo(Map<Bytes, StoredRow> rows, Bytes key, @Nullable StoredRow previous) {
            undoLog.push(previous == null ? () -> rows.remove(key) : () -> rows.put(key, previous));
        }
    }
}
