package org.nauset.consensus.message;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;

/** A payload without a clock lead that precedes its unit. It comes from its creator, or answers a {@link PayloadRequest}. */
public record StagedPayload(int creator, long round, Bytes payload) implements PeerMessage {
    static StagedPayload read(ByteReader reader) {
        return new StagedPayload(reader.readUnsignedByte(), reader.readCounter("round"), reader.readBytes());
    }

    @Override
    public Type getType() {
        return Type.STAGED_PAYLOAD;
    }

    @Override
    public int estimateEncodedBytes() {
        return ByteWriter.DEFAULT_CAPACITY_BYTES + payload.getLength();
    }

    @Override
    public void writeBody(ByteWriter writer) {
        writer.writeUnsignedByte(creator).writeLong(round).writeBytes(payload);
    }
}
