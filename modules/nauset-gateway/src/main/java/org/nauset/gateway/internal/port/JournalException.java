package org.nauset.gateway.internal.port;

/** The journal is unreachable, incomplete, damaged, restored or taken by another instance. The result of a failed commit is unknown. */
public final class JournalException extends Exception {
    private static final long serialVersionUID = 1L;

    private final boolean isTransient;

    /** A transient failure. */
    public JournalException(String message) {
        super(message);
        isTransient = true;
    }

    public JournalException(String message, Throwable cause, boolean isTransient) {
        super(message, cause);
        this.isTransient = isTransient;
    }

    /** False if a wrong configuration may be the cause, such as a wrong password or a missing directory. */
    public boolean isTransient() {
        return isTransient;
    }
}
