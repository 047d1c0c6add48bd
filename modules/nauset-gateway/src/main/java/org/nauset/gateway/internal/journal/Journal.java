package org.nauset.gateway.internal.journal;

import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.nauset.gateway.internal.journal.PendingRow.CancelRequest;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;

/**
 * The tables of one gateway key. Changes form one transaction until {@link #commitChanges}. After an SQLException the
 * journal must be opened again, because the result of a failed commit is unknown. For one thread.
 *
 * <p>An orphan is a receipt whose idempotency key the journal has lost: an outcome row without a key.
 */
public final class Journal {
    private static final long NO_DEADLINE = -1;
    private static final String BINDING_COLUMNS = "sequence, idempotency_key, payload_digest, deadline_millis";

    private final Database database;
    private final StatementCache statements;
    private final JournalCounters counters = new JournalCounters();
    private final SecureRandom random = new SecureRandom();
    /** Every commit replaces it with a random number, so neither an earlier instance nor a backup has the current one. */
    private long generation;

    private long rowVersion;
    private long pendingCount;
    private long outcomeCount;
    private boolean hasOrphans;
    private boolean hasChanges;
    private long savedOrdinal;

    /**
     * Starts a new generation, in which no earlier instance can commit, and checks that no outcome is missing.
     *
     * @param database must be locked
     * @param mayCreate whether a database without the tables gets new ones
     * @param progressHandler runs whenever the database has answered
     * @throws IllegalStateException if the journal has another owner or format
     * @throws SQLException also if the journal is incomplete
     */
    public Journal(Database database, JournalOwner owner, boolean mayCreate, Runnable progressHandler)
            throws SQLException {
        this.database = database;
        Connection connection = database.getConnection();
        statements = new StatementCache(database, progressHandler);
        JournalSchema schema = new JournalSchema(database, statements);
        connection.setAutoCommit(false);
        if (!JournalSchema.hasTables(connection)) {
            if (!mayCreate) {
                throw new SQLException("the journal's tables have disappeared; restore them, or restart this"
                        + " instance to begin with an empty journal");
            }
            schema.createTables(owner.name(), owner.firstOrdinal());
        }
        schema.checkStructure();
        // An SQLite transaction that has read cannot wait for another writer.
        connection.commit();
        statements.updateRows(
                "UPDATE nauset_gateway SET generation = ? WHERE id = 1 AND " + database.getDurabilityCondition(),
                random.nextLong());
        if (readFormatVersion(owner) < JournalSchema.FORMAT_VERSION) {
            schema.migrateTables(owner.maxPendingSpan(), /* hasUntaggedSession= */ true);
        }
        statements.queryRows(
                "SELECT *, " + database.getRowVersionExpression() + " AS row_version FROM nauset_gateway WHERE id = 1",
                this::loadGatewayRow);
        connection.commit();
        checkRowCount("nauset_outcomes", schema.countOutcomes(), outcomeCount);
        hasOrphans = !statements
                .queryRows("SELECT 1 FROM nauset_outcomes WHERE idempotency_key IS NULL LIMIT 1", row -> true)
                .isEmpty();
        connection.commit();
    }

    public JournalCounters getCounters() {
        return counters;
    }

    public boolean hasOrphans() {
        return hasOrphans;
    }

    /** Makes the next commit save the counters. */
    public void markChanged() {
        hasChanges = true;
    }

    public void extendFence(long endSequence) {
        counters.fenceEndSequence = Math.max(counters.fenceEndSequence, endSequence);
        counters.nextSequence = Math.max(counters.nextSequence, endSequence);
        hasChanges = true;
    }

    public void extendSignableRange(long endSequence) {
        hasChanges |= endSequence > counters.signableEndSequence;
        counters.signableEndSequence = Math.max(counters.signableEndSequence, endSequence);
    }

    /** From now on, an untagged cancellation below the fence's end counts as this journal's. */
    public void confirmFence() {
        hasChanges |= counters.ownFenceEndSequence != counters.fenceEndSequence;
        counters.ownFenceEndSequence = counters.fenceEndSequence;
    }

