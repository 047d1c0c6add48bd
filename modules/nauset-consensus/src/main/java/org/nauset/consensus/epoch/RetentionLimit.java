package org.nauset.consensus.epoch;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.protocol.control.ChangeState;
import org.nauset.protocol.genesis.Committee;

/**
 * Keeps the blocks that the next committee's quorum may lack. Its members are up to date when they sign the ready record, but
 * the last signer chooses when the epoch ends, and too few current members may remain then to confirm a snapshot to them.
 */
final class RetentionLimit {
    private final int ownMemberIndex;

    /** By member index. A claim does not expire, because a snapshot is durable. */
    private final Map<Integer, Long> snapshotHeights = new HashMap<>();

    RetentionLimit(int ownMemberIndex) {
        this.ownMemberIndex = ownMemberIndex;
    }

    void recordStatus(int memberIndex, PeerStatus status) {
        snapshotHeights.put(memberIndex, status.snapshotHeight());
    }

    /** While a change is preparing, the snapshot height that q' recipients claim, this one included. Otherwise no limit. */
    long computeHeight(ChangeState change) {
        if (change.phase() != ChangeState.Phase.PREPARING && change.phase() != ChangeState.Phase.COMPLETE) {
            return Long.MAX_VALUE;
        }
        Committee next = change.getStart().proposal().committee();
        return next.listRecipients().stream()
                .map(member -> member.memberIndex() == ownMemberIndex
                        ? Long.MAX_VALUE
                        : snapshotHeights.getOrDefault(member.memberIndex(), 0L))
                .sorted(Comparator.reverseOrder())
                .toList()
                .get(next.getQuorumSize() - 1);
    }
}
