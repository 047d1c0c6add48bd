package org.nauset.cli.client;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Console;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.nauset.cli.StandardOutput;
import org.nauset.client.ClientContext;
import org.nauset.protocol.epoch.EpochChain;

/** Prints the cluster's status table repeatedly. After the first table, a slow validator delays no other row. */
final class StatusWatcher {
    /** Each query costs both sides a TLS handshake, about 3 ms of CPU time. */
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    private static final String CLEAR_SCREEN = "\033[H\033[J";

    private StatusWatcher() {}

    /** @param validatorIndex null for the members of each table's newest epoch */
    @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again if a stream is redirected.
    static void watchStatus(
            ClientContext context,
            @Nullable Integer validatorIndex,
            IntFunction<CompletableFuture<StatusReport>> query,
            long tableCount,
            StandardOutput output) {
        Console console = System.console();
        String separator = console != null && console.isTerminal() ? CLEAR_SCREEN : "";
        Map<Integer, CompletableFuture<StatusReport>> openQueries = new TreeMap<>();

        Map<Integer, StatusReport> reports = new TreeMap<>();
        for (long tableIndex = 0; tableIndex < tableCount; tableIndex++) {
            EpochChain epochs = context.getEpochChain();
            List<Integer> indexes = validatorIndex != null
                    ? List.of(validatorIndex)
                    : epochs.getNewest().committee().listMemberIndexes();
            openQueries.keySet().retainAll(indexes);
            reports.keySet().retainAll(indexes);
            indexes.stream()
                    .filter(index -> !openQueries.containsKey(index))
                    .forEach(index -> openQueries.put(index, query.apply(index)));
            if (tableIndex > 0) {
                openQueries.replaceAll((index, future) -> future.isDone() ? query.apply(index) : future);
                Uninterruptibles.sleepUninterruptibly(INTERVAL);
            }
            openQueries.forEach((index, future) -> reports.put(
                    index,
                    reports.containsKey(index)
                            ? future.getNow(new StatusReport.Failure("waiting for the reply"))
                            : future.join()));
            output.writeLine(separator
                    + String.join(
                            "\n", StatusTable.formatTable(context.getGenesis().hasDealerKeys(), epochs, reports))
                    + "\n");
            output.flush();
        }
    }
}
