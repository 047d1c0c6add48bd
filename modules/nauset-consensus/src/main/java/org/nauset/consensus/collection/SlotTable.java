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
    /** Recently used rows, indexed by the low bits of the round. A round needs about n * n lookups. */
    private final List<@Nullable Row<T>> cachedRows =
            new ArrayList<>(Collections.<@Nullable Row<T>>nCopies(CACHED_ROW_COUNT, null));

    private int size;

    private static final class Row<T> {
        final long round;
        final List<List<T>> slots;
        int creatorCount;

        Row(long round, int validatorCount) {
            this.round = round;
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
        List<T> values = getValues(round, creator);
        return values.isEmpty() ? null : values.getFirst();
    }

    /** The value in the reference's slot whose digest is the reference's. */
    public @Nullable T findValue(UnitReference reference, Function<T, UnitReference> referenceGetter) {
        List<T> values = getValues(reference.round(), reference.creator());
        // This runs for every parent of every unit, and the compiler does not eliminate an iterator here.
        for (int index = 0; index < values.size(); index++) {
            T value = values.get(index);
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
        removedRows.keySet().forEach(this::evictRow);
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
        Row<T> row = cachedRows.get(computeCacheIndex(round));
        if (row == null || row.round != round) {
            row = rows.get(round);
            cachedRows.set(computeCacheIndex(round), row);
        }
        return row;
    }

    private void evictRow(long round) {
        cachedRows.set(computeCacheIndex(round), null);
    }

    private static int computeCacheIndex(long round) {
        return (int) (round & (CACHED_ROW_COUNT - 1));
    }

    private void setValues(long round, int creator, List<T> values) {
        Row<T> row = rows.computeIfAbsent(round, _ -> new Row<>(round, validatorCount));
        List<T> previous = row.slots.set(creator, values);
        size += values.size() - previous.size();
        row.creatorCount += Integer.signum(values.size()) - Integer.signum(previous.size());
        if (row.creatorCount == 0) {
            rows.remove(round);
            evictRow(round);
        }
    }

    private static <T> List<T> collectValues(Map<Long, Row<T>> selectedRows) {
        List<T> values = new ArrayList<>();
        selectedRows.values().forEach(row -> row.slots.forEach(values::addAll));
        return values;
    }
}
