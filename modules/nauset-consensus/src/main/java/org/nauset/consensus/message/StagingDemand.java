package org.nauset.consensus.message;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;

/** Below endRound, the sender links only confirmed payloads. Every recipient does the same, and tells its own peers. */
public record StagingDemand(long endRound) implements PeerMessage {
    static StagingDemand read(ByteReader reader) {
        return new StagingDemand(reader.readCounter("endRound"));
    }

    @Override
    public Type getType() {
        return Type.STAGING_DEMAND;
    }

    @Override
    public void writeBody(ByteWriter writer) {
        writer.writeLong(endRound);
    }
}
