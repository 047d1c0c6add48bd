package org.nauset.protocol.unit;

import org.jspecify.annotations.Nullable;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.genesis.ProtocolParameters;

/**
 * Before protocol version 4, a unit's payload has only frames. The first may hold the creator's clock, and the first other one a
 * control record. Neither is a well-formed envelope, so blocks skip them.
 */
public final class ClockFrames {
    private static final int FRAME_BYTES = Integer.BYTES + Long.BYTES;

    private ClockFrames() {}

    /** The clock frame counts towards both limits of a unit. */
    public static boolean hasSpaceForClock(int frameCount, int payloadBytes, ProtocolParameters parameters) {
        return frameCount < parameters.maxUnitEnvelopes() && payloadBytes + FRAME_BYTES <= parameters.maxUnitBytes();
    }

    static void writeClock(ByteWriter writer, long clockMillis) {
        writer.writeInt(Long.BYTES).writeLong(clockMillis);
    }

    static long readClockMillis(ByteReader reader, long timestampMillis) {
        return reader.getRemainingBytes() >= FRAME_BYTES && reader.readInt() == Long.BYTES
                ? reader.readLong()
                : timestampMillis;
    }

    static @Nullable Bytes findRecordFrame(ByteReader reader) {
        Bytes frame = reader.getRemainingBytes() == 0 ? Bytes.EMPTY : reader.readBytes();
        if (frame.getLength() == Long.BYTES && reader.getRemainingBytes() > 0) {
            frame = reader.readBytes();
        }
        return ControlRecord.isRecordFrame(frame) ? frame : null;
    }
}
