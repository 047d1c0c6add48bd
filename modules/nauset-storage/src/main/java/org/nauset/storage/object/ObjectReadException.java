package org.nauset.storage.object;

import java.io.IOException;

/** The store has refused or not completed a read. Only a request for another object shows whether the whole store fails. */
public final class ObjectReadException extends IOException {
    private static final long serialVersionUID = 1L;

    ObjectReadException(String key, IOException cause) {
        super("cannot read object=" + key + ": " + cause.getMessage(), cause);
    }
}
