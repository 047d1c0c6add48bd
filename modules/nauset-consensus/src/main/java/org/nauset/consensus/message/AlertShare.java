package org.nauset.consensus.message;

import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;

/**
 * The sender's threshold share over one of the recipient's alerts.
 */
public record AlertShare(Digest alertDigest, Bytes share) implements PeerMessage {

    static AlertShare read(ByteReader reader) {
        return new AlertShare(reader.readDigest(), reader.copyFixedBytes(Checkpoint.SIGNATURE_BYTES));
    }

    @Override
    public Type getType() {
        return Type.ALERT_SHARE;
    }

    @Override
    public void writeBody(ByteWriter writer) {

        writer.writeDigest(alertDigest);
        writer.writeFixedBytes(share);
    }
}
