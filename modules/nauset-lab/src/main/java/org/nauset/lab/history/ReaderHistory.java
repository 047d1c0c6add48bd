package org.nauset.lab.history;

import java.util.List;

/**
 * The blocks that one settlement reader received, from position 0. Times count from the start of the warm-up.
 *
 * @param arrivalMillis for each block
 */
public record ReaderHistory(
        int readerIndex, long stopMillis, OrderDigest.Segment blocks, List<Long> arrivalMillis, Violations violations) {
    public static final ResultFiles<ReaderHistory> FILES = new ResultFiles<>("reader", ReaderHistory.class);
}
