package org.nauset.lab.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nauset.lab.history.GatewayHistory;
import org.nauset.lab.history.OrderDigest;
import org.nauset.lab.history.UnreceiptedEntries;
import org.nauset.lab.history.ViolationLog;
import org.nauset.protocol.envelope.EntryKind;

/** Checks that the entries of the order are exactly the gateways' receipts plus some unfinished instructions. */
final class ReceiptChecker {
    private record ItemKey(int gatewayIndex, long ordinal) {}

    private final OrderDigest order;
    private final ViolationLog violations;
    private final Map<ItemKey, UnreceiptedEntries.Item> unreceiptedItems = new HashMap<>();

    private final Map<Integer, Long> lookupEndPositions = new HashMap<>();

    ReceiptChecker(OrderDigest order, List<UnreceiptedEntries> unreceiptedEntries, ViolationLog violations) {
        this.order = order;
        this.violations = violations;
        unreceiptedEntries.forEach(entries -> entries.gatewayIndexes()
                .forEach(gatewayIndex -> lookupEndPositions.merge(gatewayIndex, entries.endPosition(), Math::max)));
        unreceiptedEntries.stream()
                .flatMap(entries -> entries.items().stream())
                .forEach(item -> unreceiptedItems.put(new ItemKey(item.gatewayIndex(), item.ordinal()), item));
    }

    void checkGateway(GatewayHistory history) {
        int gatewayIndex = history.gatewayIndex();
        long entryCount = order.gatewayEntryCounts().get(gatewayIndex);
        if (entryCount < history.receiptCount()) {
            violations.addViolation(
                    "gateway=%d has receiptCount=%d but the order has only entryCount=%d: a final entry is lost",
                    gatewayIndex, history.receiptCount(), entryCount);
            return;
        }
        Map<Long, Long> payloadHashesBySequence = new HashMap<>();
        history.unfinished()
                .forEach(unfinished -> payloadHashesBySequence.put(unfinished.sequence(), unfinished.payloadHash()));
        long expectedHash = history.receiptHash();
        for (long ordinal = history.receiptCount(); ordinal < entryCount; ordinal++) {
            UnreceiptedEntries.Item item = unreceiptedItems.get(new ItemKey(gatewayIndex, ordinal));
            long lookupEndPosition = lookupEndPositions.getOrDefault(gatewayIndex, 0L);
            if (item == null
                    && entryCount
                            <= history.receiptCount() + history.unfinished().size()
                    && lookupEndPosition < order.endPosition()) {
                violations.addViolation(
                        "gateway=%d has an unchecked entry at ordinal=%d: the lookup of its unfinished instructions ended at position=%d, before endPosition=%d",
                        gatewayIndex, ordinal, lookupEndPosition, order.endPosition());
                return;
            }
            if (item == null || !matchesSubmission(item, payloadHashesBySequence.remove(item.sequence()))) {
                violations.addViolation(
                        "gateway=%d has an entry at ordinal=%d that matches no receipt and none of its"
                                + " unfinishedCount=%d instructions: it is duplicated or forged",
                        gatewayIndex, ordinal, history.unfinished().size());
                return;
            }
            expectedHash += item.entryHash();
        }
        if (expectedHash != order.gatewayHashes().get(gatewayIndex)) {
            violations.addViolation(
                    "gateway=%d has a receipt that differs from the entry at its position in validator=%d",
                    gatewayIndex, order.validatorIndex());
        }
    }

    private static boolean matchesSubmission(UnreceiptedEntries.Item item, @Nullable Long payloadHash) {
        return payloadHash != null
                && (item.kind() == EntryKind.CANCELLATION
                        || (item.kind() == EntryKind.INSTRUCTION && item.payloadHash() == payloadHash));
    }
}
