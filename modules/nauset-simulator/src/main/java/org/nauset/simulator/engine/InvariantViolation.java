package org.nauset.simulator.engine;

/** The simulated cluster broke a safety or progress invariant. */
public final class InvariantViolation extends Error {
    private static final long serialVersionUID = 1L;

    /** @param invariant a stable name, such as "no_equivocation" */
    public InvariantViolation(String invariant, String detail) {
        super(invariant + ": " + detail);
    }

    public InvariantViolation(String invariant, String detail, Throwable cause) {
        super(invariant + ": " + detail, cause);
    }
}
