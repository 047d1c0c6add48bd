package org.nauset.client.concurrent;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** A future for the application. Waiting for it in a callback fails instead of deadlocking. */
public class GuardedFuture<T extends @Nullable Object> extends CompletableFuture<T> {
    public GuardedFuture() {}

    /** Completing or cancelling the result does not affect source. */
    @SuppressWarnings("FutureReturnValueIgnored") // The callback passes the failure on.
    public static <T extends @Nullable Object> CompletableFuture<T> createCopy(CompletableFuture<T> source) {
        GuardedFuture<T> copy = new GuardedFuture<>();
        source.whenComplete((result, failure) -> {
            if (failure == null) {
                copy.complete(result);
            } else {
                copy.completeExceptionally(failure);
            }
        });
        return copy;
    }

    @Override
    public <U extends @Nullable Object> CompletableFuture<U> newIncompleteFuture() {
        return new GuardedFuture<>();
    }

    @Override
    public T join() {
        checkMayWait();
        return super.join();
    }

    @Override
    public T get() throws InterruptedException, ExecutionException {
        checkMayWait();
        return super.get();
    }

    @Override
    public T get(long timeout, TimeUnit unit) throws InterruptedException, ExecutionException, TimeoutException {
        checkMayWait();
        return super.get(timeout, unit);
    }

    private void checkMayWait() {
        if (!isDone()) {
            CallbackGuard.checkMayBlock("Waiting for a gateway's future");
        }
    }
}
