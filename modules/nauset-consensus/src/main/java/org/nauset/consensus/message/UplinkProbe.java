package org.nauset.consensus.message;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;

/**
 * Follows a unit through the sender's queues, and requests a {@link ForwardingAllowance}.
 *
 * @param sentMillis the sender's monotonic time
 * @param queuedBytes what the sender has just queued for all peers together. It is 0 in a probe that precedes the unit, which
 *     only shows the delay of empty queues, and gets no reply.
 */
public record UplinkProbe(long sentMillis, long queuedBytes) implements PeerMessage {
    static UplinkProbe read(ByteReader reader) {
        return new UplinkProbe(reader.readLong(), reader.readCounter("queuedBytes"));
    }

    @Override
    public PeerMessage.Type getType() {
        return PeerMessage.Type.UPLINK_PROBE;
    }

    @Override
    public void writeBody(ByteWriter writer) {
        writer.writeLong(sentMillis).writeLong(queuedBytes);
    }
}
