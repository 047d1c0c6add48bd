package org.nauset.pkcs11;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Gives library calls a timeout. PKCS#11 cannot cancel a call, so each runs on a thread that its caller can abandon. An abandoned
 * thread is interrupted, which ends only a wait for a lock. Thread-safe.
 */
final class CallExecutor {
    /** Far above a process's concurrent calls. An outage adds at most two abandoned threads per timeout. */
    static final int MAX_THREAD_COUNT = 512;

    private final ExecutorService executor = new ThreadPoolExecutor(
            0,
            MAX_THREAD_COUNT,
            1,
            TimeUnit.MINUTES,
            new SynchronousQueue<>(),
            Thread.ofPlatform().name("nauset-hsm-", 0).daemon().factory());

    /** @throws TimeoutException with a message for the operator. The call may still have its effect later */
    <T> T runCall(Duration timeout, Callable<T> call) throws TimeoutException {
        Future<T> result = startCall(call);
        try {
            return Uninterruptibles.getUninterruptibly(result, timeout);
        } catch (ExecutionException exception) {
            Throwables.throwIfUnchecked(exception.getCause() == null ? exception : exception.getCause());
            throw new IllegalStateException(exception);
        } catch (TimeoutException _) {
            result.cancel(true);
            throw new TimeoutException("a call has not returned within timeoutMillis=" + timeout.toMillis());
        }
    }

    <T> Future<T> startCall(Callable<T> call) throws TimeoutException {
        try {
            return executor.submit(call);
        } catch (RejectedExecutionException _) {
            throw new TimeoutException(
                    "callCount=" + MAX_THREAD_COUNT + " calls have not returned; restart this process");
        }
    }
}
