package org.nauset.http.reader;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The consecutive lines that a {@link Feed} holds in memory, around the highest requested cursor. Not thread-safe. */
final class LineWindow {
    /** Lines that a consumer has passed stay up to this total, for retries and for consumers that are slightly behind. */
    static final long MAX_BYTES = 16 << 20;

    private static final long PREFETCH_BYTES = 2L * Page.MAX_BYTES;

    /** @param offsetBytes the size of all earlier lines of the window, including the evicted ones */
    private record Block(List<EncodedLine> lines, long offsetBytes) {}

    /** By the cursor of the first line. */
    private final NavigableMap<Long, Block> blocks = new TreeMap<>();

    private long endCursor;
    private long endOffsetBytes;
    private long requestedCursor;
    private long watermarkMillis;
    private boolean isComplete;

    LineWindow(long fromCursor) {
        endCursor = fromCursor;
        requestedCursor = fromCursor;
    }

    long getFirstCursor() {
        return blocks.isEmpty() ? endCursor : blocks.firstKey();
    }

    long getEndCursor() {
        return endCursor;
    }

    long getSizeBytes() {
        return blocks.isEmpty()
                ? 0
                : endOffsetBytes - blocks.firstEntry().getValue().offsetBytes();
    }

    /** Requires that the window holds cursor. */
    EncodedLine getLine(long cursor) {
        long firstCursor = Objects.requireNonNull(blocks.floorKey(cursor));
        return Objects.requireNonNull(blocks.get(firstCursor)).lines().get((int) (cursor - firstCursor));
    }

    void recordRequest(long cursor) {
        requestedCursor = Math.max(requestedCursor, cursor);
    }

    /** No line will be appended. */
    void markComplete() {
        isComplete = true;
    }

    /** Whether the blocks after the requested one already fill the next pages. */
    boolean isFull() {
        var following = blocks.higherEntry(requestedCursor);
        return following != null && endOffsetBytes - following.getValue().offsetBytes() >= PREFETCH_BYTES;
    }

    /** @param watermarkMillis the stream's, after lines */
    void appendLines(List<EncodedLine> lines, long watermarkMillis) {
        this.watermarkMillis = watermarkMillis;
        if (lines.isEmpty()) {
            return;
        }
        blocks.put(endCursor, new Block(lines, endOffsetBytes));
        endCursor += lines.size();
        for (EncodedLine line : lines) {
            endOffsetBytes += line.json().getLength();
        }
        while (getSizeBytes() > MAX_BYTES
                && blocks.size() > 1
                && blocks.higherKey(blocks.firstKey()) <= requestedCursor) {
            blocks.pollFirstEntry();
        }
    }

    /**
     * Requires that fromCursor is not below the window. No decided line follows an undecided one, so a consumer that follows the next
     * cursor neither skips an undecided entry nor gets a decided one twice.
     *
     * @param isKeyRetryDue whether an undecided line may have its key by now, so that only the next request may decide it
     */
    Page createPage(long fromCursor, int maxLineCount, boolean isKeyRetryDue) {
        List<EncodedLine> lines = new ArrayList<>();
        long nextCursor = fromCursor;
        long sizeBytes = 0;
        for (long cursor = fromCursor;
                cursor < endCursor && lines.size() < maxLineCount && sizeBytes < Page.MAX_BYTES;
                cursor++) {
            EncodedLine line = getLine(cursor);
            if (!line.isUndecided()) {
                if (nextCursor < cursor) {
                    break;
                }
                nextCursor++;
            } else if (isKeyRetryDue && nextCursor > fromCursor) {
                break;
            }
            lines.add(line);
            sizeBytes += line.json().getLength();
        }
        // Block times never decrease. The stream's watermark is lower than the last line's time if an earlier line is
        // undecided.
        long pageWatermarkMillis = nextCursor < endCursor
                ? getLine(nextCursor).timestampMillis()
                : Math.max(
                        watermarkMillis, lines.isEmpty() ? 0 : lines.getLast().timestampMillis());
        return new Page(lines, nextCursor, pageWatermarkMillis, isComplete && nextCursor == endCursor);
    }
}
