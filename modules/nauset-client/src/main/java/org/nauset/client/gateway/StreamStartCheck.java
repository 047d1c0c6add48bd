package org.nauset.client.gateway;

import java.util.BitSet;

/**
 * Keeps a gateway from signing while its receipt stream may start at a pruned ordinal. It would close with PRUNED, and report no
 * outcome for payments that are final. One receipt, or one status without a further receipt, ends the check.
 */
final class StreamStartCheck {
    /**
     * Covers a new link, and the 0.5 s that a validator takes to answer PRUNED. It bounds the delay from a liar that reports receipts, and
     * then withholds them. PRUNED closes a liar's link, so another one then gets the stream.
     */
    private static final long ANSWER_TIMEOUT_MILLIS = 1500;

    private final BitSet prunedValidators = new BitSet();

    /** The lowest that any validator has reported. */
    private long minNextOrdinal = Long.MAX_VALUE;

    private long endMillis = Long.MIN_VALUE;
    private boolean hasReceipt;

    void recordStatus(long nextOrdinal, long nowMillis) {
        if (minNextOrdinal == Long.MAX_VALUE) {
            endMillis = Math.max(endMillis, nowMillis + ANSWER_TIMEOUT_MILLIS);
        }
        minNextOrdinal = Math.min(Math.min(minNextOrdinal, nextOrdinal), Long.MAX_VALUE - 1);
    }

    void recordPrunedAnswer(int validatorIndex, int faultBound, long nowMillis) {
        prunedValidators.set(validatorIndex);
        endMillis = prunedValidators.cardinality() > faultBound ? Long.MAX_VALUE : nowMillis + ANSWER_TIMEOUT_MILLIS;
    }

    void recordReceipt() {
        hasReceipt = true;
    }

    /** Until when nothing may be signed, if the first receipt that the gateway needs has requiredOrdinal. */
    long computeEndMillis(long requiredOrdinal) {
        return hasReceipt || minNextOrdinal <= requiredOrdinal ? Long.MIN_VALUE : endMillis;
    }
}
