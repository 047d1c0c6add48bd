package org.nauset.client.internal.routing;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.client.Delivery;
import org.nauset.protocol.api.CreditCost;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;

/** An envelope that the router sends until it is final or withdrawn. */
final class RoutedEnvelope extends SendHistory {
    private static final int MAX_RECORDED_VALIDATORS = 8;

    /** Without a signature. */
    final Envelope envelope;

    @Nullable
    Envelope signedEnvelope;
    /** True until credit covers it, and its signing starts. */
    boolean needsSignature = true;

    /** True while it waits for a link. */
    boolean isQueued;

    final int creditCost;
    final long key;
    /** True if an earlier process may have sent it, so that the time to its receipt measures nothing. */
    final boolean isResumed;

    final long addedMillis;
    /** True if it has waited through an outage, and yields to envelopes that can still be final in time. */
    boolean isDeferred;

    boolean isFinished;

    // Only for diagnosis.
    private List<Integer> validatorIndexes = List.of();
    private int transmissionCount;
    private long firstTransmissionMillis;

    RoutedEnvelope(Envelope envelope, boolean isResumed, long nowMillis) {
        super(nowMillis, false);
        creditCost = CreditCost.computeCost(envelope);
        this.isResumed = isResumed;
        this.envelope = envelope;
        key = computeKey(envelope);
        addedMillis = nowMillis;
    }

    static long computeKey(Envelope envelope) {
        return computeKey(envelope.getFirstSequence(), envelope.getKind().getCode());
    }

    /** An instruction and its cancellation can be open together. Sequence numbers are below 2^62. */
    static long computeKey(long firstSequence, int kindCode) {
        if (kindCode == EntryKind.OPEN_SESSION.getCode()) {
            return -1;
        }
        return firstSequence * 2 + (kindCode == EntryKind.CANCELLATION.getCode() ? 1 : 0);
    }

    void recordTransmission(int validatorIndex, long nowMillis) {
        if (transmissionCount++ == 0) {
            firstTransmissionMillis = nowMillis;
            validatorIndexes = List.of(validatorIndex);
        } else {
            validatorIndexes = Stream.concat(validatorIndexes.stream(), Stream.of(validatorIndex))
                    .skip(transmissionCount > MAX_RECORDED_VALIDATORS ? 1 : 0)
                    .toList();
        }
    }

    /** Null before the first transmission. */
    @Nullable
    Delivery describeDelivery(long nowMillis) {
        return transmissionCount == 0
                ? null
                : new Delivery(
                        validatorIndexes,
                        transmissionCount - 1,
                        firstTransmissionMillis - addedMillis,
                        nowMillis - firstTransmissionMillis);
    }

    int getSizeBytes() {
        return envelope.getEncoded().getLength();
    }

    int getInstructionCount() {
        return envelope.getPayloads().size();
    }

    /** A new instruction yields to what is late already, may unblock others, or is committed in a durable gateway's journal. */
    boolean hasPriority() {
        return !needsSignature
                || isResumed
                || envelope.getKind() != EntryKind.INSTRUCTION
                || !envelope.getSessionId().isNone();
    }
}
