package org.nauset.gateway.internal.journal;

import java.util.concurrent.atomic.AtomicLong;
import org.nauset.gateway.internal.port.JournalException;
import org.nauset.gateway.internal.store.CachedTable;
import org.nauset.gateway.internal.store.IntegrityChecker;
import org.nauset.gateway.internal.store.OutcomeTable;
import org.nauset.gateway.internal.store.RowStore;
import org.nauset.gateway.internal.store.Table;

/** The checked tables of one generation. */
record JournalTables(CachedTable pendingRows, OutcomeTable outcomes, CachedTable openSequences) {
    static JournalTables readTables(RowStore store, IntegrityChecker checker, long expectedOutcomeCount)
            throws JournalException {
        return new JournalTables(
                new CachedTable(store, checker, Table.PENDING),
                new OutcomeTable(store, checker, expectedOutcomeCount),
                new CachedTable(store, checker, Table.OPEN_SEQUENCES));
    }

    /** Removes the damaged rows, and builds new indexes. */
    static JournalTables rebuildTables(RowStore store, IntegrityChecker checker, long minKeyCapacity)
            throws JournalException {
        AtomicLong rowCount = new AtomicLong();
        for (Table table : Table.values()) {
            store.rebuildTable(table, row -> {
                rowCount.incrementAndGet();
                return checker.isIntact(table, row);
            });
        }
        return readTables(store, checker, Math.max(minKeyCapacity, rowCount.get()));
    }

    /** Whether they hold everything that the receipts before the header's ordinal have added. */
    boolean hasRecordedReceipts(JournalHeader header) {
        return outcomes.getTotals().equals(header.outcomeTotals())
                && openSequences.getTotals().equals(header.openSequenceTotals());
    }

    boolean hasPendingRows(JournalHeader header) {
        return pendingRows.getTotals().equals(header.pendingTotals());
    }
}
