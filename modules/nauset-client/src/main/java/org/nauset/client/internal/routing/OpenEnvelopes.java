package org.nauset.client.internal.routing;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.grpc.EnvelopeResult;

/** The envelopes without a receipt. Each is either in flight on some link, or queued here. */
final class OpenEnvelopes {
    /** Above this many copies of one envelope, those on closed links are forgotten. */
    private static final int MAX_REMEMBERED_COPIES = 8;

    private static final Comparator<RoutedEnvelope> KEY_ORDER = Comparator.comparingLong(envelope -> envelope.key);

    /** By key, oldest first. Bounded by the gateway's in-flight limit. */
    private final Map<Long, RoutedEnvelope> envelopes = new LinkedHashMap<>();
    /** Lowest sequence number first, which closes gaps. May hold finished envelopes. */
    private final Queue<RoutedEnvelope> queue = new PriorityQueue<>(KEY_ORDER);

    /** Like queue, and used only while that is empty. */
    private final Queue<RoutedEnvelope> deferredQueue = new PriorityQueue<>(KEY_ORDER);

    private long maxDeferredSpan;
    private long newestSequence;

    private long sizeBytes;
    private long queuedCost;
    private long instructionCount;
    private long unsentInstructionCount;
    private long resentCount;

    /** Ignores an envelope whose first sequence number already starts an open one, which makes it a repeat. */
    void addEnvelope(Envelope envelope, boolean isResumed, long nowMillis) {
        RoutedEnvelope routed = new RoutedEnvelope(envelope, isResumed, nowMillis);
        if (envelopes.putIfAbsent(routed.key, routed) == null) {
            queueEnvelope(routed);
            newestSequence = Math.max(newestSequence, envelope.getFirstSequence());
            sizeBytes += routed.getSizeBytes();
            instructionCount += routed.getInstructionCount();
            unsentInstructionCount += routed.getInstructionCount();
        }
    }

    @Nullable
    RoutedEnvelope findEnvelope(Envelope envelope) {
        RoutedEnvelope routed = envelopes.get(RoutedEnvelope.computeKey(envelope));
        return routed != null && routed.envelope.equals(envelope) ? routed : null;
    }

    /** Returns null if the envelope is not open. The caller releases the copies. */
    @Nullable
    RoutedEnvelope removeEnvelope(Envelope envelope) {
        RoutedEnvelope routed = findEnvelope(envelope);
        if (routed == null) {
            return null;
        }
        envelopes.remove(routed.key);
        routed.isFinished = true;
        setQueued(routed, false);
        sizeBytes -= routed.getSizeBytes();
        instructionCount -= routed.getInstructionCount();
        unsentInstructionCount -= routed.wasSent ? 0 : routed.getInstructionCount();
        return routed;
    }

    /**
     * Defers the queued envelopes that have been open since before beforeMillis. Each regains its priority at two thirds of
     * sequenceWindow behind the newest, because a full window refuses the application.
     */
    void deferBacklog(long beforeMillis, long sequenceWindow) {
        maxDeferredSpan = sequenceWindow * 2 / 3;
        List<RoutedEnvelope> backlog = List.copyOf(queue);
        queue.clear();
        for (RoutedEnvelope envelope : backlog) {
            envelope.isDeferred = envelope.startMillis < beforeMillis;
            queueEnvelope(envelope);
        }
    }

