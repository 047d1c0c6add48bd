package org.nauset.cli.client;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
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

    @Option(names = "--watermarks", description = "Also prints the time before which no further entry can be dated.")
    boolean printsWatermarks;

    @Option(names = "--count", paramLabel = "K", description = "Exit after this many entries.")
    long entryCount = Long.MAX_VALUE;

    public void checkOptions() {
        UsageException.checkOptionRange("count", entryCount, 0, Long.MAX_VALUE);
    }

    public void printStream(LineStream stream) {
        try (StandardOutput output = new StandardOutput();
                ExecutorService printer = Executors.newSingleThreadExecutor()) {
            // One block is printed while the next is verified; both take about equally long.
            CompletableFuture<Void> printResult = CompletableFuture.completedFuture(null);
            long remainingCount = entryCount;
            while (remainingCount > 0) {
                List<? extends Line> lines = waitForLines(stream, output, printResult);
                List<? extends Line> printedLines = lines.subList(0, (int) Math.min(remainingCount, lines.size()));
                printResult.join();
                printResult = CompletableFuture.runAsync(
                        () -> {
                            printedLines.forEach(output::writeJsonLine);
                            output.flush();
                        },
                        printer);
                remainingCount -= printedLines.size();
            }
            printResult.join();
        }
    }

    private List<? extends Line> waitForLines(
            LineStream stream, StandardOutput output, CompletableFuture<Void> printResult) {
        Instant printedWatermark = stream.getWatermark();
        long reportNanos = System.nanoTime();
        while (true) {
            List<? extends Line> lines = stream.readLines(POLL_INTERVAL);
            if (!lines.isEmpty()) {
                return lines;
            }
            // A failure to print ends the command even if no further block arrives.
            printResult.join();
            Instant watermark = stream.getWatermark();
            if (printsWatermarks && watermark.isAfter(printedWatermark)) {
                output.writeJsonLine(
                        stream.getKind().createWatermarkFields(watermark.toEpochMilli(), stream.getNextCursor()));
                output.flush();
                printedWatermark = watermark;
            }
            ClientException error = stream.getLastError();
            if (error != null && System.nanoTime() - reportNanos >= REPORT_INTERVAL.toNanos()) {
                System.err.printf(
                        "Waiting for %s=%d: %s%n",
                        stream.getKind().getCursorName(), stream.getNextCursor(), error.getMessage());
                reportNanos = System.nanoTime();
            }
        }
    }
}
