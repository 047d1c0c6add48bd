package org.nauset.consensus.message;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;

/**
 * Asks for a {@link SignerReport}.
 *
 * @param sentMillis the sender's monotonic time
 */
public record SignerQuery(long sentMillis) implements PeerMessage {
    static SignerQuery read(ByteReader reader) {
        return new SignerQuery(reader.readLong());
    }

    @Override
    public Type getType() {
        return Type.SIGNER_QUERY;
    }

    @Override
    public void writeBody(ByteWriter writer) {
        writer.writeLong(sentMillis);
    }
}
