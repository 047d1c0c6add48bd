package org.nauset.consensus.message;

import org.jspecify.annotations.Nullable;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;

/**
 * One chunk of a snapshot; checkpoint is null if the sender has none, or no download at the requested offset.
 */
public record SnapshotReply(long requestId, @Nullable Checkpoint checkpoint, Bytes chunk) implements PeerMessage {

    static SnapshotReply read(ByteReader reader) {
        return new SnapshotReply(reader.readLong(), reader.readOptional(Checkpoint::read), reader.readBytes());
    }

    @Override
    public Type getType() {
        return Type.SNAPSHOT_REPLY;
    }

    @Override
    public void writeBody(ByteWriter writer) {
        writer.writeLong(requestId);
        writer.writeOptional(checkpoint, Checkpoint::write);
        writer.writeBytes(chunk);
    }
}
