package org.nauset.gateway.internal.store;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.nauset.client.concurrent.CallbackGuard;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the write-ahead log to the database on a thread of its own. Each random key changes another index page, so that work would
 * take half of the committing thread's time.
 */
final class SqliteCheckpointer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SqliteCheckpointer.class);
    private static final long INTERVAL_MILLIS = 100;

    private final ScheduledExecutorService executor =
            Executors.newSingleThreadScheduledExecutor(CallbackGuard.createThreadFactory("nauset-journal-checkpoint"));
    private final Connection connection;

    /** Takes ownership of connection. */
    @SuppressWarnings("FutureReturnValueIgnored") // The task handles its failures, and ends with its executor.
    SqliteCheckpointer(Connection connection) {
        this.connection = connection;
        executor.scheduleWithFixedDelay(this::runCheckpoint, INTERVAL_MILLIS, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public synchronized void close() throws SQLException {
        executor.shutdown();
        connection.close();
    }

    private synchronized void runCheckpoint() {
        try (Statement statement = connection.createStatement()) {
            statement.execute("PRAGMA wal_checkpoint(PASSIVE)");
        } catch (SQLException exception) {
            // The log keeps the pages, and the committing connection reports a lasting failure.
            LOGGER.debug("A checkpoint of the journal failed: {}", exception.getMessage());
        }
    }
}
