package org.nauset.simulator.adversary;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.nauset.consensus.dag.Slot;
import org.nauset.consensus.message.PayloadKey;
import org.nauset.consensus.message.PayloadVotes;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.StagedPayload;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.unit.UnitPayload;

/**
 * Gives each staged payload to the honest validators that its confirmation needs, and two other variants to the rest. All liars tell those
 * that they have confirmed the first variant.
 */
final class EquivocatePayloadsBehavior implements ByzantineBehavior {
    private static final int MAX_VARIANT_COUNT = 1024;

    private final AdversaryContext context;
    private final VictimRanking ranking;
    private final SequencedMap<Slot, Digest> variantPrefixes = new LinkedHashMap<>();

    EquivocatePayloadsBehavior(AdversaryContext context) {
        this.context = context;
        ranking = new VictimRanking(context);
    }

    @Override
    public void observeMessage(int peer, VerifiedMessage message) {
        if (message.getMessage() instanceof StagedPayload staged && context.isColluder(staged.creator())) {
            recordVariant(staged);
        }
    }

    @Override
    public void sendMessage(int peer, PeerMessage message, MessageSender sender) {
        switch (message) {
            case StagedPayload staged
            when isVictim(peer, staged.creator(), staged.round()) -> {
                context.countLie("payload_variants");
                recordVariant(staged);
                sender.sendMessage(peer, createVariant(staged, 1));
                sender.sendMessage(peer, createVariant(staged, 2));
            }
            case PayloadVotes(List<PayloadVotes.Vote> votes) ->
                sender.sendMessage(
                        peer,
                        new PayloadVotes(votes.stream()
                                .map(vote -> rewriteVote(peer, vote))
                                .toList()));
            default -> sender.sendMessage(peer, message);
        }
    }

    private PayloadVotes.Vote rewriteVote(int peer, PayloadVotes.Vote vote) {
        PayloadKey key = vote.key();
        Digest prefix = variantPrefixes.get(new Slot(key.round(), key.creator()));
        return prefix == null || vote.hasFlag(PayloadVotes.UNIT) || !isVictim(peer, key.creator(), key.round())
                ? vote
                : new PayloadVotes.Vote(
                        new PayloadKey(key.creator(), key.round(), prefix), PayloadVotes.HELD | PayloadVotes.CONFIRMED);
    }

    private boolean isVictim(int peer, int creator, long round) {
        return context.isColluder(creator)
                && !context.isColluder(peer)
                && !ranking.isNeededHolder(peer, creator, round);
    }

    private void recordVariant(StagedPayload staged) {
        variantPrefixes.computeIfAbsent(
                new Slot(staged.round(), staged.creator()),
                _ -> UnitPayload.computeDigest(createVariant(staged, 1).payload()));
        if (variantPrefixes.size() > MAX_VARIANT_COUNT) {
            variantPrefixes.pollFirstEntry();
        }
    }

    /** The last byte belongs to a signature, so the variant is well formed. */
    private static StagedPayload createVariant(StagedPayload staged, int flippedBits) {
        byte[] payload = staged.payload().toByteArray();
        payload[payload.length - 1] ^= (byte) flippedBits;
        return new StagedPayload(staged.creator(), staged.round(), Bytes.wrap(payload));
    }
}
