package org.nauset.client.gateway;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientContext;
import org.nauset.client.Credentials;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.grpc.EnvelopeResult;
import org.nauset.protocol.grpc.SubmitRequest;

/** Signs a gateway's envelopes, and tracks each as queued or outstanding at one link. Only the event loop uses it. */
final class Outbox {
    private final ClientContext context;
    private final EnvelopeSigner signer;
    private final Digest gatewayId;
    private final GatewaySettings settings;
    /** By key, oldest first. */
    private final Map<Long, PendingEnvelope> envelopes = new LinkedHashMap<>();
    /** May hold envelopes that have completed since. */
    private final Queue<PendingEnvelope> queue = new PriorityQueue<>(Comparator.comparingLong(PendingEnvelope::getKey));

    private final List<PendingInstruction> batch = new ArrayList<>();
    private int batchBytes;
    private @Nullable Envelope lastCreated;
    private double meanEnvelopeInstructions = 1;
    private final AtomicLong resentCount = new AtomicLong();

    Outbox(ClientContext context, Credentials credentials, GatewaySettings settings, EventLoop eventLoop) {
        this.context = context;
        this.settings = settings;
        signer = new EnvelopeSigner(context, credentials.getKey(), eventLoop);
        gatewayId = credentials.getClientId();
    }

    /** Adds to the current batch; the caller ends with {@link #signEnvelopes}. */
    void addInstruction(PendingInstruction instruction, long nowNanos) {
        if (instruction.envelope != null || batch.contains(instruction)) {
            return;
        }
        int sizeBytes = Integer.BYTES + instruction.getPayloadBytes();
        int maxBatchBytes = context.getGenesis().parameters().maxEnvelopeBytes() - Envelope.OVERHEAD_BYTES;
        if (!batch.isEmpty()
                && (batch.size() == settings.maxEnvelopeInstructions()
                        || batchBytes + sizeBytes > maxBatchBytes
                        || batch.get(0).sequence + batch.size() != instruction.sequence)) {
            closeBatch(nowNanos);
        }
        batch.add(instruction);
        batchBytes += sizeBytes;
    }

    /** Completes on the event loop when everything added so far is signed and queued. */
    CompletableFuture<Void> signEnvelopes(long nowNanos) {
        closeBatch(nowNanos);
        return signer.signEnvelopes(queue::addAll);
    }

    private void closeBatch(long nowNanos) {
        if (batch.isEmpty()) {
            return;
        }
        List<Bytes> payloads = new ArrayList<>(batch.size());
        batch.forEach(instruction -> payloads.add(Objects.requireNonNull(instruction.payload)));
        PendingEnvelope envelope =
                createEnvelope(EntryKind.INSTRUCTION, settings.isOrdered(), batch.get(0).sequence, payloads, nowNanos);
        batch.forEach(instruction -> instruction.envelope = envelope);
        meanEnvelopeInstructions += (batch.size() - meanEnvelopeInstructions) / 16;
        batch.clear();
        batchBytes = 0;
    }

    /** A cancellation is never flagged ordered, so that it needs no other sequence number to be final. */
    void addCancellation(PendingInstruction instruction, long nowNanos) {
        closeBatch(nowNanos);
        if (instruction.envelope == null || instruction.envelope.kind != EntryKind.CANCELLATION) {
            releaseInstruction(instruction);
            instruction.envelope =
                    createEnvelope(EntryKind.CANCELLATION, false, instruction.sequence, List.of(Bytes.EMPTY), nowNanos);
        }
    }

    /** Forgets the instruction's envelope if no other instruction depends on it. */
    void releaseInstruction(PendingInstruction instruction) {
        PendingEnvelope envelope = instruction.envelope;
        if (envelope != null && --envelope.openCount == 0) {
            envelopes.remove(envelope.getKey(), envelope);
            detachEnvelope(envelope);
        }
    }

