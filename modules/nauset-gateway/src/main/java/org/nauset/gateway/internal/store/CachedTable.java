package org.nauset.gateway.internal.store;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.nauset.gateway.internal.port.JournalException;
import org.nauset.protocol.encoding.Bytes;

/** A table that is read once, and from then on only written. For one thread. */
public final class CachedTable {
    private final RowStore store;
    private final IntegrityChecker checker;
    private final Table table;
    private final Map<Bytes, StoredRow> rows = new LinkedHashMap<>();
    /** The store's row, for each key that has changed since the last {@link #writeChanges}. */
    private final Map<Bytes, Optional<StoredRow>> storedRowsByChangedKey = new LinkedHashMap<>();

    private Totals totals = Totals.EMPTY;
    private Totals scannedTotals = Totals.EMPTY;

    /** Reads the intact rows. The caller must compare {@link #getTotals} with the committed totals. */
    public CachedTable(RowStore store, IntegrityChecker checker, Table table) throws JournalException {
        this.store = store;
        this.checker = checker;
        this.table = table;
        for (StoredRow row : store.readAllRows(table)) {
            scannedTotals = scannedTotals.addRow(row.checksum());
            if (checker.isIntact(table, row) && rows.putIfAbsent(row.key(), row) == null) {
                totals = totals.addRow(row.checksum());
            }
        }
    }

    public Totals getTotals() {
        return totals;
    }

    /** Those of the rows that the constructor has read, with the damaged ones. */
    public Totals getScannedTotals() {
        return scannedTotals;
    }

    /** By ascending sort value. */
    public List<StoredRow> listRows() {
        return rows.values().stream()
                .sorted(Comparator.comparingLong(StoredRow::sortValue))
                .toList();
    }

    public void putRow(Bytes key, long sortValue, Bytes content) {
        removeRow(key);
        StoredRow row = checker.createRow(table, key, sortValue, content);
        storedRowsByChangedKey.putIfAbsent(key, Optional.empty());
        rows.put(key, row);
        totals = totals.addRow(row.checksum());
    }

    public @Nullable StoredRow removeRow(Bytes key) {
        StoredRow row = rows.remove(key);
        if (row != null) {
            storedRowsByChangedKey.putIfAbsent(key, Optional.of(row));
            totals = totals.removeRow(row.checksum());
        }
        return row;
    }

    /**
     * Must precede each commit. It writes no unchanged content: a session's start renumbers every pending row, and writing their
     * payloads to a slow database would exceed the timeouts after which the session ends or a standby takes the journal.
     */
    public void writeChanges() throws JournalException {
        List<StoredRow> changedRows = new ArrayList<>();
        List<StoredRow> renumberedRows = new ArrayList<>();
        List<StoredRow> addedRows = new ArrayList<>();
        List<Bytes> removedKeys = new ArrayList<>();
        storedRowsByChangedKey.forEach((key, storedRow) -> {
            StoredRow row = rows.get(key);
            if (row == null) {
                storedRow.ifPresent(stored -> removedKeys.add(key));
            } else if (storedRow.isEmpty()) {
                addedRows.add(row);
            } else if (!storedRow.get().content().equals(row.content())) {
                changedRows.add(row);
            } else if (storedRow.get().sortValue() != row.sortValue()) {
                renumberedRows.add(row);
            }
        });
        storedRowsByChangedKey.clear();
        if (store.removeRows(table, removedKeys) != removedKeys.size()
                || store.updateSortValues(table, renumberedRows) != renumberedRows.size()) {
            throw checker.recordDamage(store, table, "a row is missing");
        }
        store.putRows(table, changedRows);
        store.addRows(table, addedRows);
    }
}
