package org.nauset.storage.index;

import java.util.Collection;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.storage.log.BlockRow;
import org.nauset.storage.log.RetainedRange;

/**
 * What some files hold. Its size depends on the number of gaps, not on the number of files.
 *
 * @param firstPosition at most the first position of the lowest block, which may be empty
 * @param sizeBytes of the files and their indexes
 */
public record Coverage(
        LongRanges fileNumbers, LongRanges heights, LongRanges positions, long firstPosition, long sizeBytes) {
    public static final Coverage EMPTY =
            new Coverage(LongRanges.EMPTY, LongRanges.EMPTY, LongRanges.EMPTY, Long.MAX_VALUE, 0);

    static Coverage create(long fileNumber, Collection<BlockRow> rows, long sizeBytes) {
        return new Coverage(
                LongRanges.of(fileNumber),
                LongRanges.ofValues(rows.stream().mapToLong(BlockRow::height)),
                LongRanges.ofRanges(
                        rows.stream().map(row -> new LongRanges.Range(row.firstPosition(), row.getEndPosition() - 1))),
                rows.stream().mapToLong(BlockRow::firstPosition).min().orElse(Long.MAX_VALUE),
                sizeBytes);
    }

    static Coverage read(ByteReader reader) {
        return new Coverage(
                LongRanges.read(reader, Integer.MAX_VALUE),
                LongRanges.read(reader, Integer.MAX_VALUE),
                LongRanges.read(reader, Integer.MAX_VALUE),
                reader.readLong(),
                reader.readLong());
    }

    void write(ByteWriter writer) {
        fileNumbers.write(writer);
        heights.write(writer);
        positions.write(writer);
        writer.writeLong(firstPosition).writeLong(sizeBytes);
    }

    public Coverage unite(Coverage other) {
        return new Coverage(
                fileNumbers.unite(other.fileNumbers),
                heights.unite(other.heights),
                positions.unite(other.positions),
                Math.min(firstPosition, other.firstPosition),
                sizeBytes + other.sizeBytes);
    }

    /** Omits the blocks before retained. Their files count until they are deleted. */
    Coverage clipTo(RetainedRange retained) {
        return heights.getFirst() >= retained.firstHeight()
                ? this
                : new Coverage(
                        fileNumbers,
                        heights.intersect(LongRanges.from(retained.firstHeight())),
                        positions.intersect(LongRanges.from(retained.firstPosition())),
                        Math.max(firstPosition, retained.firstPosition()),
                        sizeBytes);
    }
}
