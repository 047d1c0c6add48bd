package org.nauset.consensus.fetch;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;

/**
 * The peers that relay one creator's units to this validator. After each trial, the relay that delivered the most units
 * first keeps its slot, and the other slot passes to the next candidate by index. So liars can hold one slot, and only by
 * being the fastest, and every candidate has a trial after at most n others.
 */
final class RelaySlots {
    /** Bounds the relayed copies of a unit. */
    static final int SLOT_COUNT = 2;
    /** In units of the creator; over twice as many as it creates in a round trip. */
    static final int TRIAL_UNIT_COUNT = 8;

    /** By relay, the units that it delivered first in this trial. The incumbent is the first key, and wins a tie. */
    private final Map<Integer, Integer> deliveryCounts = new LinkedHashMap<>();

    private final BitSet candidates = new BitSet();
    private final IntConsumer changeListener;
    private int nextCandidate;
    private int trialUnitCount;
    private boolean isDelivering;

    /** @param changeListener receives each peer that gains or loses a slot */
    RelaySlots(int firstCandidate, IntConsumer changeListener) {
        nextCandidate = firstCandidate;
        this.changeListener = changeListener;
    }

    boolean isRelay(int peer) {
        return deliveryCounts.containsKey(peer);
    }

    /** True if a relay delivered the latest unit. */
    boolean isDelivering() {
        return isDelivering;
    }

    /** The peer held a unit that no relay had delivered. */
    void addCandidate(int peer) {
        if (isRelay(peer)) {
            return;
        }
        if (deliveryCounts.size() == SLOT_COUNT) {
            candidates.set(peer);
        } else {
            deliveryCounts.put(peer, 0);
            changeListener.accept(peer);
            startTrial();
        }
    }

    /** Call for the first copy of each unit of the creator. A copy that had to be fetched earns no slot. */
    void recordDelivery(int sourcePeer, boolean isFetched) {
        isDelivering = !isFetched && deliveryCounts.computeIfPresent(sourcePeer, (_, count) -> count + 1) != null;
        if (++trialUnitCount == TRIAL_UNIT_COUNT) {
            finishTrial();
        }
    }

    void removeRelays() {
        List.copyOf(deliveryCounts.keySet()).forEach(this::removeRelay);
        candidates.clear();
        isDelivering = false;
    }

    private void finishTrial() {
        int winner = deliveryCounts.entrySet().stream()
                .filter(entry -> entry.getValue() > 0)
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .orElse(-1);
        deliveryCounts.keySet().stream().filter(peer -> peer != winner).toList().forEach(this::removeRelay);
        while (deliveryCounts.size() < SLOT_COUNT && !candidates.isEmpty()) {
            int peer = candidates.nextSetBit(nextCandidate < candidates.length() ? nextCandidate : 0);
            candidates.clear(peer);
            nextCandidate = peer + 1;
            addCandidate(peer);
        }
        candidates.clear();
        startTrial();
    }

    private void startTrial() {
        trialUnitCount = 0;
        deliveryCounts.replaceAll((_, _) -> 0);
    }

    private void removeRelay(int peer) {
        deliveryCounts.remove(peer);
        changeListener.accept(peer);
    }
}
