package org.nauset.storage.object;

import java.io.IOException;

/** An intact object has other content or a later format. It may be the only copy of another history, so it is never replaced. */
public final class ObjectConflictException extends IOException {
    private static final long serialVersionUID = 1L;

    public ObjectConflictException(String key, String problem) {
        super("object=" + key + " " + problem);
    }
}
