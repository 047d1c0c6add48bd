package org.nauset.storage.log;

import java.util.List;
import org.nauset.consensus.port.ValidatorStore.EntrySource;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.storage.file.Locations;

/**
 * Where one block is stored.
 *
 * @param sourceSegments the segments of the units that hold its payloads; empty for a fetched block
 */
public record BlockRow(long height, long firstPosition, int entryCount, long location, List<Long> sourceSegments) {
    public static BlockRow create(BlockHeader header, long location, List<EntrySource> sources) {
        List<Long> sourceSegments = sources.stream()
                .map(source -> Locations.getSegment(source.unitLocation()))
                .distinct()
                .toList();
        return new BlockRow(header.height(), header.firstPosition(), header.entryCount(), location, sourceSegments);
    }

    static BlockRow read(ByteReader reader) {
        return new BlockRow(
                reader.readCounter("height"),
                reader.readCounter("firstPosition"),
                reader.readCount("entryCount", Integer.MAX_VALUE),
                reader.readLong(),
                reader.readList("sourceSegmentCount", Integer.MAX_VALUE, ByteReader::readLong));
    }

    void write(ByteWriter writer) {
        writer.writeLong(height)
                .writeLong(firstPosition)
                .writeInt(entryCount)
                .writeLong(location)
                .writeList(sourceSegments, (number, output) -> output.writeLong(number));
    }

    public long getFileNumber() {
        return Locations.getSegment(location);
    }

    public boolean hasPosition(long position) {
        return firstPosition <= position && position < getEndPosition();
    }

    public long getEndPosition() {
        return firstPosition + entryCount;
    }
}
