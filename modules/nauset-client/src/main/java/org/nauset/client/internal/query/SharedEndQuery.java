package org.nauset.client.internal.query;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.nauset.client.ClientContext;
import org.nauset.client.Credentials;

/** Runs the {@link EndPositionQuery} of a context's gateways on one thread. Those that wait share a result. Thread-safe. */
public final class SharedEndQuery implements AutoCloseable {
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(10);

    private final ExecutorService executor = Executors.newSingleThreadExecutor(new ThreadFactoryBuilder()
            .setNameFormat("nauset-client-query")
            .setDaemon(true)
            .build());

    private final AtomicLong startedCount = new AtomicLong();

    // Only the executor uses these fields.
    private long lastSuccessNumber;
    private long lastHeight;

    /** Completes with a certified height that no block from before this call exceeds. */
    public CompletableFuture<Long> findEndHeight(ClientContext context, Credentials credentials) {
        long earlierCount = startedCount.get();
        return CompletableFuture.supplyAsync(
                () -> {
                    if (lastSuccessNumber <= earlierCount) {
                        long queryNumber = startedCount.incrementAndGet();
                        lastHeight = EndPositionQuery.findEnd(context, credentials, QUERY_TIMEOUT)
                                .height();
                        lastSuccessNumber = queryNumber;
                    }
                    return lastHeight;
                },
                executor);
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
