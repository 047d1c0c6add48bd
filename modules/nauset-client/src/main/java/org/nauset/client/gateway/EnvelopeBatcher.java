package org.nauset.client.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.EnvelopeHeader;
import org.nauset.protocol.genesis.ProtocolParameters;

/** Packs instructions into unsigned envelopes, each of which continues the one before. Only the event loop uses it. */
final class EnvelopeBatcher {
    /** An envelope with at least one open instruction. */
    static final class PendingEnvelope {
        /** Replaced by its signed copy. */
        Envelope envelope;
        /** The instructions that still depend on it; at 0 it is no longer sent. */
        int openCount;

        PendingEnvelope(Envelope envelope) {
            this.envelope = envelope;
            openCount = envelope.getPayloads().size();
        }
    }

    private final Digest gatewayId;
    private final GatewaySettings settings;
    private final int maxBatchBytes;
    private final List<PendingInstruction> batch = new ArrayList<>();
    private int batchBytes;
    private List<PendingEnvelope> created = new ArrayList<>();
    private @Nullable Envelope lastCreated;

    EnvelopeBatcher(Digest gatewayId, GatewaySettings settings, ProtocolParameters parameters) {
        this.gatewayId = gatewayId;
        this.settings = settings;
        maxBatchBytes = parameters.maxEnvelopeBytes() - Envelope.OVERHEAD_BYTES;
    }

    void addInstruction(PendingInstruction instruction) {
        if (instruction.envelope != null || batch.contains(instruction)) {
            return;
        }
        int sizeBytes = (instruction.hasDeadline() ? Long.BYTES : 0) + Integer.BYTES + instruction.getPayloadBytes();
        if (!batch.isEmpty()
                && (batch.size() == settings.maxEnvelopeInstructions()
                        || batchBytes + sizeBytes > maxBatchBytes
                        || batch.get(0).hasDeadline() != instruction.hasDeadline()
                        || batch.get(0).sequence + batch.size() != instruction.sequence)) {
            closeBatch();
        }
        batch.add(instruction);
        instruction.isPayloadSigned = true;
        batchBytes += sizeBytes;
    }

    /**
     * A cancellation is never flagged ordered, so that it needs no other sequence number to be final.
     *
     * @param releaseHandler gets the envelope that the instruction no longer depends on
     */
    void addCancellation(PendingInstruction instruction, Consumer<PendingEnvelope> releaseHandler) {
        closeBatch();
        PendingEnvelope previous = instruction.envelope;
        if (previous != null) {
            if (previous.envelope.getKind() == EntryKind.CANCELLATION) {
                return;
            }
            releaseHandler.accept(previous);
        }
        instruction.envelope = createEnvelope(
                EntryKind.CANCELLATION, false, instruction.sequence, List.of(instruction.cancellationTag), List.of());
    }

    /** Returns the envelopes of everything added since the previous call. */
    List<PendingEnvelope> takeEnvelopes() {
        closeBatch();
        List<PendingEnvelope> taken = created;
        created = new ArrayList<>();
        return taken;
    }

    private void closeBatch() {
        if (batch.isEmpty()) {
            return;
        }
        List<Bytes> payloads = new ArrayList<>(batch.size());
        batch.forEach(instruction -> payloads.add(Objects.requireNonNull(instruction.payload)));
        List<Attributes> deadlines = batch.get(0).hasDeadline()
                ? batch.stream()
                        .map(instruction -> Attributes.NONE.withDeadlineMillis(instruction.deadlineMillis))
                        .toList()
                : List.of();
        PendingEnvelope envelope =
                createEnvelope(EntryKind.INSTRUCTION, settings.isOrdered(), batch.get(0).sequence, payloads, deadlines);
        batch.forEach(instruction -> instruction.envelope = envelope);
        batch.clear();
        batchBytes = 0;
    }

    private PendingEnvelope createEnvelope(
            EntryKind kind, boolean isOrdered, long firstSequence, List<Bytes> payloads, List<Attributes> deadlines) {
        Envelope previous = lastCreated;
        // A continuation lets the validator merge the two envelopes under one signature.
        lastCreated = previous != null && previous.getKind() == kind && previous.getEndSequence() == firstSequence
                ? previous.createUnsignedContinuation(payloads, deadlines)
                : Envelope.createUnsigned(
                        new EnvelopeHeader(WireFormat.NEWEST, kind, isOrdered, gatewayId),
                        firstSequence,
                        payloads,
                        deadlines);
        PendingEnvelope envelope = new PendingEnvelope(lastCreated);
        created.add(envelope);
        return envelope;
    }
}
