package org.nauset.gateway;

/**
 * The journal may have lost rows, and the order has an entry without a record of its key: a payment, a cancellation or a
 * pruned entry. The submission may be a retry of that key or a new payment. Nothing has changed.
 */
public final class AmbiguousKeyException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final long position;

    public AmbiguousKeyException(String key, long position) {
        super("an equal payload is final at position=" + position
                + ", and the journal has lost its key, which may be idempotency_key=" + key);
        this.position = position;
    }

    public AmbiguousKeyException(String message) {
        super(message);
        position = -1;
    }

    /** The position of the equal payload, or -1 for another cause. */
    public long getPosition() {
        return position;
    }
}
