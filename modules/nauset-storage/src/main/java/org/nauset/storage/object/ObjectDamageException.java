package org.nauset.storage.object;

import com.google.common.base.Throwables;
import java.io.IOException;

/** The store has responded, but the object is missing, unreadable or fails a check. A later response may be intact. */
public final class ObjectDamageException extends IOException {
    private static final long serialVersionUID = 1L;

    public ObjectDamageException(String key, String problem) {
        super("object=" + key + " " + problem);
    }

    public static boolean isCauseOf(Throwable failure) {
        return Throwables.getCausalChain(failure).stream().anyMatch(ObjectDamageException.class::isInstance);
    }
}
