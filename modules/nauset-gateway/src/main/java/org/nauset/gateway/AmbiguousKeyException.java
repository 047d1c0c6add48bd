package org.nauset.gateway;

import org.nauset.protocol.block.EntryLeaf;

/**
 * The journal has lost rows, and the order holds an equal payload without a record of its key. The submission may be a retry of
 * that payment or a new one. Nothing has changed.
 */
public final class AmbiguousKeyException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final long position;

    AmbiguousKeyException(String key, EntryLeaf leaf) {
        super("an equal payload is final at position=" + leaf.position()
                + ", and the journal has lost its key, which may be" + " idempotency_key=" + key
                + "; if this is another payment, submit it with a payload that differs");
        position = leaf.position();
    }

    /** The position of the equal payload. */
    public long getPosition() {
        return position;
    }
}