    boolean hasQueued() {
        while (!queue.isEmpty() && queue.element().openCount == 0) {
            queue.remove();
        }
        return !queue.isEmpty();
    }

    /**
     * Makes the lowest queued envelopes outstanding at link, as far as its window and one message allow.
     *
     * @param restartsTimers if true, the time that they have spent queued does not count against link
     */
    SubmitRequest takeRequest(ValidatorLink link, int maxCount, boolean restartsTimers, long nowNanos) {
        SubmitRequest.Builder request = SubmitRequest.newBuilder();
        int sizeBytes = 0;
        while (hasQueued()
                && request.getEnvelopesCount() < maxCount
                && link.getWindow().hasRoom(nowNanos)) {
            sizeBytes += queue.element().getEncoded().getLength();
            if (sizeBytes > ApiMessages.TARGET_MESSAGE_BYTES && request.getEnvelopesCount() > 0) {
                break;
            }
            PendingEnvelope envelope = queue.remove();
            if (envelope.wasSent) {
                resentCount.incrementAndGet();
            }
            envelope.wasSent = true;
            envelope.sentNanos = nowNanos;
            if (restartsTimers) {
                envelope.attemptNanos = nowNanos;
            }
            envelope.link = link;
            link.getWindow().addOutstanding(1);
            request.addEnvelopes(ApiMessages.toByteString(envelope.getEncoded()));
        }
        return request.build();
    }

    /** Queues a rejected envelope again. Returns false unless it was outstanding at link. */
    boolean requeueRejected(ValidatorLink link, EnvelopeResult result) {
        PendingEnvelope envelope =
                envelopes.get(PendingEnvelope.computeKey(result.getFirstSequence(), result.getKind()));
        if (envelope == null || !link.equals(envelope.link)) {
            return false;
        }

        detachEnvelope(envelope);
        queue.add(envelope);
        return true;
    }

    /** Queues everything outstanding at a failed link again, and restarts the timers of all queued envelopes. */
    void requeueLink(ValidatorLink link, boolean isLate, long nowNanos) {
        for (PendingEnvelope envelope : envelopes.values()) {
            if (link.equals(envelope.link)) {
                detachEnvelope(envelope);
                queue.add(envelope);
            }
            if (envelope.link == null) {
                envelope.attemptNanos = nowNanos;
                envelope.failoverCount += isLate ? 1 : 0;
            }
        }
    }

    /** Oldest first. */
    Collection<PendingEnvelope> getEnvelopes() {
        return envelopes.values();
    }

    /** 0 if no envelope is open. */
    long getOldestAgeNanos(long nowNanos) {
        return envelopes.isEmpty()
                ? 0
                : nowNanos - envelopes.values().iterator().next().createdNanos;
    }

    /** Over about the last 16 envelopes. */
    double getMeanEnvelopeInstructions() {
        return meanEnvelopeInstructions;
    }

    long getResentCount() {
        return resentCount.get();
    }

    private PendingEnvelope createEnvelope(
            EntryKind kind, boolean isOrdered, long firstSequence, List<Bytes> payloads, long nowNanos) {
        Envelope previous = lastCreated;
        // A continuation lets the validator merge the two envelopes under one signature.
        lastCreated = previous != null && previous.getKind() == kind && previous.getEndSequence() == firstSequence
                ? previous.createUnsignedContinuation(payloads)
                : Envelope.createUnsigned(kind, isOrdered, gatewayId, firstSequence, payloads);
        PendingEnvelope envelope = new PendingEnvelope(lastCreated, nowNanos);
        // A repeated submission of a number that is final can meet the partly final envelope that held it. The older
        // envelope keeps the key, and the repeat ends through its receipt lookup.
        envelopes.putIfAbsent(envelope.getKey(), envelope);
        signer.addEnvelope(envelope);
        return envelope;
    }

    private static void detachEnvelope(PendingEnvelope envelope) {
        if (envelope.link != null) {
            envelope.link.getWindow().addOutstanding(-1);
            envelope.link = null;
        }
    }
}
