package org.nauset.gateway.internal.store;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.sql.SQLWarning;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.nauset.gateway.internal.store.RowStore.KeyRange;
import org.nauset.protocol.encoding.Bytes;

/** Runs SQL on one connection with reused prepared statements, which the connection closes. A parameter may be {@link Bytes}. */
public final class StatementCache {
    /** Converts the current row. */
    @FunctionalInterface
    public interface RowReader<T> {
        T readRow(ResultSet row) throws SQLException;
    }

    /** Gets the current row. */
    @FunctionalInterface
    public interface RowHandler {
        void handleRow(ResultSet row) throws SQLException;
    }

    public static final int MAX_LIST_LENGTH = 256;

    /** Bounds the time between two heartbeats on a slow link. */
    private static final int MAX_ROUND_TRIP_BYTES = 256 << 10;
    /** An upper bound of a row's size without its byte arrays. */
    private static final int ROW_OVERHEAD_BYTES = 64;

    private static final KeyRange EMPTY_RANGE = new KeyRange(Bytes.parseHex("01"), Bytes.parseHex("00"));

    private static final Comparator<StoredRow> KEY_ORDER =
            Comparator.comparing(row -> row.key().toByteArray(), Arrays::compareUnsigned);

    private final Database database;
    private final Runnable progressHandler;
    private final Map<String, PreparedStatement> statements = new HashMap<>();
    private boolean hasUpdates;

    /** @param progressHandler runs whenever the database has answered */
    public StatementCache(Database database, Runnable progressHandler) {
        this.database = database;
        this.progressHandler = progressHandler;
    }

    /** Damage can make any column null, which is read as empty. */
    public static Bytes readBytes(ResultSet row, int columnIndex) throws SQLException {
        byte[] bytes = row.getBytes(columnIndex);
        return bytes == null ? Bytes.EMPTY : Bytes.wrap(bytes);
    }

    /** Returns the number of changed rows. */
    public int updateRows(String sql, Object... parameters) throws SQLException {
        database.sendHeartbeat();
        hasUpdates = true;
        int rowCount = bindParameters(sql, Arrays.asList(parameters)).executeUpdate();
        progressHandler.run();
        return rowCount;
    }

    public <T> List<T> queryRows(String sql, RowReader<T> reader, Object... parameters) throws SQLException {
        database.sendHeartbeat();
        List<T> results = new ArrayList<>();
        try (ResultSet rows = bindParameters(sql, Arrays.asList(parameters)).executeQuery()) {
            while (rows.next()) {
                results.add(reader.readRow(rows));
            }
        }
        progressHandler.run();
        return results;
    }

    /** Appends "IN (values)" to sql. */
    public <T, V> List<T> queryRowsIn(String sql, RowReader<T> reader, List<V> values) throws SQLException {
        List<T> results = new ArrayList<>();
        for (int start = 0; start < values.size(); start += MAX_LIST_LENGTH) {
            List<V> page = createPage(values, start, values.get(start));
            results.addAll(queryRows(appendList(sql, page), reader, page.toArray()));
        }
        return results;
    }

    /** Appends the condition that a column is among keys to sql, and returns the number of changed rows. */
    int updateRowsIn(String sql, List<Bytes> keys) throws SQLException {
        int pageLength = database.supportsArrays() ? MAX_ROUND_TRIP_BYTES / ROW_OVERHEAD_BYTES : MAX_LIST_LENGTH;
        int changedCount = 0;
        for (int start = 0; start < keys.size(); start += pageLength) {
            if (database.supportsArrays()) {
                Object array = keys.stream()
                        .skip(start)
                        .limit(pageLength)
                        .map(Bytes::toByteArray)
                        .toArray(byte[][]::new);
                changedCount += updateRows(sql + " = ANY (?::bytea[])", array);
            } else {
                List<Bytes> page = createPage(keys, start, keys.get(start));
                changedCount += updateRows(appendList(sql, page), page.toArray());
            }
        }
        return changedCount;
    }

    /** Runs sql once per value, whose parameters must be small. Returns the number of changed rows. */
    <T> int updateBatch(String sql, List<T> values, Function<T, List<?>> toParameters) throws SQLException {
        int changedCount = 0;
        for (int start = 0; start < values.size(); start += MAX_LIST_LENGTH) {
            changedCount += runBatch(
                    sql, values.subList(start, Math.min(values.size(), start + MAX_LIST_LENGTH)), toParameters);
        }
        return changedCount;
    }

    /** Reads any number of rows in bounded memory and short round trips, and returns that number. It needs a transaction. */
    public long scanRows(String sql, int maxRowBytes, RowHandler handler) throws SQLException {
        int fetchCount = Math.max(1, MAX_ROUND_TRIP_BYTES / (ROW_OVERHEAD_BYTES + maxRowBytes));
        PreparedStatement statement = bindParameters(sql, List.of());
        statement.setFetchSize(fetchCount);
        long rowCount = 0;
        database.sendHeartbeat();
        try (ResultSet rows = statement.executeQuery()) {
            while (rows.next()) {
                handler.handleRow(rows);
                if (++rowCount % fetchCount == 0) {
                    progressHandler.run();
                    database.sendHeartbeat();
                }
            }
        }
        progressHandler.run();
        return rowCount;
    }

