package org.nauset.consensus.message;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;

/** The payload of the sender's next {@link PipelinedHeader}. It replaces the sender's previous one. */
public record PipelinedPayload(Bytes payload) implements PeerMessage {
    static PipelinedPayload read(ByteReader reader) {
        return new PipelinedPayload(reader.readBytes());
    }

    @Override
    public Type getType() {
        return Type.PIPELINED_PAYLOAD;
    }

    @Override
    public int estimateEncodedBytes() {
        return ByteWriter.DEFAULT_CAPACITY_BYTES + payload.getLength();
    }

    @Override
    public void writeBody(ByteWriter writer) {
        writer.writeBytes(payload);
    }
}
