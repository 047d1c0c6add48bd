package org.nauset.gateway.internal.journal;

import java.sql.Connection;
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

    private static final int MAX_LIST_LENGTH = 256;

    private final Connection connection;
    private final Map<String, PreparedStatement> statements = new HashMap<>();

    StatementCache(Connection connection) {
        this.connection = connection;
    }

    /** Returns the number of changed rows. */
    int updateRows(String sql, Object... parameters) throws SQLException {
        return bindParameters(sql, Arrays.asList(parameters)).executeUpdate();
    }

    /** Runs sql once per value, in one round trip. */
    <T> void updateBatch(String sql, Collection<T> values, Function<T, List<?>> toParameters) throws SQLException {
        PreparedStatement statement = null;
        for (T value : values) {
            statement = bindParameters(sql, toParameters.apply(value));
            statement.addBatch();
        }
        if (statement != null) {
            statement.executeBatch();
        }
    }

    <T> List<T> queryRows(String sql, RowReader<T> reader, Object... parameters) throws SQLException {
        List<T> results = new ArrayList<>();
        try (ResultSet rows = bindParameters(sql, Arrays.asList(parameters)).executeQuery()) {
            while (rows.next()) {
                results.add(reader.readRow(rows));
            }
        }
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
            statement = connection.prepareStatement(sql);
            statements.put(sql, statement);
        }
        for (int index = 0; index < parameters.size(); index++) {
            statement.setObject(index + 1, parameters.get(index));
        }
        return statement;
    }
}
