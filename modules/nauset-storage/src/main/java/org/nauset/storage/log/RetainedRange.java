package org.nauset.storage.log;

import java.util.List;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;

/** The first segment, block and entry that retention has not removed. */
public record RetainedRange(long firstSegment, long firstHeight, long firstPosition) {
    public static final RetainedRange EVERYTHING = new RetainedRange(0, 1, 0);

    static RetainedRange read(ByteReader reader) {
        return new RetainedRange(
                reader.readCounter("firstSegment"),
                reader.readCounter("firstHeight"),
                reader.readCounter("firstPosition"));
    }

    void write(ByteWriter writer) {
        writer.writeLong(firstSegment).writeLong(firstHeight).writeLong(firstPosition);
    }

    /** The range from newFirstSegment that is above both this range's start and all of rows. */
    public RetainedRange advancePast(long newFirstSegment, List<BlockRow> rows) {
        return new RetainedRange(
                newFirstSegment,
                rows.stream().mapToLong(row -> row.height() + 1).reduce(firstHeight, Math::max),
                rows.stream().mapToLong(BlockRow::getEndPosition).reduce(firstPosition, Math::max));
    }
}
