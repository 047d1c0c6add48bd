package org.nauset.validator.submission;

import java.util.BitSet;
import java.util.function.IntPredicate;

/**
 * Finds the members whose envelopes keep missing the next unit. Their gateways are told so long before the queue is full,
 * and can use other validators. Only {@link #isBacklogged} is thread-safe. See journal/load-balancing.md.
 */
final class BacklogDetector {
    /** The backlog of a short stall drains within this time and this many units. */
    private static final long MIN_DURATION_MILLIS = 200;

    private static final int MIN_UNIT_COUNT = 2;

    /** By member, the consecutive units that left some of its envelopes queued, and the time of the first. */
    private final int[] unitCounts;

    private final long[] startMillis;

    /** Replaced, never modified. */
    private volatile BitSet backloggedMembers = new BitSet();

    BacklogDetector(int memberCount) {
        unitCounts = new int[memberCount];
        startMillis = new long[memberCount];
    }

    /** Call after each own unit has taken its envelopes. */
    void recordUnit(IntPredicate hasQueuedEnvelopes, long nowMillis) {
        BitSet members = new BitSet();
        for (int memberIndex = 0; memberIndex < unitCounts.length; memberIndex++) {
            if (!hasQueuedEnvelopes.test(memberIndex)) {
                unitCounts[memberIndex] = 0;
            } else if (unitCounts[memberIndex]++ == 0) {
                startMillis[memberIndex] = nowMillis;
            }
            members.set(
                    memberIndex,
                    unitCounts[memberIndex] >= MIN_UNIT_COUNT
                            && nowMillis - startMillis[memberIndex] >= MIN_DURATION_MILLIS);
        }
        backloggedMembers = members;
    }

    boolean isBacklogged(int memberIndex) {
        return backloggedMembers.get(memberIndex);
    }
}
