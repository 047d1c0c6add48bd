package org.nauset.validator.runtime;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Writes on a thread of its own, so that a blocked pipe stalls no caller. As standard error, it covers every logging
 * library. Past its limit it drops whole writes, and later reports their count. Thread-safe.
 */
final class AsyncOutputStream extends OutputStream {
    static final int MAX_QUEUED_BYTES = 1 << 20;

    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

    private final PrintStream target;
    private final Semaphore freeBytes = new Semaphore(MAX_QUEUED_BYTES);
    private final AtomicLong droppedCount = new AtomicLong();
    private final ExecutorService executor;

    AsyncOutputStream(PrintStream target, ThreadPools threadPools) {
        this.target = target;
        executor = threadPools.createExecutor("log", 1);
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] source, int offset, int length) {
        if (!freeBytes.tryAcquire(length)) {
            droppedCount.incrementAndGet();
            return;
        }
        byte[] content = Arrays.copyOfRange(source, offset, offset + length);
        executor.execute(() -> {
            target.writeBytes(content);
            freeBytes.release(length);
            long count = droppedCount.getAndSet(0);
            if (count > 0) {
                target.println("WARN standard error was blocked; droppedMessageCount=" + count);
            }
            target.flush();
        });
    }

    /** Waits at most CLOSE_TIMEOUT for the queued writes. */
    @Override
    public void close() {
        executor.shutdown();
        var _ = Uninterruptibles.awaitTerminationUninterruptibly(executor, CLOSE_TIMEOUT);
    }
}
