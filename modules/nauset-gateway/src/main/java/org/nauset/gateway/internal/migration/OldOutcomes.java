package org.nauset.gateway.internal.migration;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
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
 * an index of 20 bytes per row in memory. For one thread.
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
    private @Nullable Totals totals;
    /** Ascending. Each has a key's hash in its high half, and its index in the next two arrays in its low half. */
    private long[] hashedIndexes = new long[0];

    private long[] sequences = new long[0];
    private int[] checksums = new int[0];

    public OldOutcomes(SqlRowStore store, StatementCache statements, Digest gatewayId, VerifiedHistory history) {
        this.store = store;
        this.statements = statements;
        this.gatewayId = gatewayId;
        this.history = history;
    }

    Totals loadIndex() throws JournalException {
        return totals == null ? store.runSql(() -> scanRows(row -> {})) : totals;
    }

    /** Builds the index. */
    Totals scanRows(Consumer<OldOutcomeRow> rowHandler) throws SQLException {
        IntStream.Builder keyHashes = IntStream.builder();
        LongStream.Builder rowSequences = LongStream.builder();
        IntStream.Builder rowChecksums = IntStream.builder();
        statements.scanRows("SELECT " + OldOutcomeRow.COLUMNS + " FROM nauset_outcomes", TYPICAL_ROW_BYTES, result -> {
            OldOutcomeRow row = OldOutcomeRow.read(result);
            keyHashes.add(OldOutcomeRow.hashKey(row.key()));
            rowSequences.add(row.sequence());
            rowChecksums.add(row.computeChecksum());
            rowHandler.accept(row);
        });
        sequences = rowSequences.build().toArray();
        checksums = rowChecksums.build().toArray();
        hashedIndexes = keyHashes.build().asLongStream().toArray();
        Arrays.setAll(hashedIndexes, index -> (hashedIndexes[index] << Integer.SIZE) | index);
        Arrays.sort(hashedIndexes);
        totals = new Totals(
                checksums.length, Arrays.stream(checksums).asLongStream().sum());
        return totals;
    }

    void releaseIndex() {
        hashedIndexes = new long[0];
        sequences = new long[0];
        checksums = new int[0];
    }

    /** A key whose row is damaged gets an outcome without a receipt, so it is neither answered nor paid again. */
    Map<String, Decided> findOutcomes(List<String> keys, long retentionStartMillis) throws JournalException {
        List<Long> candidates = keys.stream()
                .flatMap(key -> listIndexes(key).stream())
                .map(index -> sequences[index])
                .toList();
        Map<Long, RowWithReceipt> rows = store.runSql(() -> readRows(candidates));
        Map<String, Decided> outcomes = new HashMap<>();
        for (String key : keys) {
            for (int index : listIndexes(key)) {
                RowWithReceipt stored = rows.get(sequences[index]);
                if (stored == null || stored.row().computeChecksum() != checksums[index]) {
                    outcomes.putIfAbsent(key, createDamagedOutcome(sequences[index]));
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

    private List<Integer> listIndexes(String key) {
        long keyHash = OldOutcomeRow.hashKey(key);
        int searchResult = Arrays.binarySearch(hashedIndexes, keyHash << Integer.SIZE);
        List<Integer> indexes = new ArrayList<>();
        for (int offset = searchResult < 0 ? -searchResult - 1 : searchResult;
                offset < hashedIndexes.length && hashedIndexes[offset] >> Integer.SIZE == keyHash;
                offset++) {
            indexes.add((int) hashedIndexes[offset]);
        }
        return indexes;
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
