package org.nauset.storage.log;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;

/**
 * The blocks of a segment or block file. Its index file holds a copy, which lists only the blocks that were readable.
 *
 * @param hasDamage some records were unreadable, so maxUnitRound may be too low
 */
public record FileTable(long number, long sizeBytes, long maxUnitRound, List<BlockRow> blocks, boolean hasDamage) {
    public static FileTable read(ByteReader reader) {
        return new FileTable(
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readList("blockCount", Integer.MAX_VALUE, BlockRow::read),
                // Format 1 ends before the flag.
                reader.getRemainingBytes() > 0 && reader.readBoolean());
    }

    public void write(ByteWriter writer) {
        writer.writeLong(number)
                .writeLong(sizeBytes)
                .writeLong(maxUnitRound)
                .writeList(blocks, BlockRow::write)
                .writeBoolean(hasDamage);
    }

    public @Nullable BlockRow findRow(Predicate<BlockRow> condition) {
        return blocks.stream().filter(condition).findFirst().orElse(null);
    }

    public FileTable withBlocks(List<BlockRow> rows) {
        return new FileTable(number, sizeBytes, maxUnitRound, rows, hasDamage);
    }
}
