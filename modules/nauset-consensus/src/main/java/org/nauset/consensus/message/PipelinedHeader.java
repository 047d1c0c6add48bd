package org.nauset.consensus.message;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.unit.SignedHeader;

/** Replaces the broadcast {@link UnitMessage} of a unit whose payload has preceded it as a {@link PipelinedPayload}. */
public record PipelinedHeader(SignedHeader header) implements PeerMessage {
    static PipelinedHeader read(ByteReader reader) {
        return new PipelinedHeader(SignedHeader.read(reader));
    }

    @Override
    public Type getType() {
        return Type.PIPELINED_HEADER;
    }

    @Override
    public void writeBody(ByteWriter writer) {
        header.write(writer);
    }
}
