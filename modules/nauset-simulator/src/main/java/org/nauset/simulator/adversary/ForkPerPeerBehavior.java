package org.nauset.simulator.adversary;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.unit.SignedHeader;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitReference;

/**
 * Gives each honest peer its own variant of one unit, and no second variant that would prove the fork. The variants keep the
 * payload, so a flood makes them full.
 */
final class ForkPerPeerBehavior implements ByzantineBehavior {
    private static final int MAX_STAGING_UNIT_COUNT = 12;

    private final AdversaryContext context;
    private final Map<Integer, UnitMessage> variantsByPeer = new HashMap<>();
    private List<UnitReference> parents = List.of();
    private int unitCount;
    private long forkRound = Long.MAX_VALUE;

    ForkPerPeerBehavior(AdversaryContext context) {
        this.context = context;
    }

    @Override
    public List<SignedHeader> selectParents(List<SignedHeader> admitted, List<SignedHeader> selected) {
        if (forkRound == Long.MAX_VALUE && !selected.isEmpty()) {
            unitCount++;
            parents = admitted.stream().map(SignedHeader::getReference).toList();
        }
        return selected;
    }

    @Override
    public void sendMessage(int peer, PeerMessage message, MessageSender sender) {
        Unit ownUnit = context.findOwnUnit(message);
        if (ownUnit != null && forkRound == Long.MAX_VALUE && shouldFork(ownUnit)) {
            forkRound = ownUnit.getHeader().round();
        }
        SignedHeader header = PeerMessages.findUnitHeader(message);
        if (header == null
                || context.isColluder(peer)
                || header.getHeader().round() < forkRound
                || !context.isColluder(header.getHeader().creator())) {
            sender.sendMessage(peer, message);
        } else if (ownUnit != null && ownUnit.getHeader().round() == forkRound) {
            sender.sendMessage(
                    peer,
                    variantsByPeer.computeIfAbsent(
                            peer, _ -> context.signUnit(context.ownIndex(), forkRound, parents, ownUnit.payload())));
        }
    }

    /** The first unit of a flood is not full, nor are those that are created while its first payload is staged. */
    private boolean shouldFork(Unit unit) {
        Committee committee = context.cluster().getCommittee();
        return unitCount > 1
                && unit.getHeader().round() == parents.getFirst().round() + 1
                && (!committee.getRules().hasStagedPayloads()
                        || unitCount > MAX_STAGING_UNIT_COUNT
                        || unit.payload().getLength() > committee.parameters().maxUnitBytes() / 16);
    }
}
