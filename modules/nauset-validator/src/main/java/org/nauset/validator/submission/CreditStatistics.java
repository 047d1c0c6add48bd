package org.nauset.validator.submission;

import java.util.Set;

/**
 * The present state of a {@link CreditAllocator}.
 *
 * @param usedCost accepted and not final, or expected for a grant
 * @param overdraftCount since the start, how often a stream was not read because it had exceeded its credit
 */
public record CreditStatistics(long windowCost, long usedCost, long overdraftCount, Set<Limit> limits) {

    /** Why credit is short. */
    public enum Limit {
        /** The event loops of the client API lack CPU time. */
        CLIENT_CPU,
        /** Units are full, and smaller than the genesis allows, because the verification workers lack CPU time. */
        VERIFICATION_CPU,
        /** Units are as large as the genesis allows. */
        UNIT_SIZE,
        /** Own units use up the link to the other validators. */
        UPLINK,
        /** Units have room, but take so long to become final that the window is full. */
        FINALITY_LATENCY
    }
}
