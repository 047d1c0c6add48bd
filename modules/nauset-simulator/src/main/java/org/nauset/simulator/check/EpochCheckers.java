package org.nauset.simulator.check;

import org.nauset.protocol.genesis.Committee;

/** The checkers of one epoch's units. They name validators by committee index. */
public record EpochCheckers(
        Committee committee, SigningChecker signing, BlockTimeChecker blockTime, VoteChecker votes) {
    public void recordDiskLoss(int memberIndex) {
        if (committee.findMember(memberIndex) != null) {
            signing.recordDiskLoss(committee.findCommitteeIndex(memberIndex));
        }
    }
}
