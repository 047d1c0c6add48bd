package org.nauset.simulator.adversary;

import com.google.common.base.Suppliers;
import java.util.List;
import java.util.function.Supplier;
import org.nauset.consensus.message.PayloadKey;
import org.nauset.consensus.message.PayloadVotes;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.StagedPayload;
import org.nauset.consensus.message.VerifiedPayload;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitPayload;

/** Stages a full payload for every round that peers accept, ignores their windows, and uses none. */
final class PayloadFloodBehavior implements ByzantineBehavior {
    /** Just within what peers accept. */
    private static final int ROUNDS_AHEAD = 20;
    /** Only one is for a new round in the long run, and the others fill the downlink. */
    private static final int PAYLOADS_PER_UNIT = 3;

    private final AdversaryContext context;
    private final ByzantineBehavior flood;
    private final Supplier<VerifiedPayload> payload;
    private boolean isEnrolled;

    PayloadFloodBehavior(AdversaryContext context, ByzantineBehavior flood) {
        this.context = context;
        this.flood = flood;
        payload = Suppliers.memoize(() -> VerifiedPayload.parse(
                UnitPayload.encode(flood.rewriteEnvelopes(List.of())),
                context.cluster().getCommittee()));
    }

    /** Peers accept one payload per round, which the flood has taken. */
    @Override
    public boolean stagesPayloads(boolean isStaging) {
        return false;
    }

    @Override
    public List<Envelope> rewriteEnvelopes(List<Envelope> envelopes) {
        boolean wasEnrolled = isEnrolled;
        isEnrolled = true;
        return wasEnrolled ? envelopes : flood.rewriteEnvelopes(envelopes);
    }

    @Override
    public void sendMessage(int peer, PeerMessage message, MessageSender sender) {
        sender.sendMessage(peer, message);
        Unit unit = context.findOwnUnit(message);
        if (unit == null
                || !isEnrolled
                || !context.cluster().getCommittee().getRules().hasStagedPayloads()) {
            return;
        }
        for (int index = 0; index < PAYLOADS_PER_UNIT; index++) {
            long round = unit.getHeader().round() + ROUNDS_AHEAD * index / (PAYLOADS_PER_UNIT - 1);
            PayloadKey key =
                    new PayloadKey(context.ownIndex(), round, payload.get().digest());
            context.countLie("unused_payloads");
            sender.sendMessage(
                    peer, new StagedPayload(key.creator(), round, payload.get().encoded()));
            sender.sendMessage(
                    peer,
                    new PayloadVotes(List.of(new PayloadVotes.Vote(
                            key, PayloadVotes.HELD | PayloadVotes.CONFIRMED | PayloadVotes.QUERY))));
        }
    }
}
