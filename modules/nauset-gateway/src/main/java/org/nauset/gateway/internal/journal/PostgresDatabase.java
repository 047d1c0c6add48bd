package org.nauset.gateway.internal.journal;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.Digest;
import org.postgresql.Driver;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A journal in the connection's current schema. The active instance holds an advisory lock in the one session through which
 * it reads and writes, so the end of that session admits a standby.
 *
 * <p>Its heartbeat is a second advisory lock with an increasing key, which other sessions see without a commit and whatever the
 * server's settings. A frozen server process releases no lock, so the journal's lock has several slots, and a standby takes a
 * free one once all holders are silent. The journal's generation number fences those.
 */
public final class PostgresDatabase implements Database {
    private static final Logger LOGGER = LoggerFactory.getLogger(PostgresDatabase.class);
    private static final Duration TAKEOVER_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration MIN_HEARTBEAT_INTERVAL = Duration.ofMillis(250);
    /** A power of two. */
    private static final int LOCK_SLOT_COUNT = 16;

    private static final Pattern URL_WITH_HOSTS = Pattern.compile("(jdbc:postgresql://)([^/?]*)(.*)");
    private static final String SCHEMA_OID = "(SELECT oid FROM pg_namespace WHERE nspname = current_schema())";

    /** A plan that was cached for an empty table would scan it after it has grown. */
    private static final String CONFIGURE_SESSION =
            "SELECT set_config('enable_seqscan', 'off', false), set_config('jit', 'off', false)";

    private record LockHolder(int slot, int processId, long heartbeatCount) {}

    private final Connection connection;
    private final int lockKey;
    /** When each current holder was first seen with its current heartbeat. */
    private final Map<LockHolder, Long> firstSeenNanos = new HashMap<>();

    private int heartbeatCount;
    private long nextHeartbeatNanos = System.nanoTime();

    public PostgresDatabase(String url, Digest gatewayId) throws SQLException {
        connection = connectToPrimary(url);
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

    /** A value for the whole session would hide every later change of the server's setting. */
    @Override
    public String getDurabilityCondition() {
        return "set_config('synchronous_commit', replace(current_setting('synchronous_commit'), 'off', 'on'), true) <> ''";
    }

    @Override
    public boolean tryLock() throws SQLException {
        List<LockHolder> holders = listHolders();
        long nowNanos = System.nanoTime();
        firstSeenNanos.keySet().retainAll(holders);
        holders.forEach(holder -> firstSeenNanos.putIfAbsent(holder, nowNanos));
        if (firstSeenNanos.values().stream().anyMatch(nanos -> nowNanos - nanos < TAKEOVER_TIMEOUT.toNanos())) {
            return false;
        }
        BitSet takenSlots = new BitSet();
        for (LockHolder holder : holders) {
            takenSlots.set(holder.slot());
            LOGGER.warn(
                    "Ending the silent database session with process_id={}. If that server process froze while"
                            + " writing, no instance becomes active until it resumes or is killed.",
                    holder.processId());
            // This ends a transaction that a frozen client has left open.
            queryValue("SELECT pg_terminate_backend(" + holder.processId() + ")");
        }
        int slot = Math.min(takenSlots.nextClearBit(0), LOCK_SLOT_COUNT - 1);
        String isLocked =
                queryValue("SELECT pg_try_advisory_lock(" + (lockKey ^ slot) + ", " + SCHEMA_OID + "::int)::text");
        if (isLocked == null) {
            throw new SQLException("the current schema does not exist, or the user has no privilege on it");
        }
        if (!Boolean.parseBoolean(isLocked)) {
            return false;
        }
        // Another standby may have taken another slot meanwhile. The lower slot wins.
        if (listHolders().stream().anyMatch(holder -> holder.slot() < slot && !holders.contains(holder))) {
            queryValue("SELECT pg_advisory_unlock_all()");
            return false;
        }
        queryValue(CONFIGURE_SESSION);
        queryValue("SELECT pg_advisory_lock_shared(" + computeHeartbeatKey(heartbeatCount) + ")");
        return true;
    }

    @Override
    public void sendHeartbeat() throws SQLException {
        if (System.nanoTime() - nextHeartbeatNanos >= 0) {
            nextHeartbeatNanos = System.nanoTime() + MIN_HEARTBEAT_INTERVAL.toNanos();
            queryValue("SELECT pg_advisory_lock_shared(" + computeHeartbeatKey(heartbeatCount + 1)
                    + "), pg_advisory_unlock_shared(" + computeHeartbeatKey(heartbeatCount) + ")");
            heartbeatCount++;
        }
    }

    @Override
    public String getRowVersionExpression() {
        return "xmin::text::bigint";
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }

    /** The driver would look up the whole list of hosts in the password file, as if it were one host. */
    private static Connection connectToPrimary(String url) throws SQLException {
        Matcher parts = URL_WITH_HOSTS.matcher(url);
        if (!parts.matches()) {
            return connectToHost(url);
        }
        List<String> messages = new ArrayList<>();
        for (String host : parts.group(2).split(",", -1)) {
            try {
                return connectToHost(parts.group(1) + host + parts.group(3));
            } catch (SQLException exception) {
                messages.add("host=" + host + ": " + exception.getMessage());
            }
        }
        throw new SQLException(String.join("; ", messages));
    }

    private static Connection connectToHost(String url) throws SQLException {
        Properties defaults = new Properties();
        defaults.setProperty("ApplicationName", "nauset-gateway");
        defaults.setProperty("targetServerType", "primary");
        // The driver would otherwise skip a promoted replica for 10 s.
        defaults.setProperty("hostRecheckSeconds", "0");
        defaults.setProperty("connectTimeout", "5");
        defaults.setProperty("socketTimeout", "15");
        defaults.setProperty("reWriteBatchedInserts", "true");
        // The details of an error would quote payloads.
        defaults.setProperty("logServerErrorDetail", "false");
        return Objects.requireNonNull(new Driver().connect(url, defaults));
    }

    private long computeHeartbeatKey(int count) {
        return ((long) lockKey << Integer.SIZE) | Integer.toUnsignedLong(count);
    }

    private List<LockHolder> listHolders() throws SQLException {
        String sql = """
            WITH locks AS (SELECT * FROM pg_locks WHERE locktype = 'advisory' AND granted
                AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))
            SELECT classid::bigint # %1$s, pid, (SELECT max(objid::bigint) FROM locks WHERE pid = holder.pid AND objsubid = 1)
            FROM locks holder WHERE objsubid = 2 AND classid::bigint # %1$s < %2$s AND objid = %3$s
            """.formatted(lockKey, LOCK_SLOT_COUNT, SCHEMA_OID);
        List<LockHolder> holders = new ArrayList<>();
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
            while (rows.next()) {
                holders.add(new LockHolder(rows.getInt(1), rows.getInt(2), rows.getLong(3)));
            }
        }
        return holders;
    }

    private @Nullable String queryValue(String sql) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
            rows.next();
            return rows.getString(1);
        }
    }
}
