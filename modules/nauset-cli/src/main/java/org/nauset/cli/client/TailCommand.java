package org.nauset.cli.client;

import com.google.common.primitives.Longs;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.UsageException;
import org.nauset.cli.ConfigOption;
import org.nauset.cli.StandardOutput;
import org.nauset.cli.ValidatorSelection;
import org.nauset.client.ClientConfig;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.reader.EntryBlock;
import org.nauset.client.reader.EntryReader;
import org.nauset.client.reader.HistoryClient;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.ByteReader;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nauset tail}. */
@Command(name = "tail", description = "Prints verified entries as JSON lines, and waits for future positions.")
public final class TailCommand implements Runnable {
    /** How often a wait that is caused by a failure is reported. */
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(10);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    @Mixin
    ConfigOption configOption;

    static final class StartOptions {
        @Option(names = "--from", paramLabel = "P", description = "The first position, or latest for the current end.")
        String position = "";

        @Option(
                names = "--from-time",
                paramLabel = "T",
                converter = TimeConverter.class,
                description = "The lowest block time, in ISO 8601 with an offset.")
        @Nullable
        Instant time;
    }

    record WatermarkLine(long watermark, long nextPosition) {}

    @ArgGroup(multiplicity = "1")
    StartOptions start;

    @Option(names = "--watermarks", description = "Also prints the time before which no further entry can be dated.")
    boolean printsWatermarks;

    @Option(names = "--count", paramLabel = "K", description = "Exit after this many entries.")
    long entryCount = Long.MAX_VALUE;

    @Option(names = "--validator", paramLabel = "I", description = "Read from this validator only.")
    @Nullable
    Integer validatorIndex;

    @Override
    public void run() {
        UsageException.checkOptionRange("count", entryCount, 0, Long.MAX_VALUE);
        ClientConfig config = ClientConfig.read(configOption.getFile());
        try (ClientContext context = ClientContext.open(config);
                EntryReader reader =
                        openReader(context, config.readCredentials(context.getGenesis(), CallerRole.READER));
                StandardOutput output = new StandardOutput();
                ExecutorService printer = Executors.newSingleThreadExecutor()) {
            // One block is printed while the next is verified; both take about equally long.
            CompletableFuture<Void> printResult = CompletableFuture.completedFuture(null);
            long remainingCount = entryCount;
            while (remainingCount > 0) {
                EntryBlock block = waitForBlock(reader, output, printResult);
                int printedCount =
                        (int) Math.min(remainingCount, block.entries().size());
                printResult.join();
                printResult = CompletableFuture.runAsync(() -> printEntries(output, block, printedCount), printer);
                remainingCount -= printedCount;
            }
            printResult.join();
        }
    }

    private static void printEntries(StandardOutput output, EntryBlock block, int printedCount) {
        for (Entry entry : block.entries().subList(0, printedCount)) {
            output.writeJsonLine(EntryLine.fromEntry(entry, block.checkpoint().header()));
        }
        output.flush();
    }

    private long findStartPosition(ClientContext context, Credentials credentials) {
        if (start.time == null && !start.position.equals("latest")) {
            Long position = Longs.tryParse(start.position);
            if (position == null) {
                throw new UsageException("from=" + start.position + "; expected a position or latest");
            }
            return UsageException.checkOptionRange("from", position, 0, ByteReader.MAX_COUNTER);
        }
        try (HistoryClient history = new HistoryClient(context, credentials)) {
            return start.time == null ? history.findEndPosition() : history.findPosition(start.time);
        }
    }

    private EntryReader openReader(ClientContext context, Credentials credentials) {
        long fromPosition = findStartPosition(context, credentials);
        if (validatorIndex == null) {
            return EntryReader.open(context, credentials, fromPosition);
        }
        ValidatorSelection.selectValidators(context, credentials, List.of(validatorIndex));
        return EntryReader.openPinned(context, credentials, fromPosition, validatorIndex);
    }

    private EntryBlock waitForBlock(EntryReader reader, StandardOutput output, CompletableFuture<Void> printResult) {
        Instant printedWatermark = reader.getWatermark();
        long reportNanos = System.nanoTime();
        while (true) {
            EntryBlock block = reader.readBlock(POLL_INTERVAL);
            if (block != null) {
                return block;
            }
            // A failure to print ends the command even if no further block arrives.
            printResult.join();
            Instant watermark = reader.getWatermark();
            if (printsWatermarks && watermark.isAfter(printedWatermark)) {
                output.writeJsonLine(new WatermarkLine(watermark.toEpochMilli(), reader.getNextPosition()));
                output.flush();
                printedWatermark = watermark;
            }
            ClientException error = reader.getLastError();
            if (error != null && System.nanoTime() - reportNanos >= REPORT_INTERVAL.toNanos()) {
                System.err.printf("Waiting for position=%d: %s%n", reader.getNextPosition(), error.getMessage());
                reportNanos = System.nanoTime();
            }
        }
    }
}
