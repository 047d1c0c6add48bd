package org.nauset.consensus.message;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;

/** A copy of a status for a peer that lags. It takes the bulk lane, because the original waits behind the units that cause the lag. */
public record LagNotice(PeerStatus status) implements PeerMessage {
    /** A validator that keeps up is never this many blocks below a peer when its status arrives there. */
    public static final int MIN_LAG_BLOCKS = 8;

    static LagNotice read(ByteReader reader) {
        return new LagNotice(PeerStatus.read(reader));
    }

    @Override
    public Type getType() {
        return Type.LAG_NOTICE;
    }

    @Override
    public void writeBody(ByteWriter writer) {
        status.writeBody(writer);
    }
}
