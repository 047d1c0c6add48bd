package org.nauset.gateway.internal.store;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTransientConnectionException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.postgresql.util.PSQLState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A journal in one schema. The active instance holds an advisory lock in the one session through which it reads and writes, so the
 * end of that session admits a standby.
 *
 * <p>Its heartbeat and its verified height are the keys of further advisory locks, which other sessions see without a commit and
 * whatever the server's settings. A frozen server process releases no lock, so the journal's lock has several slots, and a standby
 * takes a free one once it may replace all holders. The journal's generation fences those. The slots and the heartbeat are those
 * of release 0.3.0, so that its instances remain standbys.
 */
public final class PostgresDatabase implements Database {
    private static final Logger LOGGER = LoggerFactory.getLogger(PostgresDatabase.class);
    private static final Duration TAKEOVER_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration MIN_HEARTBEAT_INTERVAL = Duration.ofMillis(250);
    /** A power of two. */
    private static final int LOCK_SLOT_COUNT = 16;
    /** The height of a session that has published none. A session of release 0.3.0 has no height at all. */
    private static final long UNKNOWN_HEIGHT = Long.MAX_VALUE;

    private static final String SCHEMA_OID = "(SELECT oid FROM pg_namespace WHERE nspname = current_schema())";

    private record Heartbeat(int slot, int processId, long count) {}

    private record LockHolder(Heartbeat heartbeat, OptionalLong height) {}

    private final Connection connection;
    private final PostgresVacuumer vacuumer;
    private final int lockKey;
    /** When each holder's current heartbeat was first seen. */
    private final Map<Heartbeat, Long> firstSeenNanos = new HashMap<>();

    private boolean isLocked;
    private int heartbeatCount;
    private long nextHeartbeatNanos = System.nanoTime();
    private long publishedHeight = UNKNOWN_HEIGHT;

    public PostgresDatabase(PostgresUrl url, JournalIdentity identity) throws SQLException {
        connection = url.connectToPrimary();
        lockKey = (int) (identity.gatewayId().word0() & Integer.MAX_VALUE);
        try {
            vacuumer = new PostgresVacuumer(url, PostgresSession.configureSession(connection, identity));
            queryValues("SELECT pg_advisory_lock_shared(" + formatHeightKey(UNKNOWN_HEIGHT) + ")");
        } catch (SQLException exception) {
            connection.close();
            throw PostgresUrl.isUnavailable(exception)
                    ? new SQLTransientConnectionException(exception.getMessage(), exception)
                    : exception;
        }
    }

    @Override
    public Connection getConnection() {
        return connection;
    }

    /** A value for the whole session would hide every later change of the server's setting. */
    @Override
    public String getDurabilityCondition() {
        return "set_config('synchronous_commit', replace(current_setting('synchronous_commit'), 'off', 'on'), true) <> ''";
    }

    @Override
    public String getRowVersionExpression() {
        return "xmin::text::bigint";
    }

    @Override
    public boolean supportsArrays() {
        return true;
    }

    @Override
    public void recordRemovedPendingRows(int rowCount) {
        vacuumer.recordDeadRows(rowCount);
    }

    /** The class XX has data_corrupted, index_corrupted and the internal errors that damaged pages cause. */
    @Override
    public boolean isCorruption(SQLException exception) {
        return String.valueOf(exception.getSQLState()).startsWith("XX");
    }

    @Override
    public boolean isDuplicateKey(SQLException exception) {
        return PSQLState.UNIQUE_VIOLATION.getState().equals(exception.getSQLState());
    }

    @Override
    public boolean isUnavailable(SQLException exception) {
        return PostgresUrl.isUnavailable(exception);
    }

