package org.nauset.lab.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.EntryLeaf;

/** Selects from the order the entries that follow the last receipt of a gateway with unfinished instructions. */
public final class UnreceiptedRecorder {
    private final GatewayDirectory gateways;
    private final Map<Integer, GatewayHistory> historiesByGateway = new HashMap<>();
    /** Guarded by this. At most one item per unfinished instruction; the checker reports any further entry. */
    private final List<UnreceiptedEntries.Item> items = new ArrayList<>();

    public UnreceiptedRecorder(GatewayDirectory gateways, List<ShardHistory> shards) {
        this.gateways = gateways;
        shards.stream()
                .flatMap(shard -> shard.gateways().stream())
                .filter(history -> !history.unfinished().isEmpty())
                .forEach(history -> historiesByGateway.put(history.gatewayIndex(), history));
    }

    public boolean hasUnfinishedInstructions() {
        return !historiesByGateway.isEmpty();
    }

    /** The lowest position at which such an entry can be. */
    public long getFirstPosition() {
        return historiesByGateway.values().stream()
                .mapToLong(history -> history.lastPosition() + 1)
                .min()
                .orElse(0);
    }

    /** Thread-safe. */
    public void recordBlock(List<Entry> entries) {
        for (Entry entry : entries) {
            GatewayHistory history = historiesByGateway.get(gateways.findIndex(entry.clientId()));
            if (history != null
                    && entry.ordinal() >= history.receiptCount()
                    && entry.ordinal()
                            < history.receiptCount() + history.unfinished().size()) {
                addItem(history.gatewayIndex(), entry.computeLeaf());
            }
        }
    }

    private synchronized void addItem(int gatewayIndex, EntryLeaf leaf) {
        items.add(new UnreceiptedEntries.Item(
                gatewayIndex,
                leaf.ordinal(),
                leaf.sequence(),
                leaf.kind(),
                leaf.payloadDigest().word0(),
                EntryHashes.computeHash(leaf)));
    }

    public synchronized UnreceiptedEntries createResult(long endPosition) {
        return new UnreceiptedEntries(List.copyOf(items), List.copyOf(historiesByGateway.keySet()), endPosition);
    }
}
