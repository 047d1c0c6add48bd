package org.nauset.lab.history;

import java.util.List;
import org.nauset.protocol.envelope.EntryKind;

/**
 * Entries of the order whose receipts did not reach their gateways before the end of the drain.
 *
 * @param endPosition the entries of gatewayIndexes were looked up below this position
 */
public record UnreceiptedEntries(List<Item> items, List<Integer> gatewayIndexes, long endPosition) {
    public static final ResultFiles<UnreceiptedEntries> FILES =
            new ResultFiles<>("unreceipted", UnreceiptedEntries.class);

    /** payloadHash is as in {@link GatewayHistory.Unfinished}; entryHash is from {@link EntryHashes}. */
    public record Item(
            int gatewayIndex, long ordinal, long sequence, EntryKind kind, long payloadHash, long entryHash) {}
}
