package org.nauset.gateway.internal.store;

import java.security.SecureRandom;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.gateway.internal.port.JournalException;
import org.nauset.protocol.encoding.Bytes;

/** The tables of the current format in a locked database. */
public final class SqlRowStore implements RowStore {
    /** Work on the database. */
    @FunctionalInterface
    public interface SqlCall<T> {
        T runCall() throws SQLException, JournalException;
    }

    private static final String OUTCOMES = Table.OUTCOMES.sqlName;
    /** Outcomes hold no payload. */
    private static final int MAX_OUTCOME_BYTES = 1024;

    /** @param rowVersion see {@link Database#getRowVersionExpression} */
    private record Generation(long number, long rowVersion) {}

    private final Database database;
    private final StatementCache statements;
    private final IntegrityChecker checker;
    private final SecureRandom random = new SecureRandom();
    /** Every commit replaces its number with a random one, so neither an earlier instance nor a backup has the current one. */
    private Generation generation = new Generation(0, 0);

    public SqlRowStore(Database database, StatementCache statements, IntegrityChecker checker) {
        this.database = database;
        this.statements = statements;
        this.checker = checker;
    }

    /**
     * From the end of this transaction, no earlier instance can commit. Returns whether an operator has reset unattributed_millis
     * together with the generation, which no damage does.
     */
    public boolean startGeneration() throws SQLException {
        if (tryUpdateHeader("", " AND generation = 0 AND unattributed_millis = 0")) {
            return true;
        }
        if (!tryUpdateHeader("", "")) {
            throw SqlSchema.createIncompleteError("nauset_gateway has no row");
        }
        return false;
    }

    public Bytes readHeader() throws SQLException, JournalException {
        return statements
                .queryRows(
                        "SELECT content FROM nauset_gateway WHERE id = 1" + formatGenerationCondition(),
                        row -> StatementCache.readBytes(row, 1),
                        generation.number(),
                        generation.rowVersion())
                .stream()
                .findFirst()
                .orElseThrow(SqlRowStore::createGenerationError);
    }

    public <T> T runSql(SqlCall<T> call) throws JournalException {
        try {
            return call.runCall();
        } catch (SQLException exception) {
            // The exception of a batch may quote its parameters.
            String message = String.valueOf(Objects.requireNonNullElse(exception.getNextException(), exception)
                    .getMessage());
            throw database.isCorruption(exception)
                    ? checker.recordDamage(
                            message + "; if that persists, restore a backup or begin with an empty journal")
                    : new JournalException(message, exception, database.isUnavailable(exception));
        }
    }

    @Override
    public void scanOutcomeKeys(Consumer<Bytes> keyHandler) throws JournalException {
        runSql(() -> statements.scanRows(
                "SELECT key_digest FROM " + OUTCOMES + " ORDER BY decided_millis",
                StoredRow.KEY_BYTES,
                row -> keyHandler.accept(StatementCache.readBytes(row, 1))));
    }

    @Override
    public List<Bytes> listOutcomeKeys(List<KeyRange> disjointRanges) throws JournalException {
        return runSql(() -> statements.queryRowsBetween(
                "SELECT key_digest FROM " + OUTCOMES + " WHERE key_digest",
                row -> StatementCache.readBytes(row, 1),
                disjointRanges));
    }

    @Override
    public List<Bytes> listExpiredKeys(long endMillis, int maxCount) throws JournalException {
        return runSql(() -> statements.queryRows(
                "SELECT key_digest FROM " + OUTCOMES + " WHERE decided_millis < ? ORDER BY decided_millis LIMIT ?",
                row -> StatementCache.readBytes(row, 1),
                endMillis,
                maxCount));
    }

    @Override
    public List<StoredRow> findOutcomeRows(List<Bytes> keys) throws JournalException {
        return runSql(() ->
                statements.queryRowsIn(formatSelect(Table.OUTCOMES) + " WHERE key_digest", SqlRowStore::readRow, keys));
    }

    @Override
    public List<StoredRow> readAllRows(Table table) throws JournalException {
        List<StoredRow> rows = new ArrayList<>();
        runSql(() -> scanTable(table, row -> rows.add(readRow(row))));
        return rows;
    }

    @Override
    public void putRows(Table table, List<StoredRow> rows) throws JournalException {
        runSql(() -> writeRows(table, table.sqlName, rows));
    }

    @Override
    public void addRows(Table table, List<StoredRow> rows) throws JournalException {
        runSql(() -> {
            try {
                return insertRows(table, table.sqlName, "", rows);
            } catch (SQLException exception) {
                if (!database.isDuplicateKey(exception)) {
                    throw exception;
                }
                // The row may be another instance's, and a failed transaction cannot check that.
                database.getConnection().rollback();
                throw checker.recordDamage(this, table, "a row exists that the totals do not include");
            }
        });
    }

    @Override
    public int updateSortValues(Table table, List<StoredRow> rows) throws JournalException {
        return runSql(() -> statements.updateBatch(
                "UPDATE " + table.sqlName + " SET " + table.sortColumn + " = ?, checksum = ? WHERE key_digest = ?",
                rows,
                row -> List.of(row.sortValue(), row.checksum(), row.key())));
    }

    @Override
    public int removeRows(Table table, List<Bytes> keys) throws JournalException {
        if (table == Table.PENDING) {
            database.recordRemovedPendingRows(keys.size());
        }
        return runSql(() -> statements.updateRowsIn("DELETE FROM " + table.sqlName + " WHERE key_digest", keys));
    }

