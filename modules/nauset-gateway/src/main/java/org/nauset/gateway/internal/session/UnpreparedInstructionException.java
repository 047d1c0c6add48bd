package org.nauset.gateway.internal.session;

/** A submission has an unknown key, but no prepared instruction, so it was not accepted. */
public final class UnpreparedInstructionException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    UnpreparedInstructionException() {
        super("the instruction's recipients are not checked yet", null, false, false);
    }
}
