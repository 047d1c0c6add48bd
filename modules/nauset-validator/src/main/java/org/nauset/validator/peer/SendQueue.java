package org.nauset.validator.peer;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.Bytes;

/** The frames that wait, unencrypted, for one link. Thread-safe. */
final class SendQueue {
    private final SendBudget budget;
    private final Deque<SendBudget.SharedFrame> frames = new ArrayDeque<>();
    private long queuedBytes;

    SendQueue(SendBudget budget) {
        this.budget = budget;
    }

    /** Returns false if the queue is full. */
    synchronized boolean offerFrame(SendBudget.SharedFrame frame) {
        if (queuedBytes >= budget.getQueueLimitBytes()) {
            return false;
        }
        frame.addReference();
        queuedBytes += frame.getRetainedBytes();
        frames.addLast(frame);
        return true;
    }

    /** @param isConnectionOpen evaluated under the lock, so a connection gets no frame that was offered after its close */
    synchronized @Nullable Bytes pollFrame(BooleanSupplier isConnectionOpen) {
        SendBudget.SharedFrame frame = isConnectionOpen.getAsBoolean() ? frames.pollFirst() : null;
        if (frame == null) {
            return null;
        }
        queuedBytes -= frame.getRetainedBytes();
        frame.removeReference();
        return frame.getContent();
    }

    synchronized void clearFrames() {
        frames.forEach(SendBudget.SharedFrame::removeReference);
        frames.clear();
        queuedBytes = 0;
    }

    synchronized long getQueuedBytes() {
        return queuedBytes;
    }

    synchronized long getCapacityBytes() {
        return Math.max(0, budget.getQueueLimitBytes() - queuedBytes);
    }
}