    /**
     * In sequence order.
     *
     * @throws SQLException also if a row is missing
     */
    public List<PendingRow> readPendingRows() throws SQLException {
        List<long[]> sizes = statements.queryRows(
                "SELECT sequence, length(payload) FROM nauset_pending ORDER BY sequence",
                StatementCache::readNumberPair);
        List<PendingRow> rows = new ArrayList<>();
        for (int index = 0; index < sizes.size(); ) {
            long firstSequence = sizes.get(index)[0];
            for (long pageBytes = 0; index < sizes.size() && pageBytes < StatementCache.MAX_ROUND_TRIP_BYTES; index++) {
                pageBytes += StatementCache.ROW_OVERHEAD_BYTES + sizes.get(index)[1];
            }
            rows.addAll(statements.queryRows(
                    "SELECT " + BINDING_COLUMNS
                            + ", payload, open_tag_offset, is_cancel_requested, is_cancellation_tagged"
                            + " FROM nauset_pending WHERE sequence BETWEEN ? AND ? ORDER BY sequence",
                    Journal::readPendingRow,
                    firstSequence,
                    sizes.get(index - 1)[0]));
        }
        checkRowCount("nauset_pending", rows.size(), pendingCount);
        return rows;
    }

    public List<OutcomeRow> findOutcomes(List<String> keys) throws SQLException {
        return statements.queryRowsIn(
                "SELECT " + BINDING_COLUMNS + ", receipt, is_recovered FROM nauset_outcomes WHERE idempotency_key",
                Journal::readOutcome,
                keys);
    }

    /** Returns those of sequences whose outcome has no receipt. */
    public List<KeyBinding> findPrunedBindings(List<Long> sequences) throws SQLException {
        return statements.queryRowsIn(
                "SELECT " + BINDING_COLUMNS + " FROM nauset_outcomes WHERE length(receipt) = 0 AND sequence",
                Journal::readBinding,
                sequences);
    }

    /** Returns those of payloadDigests that an orphan has. */
    public Set<Digest> findOrphanDigests(List<Digest> payloadDigests) throws SQLException {
        return Set.copyOf(statements.queryRowsIn(
                "SELECT DISTINCT payload_digest FROM nauset_outcomes WHERE idempotency_key IS NULL AND payload_digest",
                row -> Digest.decode(Bytes.wrap(row.getBytes(1))),
                payloadDigests.stream().map(Journal::encodeDigest).toList()));
    }

    /** The sequence numbers of the orphans with payloadDigest, highest first. */
    public List<Long> listOrphanSequences(Digest payloadDigest) throws SQLException {
        return statements.queryRows(
                "SELECT sequence FROM nauset_outcomes WHERE idempotency_key IS NULL AND payload_digest = ?"
                        + " ORDER BY sequence DESC",
                row -> row.getLong(1),
                encodeDigest(payloadDigest));
    }

    public @Nullable Receipt findOrphan(long sequence) throws SQLException {
        List<Receipt> receipts = statements.queryRows(
                "SELECT receipt FROM nauset_outcomes WHERE sequence = ? AND idempotency_key IS NULL",
                row -> decodeReceipt(row.getBytes(1)),
                sequence);
        return receipts.isEmpty() ? null : receipts.get(0);
    }

    /** Gives the orphan with the row's sequence number the row's key and payload. */
    public void claimOrphan(OutcomeRow row) throws SQLException {
        hasChanges = true;
        statements.updateRows(
                "UPDATE nauset_outcomes SET idempotency_key = ?, payload_digest = ?, decided_millis = ? WHERE sequence = ?",
                row.binding().key(),
                encodeDigest(row.binding().payloadDigest()),
                computeDecidedMillis(row.receipt()),
                row.binding().sequence());
    }

    /** A new row has no cancellation. */
    public void addPendingRows(List<PendingRow> rows) throws SQLException {
        pendingCount += rows.size();
        updateBatch(
                "INSERT INTO nauset_pending VALUES (?, ?, ?, ?, FALSE, ?, ?, FALSE)",
                rows,
                row -> listParameters(row.binding(), row.payload().toByteArray(), row.openTagOffset()));
    }

