package org.nauset.storage.index;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nauset.storage.log.BlockRow;
import org.nauset.storage.log.RetainedRange;
import org.nauset.storage.log.SegmentTable;

/**
 * Which segments and blocks are stored. It holds about 300 bytes per segment and nothing per block. Thread-safe, and it
 * never touches the disk.
 */
public final class Catalog {
    /** What replay needs to know about a segment. */
    public record SegmentExtent(long number, long sizeBytes) {}

    private static final class Segment {
        long sizeBytes;
        /** 0 until the segment is sealed, durable and indexed. */
        long indexBytes;

        long maxUnitRound;
        /** Of the highest block that has its record or a payload here. */
        long maxDependentHeight;

        long maxDependentEndPosition;
    }

    private final NavigableMap<Long, Segment> segments = new TreeMap<>();
    private final HeightRuns runs = new HeightRuns();
    private volatile RetainedRange retained = new RetainedRange(0, 1, 0);
    private long usedBytes;

    /** Adds or updates a segment. */
    public synchronized void putSegment(long number, long sizeBytes, long unitRound) {
        Segment segment = segments.computeIfAbsent(number, key -> new Segment());
        usedBytes += sizeBytes - segment.sizeBytes;
        segment.sizeBytes = sizeBytes;
        segment.maxUnitRound = Math.max(segment.maxUnitRound, unitRound);
    }

    /** Adds a segment that was read from disk, after all earlier ones. */
    public synchronized void addTable(SegmentTable table) {
        putSegment(table.number(), table.sizeBytes(), table.maxUnitRound());
        List<BlockRow> rows = table.blocks();
        int startIndex = 0;
        while (startIndex < rows.size()) {
            BlockRow first = rows.get(startIndex);
            int endIndex = startIndex + 1;
            if (hasSources(first) && isMissing(first.height())) {
                // A day's log has millions of rows, nearly all of which continue the row before them.
                long storedHeight = runs.findStoredHeight(first.height());
                while (endIndex < rows.size()
                        && rows.get(endIndex).height() == first.height() + endIndex - startIndex
                        && rows.get(endIndex).height() != storedHeight
                        && rows.get(endIndex).sourceSegments().equals(first.sourceSegments())) {
                    endIndex++;
                }
                addBlocks(first, rows.get(endIndex - 1));
            }
            startIndex = endIndex;
        }
    }

    /** False if a segment with a payload of the block is gone, and the block with it. */
    public synchronized boolean hasSources(BlockRow row) {
        return segments.keySet().containsAll(row.sourceSegments());
    }

    public synchronized void addBlock(BlockRow row) {
        addBlocks(row, row);
    }

    public synchronized void setIndexBytes(long number, long indexBytes) {
        Segment segment = segments.get(number);
        if (segment != null) {
            usedBytes += indexBytes - segment.indexBytes;
            segment.indexBytes = indexBytes;
        }
    }

    public synchronized boolean isIndexed(long number) {
        Segment segment = segments.get(number);
        return segment != null && segment.indexBytes > 0;
    }

    public synchronized boolean hasSegment(long number) {
        return segments.containsKey(number);
    }

    public synchronized long getMaxUnitRound(long number) {
        return getSegment(number).maxUnitRound;
    }

    /** The segments from firstSegment onward that hold a unit with round >= lowestRound. */
    public synchronized List<SegmentExtent> findUnitSegments(long firstSegment, long lowestRound) {
        return segments.tailMap(firstSegment).entrySet().stream()
                .filter(entry -> entry.getValue().maxUnitRound >= Math.max(1, lowestRound))
                .map(entry -> new SegmentExtent(entry.getKey(), entry.getValue().sizeBytes))
                .toList();
    }

    /** The size of all segments and their indexes. */
    public synchronized long getUsedBytes() {
        return usedBytes;
    }

    public RetainedRange getRetained() {
        return retained;
    }

    /** Forgets everything before range. */
    public synchronized void setRetained(RetainedRange range) {
        retained = range;
        Map<Long, Segment> removedSegments = segments.headMap(range.firstSegment());
        removedSegments.values().forEach(segment -> usedBytes -= segment.sizeBytes + segment.indexBytes);
        removedSegments.clear();
        runs.removeRunsBelow(range.firstHeight());
    }

    /**
     * Advances range past the oldest segments until the rest fits maxBytes. It stops at a segment that is not indexed
     * yet, or that a unit with round >= floorRound or a block above snapshotHeight needs. Changes nothing.
     */
    public synchronized RetainedRange planRetention(
            RetainedRange range, long maxBytes, long floorRound, long snapshotHeight) {
        RetainedRange plannedRange = range;
        long remainingBytes = usedBytes;
        for (Map.Entry<Long, Segment> entry : segments.entrySet()) {
            Segment segment = entry.getValue();
            if (entry.getKey() >= range.firstSegment()) {
                boolean isNeeded = segment.indexBytes == 0
                        || segment.maxUnitRound >= floorRound
                        || segment.maxDependentHeight > snapshotHeight;
                if (isNeeded || remainingBytes <= maxBytes) {
                    break;
                }
                plannedRange = new RetainedRange(
                        entry.getKey() + 1,
                        Math.max(plannedRange.firstHeight(), segment.maxDependentHeight + 1),
                        Math.max(plannedRange.firstPosition(), segment.maxDependentEndPosition));
            }
            remainingBytes -= segment.sizeBytes + segment.indexBytes;
        }
        return plannedRange;
    }

    /** True if height is neither stored nor removed by retention. */
    public boolean isMissing(long height) {
        return findMissingHeight(height) == height;
    }

    public synchronized long findMissingHeight(long fromHeight) {
        return runs.findMissingHeight(Math.max(fromHeight, retained.firstHeight()));
    }

    /** The height to which stored blocks advance the state at snapshotHeight. */
    public synchronized long findReachableHeight(long snapshotHeight) {
        return runs.findMissingHeight(snapshotHeight + 1) - 1;
    }

    /** The lowest stored height >= fromHeight, or NOT_FOUND. */
    public synchronized long findStoredHeight(long fromHeight) {
        return runs.findStoredHeight(Math.max(fromHeight, retained.firstHeight()));
    }

    synchronized HeightRuns.@Nullable Run findRunByHeight(long height) {
        return height < retained.firstHeight() ? null : runs.findByHeight(height);
    }

    synchronized HeightRuns.@Nullable Run findRunByPosition(long position) {
        return position < retained.firstPosition() ? null : runs.findByPosition(position);
    }

    public boolean hasPosition(long position) {
        return findRunByPosition(position) != null;
    }

    /** Adds consecutive blocks that have the same segment and the same source segments. */
    private void addBlocks(BlockRow first, BlockRow last) {
        runs.addBlocks(first, last);
        addDependency(last.getSegment(), last);
        last.sourceSegments().forEach(number -> addDependency(number, last));
    }

    private void addDependency(long number, BlockRow row) {
        Segment segment = getSegment(number);
        segment.maxDependentHeight = Math.max(segment.maxDependentHeight, row.height());
        segment.maxDependentEndPosition = Math.max(segment.maxDependentEndPosition, row.getEndPosition());
    }

    private Segment getSegment(long number) {
        Segment segment = segments.get(number);
        if (segment == null) {
            throw new IllegalStateException("segment=" + number + " is not stored; " + retained);
        }
        return segment;
    }
}
