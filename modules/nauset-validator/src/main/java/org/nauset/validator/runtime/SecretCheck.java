package org.nauset.validator.runtime;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.control.Epoch;

/** Tells /maintenancez whether a restart would find the validator's secrets, although the HSM may be slower than a request. Thread-safe. */
final class SecretCheck {
    /** How long a finished check answers the requests whose own check is late. */
    private static final long MAX_RESULT_AGE_NANOS = TimeUnit.MINUTES.toNanos(1);

    private static final String UNKNOWN_RESULT =
            "the check of the wrapping keys waits for the HSM; repeat the request within a minute";

    private record Result(@Nullable String obstacle, long endNanos) {}

    private final Function<Epoch, @Nullable String> lostSecretFinder;
    private final Executor executor;
    private final Duration timeout;
    private final LongSupplier nanoClock;
    private CompletableFuture<Result> check;
    private Result previousResult;

    /** @param lostSecretFinder returns why the validator could not start again in an epoch, or null. It runs on executor. */
    SecretCheck(
            Function<Epoch, @Nullable String> lostSecretFinder,
            Executor executor,
            Duration timeout,
            LongSupplier nanoClock) {
        this.lostSecretFinder = lostSecretFinder;
        this.executor = executor;
        this.timeout = timeout;
        this.nanoClock = nanoClock;
        previousResult = new Result(UNKNOWN_RESULT, nanoClock.getAsLong());
        check = CompletableFuture.completedFuture(previousResult);
    }

    /** Returns null if a current or recent check has found no lost secret. Blocks for at most the timeout. */
    synchronized @Nullable String findObstacle(Epoch epoch) {
        if (check.isDone()) {
            previousResult = check.isCompletedExceptionally() ? previousResult : check.join();
            check = CompletableFuture.supplyAsync(
                    () -> new Result(lostSecretFinder.apply(epoch), nanoClock.getAsLong()), executor);
        }
        Result result = check.copy()
                .completeOnTimeout(previousResult, timeout.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        return nanoClock.getAsLong() - result.endNanos() <= MAX_RESULT_AGE_NANOS ? result.obstacle() : UNKNOWN_RESULT;
    }
}