    /** Saves the tag and cancellation state of each row. */
    public void updatePendingRows(List<PendingRow> rows) throws SQLException {
        updateBatch(
                "UPDATE nauset_pending SET open_tag_offset = ?, is_cancel_requested = ?, is_cancellation_tagged = ?"
                        + " WHERE sequence = ?",
                rows,
                row -> Arrays.asList(
                        row.openTagOffset(),
                        row.cancelRequest() != CancelRequest.NONE,
                        row.cancelRequest() == CancelRequest.UNSIGNED
                                ? null
                                : row.cancelRequest() == CancelRequest.TAGGED,
                        row.binding().sequence()));
    }

    public void removePendingRows(List<Long> sequences) throws SQLException {
        pendingCount -= sequences.size();
        updateBatch("DELETE FROM nauset_pending WHERE sequence = ?", sequences, List::of);
    }

    public void addOutcomes(List<OutcomeRow> rows) throws SQLException {
        outcomeCount += rows.size();
        updateBatch(
                "INSERT INTO nauset_outcomes VALUES (?, ?, ?, ?, ?, ?, ?)",
                rows,
                row -> listParameters(
                        row.binding(),
                        row.isRecovered(),
                        computeDecidedMillis(row.receipt()),
                        encodeReceipt(row.receipt())));
    }

    /** Their retention counts from now, because a block's time can precede its finality by a whole outage. */
    public void addOrphans(List<Receipt> receipts) throws SQLException {
        hasOrphans |= !receipts.isEmpty();
        outcomeCount += receipts.size();
        updateBatch(
                "INSERT INTO nauset_outcomes VALUES (?, NULL, ?, ?, TRUE, ?, ?)",
                receipts,
                receipt -> List.of(
                        receipt.leaf().sequence(),
                        encodeDigest(receipt.leaf().payloadDigest()),
                        NO_DEADLINE,
                        computeDecidedMillis(receipt),
                        encodeReceipt(receipt)));
    }

    /** Removes the oldest outcomes that were decided before endMillis, at most maxCount, and each orphan that one of them tags. */
    public void removeOutcomes(long endMillis, int maxCount, ToIntFunction<EntryLeaf> keyOffsetReader)
            throws SQLException {
        Set<Long> sequences = new TreeSet<>(statements.queryRows(
                "SELECT sequence FROM nauset_outcomes WHERE decided_millis < ? ORDER BY decided_millis LIMIT ?",
                row -> row.getLong(1),
                endMillis,
                maxCount));
        if (hasOrphans) {
            // Without its tag, an instruction would count as any key's.
            List<Long> taggedSequences = listOrphanLeaves(List.copyOf(sequences)).stream()
                    .map(leaf -> leaf.sequence() + keyOffsetReader.applyAsInt(leaf))
                    .toList();
            listOrphanLeaves(taggedSequences).forEach(leaf -> sequences.add(leaf.sequence()));
        }
        removeOutcomeRows(List.copyOf(sequences));
    }

    public void removeOutcomeRows(List<Long> sequences) throws SQLException {
        outcomeCount -= sequences.size();
        updateBatch("DELETE FROM nauset_outcomes WHERE sequence = ?", sequences, List::of);
    }

