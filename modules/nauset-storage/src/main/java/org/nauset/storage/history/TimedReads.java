package org.nauset.storage.history;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.nauset.storage.file.StoreTasks;
import org.nauset.storage.index.BlockSource;
import org.nauset.storage.index.Coverage;
import org.nauset.storage.index.EntryKey;
import org.nauset.storage.log.BlockReader;

/**
 * Runs reads of the archive on their own executor, and abandons one that exceeds the timeout. While an abandoned read has
 * not returned, callers must not start more, so a hung volume delays each caller at most once.
 */
final class TimedReads {
    static final long TIMEOUT_MILLIS = 2000;

    private final Executor executor;
    private final AtomicInteger abandonedReadCount = new AtomicInteger();

    TimedReads(Executor executor) {
        this.executor = executor;
    }

    boolean hasAbandonedRead() {
        return abandonedReadCount.get() > 0;
    }

    BlockSource decorateSource(BlockSource source) {
        return new BlockSource() {
            @Override
            public Coverage getCoverage() {
                return source.getCoverage();
            }

            @Override
            public <T> @Nullable T readBlock(long height, BlockReader<T> reader) throws IOException {
                return runRead(() -> Optional.ofNullable(source.readBlock(height, reader)))
                        .orElse(null);
            }

            @Override
            public long findHeight(long position) throws IOException {
                return runRead(() -> source.findHeight(position));
            }

            @Override
            public long findPosition(EntryKey key) throws IOException {
                return runRead(() -> source.findPosition(key));
            }
        };
    }

    private <T> T runRead(StoreTasks.DiskQuery<T> read) throws IOException {
        ListenableFuture<T> result = Futures.submit(read::run, executor);
        try {
            return Uninterruptibles.getUninterruptibly(result, TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        } catch (ExecutionException exception) {
            throw new IOException(exception.getCause());
        } catch (TimeoutException exception) {
            abandonedReadCount.incrementAndGet();
            result.addListener(abandonedReadCount::decrementAndGet, Runnable::run);
            throw new IOException("the read has not returned within timeoutMillis=" + TIMEOUT_MILLIS, exception);
        }
    }
}
