package org.nauset.validator.submission;

import java.util.HashMap;
import java.util.Map;
import org.nauset.protocol.encoding.Digest;

/** Counts each gateway's queued envelopes, so that a member's busy gateways cannot starve its others. Not thread-safe. */
final class GatewayShares {
    /** Only gateways with a queued envelope. */
    private final Map<Digest, Integer> countsByGateway = new HashMap<>();

    private final int[] envelopeCountsByMember;
    private final int[] gatewayCountsByMember;

    GatewayShares(int memberCount) {
        envelopeCountsByMember = new int[memberCount];
        gatewayCountsByMember = new int[memberCount];
    }

    /**
     * Whether the gateway has at most half the mean count of its member's queued gateways. Admitting those cannot raise
     * the mean without bound, as admitting all below the mean would.
     */
    boolean isBelowShare(Digest gatewayId, int memberIndex) {
        return 2L * countsByGateway.getOrDefault(gatewayId, 0) * gatewayCountsByMember[memberIndex]
                <= envelopeCountsByMember[memberIndex];
    }

    void recordQueued(Submission submission) {
        envelopeCountsByMember[submission.memberIndex]++;
        if (countsByGateway.merge(submission.envelope.getClientId(), 1, Integer::sum) == 1) {
            gatewayCountsByMember[submission.memberIndex]++;
        }
    }

    void recordTaken(Submission submission) {
        envelopeCountsByMember[submission.memberIndex]--;
        if (countsByGateway.computeIfPresent(
                        submission.envelope.getClientId(), (_, count) -> count == 1 ? null : count - 1)
                == null) {
            gatewayCountsByMember[submission.memberIndex]--;
        }
    }
}