    @Override
    public void dropDamagedObject(String kind, String name) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("DROP " + kind + " " + name);
        }
    }

    @Override
    public void reclaimDroppedPages() {}

    @Override
    public boolean tryLock(boolean isForced) throws SQLException {
        List<LockHolder> holders = listHolders();
        List<Heartbeat> heartbeats = holders.stream().map(LockHolder::heartbeat).toList();
        firstSeenNanos.keySet().retainAll(heartbeats);
        if (holders.stream().filter(holder -> isReplaceable(holder, isForced)).count() < holders.size()) {
            return false;
        }
        BitSet takenSlots = new BitSet();
        heartbeats.forEach(heartbeat -> takenSlots.set(heartbeat.slot()));
        int slot = Math.min(takenSlots.nextClearBit(0), LOCK_SLOT_COUNT - 1);
        String slotKey = (lockKey ^ slot) + ", " + SCHEMA_OID + "::int";
        String isAcquired = queryValues("SELECT pg_try_advisory_lock(" + slotKey + ")::text")
                .get(0);
        if (isAcquired == null) {
            throw new SQLException("the journal's schema no longer exists");
        }
        if (!Boolean.parseBoolean(isAcquired)) {
            return false;
        }
        // Another standby may have taken another slot meanwhile. The lower slot wins.
        List<Integer> processIds = heartbeats.stream().map(Heartbeat::processId).toList();
        if (listHolders().stream()
                .map(LockHolder::heartbeat)
                .anyMatch(other -> other.slot() < slot && !processIds.contains(other.processId()))) {
            queryValues("SELECT pg_advisory_unlock(" + slotKey + ")");
            return false;
        }
        for (int processId : processIds) {
            LOGGER.warn(
                    "Ending the database session of the journal's holder, with process_id={}. If that server process froze while"
                            + " writing, no instance becomes active until it resumes or is killed.",
                    processId);
            // This ends a transaction that a frozen client has left open.
            queryValues("SELECT pg_terminate_backend(" + processId + ")");
        }
        queryValues("SELECT pg_advisory_lock_shared(" + formatHeartbeatKey(heartbeatCount) + ")");
        isLocked = true;
        return true;
    }

    @Override
    public void sendHeartbeat() throws SQLException {
        if (isLocked && System.nanoTime() - nextHeartbeatNanos >= 0) {
            nextHeartbeatNanos = System.nanoTime() + MIN_HEARTBEAT_INTERVAL.toNanos();
            replaceLock(formatHeartbeatKey(heartbeatCount), formatHeartbeatKey(heartbeatCount + 1));
            heartbeatCount++;
        }
    }

    @Override
    public void publishHeight(long verifiedHeight) throws SQLException {
        if (verifiedHeight != publishedHeight) {
            replaceLock(formatHeightKey(publishedHeight), formatHeightKey(verifiedHeight));
            publishedHeight = verifiedHeight;
        }
    }

    /** A frozen former holder keeps its last height, which is the lower one. */
    @Override
    public OptionalLong readHolderHeight() throws SQLException {
        OptionalLong height = listHolders().stream()
                .flatMapToLong(holder -> holder.height().stream())
                .max();
        return height.equals(OptionalLong.of(UNKNOWN_HEIGHT)) ? OptionalLong.empty() : height;
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }

    private boolean isReplaceable(LockHolder holder, boolean isForced) {
        long nowNanos = System.nanoTime();
        long silentNanos = nowNanos - firstSeenNanos.computeIfAbsent(holder.heartbeat(), heartbeat -> nowNanos);
        return silentNanos >= TAKEOVER_TIMEOUT.toNanos()
                || holder.height().isEmpty()
                || (isForced && holder.height().getAsLong() != UNKNOWN_HEIGHT);
    }

    private String formatHeartbeatKey(int count) {
        return String.valueOf(((long) lockKey << Integer.SIZE) | Integer.toUnsignedLong(count));
    }

    /** Two integers, of which the first is negative, unlike that of a slot. */
    private static String formatHeightKey(long height) {
        return "(" + ((int) (height >> Integer.SIZE) | Integer.MIN_VALUE) + ")::int, (" + (int) height + ")::int";
    }

    private void replaceLock(String previousKey, String nextKey) throws SQLException {
        queryValues("SELECT pg_advisory_lock_shared(" + nextKey + "), pg_advisory_unlock_shared(" + previousKey + ")");
    }

    private List<LockHolder> listHolders() throws SQLException {
        String sql = """
            WITH locks AS (SELECT pid, objsubid, classid::bigint AS high, objid::bigint AS low FROM pg_locks
                WHERE locktype = 'advisory' AND granted
                AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))
            SELECT high # %1$s, pid, (SELECT max(low) FROM locks WHERE pid = holder.pid AND objsubid = 1),
                (SELECT min((high - %4$s) << 32 | low) FROM locks WHERE pid = holder.pid AND objsubid = 2 AND high >= %4$s)
            FROM locks holder WHERE objsubid = 2 AND high # %1$s < %2$s AND low = %3$s::bigint
            """.formatted(lockKey, LOCK_SLOT_COUNT, SCHEMA_OID, Integer.toUnsignedLong(Integer.MIN_VALUE));
        List<LockHolder> holders = new ArrayList<>();
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
            while (rows.next()) {
                holders.add(new LockHolder(
                        new Heartbeat(rows.getInt(1), rows.getInt(2), rows.getLong(3)),
                        rows.getObject(4) == null ? OptionalLong.empty() : OptionalLong.of(rows.getLong(4))));
            }
        }
        return holders;
    }

    private List<String> queryValues(String sql) throws SQLException {
        return PostgresSession.queryValues(connection, sql);
    }
}
