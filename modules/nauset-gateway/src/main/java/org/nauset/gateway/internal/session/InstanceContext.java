package org.nauset.gateway.internal.session;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.nauset.gateway.internal.port.ClusterPort;
import org.nauset.gateway.internal.port.GatewayClock;
import org.nauset.gateway.internal.port.JournalPort;
import org.nauset.gateway.internal.port.RequestDigest;
import org.nauset.gateway.internal.port.RequestSecret;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.Envelope;

/**
 * The ports and settings of one instance.
 *
 * @param nonceSource must never repeat a value, in this or any other instance
 */
public record InstanceContext(
        JournalPort journal,
        ClusterPort cluster,
        GatewayClock clock,
        LongSupplier nonceSource,
        RequestSecret secret,
        Duration keyRetention) {
    private static final Attributes LARGEST_ATTRIBUTES = Attributes.NONE
            .withRequestDigest(Bytes.wrap(new byte[RequestDigest.SIZE_BYTES]))
            .withDeadlineMillis(1);

    /** The limit of the newest verified committee. Thread-safe. */
    public int getMaxPayloadBytes() {
        return Envelope.computeMaxPayloadBytes(cluster.getCommittee().parameters(), WireFormat.V4, LARGEST_ATTRIBUTES);
    }

    /** 0 before the first verified block. */
    long getVerifiedHeight() {
        BlockHeader header = cluster.getVerifiedHeader();
        return header == null ? 0 : header.height();
    }
}
