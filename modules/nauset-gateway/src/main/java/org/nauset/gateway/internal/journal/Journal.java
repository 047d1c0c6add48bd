package org.nauset.gateway.internal.journal;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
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
 * <p>An orphan is a final instruction whose idempotency key the journal has lost: an outcome row without a key.
 */
public final class Journal {
    private static final int FORMAT_VERSION = 1;
    private static final long NO_DEADLINE = -1;

    private static final String CREATE_GATEWAY_TABLE = """
            CREATE TABLE IF NOT EXISTS nauset_gateway (
              id INTEGER PRIMARY KEY, format_version INTEGER NOT NULL, owner TEXT NOT NULL, storage_id TEXT NOT NULL,
              generation BIGINT NOT NULL, next_sequence BIGINT NOT NULL, next_ordinal BIGINT NOT NULL,
              fence_end_sequence BIGINT NOT NULL, revocation BYTEA NOT NULL)
            """;
    private static final List<String> CREATE_INSTRUCTION_TABLES = List.of(
            """
            CREATE TABLE nauset_pending (
              sequence $KEY PRIMARY KEY, idempotency_key TEXT NOT NULL, payload_digest BYTEA NOT NULL,
              deadline_millis BIGINT NOT NULL, is_cancel_requested BOOLEAN NOT NULL, payload BYTEA NOT NULL)
            """,
            """
            CREATE TABLE nauset_outcomes (
              sequence $KEY PRIMARY KEY, idempotency_key TEXT UNIQUE, payload_digest BYTEA NOT NULL,
              deadline_millis BIGINT NOT NULL, is_recovered BOOLEAN NOT NULL, decided_millis BIGINT NOT NULL,
              receipt BYTEA NOT NULL)
            """,
            "CREATE INDEX nauset_outcomes_by_time ON nauset_outcomes (decided_millis)",
            "CREATE INDEX nauset_orphans ON nauset_outcomes (payload_digest, idempotency_key) WHERE idempotency_key IS NULL");
    private static final String BINDING_COLUMNS = "sequence, idempotency_key, payload_digest, deadline_millis";

    private final Connection connection;
    private final StatementCache statements;
    private final JournalCounters counters = new JournalCounters();
    private final String storageId;
    private long generation;
    private boolean isCopy;
    private boolean hasOrphans;
    private boolean hasChanges;
    private long savedOrdinal;

    /**
     * Creates the tables if necessary, and starts a new generation, in which no earlier instance can commit.
     *
     * @param database must be locked
     * @param owner names the cluster and the gateway
     * @param firstOrdinal the ordinal of the key's first instruction
     * @throws IllegalStateException if the journal has another owner or format
     */
    public Journal(Database database, String owner, long firstOrdinal) throws SQLException {
        connection = database.getConnection();
        connection.setAutoCommit(false);
        statements = new StatementCache(connection);
        statements.updateRows(CREATE_GATEWAY_TABLE);
        storageId = database.readStorageId();
        if (statements.updateRows("UPDATE nauset_gateway SET generation = generation + 1 WHERE id = 1") == 0) {
            for (String sql : CREATE_INSTRUCTION_TABLES) {
                statements.updateRows(sql.replace("$KEY", database.getPrimaryKeyType()));
            }
            statements.updateRows(
                    "INSERT INTO nauset_gateway VALUES (1, ?, ?, ?, 0, 0, ?, 0, ?)",
                    FORMAT_VERSION,
                    owner,
                    storageId,
                    firstOrdinal,
                    new byte[0]);
        }
        String actualOwner = statements
                .queryRows("SELECT * FROM nauset_gateway WHERE id = 1", this::loadGatewayRow)
                .get(0);
        if (!actualOwner.equals(owner)) {
            throw new IllegalStateException("the journal belongs to " + actualOwner + "; expected " + owner);
        }
        hasOrphans = !statements
                .queryRows("SELECT 1 FROM nauset_outcomes WHERE idempotency_key IS NULL LIMIT 1", row -> true)
                .isEmpty();
        connection.commit();
    }

    public JournalCounters getCounters() {
        return counters;
    }

