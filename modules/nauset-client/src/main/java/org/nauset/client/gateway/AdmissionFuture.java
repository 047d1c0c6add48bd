package org.nauset.client.gateway;

import java.util.concurrent.atomic.AtomicBoolean;
import org.nauset.client.concurrent.GuardedFuture;

/**
 * The result of {@link Gateway#submitAsync}. Either its admission or a completion, such as the caller's timeout, claims it first.
 * So an instruction that the application has recorded is never reported as unsigned, unless the recorder has thrown.
 */
final class AdmissionFuture extends GuardedFuture<Submission> {
    private final AtomicBoolean isClaimed = new AtomicBoolean();

    /** After true, the caller must call {@link #completeAdmission} or {@link #failAdmission}. */
    boolean tryClaim() {
        return !isClaimed.getAndSet(true);
    }

    boolean completeAdmission(Submission submission) {
        return super.complete(submission);
    }

    void failAdmission(Throwable failure) {
        super.completeExceptionally(failure);
    }

    @Override
    public boolean complete(Submission value) {
        return tryClaim() && super.complete(value);
    }

    @Override
    public boolean completeExceptionally(Throwable failure) {
        return tryClaim() && super.completeExceptionally(failure);
    }

    @Override
    public boolean cancel(boolean mayInterruptIfRunning) {
        return tryClaim() ? super.cancel(mayInterruptIfRunning) : isCancelled();
    }
}
