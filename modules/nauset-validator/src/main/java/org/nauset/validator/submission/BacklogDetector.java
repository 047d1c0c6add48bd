package org.nauset.validator.submission;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;

/**
 * Finds the members whose envelopes keep missing the next unit. Their gateways are told so long before the queue is full,
 * and can use other validators. Only {@link #isBacklogged} is thread-safe. See journal/load-balancing.md.
 */
final class BacklogDetector {
    /** The backlog of a short stall drains within this time. One unit alone never makes a backlog. */
    private static final long MIN_DURATION_MILLIS = 200;

    /** By member, the consecutive units that have left some of its envelopes queued. */
    private long[] waitingUnitCounts = {};

    /** By member, the time of the first of those units. */
    private long[] startMillis = {};

    /** Replaced, never modified. */
    private volatile BitSet backloggedMembers = new BitSet();

    void growTables(int memberIndexCount) {
        waitingUnitCounts = Arrays.copyOf(waitingUnitCounts, memberIndexCount);
        startMillis = Arrays.copyOf(startMillis, memberIndexCount);
    }

    /** Call after each own unit has taken its envelopes. */
    void recordUnit(IntPredicate hasQueuedEnvelopes, long nowMillis) {
        BitSet members = new BitSet();
        for (int memberIndex = 0; memberIndex < startMillis.length; memberIndex++) {
            if (!hasQueuedEnvelopes.test(memberIndex)) {
                waitingUnitCounts[memberIndex] = 0;
            } else if (waitingUnitCounts[memberIndex]++ == 0) {
                startMillis[memberIndex] = nowMillis;
            } else if (nowMillis - startMillis[memberIndex] >= MIN_DURATION_MILLIS) {
                members.set(memberIndex);
            }
        }
        backloggedMembers = members;
    }

    long getWaitingUnitCount(int memberIndex) {
        return waitingUnitCounts[memberIndex];
    }

    boolean isBacklogged(int memberIndex) {
        return backloggedMembers.get(memberIndex);
    }
}
