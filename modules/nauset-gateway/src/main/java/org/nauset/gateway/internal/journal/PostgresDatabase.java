package org.nauset.gateway.internal.journal;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Objects;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.Digest;
import org.postgresql.Driver;

/**
 * A journal in the connection's current schema. The active instance holds an advisory lock in the one session through which
 * it reads and writes, so the end of that session both fences it and admits a standby.
 */
public final class PostgresDatabase implements Database {
    /** Ten heartbeats of the active instance. */
    private static final int TAKEOVER_TIMEOUT_SECONDS = 5;

    private static final String SCHEMA_OID = "(SELECT oid FROM pg_namespace WHERE nspname = current_schema())";

    /** A plan that was cached for an empty table would scan it after it has grown. */
    private static final String CONFIGURE_SESSION = """
            SELECT set_config('enable_seqscan', 'off', false), set_config('jit', 'off', false),
              set_config('synchronous_commit', replace(current_setting('synchronous_commit'), 'off', 'on'), false)
            """;

    private final Connection connection;
    private final int lockKey;

    public PostgresDatabase(String url, Digest gatewayId) throws SQLException {
        Properties defaults = new Properties();
        defaults.setProperty("ApplicationName", "nauset-gateway");
        defaults.setProperty("targetServerType", "primary");
        defaults.setProperty("connectTimeout", "5");
        defaults.setProperty("socketTimeout", "15");
        defaults.setProperty("reWriteBatchedInserts", "true");
        // The details of an error would quote payloads.
        defaults.setProperty("logServerErrorDetail", "false");
        connection = Objects.requireNonNull(new Driver().connect(url, defaults));
        lockKey = (int) (gatewayId.word0() & Integer.MAX_VALUE);
    }

    public static boolean isValidUrl(String url) {
        return new Driver().acceptsURL(url);
    }

    @Override
    public Connection getConnection() {
        return connection;
    }

    @Override
    public String getPrimaryKeyType() {
        return "BIGINT";
    }

    @Override
    public boolean tryLock() throws SQLException {
        String isLocked = queryValue("SELECT pg_try_advisory_lock(" + lockKey + ", " + SCHEMA_OID + "::int)::text");
        if (isLocked == null) {
            throw new SQLException("the current schema does not exist, or the user has no privilege on it");
        }
        if (!Boolean.parseBoolean(isLocked)) {
            terminateSilentHolder();
            return false;
        }
        queryValue(CONFIGURE_SESSION);
        return true;
    }

    /** A promotion or a point-in-time recovery changes the timeline, and a restored dump the table's OID. */
    @Override
    public String readStorageId() throws SQLException {
        return Objects.requireNonNull(queryValue(
                "SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8) || '/' || 'nauset_gateway'::regclass::oid"));
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }

    /** No server timeout covers a client that freezes in the middle of a statement, so the standby ends its session. */
    private void terminateSilentHolder() throws SQLException {
        queryValue("""
            SELECT count(pg_terminate_backend(pid)) FROM pg_locks JOIN pg_stat_activity USING (pid)
            WHERE locktype = 'advisory' AND granted AND datname = current_database()
              AND classid = %s AND objid = %s AND objsubid = 2
              AND wait_event_type = 'Client' AND state_change < clock_timestamp() - interval '%s seconds'
            """.formatted(lockKey, SCHEMA_OID, TAKEOVER_TIMEOUT_SECONDS));
    }

    private @Nullable String queryValue(String sql) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
            rows.next();
            return rows.getString(1);
        }
    }
}
