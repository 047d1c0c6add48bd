package org.nauset.gateway.internal.journal;

import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Runs SQL on one connection with reused prepared statements, which the connection closes. */
final class StatementCache {
    @FunctionalInterface
    interface RowReader<T> {
        T readRow(ResultSet row) throws SQLException;
    }

    /** Bounds the time between two heartbeats on a slow link. */
    static final int MAX_ROUND_TRIP_BYTES = 256 << 10;
    /** An upper bound of a row's size without its byte arrays. */
    static final int ROW_OVERHEAD_BYTES = 400;

    private static final int MAX_LIST_LENGTH = 256;

    private final Database database;
    private final Runnable progressHandler;
    private final Map<String, PreparedStatement> statements = new HashMap<>();

    /** @param progressHandler runs whenever the database has answered */
    StatementCache(Database database, Runnable progressHandler) {
        this.database = database;
        this.progressHandler = progressHandler;
    }

    static long[] readNumberPair(ResultSet row) throws SQLException {
        return new long[] {row.getLong(1), row.getLong(2)};
    }

    /** Returns the number of changed rows. */
    int updateRows(String sql, Object... parameters) throws SQLException {
        database.sendHeartbeat();
        int rowCount = bindParameters(sql, Arrays.asList(parameters)).executeUpdate();
        progressHandler.run();
        return rowCount;
    }

    /** Runs sql once per value, in few round trips. */
    <T> void updateBatch(String sql, Collection<T> values, Function<T, List<?>> toParameters) throws SQLException {
        int remainingCount = values.size();
        int batchBytes = 0;
        for (T value : values) {
            List<?> parameters = toParameters.apply(value);
            PreparedStatement statement = bindParameters(sql, parameters);
            statement.addBatch();
            batchBytes += ROW_OVERHEAD_BYTES;
            for (Object parameter : parameters) {
                batchBytes += parameter instanceof byte[] bytes ? bytes.length : 0;
            }
            if (--remainingCount == 0 || batchBytes >= MAX_ROUND_TRIP_BYTES) {
                database.sendHeartbeat();
                statement.executeBatch();
                progressHandler.run();
                batchBytes = 0;
            }
        }
    }

    <T> List<T> queryRows(String sql, RowReader<T> reader, Object... parameters) throws SQLException {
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

    /** Appends "IN (values)" to sql. Lists are padded to a power of two, which bounds the number of statements. */
    <T> List<T> queryRowsIn(String sql, RowReader<T> reader, List<?> values) throws SQLException {
        List<T> results = new ArrayList<>();
        for (int start = 0; start < values.size(); start += MAX_LIST_LENGTH) {
            List<Object> list =
                    new ArrayList<>(values.subList(start, Math.min(values.size(), start + MAX_LIST_LENGTH)));
            while (Integer.bitCount(list.size()) > 1) {
                list.add(list.get(0));
            }
            results.addAll(queryRows(sql + " IN (?" + ",?".repeat(list.size() - 1) + ")", reader, list.toArray()));
        }
        return results;
    }

    private PreparedStatement bindParameters(String sql, List<?> parameters) throws SQLException {
        PreparedStatement statement = statements.get(sql);
        if (statement == null) {
            statement = database.getConnection().prepareStatement(sql);
            statements.put(sql, statement);
        }
        for (int index = 0; index < parameters.size(); index++) {
            statement.setObject(index + 1, parameters.get(index));
        }
        return statement;
    }
}
