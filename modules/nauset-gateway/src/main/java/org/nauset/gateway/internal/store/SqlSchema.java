package org.nauset.gateway.internal.store;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.nauset.protocol.encoding.Bytes;

/** Creates a journal's tables, and detects those of another gateway, of another format and of an unfinished restore. */
public final class SqlSchema {
    public static final int FORMAT_VERSION = 4;

    /** Format 4 has the tables of this format, and appends fields to their content. */
    public static final int FIRST_CHECKED_FORMAT_VERSION = 3;

    static final String TIME_INDEX = "nauset_key_outcomes_by_time";

    private static final String HEADER_TABLE = "nauset_gateway";
    /** Formats 1 and 2 have it. */
    private static final String OLD_OUTCOME_TABLE = "nauset_outcomes";

    private static final List<String> TABLE_NAMES =
            List.of(HEADER_TABLE, Table.PENDING.sqlName, Table.OUTCOMES.sqlName, Table.OPEN_SEQUENCES.sqlName);
    private static final List<String> OLD_TABLE_NAMES = List.of(HEADER_TABLE, Table.PENDING.sqlName, OLD_OUTCOME_TABLE);

    private final Connection connection;
    private final StatementCache statements;
    private final JournalIdentity identity;

    public SqlSchema(Database database, StatementCache statements, JournalIdentity identity) {
        connection = database.getConnection();
        this.statements = statements;
        this.identity = identity;
    }

    /** Whether the database holds any part of a journal. */
    public boolean hasTables() throws SQLException {
        return !listTables().isEmpty();
    }

    /** Keeps only the outcomes of formats 1 and 2. The restore of such a dump may have left tables of format 3. */
    public void dropTables() throws SQLException {
        for (String name : TABLE_NAMES) {
            statements.updateRows("DROP TABLE IF EXISTS " + name);
        }
    }

    public void createTables() throws SQLException {
        statements.updateRows("""
                CREATE TABLE nauset_gateway (
                  id INTEGER PRIMARY KEY, format_version INTEGER NOT NULL, owner TEXT NOT NULL, secret_id TEXT NOT NULL,
                  generation BIGINT NOT NULL, unattributed_millis BIGINT NOT NULL, content BYTEA NOT NULL)
                """);
        statements.updateRows(
                "INSERT INTO nauset_gateway VALUES (1, ?, ?, ?, 1, 0, ?)",
                FORMAT_VERSION,
                identity.formatOwner(),
                identity.secretId().toHex(),
                Bytes.EMPTY);
        for (Table table : Table.values()) {
            createTable(statements, table, table.sqlName);
        }
    }

    /**
     * Checks that the journal has all tables and indexes of its format.
     *
     * @throws IllegalStateException if the journal has another identity or a newer format
     * @throws SQLException also if the journal is incomplete
     */
    public int readFormatVersion() throws SQLException {
        Set<String> tables = listTables();
        checkElements("tables", tables, List.of(HEADER_TABLE));
        int formatVersion = checkIdentity().orElseThrow(() -> createIncompleteError("nauset_gateway has no row"));
        boolean isOld = formatVersion < FIRST_CHECKED_FORMAT_VERSION;
        checkElements("tables", tables, isOld ? OLD_TABLE_NAMES : TABLE_NAMES);
        // A dump creates the indexes after it has loaded every row.
        checkElements(
                "indexed_columns",
                listIndexedColumns(isOld ? OLD_OUTCOME_TABLE : Table.OUTCOMES.sqlName),
                isOld
                        ? List.of("idempotency_key", "decided_millis", "payload_digest")
                        : List.of("key_digest", "decided_millis"));
        return formatVersion;
    }

    /**
     * Returns the format version, unless the row that holds it is missing.
     *
     * @throws IllegalStateException if the journal has another identity or a newer format
     */
    public Optional<Integer> checkIdentity() throws SQLException {
        if (!listTables().contains(HEADER_TABLE)) {
            return Optional.empty();
        }
        // It is not prepared, because a conversion changes its columns.
        try (Statement statement = connection.createStatement();
                ResultSet row = statement.executeQuery("SELECT * FROM nauset_gateway WHERE id = 1")) {
            return row.next() ? Optional.of(checkHeaderRow(row)) : Optional.empty();
        }
    }

    static void createTable(StatementCache statements, Table table, String name) throws SQLException {
        statements.updateRows("CREATE TABLE " + name + " (key_digest BYTEA NOT NULL PRIMARY KEY, " + table.sortColumn
                + " BIGINT NOT NULL, content BYTEA NOT NULL, checksum INTEGER NOT NULL)");
        if (table == Table.OUTCOMES) {

            statements.updateRows("CREATE INDEX " + TIME_INDEX + " ON " + name + " (decided_millis, key_digest)");
        }
    }

    static SQLException createIncompleteError(String evidence) {
        return new SQLException("the journal is incomplete, as during or after a failed restore: " + evidence);
    }

    private int checkHeaderRow(ResultSet row) throws SQLException {
        int formatVersion = row.getInt("format_version");
        if (formatVersion > FORMAT_VERSION) {
            throw new IllegalStateException(
                    "the journal has format_version=" + formatVersion + "; expected at most " + FORMAT_VERSION);
        }
        if (formatVersion >= FIRST_CHECKED_FORMAT_VERSION
                && new IntegrityChecker(identity)
                                .removeChecksum(StatementCache.readBytes(row, row.findColumn("content")))
                        != null) {
            // The checksum covers the identity, so any difference in the other columns is damage.
            return formatVersion;
        }
        if (!identity.formatOwner().equals(row.getString("owner"))) {
            throw new IllegalStateException(
                    "the journal belongs to " + row.getString("owner") + "; expected " + identity.formatOwner());
        }
        if (formatVersion >= FIRST_CHECKED_FORMAT_VERSION
                && !identity.secretId().toHex().equals(row.getString("secret_id"))) {
            throw new IllegalStateException("the journal has secret_id=" + row.getString("secret_id")
                    + ", but this instance's request secret has secret_id="
                    + identity.secretId().toHex()
                    + "; set request_secret_file to the journal's secret");
        }
        return formatVersion;
    }

    private static void checkElements(String name, Set<String> elements, List<String> expected) throws SQLException {
        if (!elements.containsAll(expected)) {
            throw createIncompleteError(name + "=" + elements + "; expected " + expected);
        }
    }

    /** The first column of each index. */
    private Set<String> listIndexedColumns(String table) throws SQLException {
        Set<String> columns = new HashSet<>();
        try (ResultSet rows = connection.getMetaData().getIndexInfo(null, connection.getSchema(), table, false, true)) {
            while (rows.next()) {
                if (rows.getInt("ORDINAL_POSITION") == 1) {
                    columns.add(rows.getString("COLUMN_NAME"));
                }
            }
        }
        return columns;
    }

    private Set<String> listTables() throws SQLException {
        Set<String> names = new TreeSet<>();
        String schema = connection.getSchema();
        // The arguments are patterns, in which an underscore of the schema's name would match any character.
        try (ResultSet rows = connection.getMetaData().getTables(null, schema, "nauset%", new String[] {"TABLE"})) {
            while (rows.next()) {
                if (Objects.equals(schema, rows.getString("TABLE_SCHEM"))) {
                    names.add(rows.getString("TABLE_NAME"));
                }
            }
        }
        names.removeIf(name -> !TABLE_NAMES.contains(name) && !OLD_TABLE_NAMES.contains(name));
        return names;
    }
}
