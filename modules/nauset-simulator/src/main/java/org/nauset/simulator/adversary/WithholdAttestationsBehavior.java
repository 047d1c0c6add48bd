package org.nauset.simulator.adversary;

import org.nauset.consensus.message.Attestation;
import org.nauset.consensus.message.PeerMessage;

/** Gives honest peers no attestation, so that they check every signature among themselves. */
record WithholdAttestationsBehavior(AdversaryContext context) implements ByzantineBehavior {
    @Override
    public void sendMessage(int peer, PeerMessage message, MessageSender sender) {
        if (!(message instanceof Attestation) || context.isColluder(peer)) {
            sender.sendMessage(peer, message);
        }
    }
}
