package org.nauset.simulator.adversary;

import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.UnitMessage;

/** Gives honest peers no unit of another creator, whether they subscribe to it or request it. */
record SilentRelayBehavior(AdversaryContext context) implements ByzantineBehavior {
    @Override
    public void sendMessage(int peer, PeerMessage message, MessageSender sender) {
        if (!(message instanceof UnitMessage) || context.findOwnUnit(message) != null || context.isColluder(peer)) {
            sender.sendMessage(peer, message);
        }
    }
}