    /**
     * Makes the changes durable. Without any it writes nothing, and serves as the heartbeat.
     *
     * @throws SQLException also if another instance has opened the journal, or it was restored
     */
    public void commitChanges() throws SQLException {
        String condition = " WHERE id = 1 AND generation = ? AND " + database.getRowVersionExpression() + " = ?";
        String stateColumns = "generation, " + database.getRowVersionExpression();
        List<long[]> states = hasChanges || counters.nextOrdinal != savedOrdinal
                ? statements.queryRows(
                        "UPDATE nauset_gateway SET next_sequence = ?, next_ordinal = ?, fence_end_sequence = ?, revocation = ?,"
                                + " reserved_end_sequence = ?, displaced_end_sequence = ?, pending_count = ?, outcome_count = ?,"
                                + " signable_end_sequence = ?, own_fence_end_sequence = ?, unattributed_millis = ?,"
                                + " unattributed_ordinal = ?, first_tag_sequence = ?, first_session_tag_sequence = ?,"
                                + " has_untagged_session = ?, displaced_unsigned_sequence = ?, deferred_start_sequence = ?,"
                                + " deferred_end_sequence = ?, foreign_end_sequence = ?, sealed_end_sequence = ?,"
                                + " missing_fence_count = ?, fence_tag_subjects = ?, generation = ?"
                                + condition
                                + " AND "
                                + database.getDurabilityCondition()
                                + " RETURNING " + stateColumns,
                        StatementCache::readNumberPair,
                        counters.nextSequence,
                        counters.nextOrdinal,
                        counters.fenceEndSequence,
                        encodeReceipt(counters.revocation),
                        counters.reservedEndSequence,
                        counters.displacedEndSequence,
                        pendingCount,
                        outcomeCount,
                        counters.signableEndSequence,
                        counters.ownFenceEndSequence,
                        counters.unattributedMillis,
                        counters.unattributedOrdinal,
                        counters.firstTagSequence,
                        counters.firstSessionTagSequence,
                        counters.hasUntaggedSession,
                        counters.displacedUnsignedSequence,
                        counters.deferredStartSequence,
                        counters.deferredEndSequence,
                        counters.foreignEndSequence,
                        counters.sealedEndSequence,
                        counters.missingFenceCount,
                        counters.fenceTagSubjects,
                        random.nextLong(),
                        generation,
                        rowVersion)
                : statements.queryRows(
                        "SELECT " + stateColumns + " FROM nauset_gateway" + condition,
                        StatementCache::readNumberPair,
                        generation,
                        rowVersion);
        if (states.isEmpty()) {
            throw new SQLException("another instance has taken the journal, or a restore has replaced it");
        }
        generation = states.get(0)[0];
        rowVersion = states.get(0)[1];
        database.getConnection().commit();
        hasChanges = false;
        savedOrdinal = counters.nextOrdinal;
    }

