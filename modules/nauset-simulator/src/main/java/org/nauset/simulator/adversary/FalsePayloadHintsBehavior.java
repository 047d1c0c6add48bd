package org.nauset.simulator.adversary;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nauset.consensus.message.PayloadKey;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.StagedPayload;
import org.nauset.consensus.message.StagedUnit;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.protocol.encoding.Digest;

/**
 * Votes as a holder, and serves no payload. It relays each header to one honest validator, with an invented key, with the key of the
 * creator's newest payload, or with another clock lead.
 */
final class FalsePayloadHintsBehavior implements ByzantineBehavior {
    private final AdversaryContext context;
    private final List<Integer> honestPeers;
    private final Map<Integer, PayloadKey> newestKeysByCreator = new HashMap<>();

    FalsePayloadHintsBehavior(AdversaryContext context) {
        this.context = context;
        honestPeers = context.listHonestPeers();
    }

    @Override
    public void observeMessage(int peer, VerifiedMessage message) {
        if (message.getMessage() instanceof StagedPayload staged) {
            newestKeysByCreator.put(
                    staged.creator(),
                    new PayloadKey(
                            staged.creator(),
                            staged.round(),
                            message.getPayload().digest()));
        } else if (message.getMessage() instanceof StagedUnit unit
                && peer == unit.key().creator()) {
            context.countLie("false_headers");
            context.ports()
                    .network()
                    .send(honestPeers.get(context.random().nextInt(honestPeers.size())), falsifyHeader(unit));
        }
    }

    @Override
    public void sendMessage(int peer, PeerMessage message, MessageSender sender) {
        if (message instanceof StagedPayload staged
                && staged.creator() != context.ownIndex()
                && !context.isColluder(peer)) {
            context.countLie("unserved_payloads");
        } else {
            sender.sendMessage(peer, message);
        }
    }

    private StagedUnit falsifyHeader(StagedUnit unit) {
        PayloadKey key = unit.key();
        int choice = context.random().nextInt(3);
        return new StagedUnit(
                unit.strongParentDigests(),
                unit.header(),
                switch (choice) {
                    case 0 -> key;
                    case 1 -> newestKeysByCreator.getOrDefault(key.creator(), key);
                    default ->
                        new PayloadKey(
                                key.creator(),
                                key.round(),
                                new Digest(context.random().nextLong(), 0, 0, 0));
                },
                choice == 0 ? unit.clockLeadMillis() ^ 1 : unit.clockLeadMillis());
    }
}
