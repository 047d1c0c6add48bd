package org.nauset.validator.api;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.nauset.validator.api.fairness.FairExecutor;

/** A short piece of one call's work, which runs on a {@link FairExecutor} each time that it is requested. */
final class CallStep {
    @FunctionalInterface
    interface Action {
        void runStep() throws RefusalException;
    }

    private final Consumer<Throwable> failureHandler;
    private final FairExecutor executor;
    private final ResponseStream<?> responses;
    private final Action action;
    private final Runnable task = this::runAction;
    private final AtomicBoolean isRetryScheduled = new AtomicBoolean();

    /** Must be called while gRPC starts the call. */
    CallStep(ApiContext context, FairExecutor executor, ResponseStream<?> responses, Action action) {
        failureHandler = context.failureHandler();
        this.executor = executor;
        this.responses = responses;
        this.action = action;
        CallSession.runAtEndOfCall(
                () -> executor.cancelTask(responses.getSession().account(), task));
    }

    /** Thread-safe. A run starts after this call, unless the call has ended. */
    void requestStep() {
        if (!responses.isClosed()) {
            executor.submitTask(responses.getSession().account(), task);
        }
    }

    void scheduleRetry(ArchiveMiss miss) {
        if (!isRetryScheduled.compareAndSet(false, true)) {
            return;
        }
        Runnable retry = () -> {
            isRetryScheduled.set(false);
            requestStep();
        };
        responses.getSession().connection().scheduleTask(retry, miss.computeRetryDelayMillis());
    }

    private void runAction() {
        try {
            if (!responses.isClosed()) {
                action.runStep();
            }
        } catch (RefusalException refusal) {
            responses.failCall(refusal.getError());
        } catch (RuntimeException | Error failure) {
            failureHandler.accept(failure);
            responses.failCall(ServiceStatus.createUnavailableError("this validator cannot read its archive"));
        }
    }
}
