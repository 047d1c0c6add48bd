package org.nauset.gateway.internal.journal;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nauset.gateway.internal.migration.EarlierEntries;
import org.nauset.gateway.internal.migration.OldOutcomes;
import org.nauset.gateway.internal.port.JournalException;
import org.nauset.gateway.internal.port.JournalState;
import org.nauset.gateway.internal.port.PendingRow;
import org.nauset.gateway.internal.store.CachedTable;
import org.nauset.gateway.internal.store.IntegrityChecker;
import org.nauset.gateway.internal.store.RowStore;
import org.nauset.gateway.internal.store.Table;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Bytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the journal whenever one instance takes it, and repairs it. A repair keeps every intact row, and resets the counters
 * that vouch for a lost one, so the journal continues like an old copy or an empty one. Deterministic.
 */
final class JournalLoader {
    private static final Logger LOGGER = LoggerFactory.getLogger(JournalLoader.class);

    private final JournalContext context;
    private final IntegrityChecker checker;

    JournalLoader(JournalContext context) {
        this.context = context;
        checker = new IntegrityChecker(context.getIdentity());
    }

    IntegrityChecker getChecker() {
        return checker;
    }

    /**
     * The caller must commit.
     *
     * @param storedHeader null for new tables
     */
    CheckedJournal loadJournal(RowStore store, @Nullable Bytes storedHeader, @Nullable OldOutcomes oldOutcomes)
            throws JournalException {
        Bytes content = storedHeader == null ? null : checker.removeChecksum(storedHeader);
        boolean isHeaderIntact = storedHeader == null || content != null;
        JournalHeader header =
                content == null ? JournalHeader.createEmpty(context) : ByteReader.decode(content, JournalHeader::read);
        String damage = isHeaderIntact ? checker.getDamage() : "the counters have a wrong checksum";
        JournalTables tables = damage == null
                ? JournalTables.readTables(
                        store,
                        checker,
                        Math.max(
                                context.minKeyCapacity(), header.outcomeTotals().rowCount()))
                : null;
        boolean isPendingSetKnown = true;
        if (tables == null || !tables.hasRecordedReceipts(header) || !tables.hasPendingRows(header)) {
            store.checkGeneration();
            if (checker.getDamage() == null) {
                LOGGER.warn(
                        "Repairing the damaged journal: {}",
                        Objects.requireNonNullElse(damage, "its rows differ from their committed totals"));
            }
            // An additional pending row may be one whose outcome has outlived its retention.
            isPendingSetKnown = new CachedTable(store, checker, Table.PENDING)
                    .getScannedTotals()
                    .equals(header.pendingTotals());
            tables = JournalTables.rebuildTables(store, checker, context.minKeyCapacity());
            checker.clearDamage();
        }
        if (tables.hasRecordedReceipts(header)) {
            tables.outcomes().setMinSortValue(header.minOutcomeMillis());
        }
        EarlierEntries earlierEntries = new EarlierEntries(
                context.gatewayId(),
                context.history(),
                header.migration(),
                tables.outcomes(),
                tables.openSequences(),
                oldOutcomes);
        JournalState state = header.state();
        if (!earlierEntries.loadOldOutcomes()
                || !isHeaderIntact
                || !isPendingSetKnown
                || !tables.hasRecordedReceipts(header)) {
            LOGGER.warn("The journal has lost rows, so it is rebuilt from the receipts");
            header.migration().forgetReceipts();
            state = new JournalState(
                    context.firstOrdinal(), 0, 0, null, state.unattributedEntries(), state.prunedRanges(), null);
        } else if (!tables.hasPendingRows(header)) {
            LOGGER.warn(
                    "The journal has lost pending keys, which are unknown until their receipts or their retries arrive");
            // It no longer knows the key of every number that its session has signed.
            state = new JournalState(
                    state.nextOrdinal(),
                    0,
                    0,
                    state.skippedEntries(),
                    state.unattributedEntries(),
                    state.prunedRanges(),
                    state.revocation());
        }
        CheckedJournal journal = new CheckedJournal(store, checker, tables, state, header.migration(), earlierEntries);
        if (isPendingSetKnown && header.state().sessionNumber() != 0) {
            addMinOrdinals(journal, header.state());
        }
        return journal;
    }

    /** Rows of format 3 lack that ordinal. Once a session has numbered them, no receipt that committedState has recorded is theirs. */
    private static void addMinOrdinals(CheckedJournal journal, JournalState committedState) {
        JournalState.UnknownEntries skipped = committedState.skippedEntries();
        long minOrdinal = skipped == null ? committedState.nextOrdinal() : skipped.ordinal();
        journal.putPendingRows(journal.readPendingRows().stream()
                .filter(row -> row.minOrdinal() == PendingRow.UNKNOWN_ORDINAL)
                .map(row -> row.withMinOrdinal(minOrdinal))
                .toList());
    }
}
