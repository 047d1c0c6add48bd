package org.nauset.consensus.acknowledgement;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.BiConsumer;
import org.nauset.consensus.collection.SlotTable;
import org.nauset.consensus.message.Acknowledgement;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.unit.UnitReference;

/**
 * The acknowledgements of units that are not admitted here. Only each sender's latest one per slot is kept, so invented digests
 * take no extra memory. A sender repeats the ones that this displaces.
 */
final class EarlyAcknowledgements {
    private static final class SlotItems {
        final long[] digestPrefixes;
        final byte[] heavySizes;
        final BitSet senders = new BitSet();
        final BitSet fetchers = new BitSet();

        SlotItems(int validatorCount) {
            digestPrefixes = new long[validatorCount];
            heavySizes = new byte[validatorCount];
        }
    }

    private final int validatorCount;
    private final SlotTable<SlotItems> itemsBySlot;

    EarlyAcknowledgements(int validatorCount) {
        this.validatorCount = validatorCount;
        itemsBySlot = new SlotTable<>(validatorCount);
    }

    void addItem(int sender, Acknowledgement.Item item) {
        SlotItems items = itemsBySlot.findFirst(item.round(), item.creator());
        if (items == null) {
            items = new SlotItems(validatorCount);
            itemsBySlot.addValue(item.round(), item.creator(), items);
        }
        items.digestPrefixes[sender] = item.digestPrefix();
        items.heavySizes[sender] = (byte) item.heavySize();
        items.senders.set(sender);
        items.fetchers.set(sender, item.isFetched());
    }

    /** Passes the sender of each acknowledgement of unit to visitor, and whether it has fetched the unit. */
    void visitItems(UnitReference unit, BiConsumer<Integer, Boolean> visitor) {
        SlotItems items = itemsBySlot.findFirst(unit.round(), unit.creator());
        if (items != null) {
            items.senders.stream()
                    .filter(sender ->
                            items.digestPrefixes[sender] == unit.digest().word0())
                    .forEach(sender -> visitor.accept(sender, items.fetchers.get(sender)));
        }
    }

    /** The (f + 1)-th largest heavySize that was reported for the slot, which liars cannot raise. */
    int getHeavySize(long round, int creator) {
        SlotItems items = itemsBySlot.findFirst(round, creator);
        if (items == null) {
            return 0;
        }
        byte[] sizes = items.heavySizes.clone();
        Arrays.sort(sizes);
        return sizes[validatorCount - 1 - Genesis.computeFaultBound(validatorCount)];
    }

    void pruneBelow(long round) {
        itemsBySlot.removeBelow(round);
    }
}
