package org.nauset.simulator.workload;

import java.util.List;
import java.util.function.Consumer;
import org.nauset.protocol.api.CreditCost;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.grpc.Credit;
import org.nauset.protocol.grpc.CreditRequest;
import org.nauset.validator.submission.CreditAccount;
import org.nauset.validator.submission.CreditAllocator;

/** A simulated Submit stream's account at the production allocator. */
final class SimulatedCredit implements CreditAccount.Listener {
    private final CreditAllocator allocator;
    private final CreditAccount account;
    private final Consumer<Credit> creditHandler;

    SimulatedCredit(CreditAllocator allocator, int memberIndex, Consumer<Credit> creditHandler) {
        this.allocator = allocator;
        this.creditHandler = creditHandler;
        account = allocator.openAccount(memberIndex, 0, this);
    }

    boolean isOverdrawn() {
        return allocator.isOverdrawn(account);
    }

    void recordRequest(List<Envelope> envelopes, CreditRequest request) {
        allocator.recordRequest(
                account,
                envelopes.stream().mapToLong(CreditCost::computeCost).sum(),
                envelopes.isEmpty() ? 0 : CreditCost.computeCost(envelopes.getLast()),
                request);
    }

    void closeAccount() {
        allocator.closeAccount(account);
    }

    @Override
    public void handleCredit(Credit credit) {
        creditHandler.accept(credit);
    }

    /** The connection polls {@link #isOverdrawn}. */
    @Override
    public void handleRepayment() {}
}
