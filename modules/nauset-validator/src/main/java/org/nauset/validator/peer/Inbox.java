package org.nauset.validator.peer;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.nauset.consensus.message.LagNotice;
import org.nauset.consensus.message.VerifiedMessage;

/**
 * Verified messages on their way from the event loops to the consensus thread. Each link has its own queue and the
 * queues take turns, so a peer's backlog delays only that peer.
 */
final class Inbox {
    /** The heap of a small decoded message, which also makes the byte limit a limit on the message count. */
    private static final int MESSAGE_OVERHEAD_BYTES = 512;

    /** A slow validator gets more of these cheap messages than it runs steps, and its block replies would wait behind them. */
    private static final int MAX_NOTICES_PER_POLL = 256;

    private record QueuedMessage(VerifiedMessage message, long retainedBytes) {}

    private final Queue<LinkQueue> readyQueues = new ConcurrentLinkedQueue<>();

    LinkQueue createQueue(int peerIndex, Runnable onSpaceAvailable) {
        return new LinkQueue(peerIndex, onSpaceAvailable);
    }

    boolean isEmpty() {
        return readyQueues.isEmpty();
    }

    /** Gives at most maxTurnCount turns of one message each, besides lag notices. Called by one thread. */
    void pollInputs(PeerInputHandler handler, int maxTurnCount) {
        int turnCount = 0;
        int noticeCount = 0;
        while (turnCount < maxTurnCount && noticeCount < MAX_NOTICES_PER_POLL) {
            LinkQueue queue = readyQueues.poll();
            if (queue == null) {
                return;
            }
            if (queue.hasNoticeFirst()) {
                noticeCount++;
            } else {
                turnCount++;
            }
            queue.deliverInput(handler);
        }
    }

    /** The input from one link. The producer enforces the limit, by not reading while isFull. */
    final class LinkQueue {
        private final int peerIndex;
        private volatile long maxQueuedBytes;
        private final Runnable onSpaceAvailable;
        private final Queue<QueuedMessage> messages = new ConcurrentLinkedQueue<>();
        private final AtomicLong queuedBytes = new AtomicLong();
        private final AtomicBoolean hasNewConnection = new AtomicBoolean();
        private final AtomicBoolean isReady = new AtomicBoolean();

        private LinkQueue(int peerIndex, Runnable onSpaceAvailable) {
            this.peerIndex = peerIndex;
            this.onSpaceAvailable = onSpaceAvailable;
        }

        void addMessage(VerifiedMessage message, int frameBytes) {
            long retainedBytes = (long) frameBytes + MESSAGE_OVERHEAD_BYTES;
            queuedBytes.addAndGet(retainedBytes);
            messages.add(new QueuedMessage(message, retainedBytes));
            markReady();
        }

        void reportConnection() {
            hasNewConnection.set(true);
            markReady();
        }

        void setLimit(long byteCount) {
            maxQueuedBytes = byteCount;
            onSpaceAvailable.run();
        }

        boolean isFull() {
            return queuedBytes.get() >= maxQueuedBytes;
        }

        long getQueuedBytes() {
            return queuedBytes.get();
        }

        private boolean hasNoticeFirst() {
            QueuedMessage first = messages.peek();
            return first != null && first.message().getMessage() instanceof LagNotice;
        }

        private void markReady() {
            if (isReady.compareAndSet(false, true)) {
                readyQueues.add(this);
            }
        }

        private void deliverInput(PeerInputHandler handler) {
            // Cleared first, so that input added from here on is never missed.
            isReady.set(false);
            QueuedMessage queued = messages.poll();
            if (hasNewConnection.getAndSet(false)) {
                handler.handlePeerConnected(peerIndex);
            }
            if (queued == null) {
                return;
            }
            long previousBytes = queuedBytes.getAndAdd(-queued.retainedBytes());
            if (previousBytes >= maxQueuedBytes && previousBytes - queued.retainedBytes() < maxQueuedBytes) {
                onSpaceAvailable.run();
            }
            if (!messages.isEmpty()) {
                markReady();
            }
            handler.handleMessage(peerIndex, queued.message());
        }
    }
}
