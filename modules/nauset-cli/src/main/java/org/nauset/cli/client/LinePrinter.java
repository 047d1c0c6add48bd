package org.nauset.cli.client;

import com.google.common.collect.Iterables;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.nauset.admin.CommandException;
import org.nauset.admin.UsageException;
import org.nauset.cli.StandardOutput;
import org.nauset.client.ClientException;
import org.nauset.client.line.Line;
import org.nauset.client.line.LineStream;
import picocli.CommandLine.Option;

/** Prints a stream as JSON lines. It is a picocli mixin with the options that tail and inbox tail share. */
public final class LinePrinter {
    /** How often a wait that is caused by a failure is reported. */
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(10);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    /** The block time between two watermarks while entries arrive without a pause. */
    private static final Duration WATERMARK_INTERVAL = Duration.ofSeconds(1);

    @Option(names = "--watermarks", description = "Also prints the time before which no further entry can be dated.")
    boolean printsWatermarks;

    @Option(names = "--count", paramLabel = "K", description = "Exit after this many entries.")
    long entryCount = Long.MAX_VALUE;

    private Instant printedWatermark = Instant.EPOCH;

    public void checkOptions() {
        UsageException.checkOptionRange("count", entryCount, 0, Long.MAX_VALUE);
    }

    /** @throws CommandException after printing an undecided entry, which a later line or watermark would make its consumer skip */
    public void printStream(LineStream stream) {
        try (StandardOutput output = new StandardOutput()) {
            printStream(stream, documents -> {
                documents.forEach(output::writeJsonLine);
                output.flush();
            });
        }
    }

    void printStream(LineStream stream, Consumer<List<?>> output) {
        try (ExecutorService printer = Executors.newSingleThreadExecutor()) {
            // One block is printed while the next is verified; both take about equally long.
            CompletableFuture<Void> printResult = CompletableFuture.completedFuture(null);
            long remainingCount = entryCount;
            long reportNanos = System.nanoTime();
            while (remainingCount > 0) {
                List<? extends Line> lines;
                try {
                    lines = selectLines(stream.readLines(POLL_INTERVAL), remainingCount);
                } catch (ClientException error) {
                    // The last watermark of a removed member's inbox precedes REVOKED.
                    printResult.join();
                    output.accept(takeWatermark(stream, Duration.ZERO));
                    throw error;
                }
                // A failure to print ends the command even if no further block arrives.
                printResult.join();
                if (lines.isEmpty()) {
                    reportNanos = reportDelay(stream, reportNanos);
                } else if (lines.getLast().isUndecided()) {
                    output.accept(lines);
                    throw createUndecidedError(lines.getLast());
                } else {
                    reportNanos = System.nanoTime();
                }
                remainingCount -= lines.size();
                List<Object> documents = new ArrayList<>(lines);
                // The stream's watermark also covers the lines that the count omits.
                if (remainingCount > 0) {
                    documents.addAll(takeWatermark(stream, lines.isEmpty() ? Duration.ZERO : WATERMARK_INTERVAL));
                }
                printResult = CompletableFuture.runAsync(() -> output.accept(documents), printer);
            }
            printResult.join();
        }
    }

    /** At most maxCount lines, and none after an undecided one. */
    private static List<? extends Line> selectLines(List<? extends Line> lines, long maxCount) {
        int undecidedIndex = Iterables.indexOf(lines, Line::isUndecided);
        return lines.subList(0, (int) Math.min(maxCount, undecidedIndex < 0 ? lines.size() : undecidedIndex + 1));
    }

    private static CommandException createUndecidedError(Line line) {
        return new CommandException(
                "ordinal=%s has status=key_unavailable; add its key or a disclosure to the keyring and repeat with --from=%s, or give it up with --from=%s"
                        .formatted(line.getCursor(), line.getCursor(), line.getCursor() + 1));
    }

    /** Returns the watermark's line if it has advanced by more than minAdvance, and otherwise nothing. */
    private List<?> takeWatermark(LineStream stream, Duration minAdvance) {
        Instant watermark = stream.getWatermark();
        if (!printsWatermarks || !watermark.isAfter(printedWatermark.plus(minAdvance))) {
            return List.of();
        }
        printedWatermark = watermark;
        return List.of(stream.getKind().createWatermarkFields(watermark.toEpochMilli(), stream.getNextCursor()));
    }

    /** Returns the time of the last report. */
    private static long reportDelay(LineStream stream, long reportNanos) {
        ClientException error = stream.getLastError();
        if (error == null || System.nanoTime() - reportNanos < REPORT_INTERVAL.toNanos()) {
            return reportNanos;
        }
        System.err.printf(
                "Waiting for %s=%d: %s%n",
                stream.getKind().getCursorName(), stream.getNextCursor(), error.getMessage());
        return System.nanoTime();
    }
}
