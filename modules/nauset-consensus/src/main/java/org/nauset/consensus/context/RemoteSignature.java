package org.nauset.consensus.context;

import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.protocol.crypto.KeyUnavailableException;

/** One signature of a remote key. A worker repeats the same operation until the key answers. */
public final class RemoteSignature<T> {
    private final CoreContext context;
    private final Supplier<T> operation;
    private @Nullable T result;
    private long retryMillis = Long.MAX_VALUE;

    /** @param operation signs an immutable message */
    public RemoteSignature(CoreContext context, Supplier<T> operation) {
        this.context = context;
        this.operation = operation;
        startTask();
    }

    /** After null, call it again in each step, and at {@link #getRetryMillis}. */
    public @Nullable T pollResult() {
        if (context.getNowMillis() >= retryMillis) {
            startTask();
        }
        return result;
    }

    public long getRetryMillis() {
        return retryMillis;
    }

    private void startTask() {
        retryMillis = Long.MAX_VALUE;
        context.ports().tasks().runTask(TaskRunner.Priority.SIGNING, this::tryOperation, signed -> {
            result = signed.orElse(null);
            if (result == null) {
                retryMillis = context.getNowMillis() + KeyUnavailableException.RETRY_DELAY_MILLIS;
            }
        });
    }

    private Optional<T> tryOperation() {
        try {
            return Optional.of(operation.get());
        } catch (KeyUnavailableException loggedByTheKey) {
            return Optional.empty();
        }
    }
}
