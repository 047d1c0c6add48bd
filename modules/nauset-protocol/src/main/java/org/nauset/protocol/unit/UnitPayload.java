package org.nauset.protocol.unit;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.ProtocolParameters;

/**
 * The encoding of a unit's payload: the format's prefix; the lead of the creator's clock over the unit's timestamp (8 bytes); a
 * control record as bytes, empty for none; and frames as bytes, each of which should be an envelope. A payload without a lead, a
 * record and a frame may be empty. {@link ClockFrames} describes the earlier format.
 */
public final class UnitPayload {
    /** The prefix, the clock's lead and the record's length, which do not count towards maxUnitBytes. */
    static final int FIELD_BYTES = 1 + Long.BYTES + Integer.BYTES;

    /** Precedes a root of nonces, so that its frame is never taken for a control record. */
    private static final int NONCE_PREFIX = 0xC1;

    private UnitPayload() {}

    /** The payload of a unit of committee. The clock must not be below the timestamp. */
    public static Bytes encode(
            Committee committee,
            long timestampMillis,
            long clockMillis,
            @Nullable ControlRecord record,
            List<Bytes> frames) {
        if (committee.getRules().hasUnitClockField()) {
            return encodeV4(clockMillis - timestampMillis, record == null ? Bytes.EMPTY : record.encode(), frames);
        }
        List<Bytes> allFrames = new ArrayList<>(frames);
        if (record != null) {
            allFrames.add(0, record.encode());
        }
        int framedBytes = sumFramedBytes(allFrames);
        ByteWriter writer = new ByteWriter(FIELD_BYTES + framedBytes);
        if (clockMillis != timestampMillis
                && ClockFrames.hasSpaceForClock(allFrames.size(), framedBytes, committee.parameters())) {
            ClockFrames.writeClock(writer, clockMillis);
        }
        return writeFrames(writer, allFrames);
    }

    /** A payload with only envelopes, in the first one's format. */
    public static Bytes encode(List<Envelope> envelopes) {
        return envelopes.isEmpty() ? Bytes.EMPTY : encode(envelopes.get(0).getFormat(), envelopes);
    }

    /** A payload with only envelopes. */
    public static Bytes encode(WireFormat format, List<Envelope> envelopes) {
        List<Bytes> frames = envelopes.stream().map(Envelope::getEncoded).toList();
        return format == WireFormat.V1
                ? writeFrames(new ByteWriter(sumFramedBytes(frames)), frames)
                : encodeV4(0, Bytes.EMPTY, frames);
    }

    /** The frame that holds the root of a tree of nonces. It is no envelope, so blocks skip it. */
    public static Bytes encodeNonceFrame(Digest root) {
        return new ByteWriter()
                .writeUnsignedByte(NONCE_PREFIX)
                .writeDigest(root)
                .toBytes();
    }

    /** How much of maxUnitBytes envelope uses. */
    public static int getFramedBytes(Envelope envelope) {
        return Integer.BYTES + envelope.getEncoded().getLength();
    }

    /** The creator's wall clock when it signed unit, whose payload must be valid. */
    public static long readClockMillis(Unit unit) {
        ByteReader reader = new ByteReader(unit.payload());
        long timestampMillis = unit.getHeader().timestampMillis();
        return WireFormat.readPrefix(reader) == WireFormat.V1
                ? ClockFrames.readClockMillis(reader, timestampMillis)
                : timestampMillis + readClockLeadMillis(reader);
    }

    /** Returns 0 for a payload without that field. */
    public static long readClockLeadMillis(Bytes payload) {
        ByteReader reader = new ByteReader(payload);
        return WireFormat.readPrefix(reader) == WireFormat.V1 ? 0 : readClockLeadMillis(reader);
    }

    /** Returns payload, which must be valid, not empty and in {@link WireFormat#V4}, with another lead of the clock. */
    public static Bytes replaceClockLead(Bytes payload, long clockLeadMillis) {
        ByteReader reader = new ByteReader(payload);
        WireFormat format = WireFormat.readPrefix(reader);
        return readClockLeadMillis(reader) == clockLeadMillis
                ? payload
                : format.writePrefix(new ByteWriter(payload.getLength()))
                        .writeLong(clockLeadMillis)
                        .writeFixedBytes(reader.readFixedBytes(reader.getRemainingBytes()))
                        .toBytes();
    }

    /** Returns the bytes that claim to be the control record of payload, which must be valid, or null. */
    public static @Nullable Bytes findRecordFrame(Bytes payload) {
        ByteReader reader = new ByteReader(payload);
        return WireFormat.readPrefix(reader) == WireFormat.V1
                ? ClockFrames.findRecordFrame(reader)
                : readThroughRecord(reader);
    }

    /** See {@link ParsedPayload#computeDigest}. */
    public static Digest computeDigest(Bytes payload) {
        return ParsedPayload.computeDigest(payload);
    }

    /** See {@link ParsedPayload#parse}. */
    public static List<Envelope> parseEnvelopes(Bytes payload, Committee committee) {
        return ParsedPayload.parse(payload, committee).getEnvelopes();
    }

    /** For a caller that knows only the rules of the unit's epoch. */
    public static List<Envelope> parseEnvelopes(Bytes payload, ProtocolParameters parameters, int protocolVersion) {
        return ParsedPayload.parse(payload, parameters, protocolVersion).getEnvelopes();
    }

    /** Reads the fields between the prefix and the frames, and returns the record, or null. */
    static @Nullable Bytes readThroughRecord(ByteReader reader) {
        readClockLeadMillis(reader);
        Bytes record = reader.readBytes();
        return record.isEmpty() ? null : record;
    }

    private static long readClockLeadMillis(ByteReader reader) {
        return reader.readCounter("clockLeadMillis");
    }

    private static Bytes encodeV4(long clockLeadMillis, Bytes record, List<Bytes> frames) {
        if (clockLeadMillis == 0 && record.isEmpty() && frames.isEmpty()) {
            return Bytes.EMPTY;
        }
        ByteWriter writer = new ByteWriter(FIELD_BYTES + record.getLength() + sumFramedBytes(frames));
        return writeFrames(
                WireFormat.V4.writePrefix(writer).writeLong(clockLeadMillis).writeBytes(record), frames);
    }

    private static int sumFramedBytes(List<Bytes> frames) {
        return frames.stream()
                .mapToInt(frame -> Integer.BYTES + frame.getLength())
                .sum();
    }

    private static Bytes writeFrames(ByteWriter writer, List<Bytes> frames) {
        frames.forEach(writer::writeBytes);
        return writer.toBytes();
    }
}
