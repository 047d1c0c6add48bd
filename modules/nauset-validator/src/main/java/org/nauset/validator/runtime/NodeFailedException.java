package org.nauset.validator.runtime;

/** A validator or an observer has failed to start, or has stopped. It has logged the cause. */
public final class NodeFailedException extends IllegalStateException {
    private static final long serialVersionUID = 1L;

    NodeFailedException(String message, Throwable cause) {
        super(message, cause);
    }
}
