package org.nauset.simulator.adversary;

import org.nauset.consensus.message.Acknowledgement;
import org.nauset.consensus.message.PayloadVotes;
import org.nauset.consensus.message.PeerMessage;

/**
 * Acknowledges no honest unit, and the colluders' units only to the first honest validator. That validator then links units
 * that are not linkable anywhere else, and is the only one that peers ask for them.
 */
final class SelectiveAcknowledgementsBehavior implements ByzantineBehavior {
    private final AdversaryContext context;
    private final int recipient;

    SelectiveAcknowledgementsBehavior(AdversaryContext context) {
        this.context = context;
        recipient = context.listHonestPeers().getFirst();
    }

    @Override
    public void sendMessage(int peer, PeerMessage message, MessageSender sender) {
        if (message instanceof PayloadVotes votes && !context.isColluder(peer)) {
            context.countLie("selective_votes");
            PeerMessages.sendVotes(
                    peer,
                    votes,
                    sender,
                    vote -> peer == recipient && context.isColluder(vote.key().creator())
                            ? PayloadVotes.HELD | PayloadVotes.CONFIRMED
                            : 0);
        } else if (!(message instanceof Acknowledgement acknowledgement) || context.isColluder(peer)) {
            sender.sendMessage(peer, message);
        } else if (peer == recipient) {
            sender.sendMessage(
                    peer,
                    new Acknowledgement(acknowledgement.items().stream()
                            .filter(item -> context.isColluder(item.creator()))
                            .toList()));
        }
    }
}
