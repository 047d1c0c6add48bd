package org.nauset.validator.peer;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.nauset.protocol.encoding.Bytes;

/**
 * The heap that the send queues of one lane retain. A frame counts once, however many queues hold it. Past
 * maxTotalBytes each queue is limited to an equal share, so stalled peers cannot take a responsive peer's space, and
 * the total stays below twice maxTotalBytes plus one frame per peer. Thread-safe.
 */
final class SendBudget {
    /** The heap that a queued frame occupies besides its content. */
    static final int FRAME_OVERHEAD_BYTES = 128;

    private volatile long maxQueueBytes;
    private final long maxTotalBytes;
    private volatile long equalShareBytes;
    private final AtomicLong totalBytes = new AtomicLong();

    SendBudget(long maxQueueBytes, long maxTotalBytes, int queueCount) {
        this.maxTotalBytes = maxTotalBytes;
        setQueueLimit(maxQueueBytes, queueCount);
    }

    void setQueueLimit(long byteCount, int queueCount) {
        maxQueueBytes = byteCount;
        equalShareBytes = Math.min(byteCount, maxTotalBytes / queueCount);
    }

    /** A queue accepts a frame while it holds less than this. */
    long getQueueLimitBytes() {
        return totalBytes.get() < maxTotalBytes ? maxQueueBytes : equalShareBytes;
    }

    long getTotalBytes() {
        return totalBytes.get();
    }

    SharedFrame createFrame(Bytes content) {
        return new SharedFrame(content);
    }

    /** An encoded message, charged to the budget while any queue holds it. */
    final class SharedFrame {
        private final Bytes content;
        private final AtomicInteger referenceCount = new AtomicInteger();

        private SharedFrame(Bytes content) {
            this.content = content;
        }

        Bytes getContent() {
            return content;
        }

        long getRetainedBytes() {
            return (long) content.getArray().length + FRAME_OVERHEAD_BYTES;
        }

        void addReference() {
            if (referenceCount.getAndIncrement() == 0) {
                totalBytes.addAndGet(getRetainedBytes());
            }
        }

        void removeReference() {
            if (referenceCount.decrementAndGet() == 0) {
                totalBytes.addAndGet(-getRetainedBytes());
            }
        }
    }
}
