package org.nauset.storage.disk;

import java.io.IOException;

/** A change failed for lack of space, and may be repeated. */
public final class DiskFullException extends IOException {
    private static final long serialVersionUID = 1L;

    DiskFullException(IOException cause) {
        super(cause.getMessage(), cause);
    }
}
