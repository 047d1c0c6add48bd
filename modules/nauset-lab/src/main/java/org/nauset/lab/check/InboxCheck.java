package org.nauset.lab.check;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.nauset.lab.history.InboxHistory;
import org.nauset.lab.history.InboxHistory.Inbox;
import org.nauset.lab.history.OrderDigest;
import org.nauset.lab.history.ViolationLog;
import org.nauset.simulator.scenario.Scenario;

/** Compares what each member opened with the plaintexts that the gateways have receipts for, and measures the inboxes. */
final class InboxCheck {
    private final Scenario scenario;
    private final RunMeasurements measurements;
    private final List<InboxHistory> histories;
    private final List<Inbox> inboxes;

    InboxCheck(Scenario scenario, RunMeasurements measurements, List<InboxHistory> histories) {
        this.scenario = scenario;
        this.measurements = measurements;
        this.histories = histories;
        inboxes = histories.stream()
                .flatMap(history -> history.inboxes().stream())
                .toList();
    }

    void checkInboxes(List<OrderDigest> orders, ViolationLog violations) {
        int expectedCount = scenario.load().sealsInstructions() ? scenario.validatorCount() : 0;
        List<Integer> members =
                inboxes.stream().map(Inbox::memberIndex).sorted().toList();
        if (!members.equals(IntStream.range(0, expectedCount).boxed().toList())) {
            violations.addViolation("there are inboxes of members=%s; expected inboxCount=%d", members, expectedCount);
        }
        int publicationCount =
                orders.stream().mapToInt(OrderDigest::keyPublicationCount).max().orElse(0);
        if (publicationCount > expectedCount) {
            violations.addViolation(
                    "the order has keyPublicationCount=%d; expected %d", publicationCount, expectedCount);
        }
        for (Inbox inbox : inboxes) {
            violations.addViolations(inbox.violations());
            if (isComparable()) {
                Map<Long, Long> sentHashes = new HashMap<>();
                histories.forEach(history -> history.sentHashes()
                        .getOrDefault(inbox.memberIndex(), Map.of())
                        .forEach((second, hash) -> sentHashes.merge(second, hash, Long::sum)));
                compareHashes(inbox, sentHashes, violations);
            }
        }
    }

    /** Only seconds before the watermark must be complete. A reader that stalls shows in {@code unread_second_count}. */
    static void compareHashes(Inbox inbox, Map<Long, Long> sentHashes, ViolationLog violations) {
        Sets.union(sentHashes.keySet(), inbox.hashes().keySet()).stream()
                .filter(second -> second < inbox.watermarkUnixMillis() / 1000)
                .filter(second ->
                        !Objects.equals(sentHashes.get(second), inbox.hashes().get(second)))
                .min(Long::compare)
                .ifPresent(second -> violations.addViolation(
                        "the inbox of member=%d differs from the senders' receipts in unixSecond=%d",
                        inbox.memberIndex(), second));
    }

    /** An instruction without a receipt may be in an inbox. */
    private boolean isComparable() {
        return measurements
                        .sumSeconds(measurements.getFirstSecond(), measurements.getLoadEndSecond())
                        .getUnfinishedCount()
                == 0;
    }

    void addFields(ObjectNode node) {
        long warmupMillis = Math.round(scenario.load().warmupSeconds() * 1000);
        Map<Long, Long> receiptMillis = ReaderLags.computeFirstReceiptMillis(measurements.getShards());
        long maxLagMillis = inboxes.stream()
                .flatMap(inbox -> inbox.arrivalMillis().entrySet().stream())
                .filter(arrival -> receiptMillis.getOrDefault(arrival.getKey(), -1L) >= warmupMillis)
                .mapToLong(arrival -> arrival.getValue() - receiptMillis.getOrDefault(arrival.getKey(), 0L))
                .reduce(0, Math::max);
        long endSecond = histories.stream()
                        .flatMap(history -> history.sentHashes().values().stream())
                        .flatMap(hashes -> hashes.keySet().stream())
                        .reduce(0L, Math::max)
                + 1;
        node.put("entry_count", inboxes.stream().mapToLong(Inbox::entryCount).sum())
                .put("is_compared", isComparable())
                .put(
                        "unread_second_count",
                        inboxes.stream()
                                .mapToLong(inbox -> endSecond - inbox.watermarkUnixMillis() / 1000)
                                .reduce(0, Math::max))
                .put("max_lag_ms", maxLagMillis)
                .put(
                        "max_download_ratio",
                        SummaryValues.roundValue(inboxes.stream()
                                .mapToDouble(inbox -> (double) inbox.receivedBytes() / Math.max(1, inbox.entryBytes()))
                                .reduce(0, Math::max)));
    }
}
