package org.nauset.simulator.adversary;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.nauset.consensus.dag.Slot;
import org.nauset.consensus.message.FetchRequest;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.unit.SignedHeader;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitReference;

/**
 * Aleph's fork bomb: layers of forks by all the bombers, each variant citing other variants of the layer below. The top
 * layer goes out in place of a real unit, and the layers below are sent to whoever fetches its parents.
 */
final class ForkBombBehavior implements ByzantineBehavior {
    private static final int LAYER_COUNT = 6;

    private final AdversaryContext context;
    private final List<Integer> bombers;
    private final int variantsPerSlot;
    /** The admitted units of recent rounds. */
    private final NavigableMap<Long, List<UnitReference>> recentRounds = new TreeMap<>();

    private final List<UnitMessage> topLayer = new ArrayList<>();
    /** The own variants come last, because the first of them gets this validator muted. */
    private final List<UnitMessage> lowerLayers = new ArrayList<>();

    private final BitSet servedPeers = new BitSet();

    ForkBombBehavior(AdversaryContext context, List<Integer> bombers, int conflictingUnitCount) {
        this.context = context;
        this.bombers = bombers;
        variantsPerSlot = Math.max(2, conflictingUnitCount / (LAYER_COUNT * bombers.size()));
    }

    @Override
    public List<SignedHeader> selectParents(List<SignedHeader> admitted, List<SignedHeader> selected) {
        if (topLayer.isEmpty()) {
            recentRounds.put(
                    admitted.getFirst().getHeader().round(),
                    admitted.stream().map(SignedHeader::getReference).toList());
        }
        return selected;
    }

    @Override
    public void sendMessage(int peer, PeerMessage message, MessageSender sender) {
        Unit unit = context.findOwnUnit(message);
        boolean isTopRound = unit != null
                && recentRounds.size() >= LAYER_COUNT
                && unit.getHeader().round() == recentRounds.lastKey() + 1;
        if (isTopRound && topLayer.isEmpty()) {
            buildLayers();
        }
        sender.sendMessage(peer, isTopRound ? topLayer.get(peer % topLayer.size()) : message);
    }

    @Override
    public void observeMessage(int peer, VerifiedMessage message) {
        if (message.getMessage() instanceof FetchRequest
                && !topLayer.isEmpty()
                && !servedPeers.get(peer)
                && !context.isColluder(peer)) {
            servedPeers.set(peer);
            lowerLayers.forEach(unit -> context.ports().network().send(peer, unit));
        }
    }

    private void buildLayers() {
        Map<Slot, List<UnitReference>> variants = new HashMap<>();
        recentRounds.forEach((parentRound, publicParents) -> {
            boolean isTop = parentRound.equals(recentRounds.lastKey());
            for (int creator : isTop ? List.of(context.ownIndex()) : bombers) {
                for (int index = 0; index < variantsPerSlot; index++) {
                    UnitMessage unit = context.signUnit(
                            creator, parentRound + 1, drawParents(publicParents, variants), Bytes.EMPTY);
                    variants.computeIfAbsent(new Slot(parentRound + 1, creator), _ -> new ArrayList<>())
                            .add(unit.unit().getReference());
                    (isTop ? topLayer : lowerLayers).add(unit);
                }
            }
        });
        lowerLayers.sort(Comparator.comparing(unit -> unit.unit().getHeader().creator() == context.ownIndex()));
    }

    private List<UnitReference> drawParents(
            List<UnitReference> publicParents, Map<Slot, List<UnitReference>> variants) {
        return publicParents.stream()
                .map(parent -> variants.getOrDefault(new Slot(parent.round(), parent.creator()), List.of(parent)))
                .map(choices -> choices.get(context.random().nextInt(choices.size())))
                .toList();
    }
}
