package org.nauset.simulator.adversary;

import org.nauset.consensus.message.Acknowledgement;
import org.nauset.consensus.message.PayloadKey;
import org.nauset.consensus.message.PayloadVotes;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.protocol.encoding.Digest;

/**
 * Reports every honest unit as full and fetched, so that one honest fetch makes its creator suspect, and acknowledges invented units. It
 * confirms every staged payload at once, and then votes for invented ones, also in the same slots.
 */
record FalseAcknowledgementsBehavior(AdversaryContext context) implements ByzantineBehavior {
    private static final int MAX_ROUNDS_AHEAD = 32;
    private static final int ALL_FLAGS = PayloadVotes.HELD | PayloadVotes.CONFIRMED | PayloadVotes.QUERY;

    @Override
    public void sendMessage(int peer, PeerMessage message, MessageSender sender) {
        if (message instanceof PayloadVotes votes && !context.isColluder(peer)) {
            context.countLie("false_votes");
            PeerMessages.sendVotes(peer, votes, sender, _ -> ALL_FLAGS);
            sender.sendMessage(
                    peer,
                    new PayloadVotes(
                            votes.votes().stream().map(this::inventVote).toList()));
            return;
        }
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

    /** All liars invent the same digest. */
    private PayloadVotes.Vote inventVote(PayloadVotes.Vote vote) {
        PayloadKey key = vote.key();
        long round = key.round()
                + (context.random().nextBoolean() ? 0 : context.random().nextInt(1, MAX_ROUNDS_AHEAD));
        return new PayloadVotes.Vote(new PayloadKey(key.creator(), round, new Digest(round, 0, 0, 0)), ALL_FLAGS);
    }
}
