package org.nauset.gateway.internal.store;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Makes a connection independent of the defaults that an administrator may set for the server, the database or the user. */
final class PostgresSession {
    /**
     * With enable_seqscan, a plan that was cached for an empty table would scan it after it has grown. With row_security, a policy
     * would hide rows instead of failing the query. With client_min_messages, the warning about an unreplicated commit would not arrive.
     */
    private static final String SETTINGS = """
            SET default_transaction_isolation = 'read committed'; SET statement_timeout = 0; SET row_security = off;
            SET jit = off; SET enable_seqscan = off; SET enable_indexscan = on; SET enable_indexonlyscan = on;
            SET enable_bitmapscan = off; SET enable_sort = off; SET max_parallel_workers_per_gather = 0;
            SET plan_cache_mode = force_generic_plan; SET client_min_messages = warning
            """;

    private static final String INDEX_CORRUPTED_STATE = "XX002";

    private PostgresSession() {}

    /**
     * Selects the schema that the URL names. Without one, it is the schema that holds the gateway's journal, so the default
     * search_path matters only to a new journal and between copies. Returns its quoted name.
     */
    static String configureSession(Connection connection, JournalIdentity identity) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(SETTINGS);
            List<String> schemas =
                    queryValues(connection, "SELECT quote_ident(current_schema()) WHERE current_schema() IS NOT NULL");
            if (queryValues(
                            connection,
                            "SELECT 1 FROM pg_settings WHERE name = 'search_path' AND source IN ('client', 'session')")
                    .isEmpty()) {
                List<String> ownSchemas = listJournalSchemas(connection, identity);
                if (!ownSchemas.isEmpty() && Collections.disjoint(ownSchemas, schemas)) {
                    schemas = ownSchemas;
                }
            }
            if (schemas.size() != 1) {
                throw new SQLException(
                        schemas.isEmpty()
                                ? "the current schema does not exist, or the user has no privilege on it"
                                : "schemas=" + schemas
                                        + " hold journals of this gateway; expected currentSchema=NAME in the URL");
            }
            statement.execute("SET search_path = " + schemas.get(0));
            if (!queryValues(connection, "SELECT 1 WHERE to_regclass('nauset_gateway') IS NOT NULL")
                    .isEmpty()) {
                List<String> unusedOwners = readOwners(connection, schemas.get(0));
            }
            return schemas.get(0);
        }
    }

    /** Returns the first column. */
    static List<String> queryValues(Connection connection, String sql) throws SQLException {
        List<String> values = new ArrayList<>();
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
            while (rows.next()) {
                values.add(rows.getString(1));
            }
        }
        return values;
    }

    /** Rebuilds the header table's index if it is damaged. The table has one row, and every other repair needs it. */
    private static List<String> readOwners(Connection connection, String schema) throws SQLException {
        String table = schema + ".nauset_gateway";
        String query = "SELECT owner FROM " + table + " WHERE id = 1";
        try {
            return queryValues(connection, query);
        } catch (SQLException exception) {
            if (!INDEX_CORRUPTED_STATE.equals(exception.getSQLState())) {
                throw exception;
            }
            try (Statement statement = connection.createStatement()) {
                statement.execute("REINDEX TABLE " + table);
            }
            return queryValues(connection, query);
        }
    }

    private static List<String> listJournalSchemas(Connection connection, JournalIdentity identity)
            throws SQLException {
        List<String> schemas = new ArrayList<>();
        for (String schema : queryValues(connection, """
                SELECT quote_ident(nspname) FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
                WHERE relname = 'nauset_gateway' AND relkind = 'r' AND relpersistence <> 't'
                  AND has_schema_privilege(relnamespace, 'USAGE') AND has_table_privilege(pg_class.oid, 'SELECT')
                """)) {
            if (readOwners(connection, schema).contains(identity.formatOwner())) {
                schemas.add(schema);
            }
        }
        return schemas;
    }
}
