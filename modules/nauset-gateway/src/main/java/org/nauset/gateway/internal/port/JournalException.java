package org.nauset.gateway.internal.port;

/** The journal is unreachable, incomplete, damaged, restored or taken by another instance. The result of a failed commit is unknown. */
public final class JournalException extends Exception {
    private static final long serialVersionUID = 1L;

    public JournalException(String message) {
        super(message);
    }

    public JournalException(String message, Throwable cause) {
        super(message, cause);
    }
}
