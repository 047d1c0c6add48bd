package org.nauset.protocol.unit;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.Domain;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.version.ProtocolRules;

/** The frames of one {@link UnitPayload}. Its envelopes keep the payload digests that {@link #computeDigest} computes. */
public final class ParsedPayload {
    /** @param envelope null unless encoded has the syntax of an envelope in the payload's format */
    private record Frame(Bytes encoded, @Nullable Envelope envelope) {}

    private final Bytes payload;
    private final WireFormat format;
    private final int firstFrameOffset;
    private final List<Frame> frames = new ArrayList<>();
    private final List<Envelope> envelopes = new ArrayList<>();

    private ParsedPayload(Bytes payload, int maxFrameCount) {
        this.payload = payload;
        ByteReader reader = new ByteReader(payload);
        format = WireFormat.readPrefix(reader);
        if (format != WireFormat.V1) {
            UnitPayload.readThroughRecord(reader);
        }
        firstFrameOffset = payload.getLength() - reader.getRemainingBytes();
        while (reader.getRemainingBytes() > 0) {
            MalformedException.checkRange("unitEnvelopes", frames.size() + 1L, 0, maxFrameCount);
            Bytes encoded = reader.readBytes();
            frames.add(new Frame(encoded, decodeOrSkip(encoded, format)));
        }
    }

    /** @throws MalformedException if the format or framing is wrong or a per-unit limit is exceeded, which invalidates the unit */
    public static ParsedPayload parse(Bytes payload, Committee committee) {
        return parse(payload, committee.parameters(), committee.protocolVersion());
    }

    static ParsedPayload parse(Bytes payload, ProtocolParameters parameters, int protocolVersion) {
        WireFormat expectedFormat = WireFormat.forRules(new ProtocolRules(protocolVersion));
        long uncountedBytes = expectedFormat == WireFormat.V1 ? 0 : UnitPayload.FIELD_BYTES;
        MalformedException.checkRange("unitBytes", payload.getLength(), 0, parameters.maxUnitBytes() + uncountedBytes);
        ParsedPayload parsed = new ParsedPayload(payload, parameters.maxUnitEnvelopes());
        if (parsed.format != expectedFormat && !payload.isEmpty()) {
            throw new MalformedException("unitFormat=" + parsed.format + "; expected " + expectedFormat);
        }
        int instructionCount = 0;
        for (Frame frame : parsed.frames) {
            Envelope envelope = frame.envelope();
            if (envelope != null && isWithinLimits(envelope, parameters, protocolVersion)) {
                parsed.envelopes.add(envelope);
                instructionCount += envelope.getPayloadCount();
            }
        }
        MalformedException.checkRange("unitInstructions", instructionCount, 0, parameters.maxUnitInstructions());
        return parsed;
    }

    /** The well-formed envelopes within the size limits, as slices of the payload. Blocks skip the other frames. */
    public List<Envelope> getEnvelopes() {
        return envelopes;
    }

    /**
     * In {@link WireFormat#V4} the digest covers each envelope's complete encoding with every payload replaced by its digest, so a
     * validator hashes a payload once. The last link would not do: an envelope without its leading payloads has the same one.
     */
    public Digest computeDigest() {
        if (format == WireFormat.V1) {
            return Digest.compute(Domain.UNIT_PAYLOAD, payload);
        }
        int sizeBytes = firstFrameOffset;
        for (Frame frame : frames) {
            Envelope envelope = frame.envelope();
            sizeBytes += 1 + Integer.BYTES + frame.encoded().getLength();
            for (int index = 0; envelope != null && index < envelope.getPayloadCount(); index++) {
                sizeBytes += Digest.SIZE_BYTES - envelope.getPayloadBytes(index);
            }
        }
        ByteWriter writer = new ByteWriter(sizeBytes).writeFixedBytes(payload.slice(0, firstFrameOffset));
        for (Frame frame : frames) {
            Envelope envelope = frame.envelope();
            writer.writeBoolean(envelope != null);
            if (envelope == null) {
                writer.writeBytes(frame.encoded());
            } else {
                envelope.writeWithPayloadDigests(writer);
            }
        }
        return Digest.compute(Domain.V4_UNIT_PAYLOAD, writer.toBytes());
    }

    /** A payload with broken framing is invalid under every digest, and is hashed whole. */
    static Digest computeDigest(Bytes payload) {
        try {
            return new ParsedPayload(payload, ProtocolParameters.UNIT_ENVELOPES_LIMIT).computeDigest();
        } catch (MalformedException exception) {
            return Digest.compute(Domain.UNIT_PAYLOAD, payload);
        }
    }

    private static @Nullable Envelope decodeOrSkip(Bytes frame, WireFormat format) {
        // An exception for each of thousands of tiny frames would occupy an event loop.
        if (frame.getLength() < Envelope.getOverheadBytes(format)
                || WireFormat.readPrefix(new ByteReader(frame)) != format) {
            return null;
        }
        try {
            return Envelope.decode(frame);
        } catch (MalformedException exception) {
            return null;
        }
    }

    private static boolean isWithinLimits(Envelope envelope, ProtocolParameters parameters, int protocolVersion) {
        try {
            envelope.checkLimits(parameters, protocolVersion);
            return true;
        } catch (MalformedException exception) {
            return false;
        }
    }
}
