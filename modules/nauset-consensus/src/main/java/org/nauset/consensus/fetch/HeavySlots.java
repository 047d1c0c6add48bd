package org.nauset.consensus.fetch;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.nauset.consensus.dag.Slot;
import org.nauset.consensus.dag.UnitGraph;

/**
 * The missing units that acknowledgements describe as heavy and too large to relay. On a narrow link such a unit takes longer than a request's timeout,
 * and every further copy delays the first.
 */
final class HeavySlots {
    /** What one connection gets of a link of 20 Mbit/s. */
    private static final long MIN_BYTES_PER_MILLISECOND = 1000;
    /** A source that ignores the request costs at most this much more than for a light unit. */
    private static final long MAX_TRANSFER_MILLIS = 1500;
    /** A creator's window holds no more full units. */
    private static final int MAX_CHAIN_ROUNDS = 8;

    private final UnitGraph graph;
    private final ToLongFunction<Slot> heavyBytes;

    HeavySlots(UnitGraph graph, ToLongFunction<Slot> heavyBytes) {
        this.graph = graph;
        this.heavyBytes = heavyBytes;
    }

    boolean isHeavy(Slot slot) {
        return heavyBytes.applyAsLong(slot) > 0;
    }

    /** How long the heavy units in a reply for slot may take. It includes the creator's earlier ones. */
    long getTransferMillis(Slot slot) {
        long lowestRound = Math.max(graph.getNewestRound(slot.creator()), slot.round() - MAX_CHAIN_ROUNDS) + 1;
        long sizeBytes = 0;
        for (long round = Math.min(lowestRound, slot.round()); round <= slot.round(); round++) {
            sizeBytes += heavyBytes.applyAsLong(new Slot(round, slot.creator()));
        }
        return Math.min(sizeBytes / MIN_BYTES_PER_MILLISECOND, MAX_TRANSFER_MILLIS);
    }

    /** Leaves the other heavy slots to other peers, so that their holders share the relaying. */
    List<Slot> keepOneHeavySlot(List<Slot> slots) {
        List<Slot> keptSlots = new ArrayList<>(slots);
        keptSlots.removeAll(slots.stream().filter(this::isHeavy).skip(1).toList());
        return keptSlots;
    }
}
