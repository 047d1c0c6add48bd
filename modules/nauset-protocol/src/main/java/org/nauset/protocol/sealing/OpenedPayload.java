package org.nauset.protocol.sealing;

import org.nauset.protocol.encoding.Bytes;

/** @param plaintext empty unless status is {@link PayloadStatus#VALID} */
public record OpenedPayload(PayloadStatus status, Bytes plaintext) {
    static final OpenedPayload INVALID = new OpenedPayload(PayloadStatus.INVALID, Bytes.EMPTY);
    static final OpenedPayload KEY_UNAVAILABLE = new OpenedPayload(PayloadStatus.KEY_UNAVAILABLE, Bytes.EMPTY);
}