    private List<EntryLeaf> listOrphanLeaves(List<Long> sequences) throws SQLException {
        // A condition on the key would let the planner scan the index of all orphans.
        return statements
                .queryRowsIn(
                        "SELECT idempotency_key, receipt FROM nauset_outcomes WHERE sequence",
                        row -> Optional.ofNullable(
                                row.getString(1) == null
                                        ? decodeReceipt(row.getBytes(2)).leaf()
                                        : null),
                        sequences)
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private int readFormatVersion(JournalOwner owner) throws SQLException {
        List<Map.Entry<Integer, String>> rows = statements.queryRows(
                "SELECT format_version, owner FROM nauset_gateway WHERE id = 1",
                row -> Map.entry(row.getInt(1), row.getString(2)));
        checkRowCount("nauset_gateway", rows.size(), 1);
        int formatVersion = rows.get(0).getKey();
        if (formatVersion > JournalSchema.FORMAT_VERSION) {
            throw new IllegalStateException("the journal has format_version=" + formatVersion + "; expected at most "
                    + JournalSchema.FORMAT_VERSION);
        }
        if (!rows.get(0).getValue().equals(owner.name())) {
            throw new IllegalStateException(
                    "the journal belongs to " + rows.get(0).getValue() + "; expected " + owner.name());
        }
        return formatVersion;
    }

    private JournalCounters loadGatewayRow(ResultSet row) throws SQLException {
        generation = row.getLong("generation");
        rowVersion = row.getLong("row_version");
        pendingCount = row.getLong("pending_count");
        outcomeCount = row.getLong("outcome_count");
        counters.nextSequence = row.getLong("next_sequence");
        counters.nextOrdinal = row.getLong("next_ordinal");
        savedOrdinal = counters.nextOrdinal;
        counters.fenceEndSequence = row.getLong("fence_end_sequence");
        counters.reservedEndSequence = row.getLong("reserved_end_sequence");
        counters.displacedEndSequence = row.getLong("displaced_end_sequence");
        counters.signableEndSequence = row.getLong("signable_end_sequence");
        counters.ownFenceEndSequence = row.getLong("own_fence_end_sequence");
        counters.unattributedMillis = row.getLong("unattributed_millis");
        counters.unattributedOrdinal = row.getLong("unattributed_ordinal");
        counters.firstTagSequence = row.getLong("first_tag_sequence");
        counters.hasUntaggedSession = row.getBoolean("has_untagged_session");
        counters.firstSessionTagSequence = row.getLong("first_session_tag_sequence");
        counters.displacedUnsignedSequence = row.getLong("displaced_unsigned_sequence");
        counters.deferredStartSequence = row.getLong("deferred_start_sequence");
        counters.deferredEndSequence = row.getLong("deferred_end_sequence");
        counters.foreignEndSequence = row.getLong("foreign_end_sequence");
        counters.sealedEndSequence = row.getLong("sealed_end_sequence");
        counters.missingFenceCount = row.getLong("missing_fence_count");
        counters.fenceTagSubjects = row.getString("fence_tag_subjects");
        counters.revocation = decodeOptionalReceipt(row.getBytes("revocation"));
        return counters;
    }

    private static void checkRowCount(String table, long rowCount, long expectedCount) throws SQLException {
        if (rowCount != expectedCount) {
            throw JournalSchema.createIncompleteError(
                    table + " has row_count=" + rowCount + "; expected " + expectedCount);
        }
    }

    private <T> void updateBatch(String sql, List<T> values, Function<T, List<?>> toParameters) throws SQLException {
        hasChanges |= !values.isEmpty();
        statements.updateBatch(sql, values, toParameters);
    }

    /** The later of two clocks, so that one wrong clock cannot shorten the retention. */
    private static long computeDecidedMillis(@Nullable Receipt receipt) {
        return Math.max(
                System.currentTimeMillis(),
                receipt == null ? 0 : receipt.checkpoint().header().timestampMillis());
    }

    private static List<Object> listParameters(KeyBinding binding, Object... otherValues) {
        List<Object> parameters = new ArrayList<>(List.of(
                binding.sequence(),
                binding.key(),
                encodeDigest(binding.payloadDigest()),
                binding.deadline() == null ? NO_DEADLINE : binding.deadline().toEpochMilli()));
        Collections.addAll(parameters, otherValues);
        return parameters;
    }

    private static KeyBinding readBinding(ResultSet row) throws SQLException {
        long deadlineMillis = row.getLong(4);
        return new KeyBinding(
                row.getString(2),
                row.getLong(1),
                Digest.decode(Bytes.wrap(row.getBytes(3))),
                deadlineMillis == NO_DEADLINE ? null : Instant.ofEpochMilli(deadlineMillis));
    }

    private static PendingRow readPendingRow(ResultSet row) throws SQLException {
        CancelRequest cancellation = row.getBoolean(8) ? CancelRequest.TAGGED : CancelRequest.UNTAGGED;
        if (row.wasNull()) {
            cancellation = CancelRequest.UNSIGNED;
        }
        return new PendingRow(
                readBinding(row),
                Bytes.wrap(row.getBytes(5)),
                row.getInt(6),
                row.getBoolean(7) ? cancellation : CancelRequest.NONE);
    }

    private static OutcomeRow readOutcome(ResultSet row) throws SQLException {
        return new OutcomeRow(readBinding(row), decodeOptionalReceipt(row.getBytes(5)), row.getBoolean(6));
    }

    private static byte[] encodeDigest(Digest digest) {
        return digest.toBytes().toByteArray();
    }

    private static byte[] encodeReceipt(@Nullable Receipt receipt) {
        if (receipt == null) {
            return new byte[0];
        }
        ByteWriter writer = new ByteWriter();
        receipt.leaf().write(writer);
        writer.writeBytes(receipt.merklePath());
        receipt.checkpoint().write(writer);
        return writer.toBytes().toByteArray();
    }

    private static @Nullable Receipt decodeOptionalReceipt(byte[] encoded) {
        return encoded.length == 0 ? null : decodeReceipt(encoded);
    }

    private static Receipt decodeReceipt(byte[] encoded) {
        return ByteReader.decode(
                Bytes.wrap(encoded),
                reader -> new Receipt(EntryLeaf.read(reader), reader.readBytes(), Checkpoint.read(reader)));
    }
}
