package org.nauset.consensus.message;

import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;

/**
 * The sender's threshold share over the block header that it built at height.
 *
 * @param hint empty, or the bytes that save each recipient the share's decompression
 */
public record CheckpointShare(long height, Digest headerDigest, Bytes share, Bytes hint) implements PeerMessage {
    public CheckpointShare(long height, Digest headerDigest, Bytes share) {
        this(height, headerDigest, share, Bytes.EMPTY);
    }

    public CheckpointShare withHint(Bytes newHint) {
        return new CheckpointShare(height, headerDigest, share, newHint);
    }

    static CheckpointShare readWithHint(ByteReader reader) {
        return read(reader).withHint(reader.copyFixedBytes(Checkpoint.SIGNATURE_BYTES));
    }

    static CheckpointShare read(ByteReader reader) {
        return new CheckpointShare(
                reader.readCounter("height"), reader.readDigest(), reader.copyFixedBytes(Checkpoint.SIGNATURE_BYTES));
    }

    @Override
    public Type getType() {
        return hint.isEmpty() ? Type.CHECKPOINT_SHARE : Type.HINTED_CHECKPOINT_SHARE;
    }

    @Override
    public void writeBody(ByteWriter writer) {
        writer.writeLong(height);
        writer.writeDigest(headerDigest);
        writer.writeFixedBytes(share).writeFixedBytes(hint);
    }
}
