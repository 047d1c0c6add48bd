package org.nauset.consensus.message;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;

/** Returns the value of a {@link Ping}. */
public record Pong(long sentMillis) implements PeerMessage {
    static Pong read(ByteReader reader) {
        return new Pong(reader.readLong());
    }

    @Override
    public Type getType() {
        return Type.PONG;
    }

    @Override
    public void writeBody(ByteWriter writer) {
        writer.writeLong(sentMillis);
    }
}
