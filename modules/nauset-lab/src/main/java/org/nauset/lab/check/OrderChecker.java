package org.nauset.lab.check;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nauset.lab.history.OrderDigest;
import org.nauset.lab.history.ReaderHistory;
import org.nauset.lab.history.ViolationLog;

/** Checks that the validators' orders are gap-free and prefixes of one order. */
final class OrderChecker {
    private record BlockDigest(int validatorIndex, int entryCount, long hash) {}

    private OrderChecker() {}

    /**
     * Compares every block of every order, and returns the longest order if it was read completely. Only that order is
     * compared with the receipts, so without it entries would remain unchecked.
     *
     * @param hasRetention true if validators may have deleted old entries
     */
    static @Nullable OrderDigest checkOrders(List<OrderDigest> orders, boolean hasRetention, ViolationLog violations) {
        NavigableMap<Long, BlockDigest> blocksByFirstPosition = new TreeMap<>();
        for (OrderDigest order : orders) {
            violations.addViolations(order.violations());
            long entryCount = order.countEntries();
            if (!order.coversAllPositions() && (!hasRetention || entryCount == 0)) {
                violations.addViolation(
                        "validator=%d returned entryCount=%d in segmentCount=%d; expected all before endPosition=%d",
                        order.validatorIndex(), entryCount, order.segments().size(), order.endPosition());
            }
            compareBlocks(order, blocksByFirstPosition, violations);
        }
        long endPosition =
                orders.stream().mapToLong(OrderDigest::endPosition).max().orElse(0);
        for (OrderDigest order : orders) {
            if (order.endPosition() == endPosition && order.coversAllPositions()) {
                return order;
            }
        }
        violations.addViolation(
                "none of orderCount=%d orders covers all positions before endPosition=%d, so the receipts are unchecked",
                orders.size(), endPosition);
        return null;
    }

    /** @param order an order that covers all positions */
    static void checkReader(ReaderHistory reader, OrderDigest order, ViolationLog violations) {
        for (OrderDigest.Segment segment : order.segments()) {
            List<Long> hashes = reader.blocks().hashes();
            long position = 0;
            for (int i = 0; i < Math.min(hashes.size(), segment.hashes().size()); i++) {
                if (!hashes.get(i).equals(segment.hashes().get(i))) {
                    violations.addViolation(
                            "reader=%d and validator=%d conflict in the block at position=%d",
                            reader.readerIndex(), order.validatorIndex(), position);
                    return;
                }
                position += segment.entryCounts().get(i);
            }
        }
    }

    /** Adds the blocks of order to those of the previous orders, up to the first that overlaps a different one. */
    private static void compareBlocks(
            OrderDigest order, NavigableMap<Long, BlockDigest> blocksByFirstPosition, ViolationLog violations) {
        for (OrderDigest.Segment segment : order.segments()) {
            long position = segment.firstPosition();
            for (int i = 0; i < segment.entryCounts().size(); i++) {
                int entryCount = segment.entryCounts().get(i);
                long hash = segment.hashes().get(i);
                Map.Entry<Long, BlockDigest> other = blocksByFirstPosition.lowerEntry(position + entryCount);
                if (other == null || other.getKey() + other.getValue().entryCount() <= position) {
                    blocksByFirstPosition.put(position, new BlockDigest(order.validatorIndex(), entryCount, hash));
                } else if (other.getKey() != position
                        || other.getValue().entryCount() != entryCount
                        || other.getValue().hash() != hash) {
                    violations.addViolation(
                            "validator=%d and validator=%d conflict in the block at position=%d",
                            other.getValue().validatorIndex(), order.validatorIndex(), position);
                    return;
                }
                position += entryCount;
            }
        }
    }
}
