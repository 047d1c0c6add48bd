package org.nauset.simulator;

import java.io.PrintWriter;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.nauset.simulator.engine.Coverage;

/** Runs a range of seeds on several threads, and prints each failure and a summary. */
final class SeedBatch {
    private static final long PROGRESS_INTERVAL_NANOS = 10_000_000_000L;

    private final SeededRun.Options options;
    private final int maxFailureCount;
    private final PrintWriter output;
    private final PrintWriter errorOutput;
    private final long startNanos = System.nanoTime();

    // The monitor of this object guards these fields.
    private final Coverage coverage = new Coverage();
    private long completedCount;
    private int failureCount;
    private long lastProgressNanos = startNanos;

    SeedBatch(SeededRun.Options options, int maxFailureCount, PrintWriter output, PrintWriter errorOutput) {
        this.options = options;
        this.maxFailureCount = maxFailureCount;
        this.output = output;
        this.errorOutput = errorOutput;
    }

    /** Returns true if every seed passed. */
    boolean runSeeds(long firstSeed, long seedCount, int threadCount) {
        AtomicLong nextOffset = new AtomicLong();
        try (var executor = Executors.newFixedThreadPool(threadCount)) {
            Runnable worker = () -> {
                for (long offset; !hasTooManyFailures() && (offset = nextOffset.getAndIncrement()) < seedCount; ) {
                    recordResult(SeededRun.runSeed(firstSeed + offset, options));
                }
            };
            Stream.generate(() -> CompletableFuture.runAsync(worker, executor))
                    .limit(threadCount)
                    .toList()
                    .forEach(java.util.concurrent.CompletableFuture::join);
        }
        return printSummary();
    }

    private synchronized boolean hasTooManyFailures() {
        return failureCount >= maxFailureCount;
    }

    private synchronized void recordResult(SeededRun.Result result) {
        completedCount++;
        coverage.addAll(result.coverage());
        Throwable failure = result.failure();
        if (failure != null) {
            failureCount++;
            output.println("FAILED seed=" + result.seed() + " " + failure.getMessage());
            output.println("  reproduce: ./nauset-lab simulate --first-seed " + result.seed() + " --count 1 --trace"
                    + (options.validatorCount() > 0 ? " --validators " + options.validatorCount() : "")
                    + (options.hasFaults() ? "" : " --no-faults"));
            if (options.traceOutput() != null) {
                failure.printStackTrace(output);
            }
            output.flush();
        }
        if (System.nanoTime() - lastProgressNanos > PROGRESS_INTERVAL_NANOS) {
            lastProgressNanos = System.nanoTime();
            errorOutput.println(completedCount + " seeds, " + failureCount + " failed");
            errorOutput.flush();
        }
    }

    private synchronized boolean printSummary() {
        coverage.getSortedCounts().forEach((name, count) -> output.printf(Locale.ROOT, "%-34s %,d%n", name, count));
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        output.printf(
                Locale.ROOT,
                "%d seeds passed, %d failed, in %.1f s (%.0f seeds per minute)%n",
                completedCount - failureCount,
                failureCount,
                seconds,
                completedCount * 60 / seconds);
        output.flush();
        return failureCount == 0;
    }
}
