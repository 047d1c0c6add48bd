package org.nauset.storage.disk;

import java.io.IOException;

/** A failed read of a file whose content is not on this disk. It is neither a bad sector nor a missing file. */
public final class RemoteReadException extends IOException {
    private static final long serialVersionUID = 1L;

    public RemoteReadException(IOException cause) {
        super(cause.getMessage(), cause);
    }
}
