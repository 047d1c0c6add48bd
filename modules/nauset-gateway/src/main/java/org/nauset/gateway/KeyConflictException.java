package org.nauset.gateway;

import org.nauset.gateway.internal.journal.KeyBinding;
import org.nauset.protocol.encoding.Digest;

/** The idempotency key was first submitted with another payload. Nothing has changed. */
public final class KeyConflictException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    KeyConflictException(KeyBinding binding, Digest payloadDigest) {
        super("idempotency_key=" + binding.key() + " was first submitted with another payload: payload_digest="
                + payloadDigest.toHex() + "; expected "
                + binding.payloadDigest().toHex());
    }
}
