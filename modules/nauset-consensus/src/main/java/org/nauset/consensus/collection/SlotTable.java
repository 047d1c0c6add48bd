package org.nauset.consensus.collection;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.unit.UnitReference;

/** Values by slot, a pair of round and creator. A slot holds more than one value only after a fork. */
public final class SlotTable<T> {
    /** A power of two above the number of rounds in use at once. */
    private static final int CACHED_ROW_COUNT = 16;

    private final int validatorCount;
    private final NavigableMap<Long, Row<T>> rows = new TreeMap<>();
    /** Recent results of {@link #findRow}, null included, indexed by the low bits of the round. A round needs about n * n lookups. */
    @SuppressWarnings("unchecked")
    private final @Nullable Row<T>[] cachedRows = (Row<T>[]) new Row<?>[CACHED_ROW_COUNT];

    private final long[] cachedRounds = new long[CACHED_ROW_COUNT];

    private int size;

    private static final class Row<T> {
        final List<List<T>> slots;
        /** Saves the cache misses of reading the slot's list. */
        final @Nullable T[] firstValues;

        int creatorCount;

        @SuppressWarnings("unchecked")
        Row(int validatorCount) {
            firstValues = (T[]) new Object[validatorCount];
            slots = new ArrayList<>(Collections.nCopies(validatorCount, List.of()));
        }
    }

    public SlotTable(int validatorCount) {
        this.validatorCount = validatorCount;
    }

    /** The slot's values in insertion order. Later changes to the table do not affect the list. */
    public List<T> getValues(long round, int creator) {
        Row<T> row = findRow(round);
        return row == null ? List.of() : row.slots.get(creator);
    }

    public @Nullable T findFirst(long round, int creator) {
        Row<T> row = findRow(round);
        return row == null ? null : row.firstValues[creator];
    }

    /** The value in the reference's slot whose digest is the reference's. */
    public @Nullable T findValue(UnitReference reference, Function<T, UnitReference> referenceGetter) {
        T first = findFirst(reference.round(), reference.creator());
        if (first == null || referenceGetter.apply(first).equals(reference)) {
            return first;
        }
        for (T value : getValues(reference.round(), reference.creator())) {
            if (referenceGetter.apply(value).equals(reference)) {
                return value;
            }
        }
        return null;
    }

    public void addValue(long round, int creator, T value) {
        List<T> previous = getValues(round, creator);
        setValues(
                round,
                creator,
                previous.isEmpty()
                        ? List.of(value)
                        : Stream.concat(previous.stream(), Stream.of(value)).toList());
    }

    public void removeValue(long round, int creator, T value) {
        List<T> remaining = new ArrayList<>(getValues(round, creator));
        if (remaining.remove(value)) {
            setValues(round, creator, remaining);
        }
    }

    /** Empties the slot and returns what it held. */
    public List<T> removeValues(long round, int creator) {
        List<T> values = getValues(round, creator);
        if (!values.isEmpty()) {
            setValues(round, creator, List.of());
        }
        return values;
    }

    /** Removes and returns the values of all rounds below lowestRound. */
    public List<T> removeBelow(long lowestRound) {
        Map<Long, Row<T>> removedRows = rows.headMap(lowestRound);
        List<T> removed = collectValues(removedRows);
        removedRows.keySet().forEach(round -> cacheRow(round, null));
        removedRows.clear();
        size -= removed.size();
        return removed;
    }

    /** The values of the rounds from lowestRound to highestRound inclusive, by round, creator and insertion. */
    public List<T> listValues(long lowestRound, long highestRound) {
        return collectValues(rows.subMap(lowestRound, true, highestRound, true));
    }

    /** The number of non-empty slots in round. */
    public int getCreatorCount(long round) {
        Row<T> row = findRow(round);
        return row == null ? 0 : row.creatorCount;
    }

    public int getSize() {
        return size;
    }

    private @Nullable Row<T> findRow(long round) {
        if (cachedRounds[computeCacheIndex(round)] != round) {
            cacheRow(round, rows.get(round));
        }
        return cachedRows[computeCacheIndex(round)];
    }

    private void cacheRow(long round, @Nullable Row<T> row) {
        cachedRounds[computeCacheIndex(round)] = round;
        cachedRows[computeCacheIndex(round)] = row;
    }

    private static int computeCacheIndex(long round) {
        return (int) (round & (CACHED_ROW_COUNT - 1));
    }

    private void setValues(long round, int creator, List<T> values) {
        Row<T> row = findRow(round);
        if (row == null) {
            row = new Row<>(validatorCount);
            rows.put(round, row);
            cacheRow(round, row);
        }
        row.firstValues[creator] = values.isEmpty() ? null : values.getFirst();
        List<T> previous = row.slots.set(creator, values);
        size += values.size() - previous.size();
        row.creatorCount += Integer.signum(values.size()) - Integer.signum(previous.size());
        if (row.creatorCount == 0) {
            rows.remove(round);
            cacheRow(round, null);
        }
    }

    private static <T> List<T> collectValues(Map<Long, Row<T>> selectedRows) {
        List<T> values = new ArrayList<>();
        selectedRows.values().forEach(row -> row.slots.forEach(values::addAll));
        return values;
    }
}
