package org.nauset.consensus.maintenance;

import java.util.ArrayDeque;
import java.util.Queue;

/** Detects that the units which this process signs reach the blocks late, or never. */
final class UnorderedUnits {
    /** A unit is usually in one of the three blocks after its round. Idle rounds may take longer than the timeout for those. */
    private static final long MAX_ORDERING_HEIGHT_COUNT = 8;

    private record SignedUnit(long round, long signedMillis) {}

    private final long timeoutMillis;

    /** Those of the last timeoutMillis. */
    private final Queue<SignedUnit> recentUnits = new ArrayDeque<>();

    /** The round of the newest unit that is older than timeoutMillis. */
    private long overdueRound;

    UnorderedUnits(long timeoutMillis) {
        this.timeoutMillis = timeoutMillis;
    }

    void recordUnit(long round, long nowMillis) {
        recentUnits.add(new SignedUnit(round, nowMillis));
    }

    /** @param orderedRound the round of the newest own unit in a block */
    boolean hasLateUnit(long orderedRound, long certifiedHeight, long nowMillis) {
        while (!recentUnits.isEmpty() && recentUnits.element().signedMillis() <= nowMillis - timeoutMillis) {
            overdueRound = recentUnits.remove().round();
        }
        return orderedRound < overdueRound && orderedRound + MAX_ORDERING_HEIGHT_COUNT < certifiedHeight;
    }
}
