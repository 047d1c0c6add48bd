package org.nauset.consensus.port;

import org.jspecify.annotations.Nullable;

/** A call of a {@link SecretStore} has failed. The message names the cause. */
public final class SecretStoreException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public SecretStoreException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
