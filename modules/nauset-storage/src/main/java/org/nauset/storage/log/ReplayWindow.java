package org.nauset.storage.log;

import java.util.ArrayDeque;
import java.util.Deque;

/** Tracks the location before which the log has no unit at or above the floor. It belongs to the consensus thread. */
public final class ReplayWindow {
    /** No unit before location is above maxUnitRound. */
    private record Mark(long location, long maxUnitRound) {}

    /** The start moves, at the cost of a state record, once in this many rounds and once per segment. */
    private static final int MARK_INTERVAL_ROUNDS = 32;

    /** Bounded by the rounds and segments of the units that the core admits above the floor. */
    private final Deque<Mark> marks = new ArrayDeque<>();

    private long startLocation;
    private long maxUnitRound;
    private long nextMarkRound;

    public ReplayWindow(long startLocation) {
        this.startLocation = startLocation;
    }

    public long getStartLocation() {
        return startLocation;
    }

    public void addUnit(long round) {
        maxUnitRound = Math.max(maxUnitRound, round);
    }

    /**
     * Call after the last unit of segment has been added. The window then excludes the segment as soon as the floor is above
     * its units. Recovery could not exclude it after damage, which makes its highest round unknown.
     */
    public void markSegmentEnd(long segment) {
        marks.add(new Mark(SegmentFormat.getFirstLocation(segment + 1), maxUnitRound));
    }

    public void advanceFloor(long floorRound, long endLocation) {
        // A catch-up raises the floor without adding units.
        long round = Math.max(floorRound, maxUnitRound);
        if (round >= nextMarkRound) {
            nextMarkRound = round + MARK_INTERVAL_ROUNDS;
            marks.add(new Mark(endLocation, maxUnitRound));
        }
        while (!marks.isEmpty() && marks.getFirst().maxUnitRound() < floorRound) {
            startLocation = marks.removeFirst().location();
        }
    }
}
