package org.nauset.protocol.unit;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.control.ControlRecord;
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

/** The encoding of a unit's payload: frames, each preceded by its 4-byte length. A frame is an envelope, except that the first
 * may hold the creator's clock. That frame is too short for an envelope, so every release skips it in blocks. The same
 * holds for a control record, which counts only as the first frame that is not the clock, and for a root of nonces.
 */
public final class UnitPayload {
    private static final int CLOCK_FRAME_BYTES = Integer.BYTES + Long.BYTES;

    /** Precedes a root of nonces, so that its frame is never taken for a control record. */
    private static final int NONCE_MARKER = 0xC1;

    private UnitPayload() {}

    public static Bytes encode(List<Envelope> envelopes) {
        ByteWriter writer = new ByteWriter(
                envelopes.stream().mapToInt(UnitPayload::getFramedBytes).sum());
        envelopes.forEach(envelope -> writer.writeBytes(envelope.getEncoded()));
        return writer.toBytes();
    }

    /** How much of maxUnitBytes envelope uses. */
    public static int getFramedBytes(Envelope envelope) {
        return Integer.BYTES + envelope.getEncoded().getLength();
    }

    /** The creator's wall clock when it signed unit: the clock frame if there is one, and otherwise the timestamp. */
    public static long readClockMillis(Unit unit) {
        ByteReader reader = new ByteReader(unit.payload());
        return reader.getRemainingBytes() >= CLOCK_FRAME_BYTES && reader.readInt() == Long.BYTES
                ? reader.readLong()
                : unit.getHeader().timestampMillis();
    }

    /** Returns the frame that claims to be the payload's control record, or null. The framing must be valid. */
    public static @Nullable Bytes findRecordFrame(Bytes payload) {
        ByteReader reader = new ByteReader(payload);
        Bytes frame = payload.isEmpty() ? Bytes.EMPTY : reader.readBytes();
        if (frame.getLength() == Long.BYTES && reader.getRemainingBytes() > 0) {
            frame = reader.readBytes();
        }
        return ControlRecord.isRecordFrame(frame) ? frame : null;
    }

    /** The payload of a unit that holds its creator's clock and one control record. */
    public static Bytes encodeRecord(ControlRecord record, long clockMillis, ProtocolParameters parameters) {
        return encodeOnlyFrame(record.encode(), clockMillis, parameters);
    }

    /** The payload of a unit that holds its creator's clock and the root of a tree of nonces. */
    public static Bytes encodeNonceRoot(Digest root, long clockMillis, ProtocolParameters parameters) {
        Bytes frame = new ByteWriter()
                .writeUnsignedByte(NONCE_MARKER)
                .writeDigest(root)
                .toBytes();
        return encodeOnlyFrame(frame, clockMillis, parameters);
    }

    private static Bytes encodeOnlyFrame(Bytes frame, long clockMillis, ProtocolParameters parameters) {
        Bytes payload = new ByteWriter().writeBytes(frame).toBytes();
        return hasSpaceForClock(1, payload.getLength(), parameters) ? prependClock(clockMillis, payload) : payload;
    }

    /** The clock frame counts towards both limits of a unit. */
    public static boolean hasSpaceForClock(int envelopeCount, int payloadBytes, ProtocolParameters parameters) {
        return envelopeCount < parameters.maxUnitEnvelopes()
                && payloadBytes + CLOCK_FRAME_BYTES <= parameters.maxUnitBytes();
    }

    static Bytes prependClock(long clockMillis, Bytes payload) {
        return new ByteWriter(CLOCK_FRAME_BYTES + payload.getLength())
                .writeInt(Long.BYTES)
                .writeLong(clockMillis)
                .writeFixedBytes(payload)
                .toBytes();
    }

    public static Digest computeDigest(Bytes payload) {
        return Digest.compute(Domain.UNIT_PAYLOAD, payload);
    }

    /**
     * Returns the well-formed envelopes within the size limits, as slices of payload, and skips the others.
     *
     * @throws MalformedException if the framing is broken or a per-unit limit is exceeded, which invalidates the unit
     */
    public static List<Envelope> parseEnvelopes(Bytes payload, Committee committee) {
        return parseEnvelopes(payload, committee.parameters(), committee.protocolVersion());
    }

    /** For a caller that knows only the rules of the unit's epoch. */
    public static List<Envelope> parseEnvelopes(Bytes payload, ProtocolParameters parameters, int protocolVersion) {
        MalformedException.checkRange("unitBytes", payload.getLength(), 0, parameters.maxUnitBytes());
        ByteReader reader = new ByteReader(payload);
        List<Envelope> envelopes = new ArrayList<>();
        int instructionCount = 0;
        for (int frameCount = 1; reader.getRemainingBytes() > 0; frameCount++) {
            MalformedException.checkRange("unitEnvelopes", frameCount, 0, parameters.maxUnitEnvelopes());
            Envelope envelope = decodeOrSkip(reader.readBytes(), parameters, protocolVersion);
            if (envelope != null) {
                envelopes.add(envelope);
                instructionCount += envelope.getPayloads().size();
                MalformedException.checkRange(
                        "unitInstructions", instructionCount, 0, parameters.maxUnitInstructions());
            }
        }
        return envelopes;
    }

    private static @Nullable Envelope decodeOrSkip(Bytes frame, ProtocolParameters parameters, int protocolVersion) {
        // An exception for each of thousands of tiny frames would occupy an event loop.
        if (frame.getLength() < Envelope.getOverheadBytes(WireFormat.V1)) {
            return null;
        }
        try {
            Envelope envelope = Envelope.decode(frame);
            envelope.checkLimits(parameters, protocolVersion);
            return envelope;
        } catch (MalformedException exception) {
            return null;
        }
    }
}