    /** Whether the journal has been copied or restored, and not been fenced since. */
    public boolean isCopy() {
        return isCopy;
    }

    public void extendFence(long endSequence) throws SQLException {
        counters.fenceEndSequence = Math.max(counters.fenceEndSequence, endSequence);
        counters.nextSequence = Math.max(counters.nextSequence, endSequence);
        if (isCopy) {
            statements.updateRows("UPDATE nauset_gateway SET storage_id = ? WHERE id = 1", storageId);
            isCopy = false;
        }
        hasChanges = true;
    }

    /** In sequence order. */
    public List<PendingRow> readPendingRows() throws SQLException {
        return statements.queryRows(
                "SELECT " + BINDING_COLUMNS + ", payload, is_cancel_requested FROM nauset_pending ORDER BY sequence",
                row -> new PendingRow(readBinding(row), Bytes.wrap(row.getBytes(5)), row.getBoolean(6)));
    }

    public List<OutcomeRow> findOutcomes(List<String> keys) throws SQLException {
        return statements.queryRowsIn(
                "SELECT " + BINDING_COLUMNS + ", receipt, is_recovered FROM nauset_outcomes WHERE idempotency_key",
                Journal::readOutcome,
                keys);
    }

    /** Returns those of payloadDigests that an orphan has. */
    public Set<Digest> findOrphanDigests(List<Digest> payloadDigests) throws SQLException {
        if (!hasOrphans) {
            return Set.of();
        }
        return Set.copyOf(statements.queryRowsIn(
                "SELECT DISTINCT payload_digest FROM nauset_outcomes WHERE idempotency_key IS NULL AND payload_digest",
                row -> Digest.decode(Bytes.wrap(row.getBytes(1))),
                payloadDigests.stream().map(Journal::encodeDigest).toList()));
    }

    /** Gives key to one orphan with payloadDigest. Returns null if there is none. */
    public @Nullable OutcomeRow claimOrphan(String key, Digest payloadDigest) throws SQLException {
        hasChanges = true;
        List<OutcomeRow> rows = statements.queryRows(
                "UPDATE nauset_outcomes SET idempotency_key = ? WHERE sequence ="
                        + " (SELECT sequence FROM nauset_outcomes WHERE idempotency_key IS NULL AND payload_digest = ? LIMIT 1)"
                        + " RETURNING " + BINDING_COLUMNS + ", receipt, is_recovered",
                Journal::readOutcome,
                key,
                encodeDigest(payloadDigest));
        updateBatch(
                "UPDATE nauset_outcomes SET decided_millis = ? WHERE sequence = ?",
                rows,
                row -> List.of(computeDecidedMillis(row), row.binding().sequence()));
        return rows.isEmpty() ? null : rows.get(0);
    }

    public void addPendingRows(List<PendingRow> rows) throws SQLException {
        updateBatch(
                "INSERT INTO nauset_pending VALUES (?, ?, ?, ?, ?, ?)",
                rows,
                row -> listParameters(
                        row.binding(), row.isCancelRequested(), row.payload().toByteArray()));
    }

    public void addCancelRequests(List<Long> sequences) throws SQLException {
        updateBatch("UPDATE nauset_pending SET is_cancel_requested = TRUE WHERE sequence = ?", sequences, List::of);
    }

    public void removePendingRows(List<Long> sequences) throws SQLException {
        updateBatch("DELETE FROM nauset_pending WHERE sequence = ?", sequences, List::of);
    }

    public void addOutcomes(List<OutcomeRow> rows) throws SQLException {
        updateBatch(
                "INSERT INTO nauset_outcomes VALUES (?, ?, ?, ?, ?, ?, ?)",
                rows,
                row -> listParameters(
                        row.binding(), row.isRecovered(), computeDecidedMillis(row), encodeReceipt(row.receipt())));
    }

