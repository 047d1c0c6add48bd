package org.nauset.client.sealing;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.concurrent.CallbackGuard;
import org.nauset.client.concurrent.GuardedFuture;
import org.nauset.client.internal.routing.Backoff;
import org.nauset.protocol.api.Caller;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.sealing.KeyDirectory;

/**
 * Runs a blocking fetch for any number of callers, one run at a time. A caller gets the result of a run that starts after its
 * call, so at most one run waits. The thread ends when it is idle. Thread-safe.
 */
final class SharedFetch implements AutoCloseable {
    private static final long IDLE_THREAD_SECONDS = 30;

    /** The backoff after a failed run, which may have connected to every validator. */
    private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long MAX_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Run(Caller caller, CompletableFuture<KeyDirectory> result) {}

    private final Function<Credentials, KeyDirectory> fetcher;
    private final ThreadPoolExecutor executor;
    private @Nullable Run waitingRun;

    // Only the executor's thread uses these two.
    private int failureCount;
    private long nextRunNanos = System.nanoTime();

    SharedFetch(Function<Credentials, KeyDirectory> fetcher) {
        this.fetcher = fetcher;
        executor = new ThreadPoolExecutor(
                0,
                1,
                IDLE_THREAD_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                CallbackGuard.createThreadFactory("nauset-key-directory"));
    }

    /** A run uses the credentials of its first caller. If those are refused, the other callers get a further run. */
    synchronized CompletableFuture<KeyDirectory> requestRun(Credentials credentials) {
        if (waitingRun == null) {
            try {
                waitingRun = new Run(
                        credentials.getCaller(), CompletableFuture.supplyAsync(() -> runFetch(credentials), executor));
            } catch (RejectedExecutionException exception) {
                return CompletableFuture.failedFuture(createClosedError());
            }
        }
        boolean usesOwnCredentials = waitingRun.caller().equals(credentials.getCaller());
        return GuardedFuture.createCopy(waitingRun
                .result()
                .exceptionallyCompose(failure -> !usesOwnCredentials && isCredentialsError(failure)
                        ? requestRun(credentials)
                        : CompletableFuture.failedFuture(failure)));
    }

    /** The waiting run still starts, and must notice the closure by itself. */
    @Override
    public void close() {
        executor.shutdown();
    }

    static ClientException createClosedError() {
        return new ClientException(ErrorCode.UNAVAILABLE, "the ClientContext is closed");
    }

    static boolean isCredentialsError(Throwable failure) {
        return failure.getCause() instanceof ClientException error
                && (error.getCode() == ErrorCode.REVOKED || error.getCode() == ErrorCode.NOT_ENROLLED);
    }

    private KeyDirectory runFetch(Credentials credentials) {
        // Callers that arrive meanwhile share this run.
        Uninterruptibles.sleepUninterruptibly(nextRunNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        synchronized (this) {
            waitingRun = null;
        }
        try {
            KeyDirectory result = fetcher.apply(credentials);
            failureCount = 0;
            return result;
        } catch (RuntimeException exception) {
            nextRunNanos =
                    System.nanoTime() + Backoff.computeDelayNanos(MIN_RETRY_NANOS, failureCount++, MAX_RETRY_NANOS);
            throw exception;
        }
    }
}
