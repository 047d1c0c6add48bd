package org.nauset.http.reader;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.line.LineStream;
import org.nauset.client.line.StreamKind;
import org.nauset.http.server.HttpRefusalException;
import org.nauset.protocol.grpc.ErrorCode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One stream from the cluster, which a thread reads into a window for all requests with nearby cursors. Thread-safe. */
final class Feed implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Feed.class);
    private static final Duration READ_TIMEOUT = Duration.ofMillis(100);

    /** Reading this many lines takes less time than opening a stream. */
    private static final long MAX_SKIPPED_LINE_COUNT = 10_000;

    private final StreamKind kind;
    private final FeedLimits limits;
    private final long openNanos = System.nanoTime();

    // Guarded by this.
    private final LineWindow window;
    /** Whether the last read has found that the cluster advances, and has no further entry. */
    private boolean isCurrent;
    /** The final lines above the window, as of the last progress. */
    private long missingCount = Long.MAX_VALUE;

    private long progressNanos = System.nanoTime();
    private @Nullable Long firstUndecidedNanos;
    private @Nullable ClientException lastError;
    /** A failure that enough validators have confirmed, or one of this process. */
    private @Nullable RuntimeException conclusiveError;

    private boolean isClosed;

    Feed(StreamKind kind, LongFunction<LineStream> opener, long fromCursor, FeedLimits limits) {
        this.kind = kind;
        this.limits = limits;
        window = new LineWindow(fromCursor);
        Thread.ofPlatform().daemon().name("nauset-feed-" + kind.getName()).start(() -> readStream(opener, fromCursor));
    }

    /**
     * If this returns false, only another stream can answer soon and correctly. A cursor above the window may exceed the end, which a
     * stream that starts there finds out.
     *
     * @param requestNanos when the request arrived
     */
    synchronized boolean canServe(long cursor, long requestNanos) {
        long endCursor = window.getEndCursor();
        if (isClosed || cursor < window.getFirstCursor()) {
            return false;
        }
        if (cursor < endCursor) {
            // A new stream reads the keyring again.
            return !window.getLine(cursor).isUndecided() || !isKeyRetryDue();
        }
        boolean isReachedSoon = conclusiveError == null
                && System.nanoTime() - requestNanos < limits.fillTimeout().toNanos()
                && missingCount <= MAX_SKIPPED_LINE_COUNT
                && cursor - endCursor <= MAX_SKIPPED_LINE_COUNT;
        // After an undecided line, the stream's watermark has stopped.
        return firstUndecidedNanos == null && (cursor == endCursor || isReachedSoon);
    }

    /**
     * Waits for a line until deadlineNanos. After that it returns an empty page, but only once the stream is known to be current.
     *
     * @return null if the feed can no longer serve cursor
     * @throws HttpRefusalException if the stream has failed, or has made no progress for the timeout of {@link FeedLimits}
     */
    synchronized @Nullable Page readPage(long cursor, int maxLineCount, long requestNanos, long deadlineNanos)
            throws HttpRefusalException, InterruptedException {
        boolean wasFull = window.isFull();
        window.recordRequest(cursor);
        if (wasFull && !window.isFull()) {
            progressNanos = System.nanoTime();
            notifyAll();
        }
        Long fillDeadlineNanos = null;
        while (true) {
            long availableCount = window.getEndCursor() - cursor;
            if (availableCount == 0 && conclusiveError != null) {
                if (isBeyondEnd(conclusiveError) && requestNanos - openNanos > 0) {
                    // The end that the stream has found may precede the request.
                    return null;
                }
                throw createRefusal(cursor, conclusiveError);
            }
            if (!canServe(cursor, requestNanos)) {
                return null;
            }
            long nowNanos = System.nanoTime();
            long waitNanos = deadlineNanos - nowNanos;
            if (availableCount < 0) {
                TimeUnit.NANOSECONDS.timedWait(
                        this, requestNanos + limits.fillTimeout().toNanos() - nowNanos);
                continue;
            }
            if (availableCount == 0) {
                if (waitNanos <= 0 && !isCurrent) {
                    waitNanos = progressNanos + limits.progressTimeout().toNanos() - nowNanos;
                    if (waitNanos <= 0) {
                        throw createRefusal(cursor, lastError);
                    }
                }
            } else if (waitNanos > 0 && window.getLine(cursor).isUndecided()) {
                // An undecided line is no progress, and a consumer would repeat its request at once.
                waitNanos = Math.min(waitNanos, limits.keyRetryInterval().toNanos());
            } else {
                fillDeadlineNanos = fillDeadlineNanos == null
                        ? nowNanos + limits.fillTimeout().toNanos()
                        : fillDeadlineNanos;
                boolean isFilling = availableCount < maxLineCount
                        && missingCount > 0
                        && !window.isFull()
                        && conclusiveError == null;
                waitNanos = isFilling ? fillDeadlineNanos - nowNanos : 0;
            }
            if (waitNanos <= 0) {
                return window.createPage(cursor, maxLineCount, isKeyRetryDue());
            }
            TimeUnit.NANOSECONDS.timedWait(this, waitNanos);
        }
    }

    synchronized long getSizeBytes() {
        return window.getSizeBytes();
    }

    /** True once the stream has ended with a failure of this process, too. */
    synchronized boolean isClosed() {
        return isClosed;
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        notifyAll();
    }

    private boolean isKeyRetryDue() {
        return firstUndecidedNanos != null
                && System.nanoTime() - firstUndecidedNanos
                        >= limits.keyRetryInterval().toNanos();
    }

    private HttpRefusalException createRefusal(long cursor, @Nullable RuntimeException cause) {
        int statusCode = HttpStatus.SERVICE_UNAVAILABLE_503;
        // Any other error may be one validator's claim.
        if (cause instanceof ClientException error && cause.equals(conclusiveError)) {
            statusCode = switch (error.getCode()) {
                case PRUNED -> HttpStatus.GONE_410;
                case NOT_FOUND -> HttpStatus.CONFLICT_409;
                default -> statusCode;
            };
        }
        if (cause instanceof ClientException error && error.getCode() == ErrorCode.OVERLOADED) {
            statusCode = HttpStatus.TOO_MANY_REQUESTS_429;
        }
        return new HttpRefusalException(
                statusCode,
                "cannot read " + kind.getCursorName() + "=" + cursor + ": "
                        + (cause == null ? "the stream has not reached it yet" : cause.getMessage()));
    }

    private static boolean isBeyondEnd(RuntimeException cause) {
        return cause instanceof ClientException error && error.getCode() == ErrorCode.NOT_FOUND;
    }

    private void readStream(LongFunction<LineStream> opener, long fromCursor) {
        try (LineStream stream = opener.apply(fromCursor)) {
            while (waitForCapacity() && !stream.isComplete()) {
                try {
                    appendLines(
                            stream.readLines(READ_TIMEOUT).stream()
                                    .map(EncodedLine::encodeLine)
                                    .toList(),
                            stream);
                } catch (ClientException error) {
                    if (stream.isComplete()) {
                        break;
                    }
                    recordFailure(error);
                    // The stream keeps trying, unless it is closed, and then it throws at once.
                    Thread.sleep(READ_TIMEOUT);
                }
            }
            serveEnd(stream);
        } catch (RuntimeException exception) {
            LOGGER.warn("Reading stream={} has failed: {}", kind.getName(), exception.toString());
            recordFailure(exception);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        } finally {
            close();
        }
    }

    private synchronized boolean waitForCapacity() throws InterruptedException {
        while (!isClosed && window.isFull()) {
            wait();
        }
        return !isClosed;
    }

    private synchronized void appendLines(List<EncodedLine> lines, LineStream stream) {
        boolean wasCurrent = isCurrent;
        window.appendLines(lines, stream.getWatermark().toEpochMilli());
        lastError = stream.getLastError();
        long newMissingCount = stream.getStatistics().certifiedPosition() - window.getEndCursor();
        isCurrent = lines.isEmpty() && lastError == null && newMissingCount <= 0;
        if (isCurrent || !lines.isEmpty()) {
            progressNanos = System.nanoTime();
            conclusiveError = null;
            missingCount = newMissingCount;
        }
        if (firstUndecidedNanos == null && lines.stream().anyMatch(EncodedLine::isUndecided)) {
            firstUndecidedNanos = System.nanoTime();
        }
        if (!lines.isEmpty() || isCurrent != wasCurrent) {
            notifyAll();
        }
    }

    /** Serves the window of a complete stream, with its last watermark, until the feed is closed. */
    private synchronized void serveEnd(LineStream stream) throws InterruptedException {
        if (isClosed) {
            return;
        }
        window.appendLines(List.of(), stream.getWatermark().toEpochMilli());
        window.markComplete();
        stream.close();
        isCurrent = true;
        missingCount = 0;
        conclusiveError = null;
        notifyAll();
        while (!isClosed) {
            wait();
        }
    }

    private synchronized void recordFailure(RuntimeException error) {
        conclusiveError = error;
        isCurrent = false;
        isClosed |= isBeyondEnd(error);
        notifyAll();
    }
}
