package org.nauset.simulator.adversary;

import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.StagedPayload;

/** Gives each of the liars' staged payloads only to the honest validators that its confirmation needs, and to other ones each time. */
final class WithholdPayloadsBehavior implements ByzantineBehavior {
    private final AdversaryContext context;
    private final VictimRanking ranking;

    WithholdPayloadsBehavior(AdversaryContext context) {
        this.context = context;
        ranking = new VictimRanking(context);
    }

    @Override
    public void sendMessage(int peer, PeerMessage message, MessageSender sender) {
        if (message instanceof StagedPayload staged
                && !context.isColluder(peer)
                && context.isColluder(staged.creator())
                && !ranking.isNeededHolder(peer, staged.creator(), staged.round())) {
            context.countLie("withheld_payloads");
        } else {
            sender.sendMessage(peer, message);
        }
    }
}
