package org.nauset.gateway.internal.migration;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nauset.gateway.internal.port.EarlierRecords.Decided;
import org.nauset.gateway.internal.port.JournalException;
import org.nauset.gateway.internal.store.SqlRowStore;
import org.nauset.gateway.internal.store.StatementCache;
import org.nauset.gateway.internal.store.StoredValues;
import org.nauset.gateway.internal.store.Totals;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.envelope.EntryKind;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The table nauset_outcomes of formats 1 and 2. Rewriting it would pause payments for minutes, so it stays unchanged until all of it
 * has outlived the key retention. Its key index depends on a collation, so each holder of the journal scans the table, and builds
 * an index of 32 bytes per row in a temporary file. For one thread.
 */
public final class OldOutcomes {
    private static final Logger LOGGER = LoggerFactory.getLogger(OldOutcomes.class);
    private static final int TYPICAL_ROW_BYTES = 64;

    record RowWithReceipt(OldOutcomeRow row, Bytes encodedReceipt) {}

    private final SqlRowStore store;
    private final StatementCache statements;
    private final Digest gatewayId;
    private final VerifiedHistory history;

    /** Null until the scan. */
    private @Nullable OldOutcomeIndex index;

    public OldOutcomes(SqlRowStore store, StatementCache statements, Digest gatewayId, VerifiedHistory history) {
        this.store = store;
        this.statements = statements;
        this.gatewayId = gatewayId;
        this.history = history;
    }

    Totals loadIndex() throws JournalException {
        return index == null ? store.runSql(() -> scanRows(row -> {})) : index.getTotals();
    }

    /** Builds the index. */
    Totals scanRows(Consumer<OldOutcomeRow> rowHandler) throws SQLException {
        try (OldOutcomeIndex.Builder builder = new OldOutcomeIndex.Builder()) {
            statements.scanRows(
                    "SELECT " + OldOutcomeRow.COLUMNS + " FROM nauset_outcomes", TYPICAL_ROW_BYTES, result -> {
                        OldOutcomeRow row = OldOutcomeRow.read(result);
                        builder.addRow(row);
                        rowHandler.accept(row);
                    });
            index = builder.buildIndex();
            return index.getTotals();
        } catch (IOException | UncheckedIOException exception) {
            throw new SQLException(
                    "cannot write the index of nauset_outcomes to java.io.tmpdir="
                            + System.getProperty("java.io.tmpdir") + ": " + exception.getMessage(),
                    exception);
        }
    }

    public void releaseIndex() {
        if (index != null) {
            index.releaseFile();
        }
        index = OldOutcomeIndex.EMPTY;
    }

    /** A key whose row is damaged gets an outcome without a receipt, so it is neither answered nor paid again. */
    Map<String, Decided> findOutcomes(List<String> keys, long retentionStartMillis) throws JournalException {
        List<Long> candidates = keys.stream()
                .flatMap(key -> listEntries(key).stream())
                .map(OldOutcomeIndex.Entry::sequence)
                .toList();
        Map<Long, RowWithReceipt> rows = store.runSql(() -> readRows(candidates));
        Map<String, Decided> outcomes = new HashMap<>();
        for (String key : keys) {
            for (OldOutcomeIndex.Entry entry : listEntries(key)) {
                RowWithReceipt stored = rows.get(entry.sequence());
                if (stored == null || stored.row().computeChecksum() != entry.checksum()) {
                    outcomes.putIfAbsent(key, createDamagedOutcome(entry.sequence()));
                } else if (stored.row().key().equals(key)) {
                    Decided outcome = createOutcome(stored);
                    if (!isExpired(stored.row(), outcome.receipt(), retentionStartMillis)) {
                        outcomes.put(key, outcome);
                    }
                }
            }
        }
        return outcomes;
    }

    /** By ascending sequence number. */
    Map<Long, RowWithReceipt> readRows(List<Long> rowSequences) throws SQLException {
        Map<Long, RowWithReceipt> rows = new TreeMap<>();
        statements
                .queryRowsIn(
                        "SELECT " + OldOutcomeRow.COLUMNS + ", receipt FROM nauset_outcomes WHERE sequence",
                        result -> new RowWithReceipt(OldOutcomeRow.read(result), StatementCache.readBytes(result, 8)),
                        rowSequences)
                .forEach(stored -> rows.put(stored.row().sequence(), stored));
        return rows;
    }

    int removeRows(int maxCount) throws JournalException {
        return store.runSql(() -> statements.updateRows(
                "DELETE FROM nauset_outcomes WHERE sequence IN (SELECT sequence FROM nauset_outcomes ORDER BY sequence LIMIT ?)",
                maxCount));
    }

    /** Returns null unless encoded is a valid receipt of this gateway. */
    @Nullable
    Receipt verifyReceipt(Bytes encoded) {
        try {
            Receipt receipt = ByteReader.decode(encoded, StoredValues::readReceipt);
            return receipt.leaf().clientId().equals(gatewayId) && history.isValidReceipt(receipt) ? receipt : null;
        } catch (MalformedException exception) {
            return null;
        }
    }

    private List<OldOutcomeIndex.Entry> listEntries(String key) {
        return Objects.requireNonNullElse(index, OldOutcomeIndex.EMPTY).listEntries(key);
    }

    private Decided createOutcome(RowWithReceipt stored) {
        OldOutcomeRow row = stored.row();
        Receipt receipt = verifyReceipt(stored.encodedReceipt());
        boolean isReceiptIntact = receipt == null
                ? stored.encodedReceipt().isEmpty()
                : receipt.leaf().kind() == EntryKind.REVOCATION
                        || receipt.leaf().sequence() == row.sequence();
        if (!isReceiptIntact || row.payloadDigest().getLength() != Digest.SIZE_BYTES) {
            return createDamagedOutcome(row.sequence());
        }
        Digest payloadDigest = Digest.decode(row.payloadDigest());
        if (receipt != null && receipt.leaf().kind() == EntryKind.INSTRUCTION) {
            payloadDigest = receipt.leaf().payloadDigest();
        } else if (receipt != null && row.isRecovered()) {
            // The row has the payload of the retry that claimed it.
            payloadDigest = null;
        }
        return new Decided(
                row.sequence(),
                payloadDigest,
                StoredValues.decodeDeadline(row.deadlineMillis()),
                receipt,
                row.isRecovered());
    }

    /** The row's time had no checksum, so its receipt must agree. */
    private static boolean isExpired(OldOutcomeRow row, @Nullable Receipt receipt, long retentionStartMillis) {
        return receipt != null
                && Math.max(row.decidedMillis(), receipt.checkpoint().header().timestampMillis())
                        < retentionStartMillis;
    }

    private static Decided createDamagedOutcome(long sequence) {
        LOGGER.warn(
                "The row with sequence={} of table=nauset_outcomes is damaged, so its key's outcome is unknown",
                sequence);
        return new Decided(sequence, null, null, null, false);
    }
}
