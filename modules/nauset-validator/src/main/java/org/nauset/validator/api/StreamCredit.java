package org.nauset.validator.api;

import org.nauset.protocol.api.CreditCost;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.grpc.Credit;
import org.nauset.protocol.grpc.SubmitRequest;
import org.nauset.protocol.grpc.SubmitResponse;
import org.nauset.validator.submission.CreditAccount;
import org.nauset.validator.submission.CreditAllocator;

/** Connects one Submit stream to the {@link CreditAllocator}. It runs on the connection's event loop, except as a listener. */
final class StreamCredit implements CreditAccount.Listener {
    private final CreditAllocator allocator;
    private final ResponseStream<SubmitResponse> responses;
    private final ClientConnection connection;
    private final CreditAccount account;
    /** Of the current request. */
    private long requestCost;

    private long lastEnvelopeCost;
    private boolean isSuspended;

    /** Must be called while gRPC starts the call. */
    StreamCredit(CreditAllocator allocator, ResponseStream<SubmitResponse> responses) {
        this.allocator = allocator;
        this.responses = responses;
        connection = responses.getSession().connection();
        account = allocator.openAccount(
                responses.getSession().caller().memberIndex(), connection.takePromisedCredit(), this);
        CallSession.runAtEndOfCall(() -> connection.scheduleTask(this::closeAccount, 0));
    }

    void recordEnvelope(Envelope envelope) {
        lastEnvelopeCost = CreditCost.computeCost(envelope);
        requestCost += lastEnvelopeCost;
    }

    boolean permitsLastEnvelope() {
        return allocator.permitsEnvelope(account, requestCost - lastEnvelopeCost);
    }

    /**
     * Call after the request's envelopes have been queued or refused.
     *
     * @param isAvailable false if the validator refuses every envelope
     */
    void recordRequest(SubmitRequest request, boolean isAvailable, boolean isLagging) {
        if (isLagging) {
            allocator.recordLag();
        }
        long cost = requestCost;
        requestCost = 0;
        if (isAvailable) {
            setSuspended(!allocator.recordRequest(
                    account, cost, lastEnvelopeCost, request.hasCreditRequest() ? request.getCreditRequest() : null));
        } else {
            allocator.recordUnavailableRequest(account, cost, request.hasCreditRequest());
            setSuspended(false);
        }
        if (allocator.tryStartLoopProbe()) {
            connection.scheduleTask(allocator::endLoopProbe, 0);
        }
    }

    @Override
    public void handleCredit(Credit credit) {
        connection.scheduleTask(
                () -> responses.sendMessage(
                        SubmitResponse.newBuilder().setCredit(credit).build()),
                0);
    }

    /** The stream may be overdrawn again when the task runs. */
    @Override
    public void handleRepayment() {
        connection.scheduleTask(() -> setSuspended(isSuspended && allocator.isOverdrawn(account)), 0);
    }

    private void closeAccount() {
        allocator.closeAccount(account);
        setSuspended(false);
    }

    private void setSuspended(boolean shouldSuspend) {
        if (isSuspended != shouldSuspend) {
            isSuspended = shouldSuspend;
            connection.addSuspensions(shouldSuspend ? 1 : -1);
        }
    }
}
