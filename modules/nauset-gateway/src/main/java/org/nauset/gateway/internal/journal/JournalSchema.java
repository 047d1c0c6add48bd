package org.nauset.gateway.internal.journal;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Creates and migrates a journal's tables, and detects those of an unfinished restore. */
public final class JournalSchema {
    static final int FORMAT_VERSION = 2;
    /** Short enough that the heartbeat goes on while a large journal is counted. */
    private static final int COUNT_PAGE_ROW_COUNT = 50_000;

    private static final List<String> CREATE_FORMAT_1 = List.of(
            """
            CREATE TABLE nauset_gateway (
              id INTEGER PRIMARY KEY, format_version INTEGER NOT NULL, owner TEXT NOT NULL, storage_id TEXT NOT NULL,
              generation BIGINT NOT NULL, next_sequence BIGINT NOT NULL, next_ordinal BIGINT NOT NULL,
              fence_end_sequence BIGINT NOT NULL, revocation BYTEA NOT NULL)
            """,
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

    /** Format 2 leaves storage_id unused. */
    private static final List<String> ADD_FORMAT_2 = List.of(
            "ALTER TABLE nauset_gateway ADD reserved_end_sequence BIGINT NOT NULL DEFAULT 0",
            "ALTER TABLE nauset_gateway ADD displaced_end_sequence BIGINT NOT NULL DEFAULT 0",
            "ALTER TABLE nauset_gateway ADD displaced_unsigned_sequence BIGINT NOT NULL DEFAULT 0",
            "ALTER TABLE nauset_gateway ADD signable_end_sequence BIGINT NOT NULL DEFAULT 0",
            "ALTER TABLE nauset_gateway ADD own_fence_end_sequence BIGINT NOT NULL DEFAULT 0",
            "ALTER TABLE nauset_gateway ADD deferred_start_sequence BIGINT NOT NULL DEFAULT 0",
            "ALTER TABLE nauset_gateway ADD deferred_end_sequence BIGINT NOT NULL DEFAULT 0",
            "ALTER TABLE nauset_gateway ADD foreign_end_sequence BIGINT NOT NULL DEFAULT 0",
            "ALTER TABLE nauset_gateway ADD sealed_end_sequence BIGINT NOT NULL DEFAULT 0",
            "ALTER TABLE nauset_gateway ADD missing_fence_count BIGINT NOT NULL DEFAULT 0",
            "ALTER TABLE nauset_gateway ADD fence_tag_subjects TEXT NOT NULL DEFAULT ''",
            "ALTER TABLE nauset_gateway ADD unattributed_millis BIGINT NOT NULL DEFAULT 0",
            "ALTER TABLE nauset_gateway ADD unattributed_ordinal BIGINT NOT NULL DEFAULT 0",
            "ALTER TABLE nauset_gateway ADD first_tag_sequence BIGINT NOT NULL DEFAULT " + Long.MAX_VALUE,
            "ALTER TABLE nauset_gateway ADD first_session_tag_sequence BIGINT NOT NULL DEFAULT " + Long.MAX_VALUE,
            "ALTER TABLE nauset_gateway ADD has_untagged_session BOOLEAN NOT NULL DEFAULT FALSE",
            "ALTER TABLE nauset_gateway ADD pending_count BIGINT NOT NULL DEFAULT 0",
            "ALTER TABLE nauset_gateway ADD outcome_count BIGINT NOT NULL DEFAULT 0",
            "ALTER TABLE nauset_pending ADD open_tag_offset INTEGER NOT NULL DEFAULT 0",
            "ALTER TABLE nauset_pending ADD is_cancellation_tagged BOOLEAN DEFAULT FALSE");

    /** The first column of each index, the primary keys apart. A dump creates these after it has loaded every row. */
    private static final Set<String> INDEXED_OUTCOME_COLUMNS =
            Set.of("idempotency_key", "decided_millis", "payload_digest");

    private static final List<String> TABLE_NAMES = List.of("nauset_gateway", "nauset_outcomes", "nauset_pending");

    private final Database database;
    private final StatementCache statements;

    JournalSchema(Database database, StatementCache statements) {
        this.database = database;
        this.statements = statements;
    }

    /** Whether the database holds any part of a journal. */
    public static boolean hasTables(Connection connection) throws SQLException {
        return !listTables(connection).isEmpty();
    }

    void createTables(String owner, long firstOrdinal) throws SQLException {
        for (String sql : CREATE_FORMAT_1) {
            statements.updateRows(sql.replace("$KEY", database.getPrimaryKeyType()));
        }
        statements.updateRows(
                "INSERT INTO nauset_gateway VALUES (1, 1, ?, '', 0, 0, ?, 0, ?)", owner, firstOrdinal, new byte[0]);
        migrateTables(0, /* hasUntaggedSession= */ false);
    }

    /** @param reservedCount how many numbers above its next one an instance of format 1 may have signed */
    void migrateTables(int reservedCount, boolean hasUntaggedSession) throws SQLException {
        long outcomeCount = countOutcomes();
        for (String sql : ADD_FORMAT_2) {
            statements.updateRows(sql);
        }
        statements.updateRows(
                "UPDATE nauset_gateway SET format_version = ?, reserved_end_sequence = next_sequence + ?,"
                        + " signable_end_sequence = next_sequence, has_untagged_session = ?,"
                        + " pending_count = (SELECT count(*) FROM nauset_pending), outcome_count = ?",
                FORMAT_VERSION,
                reservedCount,
                hasUntaggedSession,
                outcomeCount);
    }

    /** Takes no lock for which a restore in progress would wait. */
    void checkStructure() throws SQLException {
        Connection connection = database.getConnection();
        Set<String> tables = listTables(connection);
        if (!tables.containsAll(TABLE_NAMES)) {
            throw createIncompleteError("tables=" + tables + "; expected " + TABLE_NAMES);
        }
        Set<String> columns = new HashSet<>();
        try (ResultSet rows =
                connection.getMetaData().getIndexInfo(null, connection.getSchema(), "nauset_outcomes", false, true)) {
            while (rows.next()) {
                if (rows.getInt("ORDINAL_POSITION") == 1) {
                    columns.add(rows.getString("COLUMN_NAME"));
                }
            }
        }
        if (!columns.containsAll(INDEXED_OUTCOME_COLUMNS)) {
            throw createIncompleteError(
                    "nauset_outcomes has indexes on " + columns + "; expected " + INDEXED_OUTCOME_COLUMNS);
        }
    }

    long countOutcomes() throws SQLException {
        long totalCount = 0;
        for (long lastMillis = Long.MIN_VALUE; ; ) {
            long[] page = statements
                    .queryRows(
                            "SELECT count(*), max(decided_millis) FROM nauset_outcomes WHERE decided_millis > ?"
                                    + " AND decided_millis <= (SELECT max(decided_millis) FROM (SELECT decided_millis"
                                    + " FROM nauset_outcomes WHERE decided_millis > ? ORDER BY decided_millis LIMIT ?) page)",
                            StatementCache::readNumberPair,
                            lastMillis,
                            lastMillis,
                            COUNT_PAGE_ROW_COUNT)
                    .get(0);
            totalCount += page[0];
            lastMillis = page[1];
            if (page[0] < COUNT_PAGE_ROW_COUNT) {
                return totalCount;
            }
        }
    }

    static SQLException createIncompleteError(String evidence) {
        return new SQLException("the journal is incomplete, as during or after a failed restore: " + evidence);
    }

    private static Set<String> listTables(Connection connection) throws SQLException {
        Set<String> names = new HashSet<>();
        String schema = connection.getSchema();
        // The arguments are patterns, in which an underscore of the schema's name would match any character.
        try (ResultSet rows = connection.getMetaData().getTables(null, schema, "nauset%", new String[] {"TABLE"})) {
            while (rows.next()) {
                if (schema == null || schema.equals(rows.getString("TABLE_SCHEM"))) {
                    names.add(rows.getString("TABLE_NAME"));
                }
            }
        }
        names.retainAll(TABLE_NAMES);
        return names;
    }
}
