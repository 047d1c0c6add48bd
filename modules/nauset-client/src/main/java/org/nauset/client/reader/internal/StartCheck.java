package org.nauset.client.reader.internal;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientContext;
import org.nauset.client.Credentials;
import org.nauset.client.internal.query.EndPositionQuery.OrderEnd;
import org.nauset.client.internal.query.HistoryCaller;

/**
 * Finds a height that covers every entry that was final when a reader started. If the reader's sequence at such a height ends below
 * its first position, that position belongs to another sequence, and waiting for it would skip entries. A lower height proves
 * nothing, because its validator may lag. For one thread; the query blocks on a thread of its own.
 */
final class StartCheck implements AutoCloseable {
    private static final long RETRY_INTERVAL_MILLIS = 5000;

    private final HistoryCaller caller;
    private @Nullable CompletableFuture<OrderEnd> query;
    private long retryMillis;

    StartCheck(ClientContext context, Credentials credentials) {
        caller = new HistoryCaller(context, credentials);
    }

    /** False while that is unknown. The first call starts the query. */
    boolean coversStart(long height, long nowMillis) {
        if (query == null || (query.isCompletedExceptionally() && nowMillis >= retryMillis)) {
            retryMillis = nowMillis + RETRY_INTERVAL_MILLIS;
            query = CompletableFuture.supplyAsync(caller::findEnd, StartCheck::startThread);
        }
        return query.isDone()
                && !query.isCompletedExceptionally()
                && query.join().height() <= height;
    }

    @Override
    public void close() {
        caller.close();
    }

    private static void startThread(Runnable task) {
        Thread thread = new Thread(task, "nauset-start-check");
        thread.setDaemon(true);
        thread.start();
    }
}
