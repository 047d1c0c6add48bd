package org.nauset.simulator.adversary;

import org.nauset.consensus.message.PayloadVotes;
import org.nauset.consensus.message.PeerMessage;

/** Confirms each payload at once, and only to its creator, whose unit then reaches peers that still lack the confirmations. */
record ConfirmToCreatorBehavior(AdversaryContext context) implements ByzantineBehavior {
    @Override
    public void sendMessage(int peer, PeerMessage message, MessageSender sender) {
        if (message instanceof PayloadVotes votes) {
            context.countLie("confirmations_to_creators");
            PeerMessages.sendVotes(
                    peer,
                    votes,
                    sender,
                    vote -> vote.key().creator() == peer ? PayloadVotes.HELD | PayloadVotes.CONFIRMED : 0);
        } else {
            sender.sendMessage(peer, message);
        }
    }
}