    public void addOrphans(List<Receipt> receipts) throws SQLException {
        hasOrphans |= !receipts.isEmpty();
        updateBatch(
                "INSERT INTO nauset_outcomes VALUES (?, NULL, ?, ?, TRUE, ?, ?)",
                receipts,
                receipt -> List.of(
                        receipt.leaf().sequence(),
                        encodeDigest(receipt.leaf().payloadDigest()),
                        NO_DEADLINE,
                        receipt.checkpoint().header().timestampMillis(),
                        encodeReceipt(receipt)));
    }

    /** Removes the oldest outcomes that were decided before endMillis, at most maxCount. */
    public void removeOutcomes(long endMillis, int maxCount) throws SQLException {
        List<Long> sequences = statements.queryRows(
                "SELECT sequence FROM nauset_outcomes WHERE decided_millis < ? ORDER BY decided_millis LIMIT ?",
                row -> row.getLong(1),
                endMillis,
                maxCount);
        updateBatch("DELETE FROM nauset_outcomes WHERE sequence = ?", sequences, List::of);
    }

    /**
     * Makes the changes durable. Without any it writes nothing, and serves as the heartbeat.
     *
     * @throws SQLException also if another instance has opened the journal
     */
    public void commitChanges() throws SQLException {
        int rowCount = hasChanges || counters.nextOrdinal != savedOrdinal
                ? statements.updateRows(
                        "UPDATE nauset_gateway SET next_sequence = ?, next_ordinal = ?, fence_end_sequence = ?, revocation = ?"
                                + " WHERE id = 1 AND generation = ?",
                        counters.nextSequence,
                        counters.nextOrdinal,
                        counters.fenceEndSequence,
                        counters.revocation == null ? new byte[0] : encodeReceipt(counters.revocation),
                        generation)
                : statements
                        .queryRows(
                                "SELECT 1 FROM nauset_gateway WHERE id = 1 AND generation = ?", row -> true, generation)
                        .size();
        if (rowCount != 1) {
            throw new SQLException("another instance has taken the journal from generation=" + generation);
        }
        connection.commit();
        hasChanges = false;
        savedOrdinal = counters.nextOrdinal;
    }

    /** Returns the owner. */
    private String loadGatewayRow(ResultSet row) throws SQLException {
        if (row.getInt("format_version") != FORMAT_VERSION) {
            throw new IllegalStateException(
                    "the journal has format_version=" + row.getInt("format_version") + "; expected " + FORMAT_VERSION);
        }
        generation = row.getLong("generation");
        isCopy = !row.getString("storage_id").equals(storageId);
        counters.nextSequence = row.getLong("next_sequence");
        counters.nextOrdinal = row.getLong("next_ordinal");
        savedOrdinal = counters.nextOrdinal;
        counters.fenceEndSequence = row.getLong("fence_end_sequence");
        byte[] revocation = row.getBytes("revocation");
        counters.revocation = revocation.length == 0 ? null : decodeReceipt(revocation);
        return row.getString("owner");
    }

    private <T> void updateBatch(String sql, List<T> values, Function<T, List<?>> toParameters) throws SQLException {
        hasChanges |= !values.isEmpty();
        statements.updateBatch(sql, values, toParameters);
    }

    /** The later of two clocks, so that one wrong clock cannot shorten the retention. */
    private static long computeDecidedMillis(OutcomeRow row) {
        return Math.max(
                System.currentTimeMillis(), row.receipt().checkpoint().header().timestampMillis());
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

    private static OutcomeRow readOutcome(ResultSet row) throws SQLException {
        return new OutcomeRow(readBinding(row), decodeReceipt(row.getBytes(5)), row.getBoolean(6));
    }

    private static byte[] encodeDigest(Digest digest) {
        return digest.toBytes().toByteArray();
    }

    private static byte[] encodeReceipt(Receipt receipt) {
        ByteWriter writer = new ByteWriter();
        receipt.leaf().write(writer);
        writer.writeBytes(receipt.merklePath());
        receipt.checkpoint().write(writer);
        return writer.toBytes().toByteArray();
    }

    private static Receipt decodeReceipt(byte[] encoded) {
        return ByteReader.decode(
                Bytes.wrap(encoded),
                reader -> new Receipt(EntryLeaf.read(reader), reader.readBytes(), Checkpoint.read(reader)));
    }
}
