package org.nauset.gateway.internal.journal;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nauset.client.concurrent.CallbackGuard;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures for how long the database has not answered, and aborts its connection, whose own timeout covers no write. Thread-safe. */
final class ConnectionWatchdog implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionWatchdog.class);
    private static final Duration ABORT_TIMEOUT = Duration.ofSeconds(15);

    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(CallbackGuard.createThreadFactory("nauset-journal-watchdog"));
    private volatile @Nullable Connection connection;
    private volatile long progressNanos = System.nanoTime();

    @SuppressWarnings("FutureReturnValueIgnored") // The task handles its failure.
    ConnectionWatchdog() {
        timer.scheduleWithFixedDelay(this::abortSilentConnection, 1, 1, TimeUnit.SECONDS);
    }

    void watchConnection(@Nullable Connection nextConnection) {
        recordProgress();
        connection = nextConnection;
    }

    void recordProgress() {
        progressNanos = System.nanoTime();
    }

    Duration getSilence() {
        return Duration.ofNanos(System.nanoTime() - progressNanos);
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private void abortSilentConnection() {
        Connection watched = connection;
        if (watched != null && getSilence().compareTo(ABORT_TIMEOUT) > 0) {
            try {
                watched.abort(Runnable::run);
            } catch (SQLException exception) {
                LOGGER.warn("Aborting the journal's connection failed: {}", exception.getMessage());
            }
        }
    }
}
