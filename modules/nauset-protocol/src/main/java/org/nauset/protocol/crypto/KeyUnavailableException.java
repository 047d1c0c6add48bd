package org.nauset.protocol.crypto;

import org.jspecify.annotations.Nullable;

/** The device that holds a key cannot be used now. The same call may succeed later. The message names the cause. */
public final class KeyUnavailableException extends RuntimeException {
    /** How long a caller waits before it repeats the call. */
    public static final long RETRY_DELAY_MILLIS = 250;

    private static final long serialVersionUID = 1L;

    public KeyUnavailableException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
