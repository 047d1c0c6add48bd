package org.nauset.consensus.message;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;

/**
 * Asks for one chunk of a snapshot's state. Offset 0 starts a download, for which the recipient chooses the snapshot. Any
 * other offset must be the end of the previous chunk.
 */
public record SnapshotRequest(long requestId, int offset) implements PeerMessage {

    static SnapshotRequest read(ByteReader reader) {
        return new SnapshotRequest(reader.readLong(), reader.readCount("offset", Integer.MAX_VALUE));
    }

    @Override
    public Type getType() {
        return Type.SNAPSHOT_REQUEST;
    }

    @Override
    public void writeBody(ByteWriter writer) {
        writer.writeLong(requestId);
        writer.writeInt(offset);
    }
}
