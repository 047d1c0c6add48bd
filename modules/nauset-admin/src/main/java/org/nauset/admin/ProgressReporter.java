package org.nauset.admin;

import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Prints at most one line every two seconds to standard error, and none for shorter work. */
public final class ProgressReporter {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private long lastReportNanos = System.nanoTime();

    public void reportProgress(Supplier<String> line) {
        long nowNanos = System.nanoTime();
        if (nowNanos - lastReportNanos >= INTERVAL_NANOS) {
            lastReportNanos = nowNanos;
            System.err.println(line.get());
        }
    }
}
