package org.nauset.simulator.adversary;

import org.nauset.consensus.message.PeerMessage;

/** Sends honest peers nothing. The liar still follows the order, so it remains active and gateways keep using it. */
record SilenceBehavior(AdversaryContext context) implements ByzantineBehavior {
    @Override
    public void sendMessage(int peer, PeerMessage message, MessageSender sender) {
        if (context.isColluder(peer)) {
            sender.sendMessage(peer, message);
        }
    }
}
