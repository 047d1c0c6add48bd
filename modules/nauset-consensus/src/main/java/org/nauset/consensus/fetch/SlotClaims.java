package org.nauset.consensus.fetch;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nauset.consensus.dag.Slot;

/**
 * Limits how many peers are asked for one slot at once: one trusted peer or two others, and two more trusted ones for each
 * request that did not bring the unit. So f colluders cost about log(f) timeouts, and a unit arrives about once.
 */
final class SlotClaims {
    private static final int TRUSTED_WEIGHT = 2;
    private static final int UNTRUSTED_WEIGHT = 1;
    private static final int FAILED_WEIGHT = -2 * TRUSTED_WEIGHT;

    private static final long FAILURE_LIFETIME_MILLIS = 1000;

    private record Claim(int peer, long sentMillis, int weight) {}

    @FunctionalInterface
    interface Timeout {
        /** True until a request for slot that was sent at sentMillis has timed out. */
        boolean isCurrent(Slot slot, long sentMillis);
    }

    private final Timeout timeout;
    /** At most one claim per slot and peer. */
    private final Map<Slot, List<Claim>> claimsBySlot = new HashMap<>();

    private long nextExpiryMillis = Long.MIN_VALUE;

    SlotClaims(Timeout timeout) {
        this.timeout = timeout;
    }

    void addClaims(List<Slot> slots, int peer, long sentMillis, boolean isTrusted) {
        putClaim(slots, new Claim(peer, sentMillis, isTrusted ? TRUSTED_WEIGHT : UNTRUSTED_WEIGHT));
    }

    /** Call when the peer's request for slots has ended. */
    void releaseClaims(List<Slot> slots, int peer, long sentMillis) {
        putClaim(slots, new Claim(peer, sentMillis, FAILED_WEIGHT));
    }

    /** True if no further peer may be asked for slot now. */
    boolean isClaimed(Slot slot) {
        return claimsBySlot.getOrDefault(slot, List.of()).stream()
                        .mapToInt(claim -> timeout.isCurrent(slot, claim.sentMillis()) ? claim.weight() : FAILED_WEIGHT)
                        .sum()
                >= TRUSTED_WEIGHT;
    }

    List<Slot> listClaimedSlots() {
        return claimsBySlot.keySet().stream().filter(this::isClaimed).toList();
    }

    /** Forgets the slots that nobody has been asked for recently. */
    void expireSlots(long nowMillis) {
        if (nowMillis < nextExpiryMillis) {
            return;
        }
        nextExpiryMillis = nowMillis + FAILURE_LIFETIME_MILLIS / 4;
        claimsBySlot
                .entrySet()
                .removeIf(entry -> entry.getValue().stream()
                        .allMatch(claim -> nowMillis >= claim.sentMillis() + FAILURE_LIFETIME_MILLIS
                                && !timeout.isCurrent(entry.getKey(), claim.sentMillis())));
    }

    private void putClaim(List<Slot> slots, Claim claim) {
        for (Slot slot : slots) {
            List<Claim> claims = claimsBySlot.computeIfAbsent(slot, _ -> new ArrayList<>());
            claims.removeIf(other -> other.peer() == claim.peer());
            claims.add(claim);
        }
    }
}
