package org.nauset.gateway.internal.store;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;
import org.nauset.client.concurrent.CallbackGuard;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reclaims the removed pending rows on a temporary connection. Autovacuum comes once a minute, by when a busy journal's dead rows
 * exceed the server's buffers, and double the cost of each pending row (journal/gateway-journal-rate.md). For one thread.
 */
final class PostgresVacuumer {
    private static final Logger LOGGER = LoggerFactory.getLogger(PostgresVacuumer.class);
    private static final ThreadFactory THREAD_FACTORY = CallbackGuard.createThreadFactory("nauset-journal-vacuum");
    private static final int MIN_DEAD_ROW_COUNT = 16_384;

    private final PostgresUrl url;
    private final String sql;
    private @Nullable Thread thread;
    private long deadRowCount;

    PostgresVacuumer(PostgresUrl url, String quotedSchema) {
        this.url = url;
        // A truncation would need a lock that blocks the journal.
        sql = "VACUUM (TRUNCATE false, SKIP_LOCKED) " + quotedSchema + "." + Table.PENDING.sqlName;
    }

    void recordDeadRows(int rowCount) {
        deadRowCount += rowCount;
        if (deadRowCount >= MIN_DEAD_ROW_COUNT && (thread == null || !thread.isAlive())) {
            deadRowCount = 0;
            thread = THREAD_FACTORY.newThread(this::runVacuum);
            thread.start();
        }
    }

    private void runVacuum() {
        try (Connection connection = url.connectToPrimary();
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
        } catch (SQLException exception) {
            // Autovacuum reclaims the rows later, and the journal's connection reports a failure of the server.
            LOGGER.debug("A vacuum of the journal failed: {}", exception.getMessage());
        }
    }
}
