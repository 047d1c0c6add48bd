package org.nauset.consensus.message;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;

/**
 * The sender lacks CPU time, and checks no assigned unit. It repeats the notice while that lasts.
 *
 * @param delayMicros how slow the sender is, which ranks it among those that shed load
 */
public record SheddingNotice(long delayMicros) implements PeerMessage {
    static SheddingNotice read(ByteReader reader) {
        return new SheddingNotice(reader.readCounter("delayMicros"));
    }

    @Override
    public Type getType() {
        return Type.SHEDDING_NOTICE;
    }

    @Override
    public void writeBody(ByteWriter writer) {
        writer.writeLong(delayMicros);
    }
}
