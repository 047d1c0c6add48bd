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
import org.nauset.protocol.envelope.SessionId;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.ProtocolParameters;

/** Packs instructions into unsigned envelopes, each of which continues the one before. Only the event loop uses it. */
final class EnvelopeBatcher {
    /** An envelope with at least one open instruction. */
    static final class PendingEnvelope {
        /** Without a signature. */
        final Envelope envelope;
        /** The instructions that still depend on it; at 0 it is no longer sent. */
        int openCount;

        PendingEnvelope(Envelope envelope) {
            this.envelope = envelope;
            openCount = envelope.getPayloads().size();
        }
    }

    private final Digest gatewayId;
    private final GatewaySettings settings;
    private final List<PendingInstruction> batch = new ArrayList<>();
    private ProtocolParameters parameters;
    private WireFormat format;
    private SessionId sessionId = SessionId.NONE;
    private int batchBytes;
    private List<PendingEnvelope> created = new ArrayList<>();
    private @Nullable Envelope lastCreated;

    EnvelopeBatcher(Digest gatewayId, GatewaySettings settings, Committee committee) {
        this.gatewayId = gatewayId;
        this.settings = settings;
        parameters = committee.parameters();
        format = committee.getWireFormat();
    }

    WireFormat getFormat() {
        return format;
    }

    /** Applies to what is added afterwards. */
    void setFormat(WireFormat nextFormat, SessionId nextSessionId) {
        closeBatch();
        format = nextFormat;
        sessionId = nextSessionId;
    }

    void setParameters(ProtocolParameters parameters) {
        this.parameters = parameters;
    }

    /** True for a payload that was accepted before an activation, and exceeds max_envelope_bytes with the larger framing. */
    boolean fitsOnlyEarlierFormat(PendingInstruction instruction) {
        int payloadBytes = instruction.getPayloadBytes();
        return sessionId.isNone()
                && payloadBytes > Envelope.computeMaxPayloadBytes(parameters, format, instruction.attributes)
                && payloadBytes <= Envelope.computeMaxPayloadBytes(parameters, WireFormat.V1, instruction.attributes);
    }

    void addInstruction(PendingInstruction instruction) {
        if (instruction.envelope != null || batch.contains(instruction)) {
            return;
        }
        int sizeBytes = Envelope.computeFramingBytes(format, instruction.attributes) + instruction.getPayloadBytes();
        if (!batch.isEmpty() && !canExtendBatch(instruction, sizeBytes)) {
            closeBatch();
        }
        batch.add(instruction);
        instruction.isPayloadSigned = true;
        instruction.isSignedInV1 |= format == WireFormat.V1;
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
                new EnvelopeHeader(format, EntryKind.CANCELLATION, false, gatewayId, sessionId),
                instruction.sequence,
                List.of(instruction.cancellationTag),
                List.of(Attributes.NONE.withRequestDigest(
                        instruction.getAttributes(format).getRequestDigest())));
    }

    PendingEnvelope addOpenSession(SessionId currentId, long nonce) {
        closeBatch();
        return addEnvelope(Envelope.createOpenSession(gatewayId, currentId, nonce));
    }

    /** Returns the envelopes of everything added since the previous call. */
    List<PendingEnvelope> takeEnvelopes() {
        closeBatch();
        List<PendingEnvelope> taken = created;
        created = new ArrayList<>();
        return taken;
    }

    private boolean canExtendBatch(PendingInstruction instruction, int sizeBytes) {
        PendingInstruction first = batch.get(0);
        return batch.size() < settings.maxEnvelopeInstructions()
                && Envelope.getOverheadBytes(format) + batchBytes + sizeBytes <= parameters.maxEnvelopeBytes()
                && (format != WireFormat.V1 || first.attributes.hasDeadline() == instruction.attributes.hasDeadline())
                && first.sequence + batch.size() == instruction.sequence;
    }

    /** Gives every added instruction its envelope. */
    void closeBatch() {
        if (batch.isEmpty()) {
            return;
        }
        List<Bytes> payloads = new ArrayList<>(batch.size());
        List<Attributes> attributes = new ArrayList<>(batch.size());
        for (PendingInstruction instruction : batch) {
            payloads.add(Objects.requireNonNull(instruction.payload));
            attributes.add(instruction.getAttributes(format));
        }
        PendingEnvelope envelope = createEnvelope(
                new EnvelopeHeader(format, EntryKind.INSTRUCTION, settings.isOrdered(), gatewayId, sessionId),
                batch.get(0).sequence,
                payloads,
                attributes);
        batch.forEach(instruction -> instruction.envelope = envelope);
        batch.clear();
        batchBytes = 0;
    }

    private PendingEnvelope createEnvelope(
            EnvelopeHeader header, long firstSequence, List<Bytes> payloads, List<Attributes> attributes) {
        Envelope previous = lastCreated;
        // A continuation lets the validator merge the two envelopes under one signature.
        return addEnvelope(
                previous != null && previous.getHeader().equals(header) && previous.getEndSequence() == firstSequence
                        ? previous.createUnsignedContinuation(payloads, attributes)
                        : Envelope.createUnsigned(header, firstSequence, payloads, attributes));
    }

    private PendingEnvelope addEnvelope(Envelope unsignedEnvelope) {
        lastCreated = unsignedEnvelope;
        PendingEnvelope envelope = new PendingEnvelope(unsignedEnvelope);
        created.add(envelope);
        return envelope;
    }
}
