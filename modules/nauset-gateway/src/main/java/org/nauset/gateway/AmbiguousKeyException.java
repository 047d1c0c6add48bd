package org.nauset.gateway;

import org.nauset.protocol.block.EntryLeaf;

/**
 * The journal may have lost rows, and the order has an entry without a record of its key: a payment, a cancellation or a
 * pruned entry. The submission may be a retry of that key or a new payment. Nothing has changed.
 */
public final class AmbiguousKeyException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final long position;

    AmbiguousKeyException(String key, EntryLeaf leaf) {
        super("an equal payload is final at position=" + leaf.position()
                + ", and the journal has lost its key, which may be idempotency_key=" + key);
        position = leaf.position();
    }

    AmbiguousKeyException(String message) {
        super(message);
        position = -1;
    }

    /** The position of the equal payload, or -1 for another cause. */
    public long getPosition() {
        return position;
    }
}
