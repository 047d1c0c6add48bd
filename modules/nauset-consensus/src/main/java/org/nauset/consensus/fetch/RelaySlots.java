package org.nauset.consensus.fetch;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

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
    /** The relays that have forwarded nothing yet, not even a duplicate. */
    private final BitSet silentRelays = new BitSet();

    private final FailedSources failedSources;
    private final IntConsumer changeListener;
    private int nextCandidate;
    private int trialUnitCount;
    private boolean isDelivering;

    /** @param changeListener receives each peer that gains or loses a slot */
    RelaySlots(int firstCandidate, FailedSources failedSources, IntConsumer changeListener) {
        nextCandidate = firstCandidate;
        this.failedSources = failedSources;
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
        if (isRelay(peer) || failedSources.hasFailed(peer)) {
            return;
        }
        removeRelaysIf(failedSources::hasFailed);
        if (deliveryCounts.size() == SLOT_COUNT) {
            candidates.set(peer);
        } else {
            deliveryCounts.put(peer, 0);
            silentRelays.set(peer);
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

    void recordForwarding(int peer) {
        silentRelays.clear(peer);
    }

    void removeRelays() {
        removeRelaysIf(_ -> true);
        candidates.clear();
        isDelivering = false;
    }

    private void finishTrial() {
        int winner = deliveryCounts.entrySet().stream()
                .filter(entry -> entry.getValue() > 0)
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .orElse(-1);
        silentRelays.stream().forEach(failedSources::recordFailure);
        removeRelaysIf(peer -> peer != winner);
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

    private void removeRelaysIf(IntPredicate filter) {
        for (int peer : List.copyOf(deliveryCounts.keySet())) {
            if (filter.test(peer)) {
                deliveryCounts.remove(peer);
                silentRelays.clear(peer);
                changeListener.accept(peer);
            }
        }
    }
}
