package org.nauset.storage;

/** An object store has not answered an offline read, which shows nothing about the data. */
public final class ObjectStoreOutageException extends StorageException {
    private static final long serialVersionUID = 1L;

    ObjectStoreOutageException(String message, Throwable cause) {
        super(message, cause);
    }
}
