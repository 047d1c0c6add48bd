package org.nauset.lab.history;

import java.util.List;

/**
 * One validator's order as a reader received it.
 *
 * @param endPosition the position after the last entry that the validator claimed to have
 * @param checkpointUnixMillis when the validator last certified a block, even an empty one; 0 if it was not active
 * @param segments the gap-free parts that were read, ascending
 * @param gatewayEntryCounts by gateway index, over all segments
 * @param gatewayHashes by gateway index, the sum of the {@link EntryHashes} over all segments
 * @param otherClientMembers the members with entries, other than key publications, of a client that is not a gateway of the run
 */
public record OrderDigest(
        int validatorIndex,
        long endPosition,
        long checkpointUnixMillis,
        List<Segment> segments,
        List<Long> gatewayEntryCounts,
        List<Long> gatewayHashes,
        List<Integer> otherClientMembers,
        int keyPublicationCount,
        Violations violations) {

    public static final ResultFiles<OrderDigest> FILES = new ResultFiles<>("order", OrderDigest.class);

    /** Consecutive non-empty blocks: the entry count of each, and the sum of its {@link EntryHashes}. */
    public record Segment(long firstPosition, List<Integer> entryCounts, List<Long> hashes) {}

    public long countEntries() {
        return segments.stream()
                .flatMap(segment -> segment.entryCounts().stream())
                .mapToLong(Integer::longValue)
                .sum();
    }

    /** True if every position from 0 to endPosition was read. */
    public boolean coversAllPositions() {
        return segments.size() <= 1
                && segments.stream().allMatch(segment -> segment.firstPosition() == 0)
                && countEntries() == endPosition;
    }
}
