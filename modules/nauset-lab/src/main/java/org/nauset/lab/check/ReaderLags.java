package org.nauset.lab.check;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.nauset.lab.history.ReaderHistory;
import org.nauset.lab.load.ShardMeasurements;
import org.nauset.simulator.scenario.Scenario;

/** How long after its first receipt at any gateway each block reached each reader. */
final class ReaderLags {
    /** A late reader has caught up when its lag is within the promised latency. */
    private static final long CAUGHT_UP_LAG_MILLIS = 3000;

    /** Times count from the end of the warm-up. A block that the reader never got arrives when the reader stopped. */
    private record Delivery(long endPosition, long receiptMillis, long arrivalMillis, boolean isRead) {
        long getLagMillis() {
            return Math.max(0, arrivalMillis - receiptMillis);
        }
    }

    private final Scenario scenario;
    private final NavigableMap<Integer, List<Delivery>> deliveriesByReader = new TreeMap<>();

    ReaderLags(Scenario scenario, List<ShardMeasurements> shards, List<ReaderHistory> readers) {
        this.scenario = scenario;
        long warmupMillis = Math.round(scenario.load().warmupSeconds() * 1000);
        NavigableMap<Long, Long> receiptMillis = computeFirstReceiptMillis(shards);
        for (ReaderHistory reader : readers) {
            NavigableMap<Long, Long> arrivalMillis = new TreeMap<>();
            long endPosition = 0;
            for (int i = 0; i < reader.arrivalMillis().size(); i++) {
                endPosition += reader.blocks().entryCounts().get(i);
                arrivalMillis.put(endPosition, reader.arrivalMillis().get(i));
            }
            List<Delivery> deliveries = new ArrayList<>();
            receiptMillis.forEach((position, millis) -> {
                Map.Entry<Long, Long> arrival = arrivalMillis.ceilingEntry(position);
                long untilMillis = arrival == null ? reader.stopMillis() : arrival.getValue();
                deliveries.add(
                        new Delivery(position, millis - warmupMillis, untilMillis - warmupMillis, arrival != null));
            });
            deliveriesByReader.put(reader.readerIndex(), deliveries);
        }
    }

    /** By the end position of the block. */
    static NavigableMap<Long, Long> computeFirstReceiptMillis(List<ShardMeasurements> shards) {
        NavigableMap<Long, Long> receiptMillis = new TreeMap<>();
        shards.forEach(shard -> shard.blockReceiptMillis()
                .forEach((position, millis) -> receiptMillis.merge(position, millis, Math::min)));
        return receiptMillis;
    }

    /** For each reader that is not late, the highest lag of the blocks whose first receipt is in the interval. */
    List<Long> computeMaxLagMillis(int fromSecond, int untilSecond) {
        return deliveriesByReader.headMap(scenario.readerCount()).values().stream()
                .map(deliveries -> deliveries.stream()
                        .filter(delivery -> delivery.receiptMillis() >= fromSecond * 1000L
                                && delivery.receiptMillis() < untilSecond * 1000L)
                        .mapToLong(Delivery::getLagMillis)
                        .max()
                        .orElse(0))
                .toList();
    }

    /** Adds each late reader's rate from its start until it caught up, or else until its last block. */
    void addLateReaders(ArrayNode nodes) {
        for (int rank = 0; rank < scenario.lateReaders().size(); rank++) {
            List<Delivery> deliveries =
                    deliveriesByReader.getOrDefault(scenario.readerCount() + rank, List.of()).stream()
                            .filter(Delivery::isRead)
                            .toList();
            ObjectNode node = nodes.addObject().put("entries_per_second", 0).putNull("catch_up_seconds");
            if (deliveries.isEmpty()) {
                continue;
            }
            Optional<Delivery> caughtUp = deliveries.stream()
                    .filter(delivery -> delivery.getLagMillis() <= CAUGHT_UP_LAG_MILLIS)
                    .findFirst();
            Delivery last = caughtUp.orElse(deliveries.getLast());
            double seconds = last.arrivalMillis() / 1000.0
                    - scenario.lateReaders().get(rank).atSeconds();
            node.put("entries_per_second", Math.round(last.endPosition() / seconds));
            if (caughtUp.isPresent()) {
                node.put("catch_up_seconds", SummaryValues.roundValue(seconds));
            }
        }
    }
}
