package org.nauset.consensus.message;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;

/** Asks for a {@link StagedPayload}. A peer that lacks it does not answer. */
public record PayloadRequest(PayloadKey key) implements PeerMessage {
    static PayloadRequest read(ByteReader reader) {
        return new PayloadRequest(PayloadKey.read(reader));
    }

    @Override
    public Type getType() {
        return Type.PAYLOAD_REQUEST;
    }

    @Override
    public void writeBody(ByteWriter writer) {
        key.write(writer);
    }
}
