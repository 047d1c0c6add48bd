package org.nauset.gateway.internal.session;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.concurrent.GuardedFuture;
import org.nauset.client.gateway.Outcome;
import org.nauset.gateway.KeyConflictException;
import org.nauset.gateway.internal.port.PendingRow;
import org.nauset.gateway.internal.port.RequestDigest;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.grpc.ErrorCode;

/** A pending row and the callers that wait for its outcome. */
final class PendingKey {
    /** @param submittedDigest null for a lookup or cancellation */
    private record Waiter(@Nullable RequestDigest submittedDigest, CompletableFuture<Outcome> outcome) {}

    private final List<Waiter> waiters = new ArrayList<>(1);
    /** Only {@link PendingTable} replaces it. */
    PendingRow row;
    /** At the last removal of the completed waiters. */
    private int openWaiterCount;

    PendingKey(PendingRow row) {
        this.row = row;
    }

    static Outcome createOutcome(Receipt receipt) {
        Outcome.Status status = switch (receipt.leaf().kind()) {
            case INSTRUCTION -> Outcome.Status.FINAL;
            case CANCELLATION -> receipt.leaf().isExpiry() ? Outcome.Status.EXPIRED : Outcome.Status.CANCELLED;
            case UNDELIVERABLE -> Outcome.Status.UNDELIVERABLE;
            case REVOCATION -> Outcome.Status.REVOKED;
            default ->
                throw new IllegalStateException(
                        "a receipt with kind=" + receipt.leaf().kind() + " decides no key");
        };
        return new Outcome(status, receipt);
    }

    /** Dependents of one shared future would accumulate while callers poll during an outage. */
    CompletableFuture<Outcome> addWaiter(Request request) {
        if (waiters.size() > 2 * openWaiterCount) {
            waiters.removeIf(waiter -> waiter.outcome().isDone());
            openWaiterCount = waiters.size();
        }
        Waiter waiter = new Waiter(
                request.kind() == Request.Kind.SUBMIT ? request.requestDigest() : null, new GuardedFuture<>());
        waiters.add(waiter);
        return waiter.outcome();
    }

    /** G5: another copy of the journal may have decided the key with other content than the row's. */
    void completeWaiters(Receipt receipt, RequestDigest decidedDigest) {
        Outcome outcome = createOutcome(receipt);
        for (Waiter waiter : waiters) {
            if (waiter.submittedDigest() == null || waiter.submittedDigest().equals(decidedDigest)) {
                waiter.outcome().complete(outcome);
            } else {
                waiter.outcome().completeExceptionally(new KeyConflictException(row.key()));
            }
        }
    }

    void failWaiters(String message) {
        ClientException error = new ClientException(ErrorCode.UNAVAILABLE, message);
        waiters.forEach(waiter -> waiter.outcome().completeExceptionally(error));
    }
}
