package org.nauset.http.reader;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;
import org.nauset.client.line.LineStream;
import org.nauset.client.line.StreamKind;
import org.nauset.http.server.HttpRefusalException;

/**
 * The feeds of one kind of stream. A request uses the oldest feed that can serve its cursor, so consumers that have caught up share
 * one, and the others become idle. Thread-safe.
 */
final class FeedPool implements AutoCloseable {
    /**
     * For all idle feeds but the last used one. Each holds one of the key's 32 connections to a validator, for which a request at
     * another instance may be waiting. With that request's next attempt, this is below the progress timeout.
     */
    private static final Duration SURPLUS_IDLE_TIMEOUT = Duration.ofSeconds(3);

    private static final class Slot {
        final Feed feed;
        int requestCount;
        long releaseNanos;

        Slot(Feed feed) {
            this.feed = feed;
        }
    }

    private final StreamKind kind;
    private final LongFunction<LineStream> opener;
    private final FeedLimits limits;

    // Guarded by this.
    private final List<Slot> slots = new ArrayList<>();
    private long openedCount;
    private boolean isClosed;

    /** @param opener opens a stream at a cursor, on the thread that will read it */
    FeedPool(StreamKind kind, LongFunction<LineStream> opener, FeedLimits limits) {
        this.kind = kind;
        this.opener = opener;
        this.limits = limits;
    }

    /** @see Feed#readPage */
    Page readPage(long cursor, int maxLineCount, long deadlineNanos) throws HttpRefusalException, InterruptedException {
        long requestNanos = System.nanoTime();
        while (true) {
            Slot slot = acquireSlot(cursor, requestNanos);
            try {
                Page page = slot.feed.readPage(cursor, maxLineCount, requestNanos, deadlineNanos);
                if (page != null) {
                    return page;
                }
            } finally {
                releaseSlot(slot);
            }
        }
    }

    synchronized void closeIdleFeeds(long nowNanos) {
        long timeoutNanos = limits.idleTimeout().toNanos();
        for (Slot slot : slots.stream()
                .filter(slot -> slot.requestCount == 0)
                .sorted(Comparator.comparingLong(slot -> nowNanos - slot.releaseNanos))
                .toList()) {
            if (nowNanos - slot.releaseNanos >= timeoutNanos) {
                slot.feed.close();
            }
            timeoutNanos = Math.min(timeoutNanos, SURPLUS_IDLE_TIMEOUT.toNanos());
        }
        slots.removeIf(slot -> slot.feed.isClosed());
    }

    synchronized int getFeedCount() {
        return slots.size();
    }

    synchronized long getOpenedCount() {
        return openedCount;
    }

    synchronized long getSizeBytes() {
        return slots.stream().mapToLong(slot -> slot.feed.getSizeBytes()).sum();
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        slots.forEach(slot -> slot.feed.close());
        notifyAll();
    }

    private synchronized Slot acquireSlot(long cursor, long requestNanos)
            throws HttpRefusalException, InterruptedException {
        long deadlineNanos = System.nanoTime() + limits.progressTimeout().toNanos();
        while (!isClosed) {
            Slot slot = findOrOpenSlot(cursor, requestNanos);
            if (slot != null) {
                slot.requestCount++;
                return slot;
            }
            long waitNanos = deadlineNanos - System.nanoTime();
            if (waitNanos <= 0) {
                throw new HttpRefusalException(
                        HttpStatus.TOO_MANY_REQUESTS_429,
                        "other requests use all stream_count=" + limits.maxFeedCount() + " streams, and none is near "
                                + kind.getCursorName() + "=" + cursor);
            }
            TimeUnit.NANOSECONDS.timedWait(this, waitNanos);
        }
        throw new HttpRefusalException(HttpStatus.SERVICE_UNAVAILABLE_503, "the service is stopping");
    }

    private @Nullable Slot findOrOpenSlot(long cursor, long requestNanos) {
        for (Slot slot : slots) {
            if (slot.feed.canServe(cursor, requestNanos)) {
                return slot;
            }
        }
        slots.removeIf(slot -> slot.feed.isClosed());
        if (slots.size() == limits.maxFeedCount()) {
            Slot leastRecent = slots.stream()
                    .filter(slot -> slot.requestCount == 0)
                    .min(Comparator.comparingLong(slot -> slot.releaseNanos))
                    .orElse(null);
            if (leastRecent == null) {
                return null;
            }
            leastRecent.feed.close();
            slots.remove(leastRecent);
        }
        slots.add(new Slot(new Feed(kind, opener, cursor, limits)));
        openedCount++;
        return slots.getLast();
    }

    private synchronized void releaseSlot(Slot slot) {
        slot.releaseNanos = System.nanoTime();
        if (--slot.requestCount == 0) {
            notifyAll();
        }
    }
}