    int getCount() {
        return envelopes.size();
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    long getInstructionCount() {
        return instructionCount;
    }

    /** The part of {@link #getInstructionCount} that no link has had. */
    long getUnsentInstructionCount() {
        return unsentInstructionCount;
    }

    long getQueuedCost() {
        return queuedCost;
    }

    long getResentCount() {
        return resentCount;
    }

    @Nullable
    RoutedEnvelope findOldest() {
        return envelopes.isEmpty() ? null : envelopes.values().iterator().next();
    }

    /** Oldest first. The caller must not modify the collection. */
    Collection<RoutedEnvelope> getEnvelopes() {
        return envelopes.values();
    }

    List<RoutedEnvelope> listOldest(int maxCount) {
        return envelopes.values().stream().limit(maxCount).toList();
    }

    @Nullable
    RoutedEnvelope peekQueued() {
        while (peekUnfinished(deferredQueue) != null
                && newestSequence - deferredQueue.element().envelope.getFirstSequence() > maxDeferredSpan) {
            queue.add(deferredQueue.remove());
        }
        RoutedEnvelope next = peekUnfinished(queue);
        return next != null ? next : deferredQueue.peek();
    }

    /** Removes what {@link #peekQueued} has returned. */
    void removeQueued() {
        setQueued((queue.isEmpty() ? deferredQueue : queue).remove(), false);
    }

    void sendCopy(RoutedEnvelope envelope, Link link, boolean isHedge, long nowMillis) {
        EnvelopeCopy previous = envelope.findCopy(link);
        if (previous != null && previous.isHedge && previous.state == EnvelopeCopy.State.IN_FLIGHT) {
            previous.isHedge = false;
            return;
        }
        if (previous != null) {
            link.advanceCopy(previous, EnvelopeCopy.State.RELEASED);
            envelope.copies.remove(previous);
        }
        if (envelope.copies.size() > MAX_REMEMBERED_COPIES) {
            envelope.copies.removeIf(old -> old.link.getState() == Link.State.CLOSED);
        }
        EnvelopeCopy copy = link.addCopy(envelope, nowMillis);
        copy.isHedge = isHedge;
        envelope.copies.add(copy);
        if (envelope.wasSent) {
            resentCount++;
        } else {
            envelope.wasSent = true;
            unsentInstructionCount -= envelope.getInstructionCount();
            envelope.startMillis = nowMillis;
        }
    }

    /** Stops waiting for a copy in flight, and queues its envelope unless another copy is in flight. */
    void replaceCopy(EnvelopeCopy copy) {
        endFlight(copy, EnvelopeCopy.State.REPLACED);
    }

    /** Replaces every copy that is in flight on link. */
    void replaceCopies(Link link) {
        for (EnvelopeCopy copy = link.findOldestCopy(); copy != null; copy = link.findOldestCopy()) {
            replaceCopy(copy);
        }
    }

    /** Returns the copy that result rejects, or null unless it was in flight on link. */
    @Nullable
    EnvelopeCopy rejectCopy(Link link, EnvelopeResult result) {
        RoutedEnvelope envelope = envelopes.get(RoutedEnvelope.computeKey(result.getFirstSequence(), result.getKind()));
        EnvelopeCopy copy = envelope == null ? null : envelope.findCopy(link);
        if (copy == null || copy.state != EnvelopeCopy.State.IN_FLIGHT) {
            return null;
        }
        copy.envelope.copies.remove(copy);
        endFlight(copy, EnvelopeCopy.State.RELEASED);
        return copy;
    }

    private void endFlight(EnvelopeCopy copy, EnvelopeCopy.State nextState) {
        copy.link.advanceCopy(copy, nextState);
        if (!copy.isHedge && !copy.envelope.isInFlight()) {
            queueEnvelope(copy.envelope);
        }
    }

    private void queueEnvelope(RoutedEnvelope envelope) {
        (envelope.isDeferred ? deferredQueue : queue).add(envelope);
        setQueued(envelope, true);
    }

    private void setQueued(RoutedEnvelope envelope, boolean isQueued) {
        if (envelope.isQueued != isQueued) {
            envelope.isQueued = isQueued;
            queuedCost += isQueued ? envelope.creditCost : -envelope.creditCost;
        }
    }

    private static @Nullable RoutedEnvelope peekUnfinished(Queue<RoutedEnvelope> source) {
        while (!source.isEmpty() && source.element().isFinished) {
            source.remove();
        }
        return source.peek();
    }
}