    /** PostgreSQL reports a cancelled wait for its synchronous replica only by a warning, although the replica may lack the commit. */
    public void commitTransaction() throws SQLException {
        Connection connection = database.getConnection();
        connection.clearWarnings();
        connection.commit();
        SQLWarning warning = connection.getWarnings();
        if (warning != null) {
            throw new SQLTransientException("the commit may not be durable: " + warning.getMessage(), warning);
        }
        hasUpdates = false;
        progressHandler.run();
    }

    /** Whether a statement of this transaction may have changed a row. */
    boolean hasUpdates() {
        return hasUpdates;
    }

    /**
     * Inserts rows in few round trips, and returns their number.
     *
     * @param prefix the statement up to the values, which are those of a {@link StoredRow} in the order of its components
     * @param suffix what follows the values
     */
    int insertRows(String prefix, String suffix, Collection<StoredRow> rows) throws SQLException {
        List<StoredRow> page = new ArrayList<>();
        int remainingCount = rows.size();
        int pageBytes = 0;
        // In key order, consecutive rows share index pages.
        for (StoredRow row : rows.stream().sorted(KEY_ORDER).toList()) {
            page.add(row);
            pageBytes +=
                    ROW_OVERHEAD_BYTES + row.key().getLength() + row.content().getLength();
            if (--remainingCount == 0 || pageBytes >= MAX_ROUND_TRIP_BYTES) {
                if (database.supportsArrays()) {
                    insertAsArrays(prefix, suffix, page);
                } else {
                    insertAsBatch(prefix, suffix, page);
                }
                page.clear();
                pageBytes = 0;
            }
        }
        return rows.size();
    }

    /** Appends "BETWEEN" to sql for each range. A union leaves the planner no choice but one index scan per range. */
    <T> List<T> queryRowsBetween(String sql, RowReader<T> reader, List<KeyRange> ranges) throws SQLException {
        List<T> results = new ArrayList<>();
        for (int start = 0; start < ranges.size(); start += MAX_LIST_LENGTH) {
            List<KeyRange> page = createPage(ranges, start, EMPTY_RANGE);
            results.addAll(queryRows(
                    String.join(" UNION ALL ", Collections.nCopies(page.size(), sql + " BETWEEN ? AND ?")),
                    reader,
                    page.stream()
                            .flatMap(range -> Stream.of(range.firstKey(), range.lastKey()))
                            .toArray()));
        }
        return results;
    }

    /** One statement with a parameter per column saves the server from preparing the execution of one per value. */
    private void insertAsArrays(String prefix, String suffix, List<StoredRow> rows) throws SQLException {
        updateRows(
                prefix + " SELECT unnest(?::bytea[]), unnest(?::bigint[]), unnest(?::bytea[]), unnest(?::int[]) "
                        + suffix,
                rows.stream().map(row -> row.key().toByteArray()).toArray(byte[][]::new),
                rows.stream().mapToLong(StoredRow::sortValue).toArray(),
                rows.stream().map(row -> row.content().toByteArray()).toArray(byte[][]::new),
                rows.stream().mapToInt(StoredRow::checksum).toArray());
    }

    private void insertAsBatch(String prefix, String suffix, List<StoredRow> rows) throws SQLException {
        runBatch(
                prefix + " VALUES (?, ?, ?, ?) " + suffix,
                rows,
                row -> List.of(row.key(), row.sortValue(), row.content(), row.checksum()));
    }

    private <T> int runBatch(String sql, List<T> values, Function<T, List<?>> toParameters) throws SQLException {
        database.sendHeartbeat();
        hasUpdates = true;
        for (T value : values) {
            bindParameters(sql, toParameters.apply(value)).addBatch();
        }
        int changedCount =
                Arrays.stream(bindParameters(sql, List.of()).executeBatch()).sum();
        progressHandler.run();
        return changedCount;
    }

    private static String appendList(String sql, List<?> page) {
        return sql + " IN (?" + ",?".repeat(page.size() - 1) + ")";
    }

    /** Its length is a power of two, which bounds the number of statements. */
    private static <V> List<V> createPage(List<V> values, int start, V padding) {
        List<V> page = new ArrayList<>(values.subList(start, Math.min(values.size(), start + MAX_LIST_LENGTH)));
        while (Integer.bitCount(page.size()) > 1) {
            page.add(padding);
        }
        return page;
    }

    private PreparedStatement bindParameters(String sql, List<?> parameters) throws SQLException {
        PreparedStatement statement = statements.get(sql);
        if (statement == null) {
            statement = database.getConnection().prepareStatement(sql);
            statements.put(sql, statement);
        }
        for (int index = 0; index < parameters.size(); index++) {
            Object parameter = parameters.get(index);
            statement.setObject(index + 1, parameter instanceof Bytes bytes ? bytes.toByteArray() : parameter);
        }
        return statement;
    }
}
