package org.nauset.validator.submission;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.Digest;

/** Tracks each gateway's queued envelopes, so that a member's busy gateways cannot starve its others. The member's own key counts as one more gateway. Not thread-safe. */
final class GatewayShares {
    private static final class QueuedGateway {
        int envelopeCount;
        Submission newest;

        QueuedGateway(Submission first) {
            newest = first;
        }
    }

    private final Map<Digest, QueuedGateway> gatewaysById = new HashMap<>();
    private int[] envelopeCountsByMember = {};
    private int[] gatewayCountsByMember = {};

    void growTables(int memberIndexCount) {
        envelopeCountsByMember = Arrays.copyOf(envelopeCountsByMember, memberIndexCount);
        gatewayCountsByMember = Arrays.copyOf(gatewayCountsByMember, memberIndexCount);
    }

    /**
     * Whether the gateway has at most half the mean count of its member's queued gateways. Admitting those cannot raise
     * the mean without bound, as admitting all below the mean would.
     */
    boolean isBelowShare(Digest gatewayId, int memberIndex) {
        QueuedGateway gateway = gatewaysById.get(gatewayId);
        return gateway == null
                || 2L * gateway.envelopeCount * gatewayCountsByMember[memberIndex]
                        <= envelopeCountsByMember[memberIndex];
    }

    boolean hasQueuedEnvelope(Digest gatewayId) {
        return gatewaysById.containsKey(gatewayId);
    }

    /** Returns the gateway's newest queued submission, or null if there is none or its run is full. */
    @Nullable
    Submission findOpenRunTail(Digest gatewayId) {
        QueuedGateway gateway = gatewaysById.get(gatewayId);
        return gateway == null || gateway.newest.run.isFull() ? null : gateway.newest;
    }

    void recordQueued(Submission submission) {
        envelopeCountsByMember[submission.memberIndex]++;
        QueuedGateway gateway = gatewaysById.computeIfAbsent(submission.signerId, _ -> new QueuedGateway(submission));
        if (gateway.envelopeCount++ == 0) {
            gatewayCountsByMember[submission.memberIndex]++;
        } else if (submission.compareTo(gateway.newest) > 0) {
            gateway.newest = submission;
        }
    }

    void recordTaken(Submission submission) {
        envelopeCountsByMember[submission.memberIndex]--;
        Digest gatewayId = submission.signerId;
        if (--Objects.requireNonNull(gatewaysById.get(gatewayId)).envelopeCount == 0) {
            gatewaysById.remove(gatewayId);
            gatewayCountsByMember[submission.memberIndex]--;
        }
    }
}
