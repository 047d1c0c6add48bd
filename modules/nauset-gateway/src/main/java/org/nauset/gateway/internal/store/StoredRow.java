package org.nauset.gateway.internal.store;

import org.nauset.protocol.encoding.Bytes;

/**
 * A row as a {@link RowStore} holds it, so any field may be damaged.
 *
 * @param key {@link #KEY_BYTES} uniformly distributed bytes
 */
public record StoredRow(Bytes key, long sortValue, Bytes content, int checksum) {
    public static final int KEY_BYTES = 16;
}
