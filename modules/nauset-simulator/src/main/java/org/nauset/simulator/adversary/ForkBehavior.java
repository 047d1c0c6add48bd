package org.nauset.simulator.adversary;

import java.util.ArrayList;
import java.util.List;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.unit.SignedHeader;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitReference;

/** Gives different peers different variants of one unit, so that they link them, and then sends the further variants. */
final class ForkBehavior implements ByzantineBehavior {
    private static final long SPAM_DELAY_MILLIS = 100;
    private static final int VARIANTS_PER_STEP = 200;

    private final AdversaryContext context;
    private final List<UnitMessage> firstVariants = new ArrayList<>();
    private List<UnitReference> parents = List.of();
    private int remainingCount;
    private long spamMillis = Long.MAX_VALUE;

    ForkBehavior(AdversaryContext context, int conflictingUnitCount) {
        this.context = context;
        remainingCount = conflictingUnitCount;
    }

    @Override
    public List<SignedHeader> selectParents(List<SignedHeader> admitted, List<SignedHeader> selected) {
        if (firstVariants.isEmpty()) {
            parents = admitted.stream().map(SignedHeader::getReference).toList();
        }
        return selected;
    }

    @Override
    public void sendMessage(int peer, PeerMessage message, MessageSender sender) {
        Unit unit = context.findOwnUnit(message);
        if (unit == null
                || parents.isEmpty()
                || unit.getHeader().round() != parents.getFirst().round() + 1) {
            sender.sendMessage(peer, message);
            return;
        }
        if (firstVariants.isEmpty()) {
            firstVariants.add((UnitMessage) message);
            int variantCount = Math.min(
                    remainingCount,
                    context.random().nextInt(2, context.cluster().getValidatorCount()));
            while (firstVariants.size() < variantCount) {
                firstVariants.add(signVariant(context.random().nextBoolean() ? unit.payload() : Bytes.EMPTY));
            }
            remainingCount -= variantCount;
            spamMillis = context.getNowMillis() + SPAM_DELAY_MILLIS;
        }
        sender.sendMessage(peer, firstVariants.get(peer % firstVariants.size()));
    }

    @Override
    public long runStep() {
        if (context.getNowMillis() >= spamMillis) {
            for (int index = 0; index < VARIANTS_PER_STEP && remainingCount > 0; index++, remainingCount--) {
                context.ports().network().broadcast(signVariant(Bytes.EMPTY));
            }
            spamMillis = remainingCount > 0 ? context.getNowMillis() + 1 : Long.MAX_VALUE;
        }
        return spamMillis;
    }

    private UnitMessage signVariant(Bytes payload) {
        return context.signUnit(context.ownIndex(), parents.getFirst().round() + 1, parents, payload);
    }
}
