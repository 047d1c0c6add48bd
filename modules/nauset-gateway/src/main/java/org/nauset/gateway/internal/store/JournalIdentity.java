package org.nauset.gateway.internal.store;

import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;

/** The gateway key and the request secret to which a journal belongs. */
public record JournalIdentity(Digest clusterId, Digest gatewayId, Bytes secretId) {
    /** The value of the column owner, in every format. */
    public String formatOwner() {
        return "gateway=" + gatewayId.toHex() + " of cluster=" + clusterId.toHex();
    }

    Bytes toBytes() {
        return new ByteWriter()
                .writeDigest(clusterId)
                .writeDigest(gatewayId)
                .writeBytes(secretId)
                .toBytes();
    }
}
