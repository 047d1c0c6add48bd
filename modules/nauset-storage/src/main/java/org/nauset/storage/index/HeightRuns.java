package org.nauset.storage.index;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.storage.log.BlockRow;

/** Maps heights and positions to segments, with one element for each run of consecutive heights in one segment. */
final class HeightRuns {
    record Run(long segment, long firstHeight, long lastHeight, long firstPosition, long endPosition) {}

    private final NavigableMap<Long, Run> runsByHeight = new TreeMap<>();

    /** Only the runs that have entries. */
    private final NavigableMap<Long, Run> runsByPosition = new TreeMap<>();

    private final RangeSet<Long> storedHeights = TreeRangeSet.create();

    /** Adds the heights from first to last, which are in one segment. None of them must be stored. */
    void addBlocks(BlockRow first, BlockRow last) {
        Run run = new Run(
                first.getSegment(), first.height(), last.height(), first.firstPosition(), last.getEndPosition());
        Run previous = findByHeight(first.height() - 1);
        if (previous != null && previous.segment == run.segment) {
            run = joinRuns(previous, run);
        }
        Run next = runsByHeight.get(last.height() + 1);
        if (next != null && next.segment == run.segment) {
            run = joinRuns(run, next);
        }
        runsByHeight.put(run.firstHeight, run);
        if (run.endPosition > run.firstPosition) {
            runsByPosition.put(run.firstPosition, run);
        }
        storedHeights.add(Range.closedOpen(first.height(), last.height() + 1));
    }

    /** Keeps a run that extends to firstHeight. */
    void removeRunsBelow(long firstHeight) {
        while (!runsByHeight.isEmpty() && runsByHeight.firstEntry().getValue().lastHeight < firstHeight) {
            removeRun(runsByHeight.firstEntry().getValue());
        }
        storedHeights.remove(Range.lessThan(firstHeight));
    }

    @Nullable
    Run findByHeight(long height) {
        Map.Entry<Long, Run> floor = runsByHeight.floorEntry(height);
        return floor != null && height <= floor.getValue().lastHeight ? floor.getValue() : null;
    }

    @Nullable
    Run findByPosition(long position) {
        Map.Entry<Long, Run> floor = runsByPosition.floorEntry(position);
        return floor != null && position < floor.getValue().endPosition ? floor.getValue() : null;
    }

    long findMissingHeight(long fromHeight) {
        Range<Long> range = storedHeights.rangeContaining(fromHeight);
        return range == null ? fromHeight : range.upperEndpoint();
    }

    long findStoredHeight(long fromHeight) {
        if (findByHeight(fromHeight) != null) {
            return fromHeight;
        }
        return Objects.requireNonNullElse(runsByHeight.ceilingKey(fromHeight), BlockArchive.NOT_FOUND);
    }

    private Run joinRuns(Run lower, Run upper) {
        removeRun(lower);
        removeRun(upper);
        return new Run(lower.segment, lower.firstHeight, upper.lastHeight, lower.firstPosition, upper.endPosition);
    }

    private void removeRun(Run run) {
        runsByHeight.remove(run.firstHeight, run);
        runsByPosition.remove(run.firstPosition, run);
    }
}
