package org.nauset.storage.object;

import java.io.IOException;

/** A read has failed, and so have reads of other objects. That shows nothing about its object. */
public final class ObjectReadException extends IOException {
    private static final long serialVersionUID = 1L;

    ObjectReadException(String key, IOException cause) {
        super("cannot read object=" + key + ": " + cause.getMessage(), cause);
    }
}
