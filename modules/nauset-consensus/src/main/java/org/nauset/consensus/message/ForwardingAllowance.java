package org.nauset.consensus.message;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;

/**
 * The reply to {@link UplinkProbe}s.
 *
 * @param bytesPerSecond the rate at which the recipient may send {@link ForwardedEnvelopes} to the sender
 * @param uplinkBytesPerSecond the recipient's uplink, as the sender has measured it
 * @param drainMillis how long the recipient's send queues take for one unit, as the sender has measured it
 */
public record ForwardingAllowance(long bytesPerSecond, long uplinkBytesPerSecond, long drainMillis)
        implements PeerMessage {
    static ForwardingAllowance read(ByteReader reader) {
        return new ForwardingAllowance(
                reader.readCounter("bytesPerSecond"),
                reader.readCounter("uplinkBytesPerSecond"),
                reader.readCounter("drainMillis"));
    }

    @Override
    public PeerMessage.Type getType() {
        return PeerMessage.Type.FORWARDING_ALLOWANCE;
    }

    @Override
    public void writeBody(ByteWriter writer) {
        writer.writeLong(bytesPerSecond).writeLong(uplinkBytesPerSecond).writeLong(drainMillis);
    }
}
