package org.nauset.storage.log;

import java.nio.charset.StandardCharsets;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.storage.file.Locations;

/**
 * The small state that survives all pruning. Every segment starts with a copy, so start-up reads it from the newest
 * segment alone.
 *
 * @param retained where the retained log begins
 * @param replayLocation earlier units are not replayed: they are below the floor, or precede damage
 * @param checkedLocation a start has handled the damage before this location, so replay skips it; otherwise 0
 * @param requiredHeight a snapshot and the blocks after it must reach this height, or data has been lost
 * @param droppedSegments numbers that format 1 left without a file
 */
public record LogState(
        RetainedRange retained,
        long replayLocation,
        long checkedLocation,
        long requiredHeight,
        LongRanges droppedSegments,
        NavigableMap<String, Bytes> safetyRecords,
        HistoryProgress progress) {

    public static LogState createEmpty(long firstSegment) {
        RetainedRange retained = new RetainedRange(firstSegment, 1, 0);
        return new LogState(
                retained, 0, 0, 0, LongRanges.EMPTY, new TreeMap<>(), HistoryProgress.createInitial(retained));
    }

    public static LogState read(ByteReader reader) {
        RetainedRange retained = RetainedRange.read(reader);
        long replaySegment = reader.readCounter("replaySegment");
        LogState state = new LogState(
                retained,
                SegmentFormat.getFirstLocation(replaySegment),
                0,
                reader.readLong(),
                LongRanges.ofValues(reader
                        .readList(
                                "droppedSegmentCount", Integer.MAX_VALUE, input -> input.readCounter("droppedSegment"))
                        .stream()
                        .mapToLong(Long::longValue)),
                new TreeMap<>(),
                HistoryProgress.createInitial(retained));
        for (int remainingCount = reader.readInt(); remainingCount > 0; remainingCount--) {
            state.readSafetyRecord(reader);
        }
        // Format 1 ends here.
        if (reader.getRemainingBytes() == 0) {
            return state;
        }
        state = state.withReplayLocation(Locations.createLocation(replaySegment, reader.readLong()))
                .withHistory(retained, HistoryProgress.read(reader));
        return reader.getRemainingBytes() == 0 ? state : state.withCheckedLocation(reader.readLong());
    }

    public void write(ByteWriter writer) {
        long replaySegment = Locations.getSegment(replayLocation);
        retained.write(writer);
        writer.writeLong(replaySegment)
                .writeLong(requiredHeight)
                .writeList(
                        droppedSegments
                                .intersect(LongRanges.from(replaySegment))
                                .streamValues()
                                .boxed()
                                .toList(),
                        (number, output) -> output.writeLong(number))
                .writeInt(safetyRecords.size());
        safetyRecords.forEach((key, value) -> writeSafetyRecord(key, value, writer));
        progress.write(writer.writeLong(Locations.getOffset(replayLocation)));
        if (checkedLocation > replayLocation) {
            writer.writeLong(checkedLocation);
        }
    }

    public static void writeSafetyRecord(String key, Bytes value, ByteWriter writer) {
        writer.writeString(key).writeBytes(value);
    }

    /** Reads one safety record into this state. */
    void readSafetyRecord(ByteReader reader) {
        putSafetyRecord(new String(reader.readBytes().toByteArray(), StandardCharsets.UTF_8), reader.readBytes());
    }

    /** Copies value, which may be a slice of a large array. */
    public void putSafetyRecord(String key, Bytes value) {
        safetyRecords.put(key, Bytes.wrap(value.toByteArray()));
    }

    public LogState withHistory(RetainedRange range, HistoryProgress newProgress) {
        return new LogState(
                range, replayLocation, checkedLocation, requiredHeight, droppedSegments, safetyRecords, newProgress);
    }

    public LogState withReplayLocation(long location) {
        return new LogState(
                retained, location, checkedLocation, requiredHeight, droppedSegments, safetyRecords, progress);
    }

    public LogState withRequiredHeight(long height) {
        return new LogState(
                retained, replayLocation, checkedLocation, height, droppedSegments, safetyRecords, progress);
    }

    public LogState withCheckedLocation(long location) {
        return new LogState(
                retained, replayLocation, location, requiredHeight, droppedSegments, safetyRecords, progress);
    }
}
