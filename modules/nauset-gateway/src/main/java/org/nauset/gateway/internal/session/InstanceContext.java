package org.nauset.gateway.internal.session;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.nauset.gateway.internal.port.ClusterPort;
import org.nauset.gateway.internal.port.GatewayClock;
import org.nauset.gateway.internal.port.JournalPort;
import org.nauset.gateway.internal.port.PendingRow;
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
    private static final Bytes DIGEST_PLACEHOLDER = Bytes.wrap(new byte[RequestDigest.SIZE_BYTES]);
    private static final Attributes LARGEST_PUBLIC_ATTRIBUTES = addLargestItems(Attributes.NONE);

    /**
     * The limit of the newest verified committee, which for a sealed instruction applies to the ciphertext. Thread-safe.
     *
     * @param addressing see {@link PendingRow#addressing}
     */
    public int getMaxPayloadBytes(Attributes addressing) {
        return Envelope.computeMaxPayloadBytes(
                cluster.getCommittee().parameters(),
                WireFormat.V4,
                addressing.isEmpty() ? LARGEST_PUBLIC_ATTRIBUTES : addLargestItems(addressing));
    }

    private static Attributes addLargestItems(Attributes addressing) {
        return addressing.withRequestDigest(DIGEST_PLACEHOLDER).withDeadlineMillis(1);
    }

    /** 0 before the first verified block. */
    long getVerifiedHeight() {
        BlockHeader header = cluster.getVerifiedHeader();
        return header == null ? 0 : header.height();
    }
}
