package org.nauset.lab.trace;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.locks.LockSupport;
import org.nauset.simulator.scenario.FaultClock;

/** Appends events on its own thread, so that a slow disk delays no validator. Thread-safe. */
final class TraceFile {
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(500);
    /** Over 10 s of 150 validators' events. Further ones are dropped. */
    private static final int MAX_QUEUED_COUNT = 1 << 18;

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Line(TraceEvent event, long unixMillis, long[] values) {}

    private final BlockingQueue<Line> lines = new ArrayBlockingQueue<>(MAX_QUEUED_COUNT);

    TraceFile(Path file, FaultClock clock) {
        Thread.ofPlatform().name("lab-trace").daemon().start(() -> writeLines(file, clock));
    }

    void recordEvent(TraceEvent event, long... values) {
        recordEventAt(event, System.currentTimeMillis(), values);
    }

    void recordEventAt(TraceEvent event, long unixMillis, long... values) {
        var _ = lines.offer(new Line(event, unixMillis, values));
    }

    private void writeLines(Path file, FaultClock clock) {
        try {
            Files.createDirectories(file.toAbsolutePath().resolveSibling(""));
            try (Writer writer = Files.newBufferedWriter(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
                // A kill may have cut the previous process's last line.
                writer.append('\n');
                while (true) {
                    if (clock.hasOrigin()) {
                        recordEvent(TraceEvent.FAULT_TIME, Math.round(1000 * clock.getFaultTimeSeconds()));
                    }
                    for (Line line = lines.poll(); line != null; line = lines.poll()) {
                        writer.append(line.event().getCode()).append(' ').append(Long.toString(line.unixMillis()));
                        for (long value : line.values()) {
                            writer.append(' ').append(Long.toString(value));
                        }
                        writer.append('\n');
                    }
                    writer.flush();
                    LockSupport.parkNanos(WRITE_INTERVAL.toNanos());
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
