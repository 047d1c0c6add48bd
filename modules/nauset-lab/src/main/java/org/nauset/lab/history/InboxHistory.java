package org.nauset.lab.history;

import java.util.List;
import java.util.Map;

/**
 * What one shard of a sealed load sent and received. A delivery hash covers an entry's leaf and its plaintext. The hashes are
 * summed for each second of block time, so that senders and readers can be compared up to any watermark.
 *
 * @param sentHashes by recipient and Unix second, over the receipts of the shard's gateways
 */
public record InboxHistory(Map<Integer, Map<Long, Long>> sentHashes, List<Inbox> inboxes) {
    public static final ResultFiles<InboxHistory> FILES = new ResultFiles<>("inboxes", InboxHistory.class);

    /**
     * @param entryBytes the encoded size of the inbox's entries
     * @param receivedBytes everything that the reader downloaded for them
     * @param hashes by Unix second
     * @param arrivalMillis by the end position of the block, from the start of the warm-up
     */
    public record Inbox(
            int memberIndex,
            long entryCount,
            long entryBytes,
            long receivedBytes,
            long watermarkUnixMillis,
            Map<Long, Long> hashes,
            Map<Long, Long> arrivalMillis,
            Violations violations) {}
}
