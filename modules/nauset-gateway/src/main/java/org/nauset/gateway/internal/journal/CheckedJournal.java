package org.nauset.gateway.internal.journal;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.gateway.internal.migration.EarlierEntries;
import org.nauset.gateway.internal.migration.MigrationState;
import org.nauset.gateway.internal.port.HeldJournal;
import org.nauset.gateway.internal.port.JournalException;
import org.nauset.gateway.internal.port.JournalState;
import org.nauset.gateway.internal.port.OutcomeRow;
import org.nauset.gateway.internal.port.PendingRow;
import org.nauset.gateway.internal.store.CachedTable;
import org.nauset.gateway.internal.store.IntegrityChecker;
import org.nauset.gateway.internal.store.OutcomeTable;
import org.nauset.gateway.internal.store.RowStore;
import org.nauset.protocol.encoding.Bytes;

/** The journal on a store that it does not trust. Deterministic: the simulator runs it on a store in memory. */
final class CheckedJournal implements HeldJournal {
    private final RowStore store;
    private final IntegrityChecker checker;
    private final MigrationState migration;
    private final CachedTable pendingRows;
    private final OutcomeTable outcomes;
    private final CachedTable openSequences;
    private final EarlierEntries earlierEntries;
    private JournalState state;
    /** Null if the next commit must write, whatever its header. */
    private @Nullable Bytes committedHeader;

    CheckedJournal(
            RowStore store,
            IntegrityChecker checker,
            JournalTables tables,
            JournalState state,
            MigrationState migration,
            EarlierEntries earlierEntries) {
        this.store = store;
        this.checker = checker;
        pendingRows = tables.pendingRows();
        outcomes = tables.outcomes();
        openSequences = tables.openSequences();
        this.state = state;
        this.migration = migration;
        this.earlierEntries = earlierEntries;
    }

    @Override
    public JournalState getState() {
        return state;
    }

    @Override
    public List<PendingRow> readPendingRows() {
        return pendingRows.listRows().stream()
                .map(RowEncoding::decodePendingRow)
                .sorted(Comparator.comparingLong(PendingRow::sequence))
                .toList();
    }

    @Override
    public List<OutcomeRow> findOutcomes(List<Bytes> keyDigests) throws JournalException {
        return outcomes.findRows(keyDigests).values().stream()
                .map(RowEncoding::decodeOutcome)
                .toList();
    }

    @Override
    public void putPendingRows(List<PendingRow> rows) {
        rows.forEach(row -> pendingRows.putRow(
                row.getKeyDigest(), RowEncoding.encodeSortValue(row), RowEncoding.encodePendingRow(row)));
    }

    @Override
    public void removePendingRows(List<Bytes> keyDigests) {
        keyDigests.forEach(pendingRows::removeRow);
    }

    @Override
    public void putOutcomes(List<OutcomeRow> rows) throws JournalException {
        outcomes.putRows(rows.stream()
                .map(row -> outcomes.createRow(row.getKeyDigest(), row.decidedMillis(), RowEncoding.encodeOutcome(row)))
                .toList());
    }

    @Override
    public void removeExpiredOutcomes(long endMillis, int maxCount) throws JournalException {
        if (state.sessionNumber() == 0 && pendingRows.getTotals().rowCount() > 0) {
            // Until a session starts, an orphan may be all that keeps a converted pending row from being signed again.
            return;
        }
        outcomes.removeExpiredRows(endMillis, maxCount);
        earlierEntries.removeExpiredOutcomes(endMillis, maxCount);
    }

    @Override
    public EarlierEntries getEarlierRecords() {
        return earlierEntries;
    }

    @Override
    public void commitChanges(JournalState nextState) throws JournalException {
        pendingRows.writeChanges();
        earlierEntries.writeChanges();
        Bytes header = new JournalHeader(
                        nextState,
                        pendingRows.getTotals(),
                        outcomes.getTotals(),
                        openSequences.getTotals(),
                        migration,
                        outcomes.getMinSortValue())
                .toBytes();
        if (!header.equals(committedHeader) || store.hasChanges()) {
            JournalState.UnknownEntries unattributed =
                    JournalState.findNewestEntries(nextState.unattributedEntries(), nextState.prunedRanges());
            store.commitChanges(new RowStore.Header(
                    checker.addChecksum(header), unattributed == null ? 0 : unattributed.endMillis()));
        } else {
            store.commitChanges(null);
        }
        committedHeader = header;
        state = nextState;
    }

    @Override
    public void publishHeight(long verifiedHeight) throws JournalException {
        store.publishHeight(verifiedHeight);
    }
}
