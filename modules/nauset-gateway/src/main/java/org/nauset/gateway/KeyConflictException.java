package org.nauset.gateway;

/** The idempotency key has an outcome for another payload. Nothing has changed. */
public final class KeyConflictException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public KeyConflictException(String key) {
        super("idempotency_key=" + key
                + " was first submitted with another payload, other recipients or another sealing mode");
    }
}
