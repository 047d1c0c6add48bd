package org.nauset.consensus.message;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;

/**
 * Asks for up to blockCount consecutive blocks, the first from firstEntryIndex on.
 */
public record BlockRequest(long requestId, long firstHeight, int firstEntryIndex, int blockCount)
        implements PeerMessage {
    public static final int MAX_BLOCK_COUNT = 64;

    static BlockRequest read(ByteReader reader) {
        return new BlockRequest(
                reader.readLong(),
                reader.readCounter("firstHeight"),
                reader.readCount("firstEntryIndex", Integer.MAX_VALUE),
                reader.readCount("blockCount", MAX_BLOCK_COUNT));
    }

    /** The request for those of its blocks that are at most lastHeight, which may be none. */
    public BlockRequest limitHeight(long lastHeight) {
        return new BlockRequest(
                requestId, firstHeight, firstEntryIndex, Math.clamp(lastHeight - firstHeight, -1, blockCount - 1) + 1);
    }

    @Override
    public Type getType() {
        return Type.BLOCK_REQUEST;
    }

    @Override
    public void writeBody(ByteWriter writer) {
        writer.writeLong(requestId);
        writer.writeLong(firstHeight);
        writer.writeInt(firstEntryIndex);
        writer.writeInt(blockCount);
    }
}
