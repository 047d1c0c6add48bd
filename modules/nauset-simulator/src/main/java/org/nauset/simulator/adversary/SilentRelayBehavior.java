package org.nauset.simulator.adversary;

import org.nauset.consensus.message.PeerMessage;

/** Gives honest peers no unit or staged payload of another creator, whether they subscribe to it or request it. */
record SilentRelayBehavior(AdversaryContext context) implements ByzantineBehavior {
    @Override
    public void sendMessage(int peer, PeerMessage message, MessageSender sender) {
        int creator = PeerMessages.findCreator(message);
        if (creator < 0 || creator == context.ownIndex() || context.isColluder(peer)) {
            sender.sendMessage(peer, message);
        } else {
            context.countLie("dropped_relays");
        }
    }
}
