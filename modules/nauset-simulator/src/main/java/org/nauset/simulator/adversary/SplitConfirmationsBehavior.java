package org.nauset.simulator.adversary;

import org.nauset.consensus.message.PayloadKey;
import org.nauset.consensus.message.PayloadVotes;
import org.nauset.consensus.message.PeerMessage;

/**
 * For each payload, the liars confirm to one honest validator, and vote to f or f + 1. If the payload is also withheld, only those
 * see a quorum of holders.
 */
final class SplitConfirmationsBehavior implements ByzantineBehavior {
    private static final int STALL_INTERVAL_ROUNDS = 32;

    private final AdversaryContext context;
    private final VictimRanking ranking;

    SplitConfirmationsBehavior(AdversaryContext context) {
        this.context = context;
        ranking = new VictimRanking(context);
    }

    @Override
    public void sendMessage(int peer, PeerMessage message, MessageSender sender) {
        if (message instanceof PayloadVotes votes && !context.isColluder(peer)) {
            context.countLie("split_confirmations");
            PeerMessages.sendVotes(peer, votes, sender, vote -> selectFlags(peer, vote.key()));
        } else {
            sender.sendMessage(peer, message);
        }
    }

    /** f + 1 honest confirmations convince every honest validator, and f do not. Most payloads get f + 1, so that floods continue. */
    private int selectFlags(int peer, PayloadKey key) {
        int rank = ranking.computeRank(peer, key.creator(), key.round());
        int recipientCount =
                context.cluster().getCommittee().getFaultBound() + (key.round() % STALL_INTERVAL_ROUNDS == 0 ? 0 : 1);
        return rank == 0 ? PayloadVotes.HELD | PayloadVotes.CONFIRMED : rank < recipientCount ? PayloadVotes.HELD : 0;
    }
}
