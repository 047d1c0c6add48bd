package org.nauset.validator.submission;

import org.nauset.protocol.grpc.Credit;

/** The credit of one Submit stream. Costs and limits count from its start. The {@link CreditAllocator} guards all fields. */
public final class CreditAccount {
    /** Called in order under the allocator's lock, on any thread, so it must only schedule work. */
    public interface Listener {
        void handleCredit(Credit credit);

        /** The stream has repaid the credit that it overdrew, and may be read again. */
        void handleRepayment();
    }

    /** The standing credit includes what the stream has sent in this time, which exceeds any round trip. */
    private static final double STANDING_MILLIS = 1000;

    final MemberCredit member;
    final Listener listener;
    long receivedCost;
    /** Below receivedCost while the stream is overdrawn. */
    long limit;
    /** The highest limit so far. Requests within it may have been sent before the gateway learned of a lower one. */
    long promisedLimit;
    /** What the stream waits for. */
    long requestedCost;
    /** The grant that the stream has yet to use. */
    long reservedCost;

    long grantMillis;
    /** As the gateway last learned it. */
    Credit.Supply supply = Credit.Supply.STANDING;
    /** False for a client that knows no credit. */
    boolean receivesCredit;

    boolean isOverdrawn;

    private final DecayingRate rate = new DecayingRate(STANDING_MILLIS);
    private long requestMillis;
    /** As the gateway last learned it. */
    private int batchMillis;

    CreditAccount(MemberCredit member, Listener listener, long initialLimit, long nowMillis) {
        this.member = member;
        this.listener = listener;
        limit = initialLimit;
        promisedLimit = initialLimit;
        requestMillis = nowMillis;
    }

    void recordRequest(long cost, long nowMillis) {
        receivedCost += cost;
        rate.recordAmount((double) cost, (double) (nowMillis - requestMillis));
        requestMillis = nowMillis;
    }

    /** A response costs a packet, so only a change by a factor of two justifies one. */
    boolean isBatchIntervalOutdated(int newBatchMillis) {
        return newBatchMillis > 2 * batchMillis || batchMillis > 2 * newBatchMillis;
    }

    long getRecentCost() {
        return (long) (rate.getAmountPerMilli() * STANDING_MILLIS);
    }

    /** Tells the gateway, if it knows credit, and ends an overdraft that the limit covers. */
    void publishLimit(long newLimit, Credit.Supply newSupply, int newBatchMillis) {
        limit = newLimit;
        promisedLimit = Math.max(promisedLimit, newLimit);
        supply = newSupply;
        batchMillis = newBatchMillis;
        if (receivesCredit && limit >= receivedCost) {
            listener.handleCredit(Credit.newBuilder()
                    .setLimit(limit)
                    .setSupply(supply)
                    .setBatchMillis(batchMillis)
                    .build());
        }
        if (isOverdrawn && limit >= receivedCost) {
            isOverdrawn = false;
            listener.handleRepayment();
        }
    }
}
