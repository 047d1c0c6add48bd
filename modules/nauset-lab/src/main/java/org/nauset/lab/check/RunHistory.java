package org.nauset.lab.check;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.nauset.lab.history.OrderDigest;
import org.nauset.lab.history.ReaderHistory;
import org.nauset.lab.history.ShardHistory;
import org.nauset.lab.history.UnreceiptedEntries;

/** Everything that a run recorded for the {@link HistoryChecker}. */
public record RunHistory(
        List<ShardHistory> shards,
        List<ReaderHistory> readers,
        List<OrderDigest> orders,
        List<UnreceiptedEntries> unreceiptedEntries,
        List<ValidatorReport> reports) {

    public static RunHistory read(Path resultsDirectory) {
        return new RunHistory(
                ShardHistory.FILES.readResults(resultsDirectory),
                ReaderHistory.FILES.readResults(resultsDirectory),
                OrderDigest.FILES.readResults(resultsDirectory),
                UnreceiptedEntries.FILES.readResults(resultsDirectory),
                ValidatorReport.FILES.readResults(resultsDirectory));
    }

    /** Drops the orders and reports of all other validators. */
    public RunHistory retainValidators(Set<Integer> validatorIndexes) {
        return new RunHistory(
                shards,
                readers,
                orders.stream()
                        .filter(order -> validatorIndexes.contains(order.validatorIndex()))
                        .toList(),
                unreceiptedEntries,
                reports.stream()
                        .filter(report -> validatorIndexes.contains(report.validatorIndex()))
                        .toList());
    }

    /** Returns whether a validator certified a block after {@code unixMillis}, for which the cluster needs a quorum. */
    boolean hasCheckpointAfter(long unixMillis) {
        return orders.stream().anyMatch(order -> order.checkpointUnixMillis() > unixMillis);
    }

    /** The validators that any report lists as muted, ascending. */
    public List<Integer> getMutedValidators() {
        return reports.stream()
                .flatMap(report -> report.mutedValidators().stream())
                .distinct()
                .sorted()
                .toList();
    }
}
