package org.nauset.consensus.message;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;

/**
 * Asks for a {@link Pong}. The live lane keeps its order, so the reply proves that no earlier message is still in flight.
 *
 * @param sentMillis the sender's monotonic time
 */
public record Ping(long sentMillis) implements PeerMessage {
    static Ping read(ByteReader reader) {
        return new Ping(reader.readLong());
    }

    @Override
    public Type getType() {
        return Type.PING;
    }

    @Override
    public void writeBody(ByteWriter writer) {
        writer.writeLong(sentMillis);
    }
}