    /** It copies the rows in short round trips, because a standby would end the session during a long REINDEX. */
    @Override
    public void rebuildTable(Table table, Predicate<StoredRow> filter) throws JournalException {
        String copyName = table.sqlName + "_copy";
        // A damaged table may have a key twice.
        Map<Bytes, StoredRow> batch = new HashMap<>();
        runSql(() -> {
            if (table == Table.OUTCOMES) {
                database.dropDamagedObject("INDEX", SqlSchema.TIME_INDEX);
            }
            SqlSchema.createTable(statements, table, copyName);
            scanReadableRows(table, result -> {
                StoredRow row = readRow(result);
                if (filter.test(row)) {
                    batch.put(row.key(), row);
                }
                if (batch.size() == StatementCache.MAX_LIST_LENGTH) {
                    writeRows(table, copyName, batch.values());
                    batch.clear();
                }
            });
            writeRows(table, copyName, batch.values());
            database.dropDamagedObject("TABLE", table.sqlName);
            return statements.updateRows("ALTER TABLE " + copyName + " RENAME TO " + table.sqlName);
        });
    }

    @Override
    public boolean hasChanges() {
        return statements.hasUpdates();
    }

    @Override
    public void checkGeneration() throws JournalException {
        runSql(this::readHeader);
    }

    @Override
    public void commitChanges(@Nullable Header header) throws JournalException {
        if (header == null) {
            checkGeneration();
        } else if (!runSql(() -> tryUpdateHeader(
                ", format_version = " + SqlSchema.FORMAT_VERSION + ", content = ?, unattributed_millis = ?",
                formatGenerationCondition(),
                header.content(),
                header.unattributedMillis(),
                generation.number(),
                generation.rowVersion()))) {
            throw createGenerationError();
        }
        runSql(() -> {
            statements.commitTransaction();
            return true;
        });
    }

    @Override
    public void publishHeight(long verifiedHeight) throws JournalException {
        runSql(() -> {
            database.publishHeight(verifiedHeight);
            // It follows a commit, so the transaction has no changes. An open one would be subject to the server's idle
            // timeout.
            database.getConnection().rollback();
            return true;
        });
    }

    /** @param parameters those of assignments, and then those of condition */
    private boolean tryUpdateHeader(String assignments, String condition, Object... parameters) throws SQLException {
        List<Generation> generations = statements.queryRows(
                "UPDATE nauset_gateway SET generation = ?" + assignments + " WHERE id = 1" + condition + " AND "
                        + database.getDurabilityCondition() + " RETURNING generation, "
                        + database.getRowVersionExpression(),
                row -> new Generation(row.getLong(1), row.getLong(2)),
                Stream.concat(Stream.of(random.nextLong()), Stream.of(parameters))
                        .toArray());
        generations.forEach(next -> generation = next);
        return !generations.isEmpty();
    }

    private String formatGenerationCondition() {
        return " AND generation = ? AND " + database.getRowVersionExpression() + " = ?";
    }

    private static JournalException createGenerationError() {
        return new JournalException("another instance has taken the journal, or a restore has replaced it");
    }

    /** An unreadable page fails the transaction. The receipts replace lost outcomes, so the next repair stops before that page. */
    private void scanReadableRows(Table table, StatementCache.RowHandler handler) throws SQLException {
        if (table != Table.OUTCOMES) {
            scanTable(table, handler);
            return;
        }
        AtomicLong rowCount = new AtomicLong();
        try {
            statements.scanRows(
                    formatSelect(table) + " LIMIT " + checker.getReadableOutcomeCount(), MAX_OUTCOME_BYTES, row -> {
                        rowCount.incrementAndGet();
                        handler.handleRow(row);
                    });
        } catch (SQLException exception) {
            if (database.isCorruption(exception)) {
                checker.recordReadableOutcomeCount(rowCount.get());
            }
            throw exception;
        }
    }

    private long scanTable(Table table, StatementCache.RowHandler handler) throws SQLException {
        int maxRowBytes = table == Table.OUTCOMES
                ? MAX_OUTCOME_BYTES
                : statements
                        .queryRows("SELECT max(length(content)) FROM " + table.sqlName, row -> row.getInt(1))
                        .get(0);
        return statements.scanRows(formatSelect(table), maxRowBytes, handler);
    }

    private int writeRows(Table table, String name, Collection<StoredRow> rows) throws SQLException {
        String conflictClause = """
                ON CONFLICT (key_digest)
                DO UPDATE SET %1$s = excluded.%1$s, content = excluded.content, checksum = excluded.checksum
                """.formatted(table.sortColumn);
        return insertRows(table, name, conflictClause, rows);
    }

    private int insertRows(Table table, String name, String conflictClause, Collection<StoredRow> rows)
            throws SQLException {
        return statements.insertRows(
                "INSERT INTO " + name + " (key_digest, " + table.sortColumn + ", content, checksum)",
                conflictClause,
                rows);
    }

    private static String formatSelect(Table table) {
        return "SELECT key_digest, " + table.sortColumn + ", content, checksum FROM " + table.sqlName;
    }

    private static StoredRow readRow(ResultSet row) throws SQLException {
        return new StoredRow(
                StatementCache.readBytes(row, 1), row.getLong(2), StatementCache.readBytes(row, 3), row.getInt(4));
    }
}
