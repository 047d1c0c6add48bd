package org.nauset.simulator.adversary;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.protocol.unit.SignedHeader;
import org.nauset.protocol.unit.UnitReference;

/**
 * Gives each honest peer its own variant of one unit, and no second variant that would prove the fork. The variants keep the
 * payload, so a flood makes them full.
 */
final class ForkPerPeerBehavior implements ByzantineBehavior {
    private final AdversaryContext context;
    private final Map<Integer, UnitMessage> variantsByPeer = new HashMap<>();
    private List<UnitReference> parents = List.of();
    private int unitCount;

    ForkPerPeerBehavior(AdversaryContext context) {
        this.context = context;
    }

    @Override
    public List<SignedHeader> selectParents(List<SignedHeader> admitted, List<SignedHeader> selected) {
        // The first unit of a flood is not full.
        if (variantsByPeer.isEmpty() && !selected.isEmpty() && unitCount++ > 0) {
            parents = admitted.stream().map(SignedHeader::getReference).toList();
        }
        return selected;
    }

    @Override
    public void sendMessage(int peer, PeerMessage message, MessageSender sender) {
        if (!(message instanceof UnitMessage unitMessage) || parents.isEmpty() || context.isColluder(peer)) {
            sender.sendMessage(peer, message);
            return;
        }
        UnitReference unit = unitMessage.unit().getReference();
        long forkRound = parents.getFirst().round() + 1;
        if (unit.round() < forkRound || !context.isColluder(unit.creator())) {
            sender.sendMessage(peer, message);
        } else if (unit.round() == forkRound && unit.creator() == context.ownIndex()) {
            sender.sendMessage(
                    peer,
                    variantsByPeer.computeIfAbsent(
                            peer,
                            _ -> context.signUnit(
                                    context.ownIndex(),
                                    forkRound,
                                    parents,
                                    unitMessage.unit().payload())));
        }
    }
}
