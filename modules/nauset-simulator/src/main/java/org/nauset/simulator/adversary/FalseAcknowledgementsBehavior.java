package org.nauset.simulator.adversary;

import org.nauset.consensus.message.Acknowledgement;
import org.nauset.consensus.message.PeerMessage;

/** Reports every honest unit as full and fetched, so that one honest fetch makes its creator suspect, and acknowledges invented units. */
record FalseAcknowledgementsBehavior(AdversaryContext context) implements ByzantineBehavior {
    private static final int MAX_ROUNDS_AHEAD = 32;

    @Override
    public void sendMessage(int peer, PeerMessage message, MessageSender sender) {
        if (!(message instanceof Acknowledgement acknowledgement) || context.isColluder(peer)) {
            sender.sendMessage(peer, message);
            return;
        }
        sender.sendMessage(
                peer,
                new Acknowledgement(acknowledgement.items().stream()
                        .map(item -> new Acknowledgement.Item(
                                item.creator(),
                                item.round(),
                                item.digestPrefix(),
                                !context.isColluder(item.creator()),
                                Acknowledgement.MAX_HEAVY_SIZE))
                        .toList()));
        sender.sendMessage(
                peer,
                new Acknowledgement(acknowledgement.items().stream()
                        .map(item -> new Acknowledgement.Item(
                                item.creator(),
                                item.round() + context.random().nextInt(1, MAX_ROUNDS_AHEAD),
                                context.random().nextLong(),
                                /* isFetched= */ true,
                                Acknowledgement.MAX_HEAVY_SIZE))
                        .toList()));
    }
}
