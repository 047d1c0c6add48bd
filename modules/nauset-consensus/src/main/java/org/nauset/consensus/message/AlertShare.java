package org.nauset.consensus.message;

import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;

/**
 * The sender's threshold share over the recipient's alert about forker. The digest tells it from a share over an alert
 * that the recipient has lost with its disk.
 */
public record AlertShare(int forker, Digest alertDigest, Bytes share) implements PeerMessage {

    static AlertShare read(ByteReader reader) {
        return new AlertShare(
                reader.readUnsignedShort(), reader.readDigest(), reader.copyFixedBytes(Checkpoint.SIGNATURE_BYTES));
    }

    @Override
    public Type getType() {
        return Type.ALERT_SHARE;
    }

    @Override
    public void writeBody(ByteWriter writer) {
        writer.writeUnsignedShort(forker);
        writer.writeDigest(alertDigest);
        writer.writeFixedBytes(share);
    }
}
