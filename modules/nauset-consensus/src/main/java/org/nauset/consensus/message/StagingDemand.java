package org.nauset.consensus.message;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;

/** For durationMillis, the sender links only confirmed payloads. Every recipient does the same, and tells its own peers. */
public record StagingDemand(int durationMillis) implements PeerMessage {
    public static final int MAX_DURATION_MILLIS = 3_600_000;

    static StagingDemand read(ByteReader reader) {
        return new StagingDemand(reader.readCount("durationMillis", MAX_DURATION_MILLIS));
    }

    @Override
    public Type getType() {
        return Type.STAGING_DEMAND;
    }

    @Override
    public void writeBody(ByteWriter writer) {
        writer.writeInt(durationMillis);
    }
}
